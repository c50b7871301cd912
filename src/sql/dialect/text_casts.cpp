// Values become the text that PostgreSQL would send, and its text of arrays and bytes is read back.

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/postgres_names.hpp>

#include "embedded/instance.h"
#include "embedded/row_check.h"
#include "pgtypes/nested_text.h"
#include "pgtypes/parameter.h"
#include "pgtypes/truth.h"
#include "sql/dialect/by_row.h"
#include "sql/dialect/nested_spaces.h"
#include "sql/dialect/results.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"
#include "sql/dialect/text_lengths.h"
#include "sql/dialect/text_output.h"
#include "sql/dialect/typed_text.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ClientContext;
using duckdb::LogicalType;
using duckdb::Value;
using Id = duckdb::LogicalTypeId;

constexpr const char* kInput = "pg_input";

// DuckDB counts no decimal type as complete.
bool IsComplete(const LogicalType& type) {
  if (type.id() == Id::LIST && type.AuxInfo()) return IsComplete(duckdb::ListType::GetChildType(type));
  if (type.id() == Id::STRUCT && type.AuxInfo())
    return std::ranges::all_of(duckdb::StructType::GetChildTypes(type) | std::views::values, IsComplete);
  return type.id() == Id::DECIMAL ? type.AuxInfo() != nullptr : type.IsComplete();
}

// Whether it is a cast of each element of an array, of any number of dimensions.
bool IsOfElements(const LogicalType& from, const LogicalType& to) {
  if (from.id() != Id::LIST || to.id() != Id::LIST || !from.AuxInfo() || !to.AuxInfo()) return false;
  const LogicalType& given = duckdb::ListType::GetChildType(from);
  const LogicalType& wanted = duckdb::ListType::GetChildType(to);
  return given.id() == Id::LIST || wanted.id() == Id::LIST ? IsOfElements(given, wanted) : IsComplete(from);
}

// Where PostgreSQL spells or reads the elements in its own way, an array is cast by way of its text.
void CastToText(ClientContext& connection, Bound& operand, const LogicalType& target, bool tries) {
  const bool is_of_elements = IsOfElements(operand->return_type, target);
  const Bound element = is_of_elements ? BindConstant(Value(pgtypes::InnermostElement(operand->return_type))) : nullptr;
  const duckdb::Expression& value = element ? *element : *operand;
  const LogicalType& wanted = element ? pgtypes::InnermostElement(target) : target;
  const bool reads_elements =
      element && !tries && IsText(value.return_type) && (wanted == LogicalType::BLOB || wanted == LogicalType::BOOLEAN);
  // The cast of a boolean is a word.
  if (reads_elements || (IsText(wanted) && value.return_type != LogicalType::BOOLEAN && HasOwnOutput(value))) {
    operand = BindOutput(connection, std::move(operand));
  } else if (IsText(wanted)) {
    MarkPossibleRows(*operand);
  }
}

// DuckDB would make a text of each inner array. A cast that is written has been given its operand's dimensions.
void RefuseFewerDimensions(ClientContext&, Bound& operand, const LogicalType& target, bool) {
  const duckdb::PostgresDialect resumed;  // It is set aside while the rules for casts run.
  if (target.id() == Id::LIST && target.IsComplete() && IsText(pgtypes::InnermostElement(target)) &&
      pgtypes::DimensionsOf(operand->return_type) > pgtypes::DimensionsOf(target) && duckdb::HasPostgresScopes()) {
    throw Error(sqlstate::kNotSupported,
                "an array of {} dimensions does not fit the type {}; declare each, as in text[][]",
                pgtypes::DimensionsOf(operand->return_type), target.ToString());
  }
}

constexpr const char* kRespellTruth = "pg_respell_truth";

void CastToBoolean(ClientContext& connection, Bound& operand, const LogicalType& target, bool tries) {
  if (target != LogicalType::BOOLEAN || tries || !IsText(operand->return_type)) return;
  auto* constant = dynamic_cast<duckdb::BoundConstantExpression*>(operand.get());
  if (constant == nullptr) {
    operand = BindCall(connection, kRespellTruth, std::move(operand));
  } else if (!constant->value.IsNull()) {
    constant->value = std::string(pgtypes::RespellTruth(duckdb::StringValue::Get(constant->value)));
  }
}

// In PostgreSQL an array without elements, such as {{},{}}, is {}. Any other text stays as it is, also a malformed one.
Value WithoutEmptyDimensions(ClientContext& connection, const Value& text, const LogicalType& type) try {
  if (pgtypes::DimensionsOf(type) < 2 || text.IsNull()) return text;
  const std::string& written = duckdb::StringValue::Get(text);
  const bool has_no_element = written.find_first_not_of("{}, \t\r\n") == std::string::npos;
  return has_no_element && !pgtypes::QuotedValue(written, type, connection).IsNull() ? Value("{}") : text;
} catch (const Error& error) {
  if (!error.code().starts_with("22")) throw;
  return text;
}

// The binder reads a constant by itself.
void CastFromText(ClientContext& connection, Bound& operand, const LogicalType& target, bool tries) {
  if (target.id() != Id::LIST || !IsComplete(target) || !IsText(operand->return_type)) return;
  if (auto* constant = dynamic_cast<duckdb::BoundConstantExpression*>(operand.get())) {
    constant->value = WithoutEmptyDimensions(connection, constant->value, target);
    return;
  }
  operand = BindCall(connection, kInput, std::move(operand), BindConstant(Value(target)),
                     BindConstant(Value::BOOLEAN(tries)));
}

Value Read(ClientContext& connection, const Value& text, const LogicalType& type, bool tries) try {
  return embedded::IntoDuckDb([&] {
    const Value given = WithoutEmptyDimensions(connection, text, type);
    const Value read =
        given.IsNull() ? Value() : pgtypes::QuotedValue(duckdb::StringValue::Get(given), type, connection);
    return (read.IsNull() ? text : read).CastAs(connection, type);
  });
} catch (const Error& error) {
  if (tries && error.code().starts_with("22")) return Value(type);
  embedded::ThrowThroughDuckDb(error);
}

// pg_input(text, NULL::type, tries)
duckdb::ScalarFunction InputFunction() {
  const auto run = [](duckdb::DataChunk& input, duckdb::ExpressionState& state, duckdb::Vector& result) {
    for (size_t row = 0; row < input.size(); ++row) {
      const bool tries = Value::NotDistinctFrom(input.GetValue(2, row), Value::BOOLEAN(true));
      result.SetValue(row, Read(state.GetContext(), input.GetValue(0, row), result.GetType(), tries));
    }
    if (input.AllConstant()) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
  };
  duckdb::ScalarFunction input(kInput, {LogicalType::VARCHAR, LogicalType::ANY, LogicalType::BOOLEAN}, LogicalType::ANY,
                               run);
  input.bind = [](ClientContext&, duckdb::ScalarFunction& function, Arguments& arguments) {
    function.return_type = arguments[1]->return_type;
    return duckdb::unique_ptr<duckdb::FunctionData>();
  };
  input.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  input.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  return input;
}

// Only a cast that is written makes bytes of text in PostgreSQL.
void ReadBytesLater(Syntax& expression) {
  auto* cast = dynamic_cast<duckdb::CastExpression*>(expression.get());
  if (!cast || cast->cast_type != LogicalType::BLOB || TextOf(*cast->child) || cast->child->HasParameter()) return;
  cast->child = MakeCall("pg_bytes", std::move(cast->child));
}

Bound ResolveBytes(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() == 1 && !IsText(arguments[0]->return_type)) return std::move(arguments[0]);
  return BindCall(connection, "pg_respell_bytes", std::move(arguments));
}

// From either of PostgreSQL's formats to DuckDB's, whose own \x41 stays.
std::string RespellBytes(Row row) {
  return pgtypes::FromHexOrOctalBytes(row.Text(0)).value_or(std::string(row.Text(0)));
}

// Beside bytes, text in quotes is bytes too.
Bound ResolveJoinOfBytes(ClientContext& connection, Arguments& arguments) {
  if (!std::ranges::contains(arguments, LogicalType(LogicalType::BLOB), &duckdb::Expression::return_type))
    return nullptr;
  for (Bound& side : arguments) {
    if (side->GetExpressionClass() == duckdb::ExpressionClass::BOUND_CONSTANT && IsText(side->return_type)) {
      side = BindCast(connection, std::move(side), LogicalType::BLOB);
    }
  }
  return nullptr;
}

// DuckDB's would join arrays, and write a boolean as a word.
Bound ResolveConcat(ClientContext& connection, Arguments& arguments) {
  for (Bound& argument : arguments) {
    const bool may_hold_rows =
        argument->return_type.id() == Id::LIST && pgtypes::InnermostElement(argument->return_type).id() == Id::STRUCT;
    if (may_hold_rows || HasOwnOutput(*argument)) argument = BindOutput(connection, std::move(argument));
  }
  return nullptr;
}

Syntax Cut(Syntax text, embedded::TextLength length) {
  const Value characters = Value::UINTEGER(length.characters);
  if (length.is_limited()) text = MakeCall("left", std::move(text), MakeConstant(characters));
  return MakeCall(embedded::kFitTextFunction, std::move(text), MakeConstant(characters),
                  MakeConstant(Value::BOOLEAN(length.is_padded)));
}

constexpr const char* kKeepPadding = "pg_keep_padding";

// The binder takes a cast to bpchar[] for one to text[], which it marks as the end of the elements' padding.
Bound ResolveKeptPadding(ClientContext&, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(arguments[0].get());
  return std::move(cast && cast->return_type == cast->child->return_type ? cast->child : arguments[0]);
}

Syntax CutEach(Syntax array, size_t dimensions, embedded::TextLength length) {
  if (dimensions == 0) return Cut(std::move(array), length);
  const std::string element = fmt::format("__element{}", dimensions);
  return MakeTransform(std::move(array), element,
                       CutEach(duckdb::make_uniq<duckdb::ColumnRefExpression>(element), dimensions - 1, length));
}

void CutToLength(Syntax& expression) {
  if (expression->GetExpressionClass() != duckdb::ExpressionClass::CAST) return;
  LogicalType& type = expression->Cast<duckdb::CastExpression>().cast_type;
  // PostgreSQL ignores the size in varchar(3)[2].
  const LogicalType lists = type.IsNested() ? duckdb::ArrayType::ConvertToList(type) : type;
  const size_t dimensions = pgtypes::DimensionsOf(lists);
  const embedded::TextLength length = LengthOf(pgtypes::InnermostElement(lists));
  const bool keeps_size = lists != type && !length.is_limited();
  type = WithoutLengths(keeps_size ? type : lists);
  if (!length || keeps_size) return;
  if (dimensions == 0 || length.is_limited()) {
    expression = CutEach(std::move(expression), dimensions, length);
  } else if (length.is_padded) {
    expression = MakeCall(kKeepPadding, std::move(expression));
  }
  if (dimensions > 0) expression = WithTextType(std::move(expression), length);
}

}  // namespace

void AddTextCasts(Rules& rules) {
  rules.Add(OutputFunction());
  rules.Add(InputFunction());
  rules.OnCast(RefuseFewerDimensions);
  rules.OnCast(CastToBoolean);
  rules.Add(ByRow(kRespellTruth, {LogicalType::VARCHAR}, LogicalType::VARCHAR,
                  [](Row row) { return pgtypes::RespellTruth(row.Text(0)); }));
  rules.OnCast(CastToText);
  rules.OnCast(CastFromText);
  rules.OnExpression(ReadBytesLater);
  rules.Add("pg_bytes", ResolveBytes);
  rules.Add(ByRow("pg_respell_bytes", {LogicalType::VARCHAR}, LogicalType::VARCHAR, RespellBytes));
  rules.Add(embedded::FitTextFunction());
  rules.Add(NestedSpacesFunction());
  rules.Add(embedded::RowCheckFunction());
  rules.Add(embedded::ConstraintCheckFunction());
  rules.Add(embedded::FenceFunction());
  rules.OnExpression(CutToLength);
  rules.Add(kKeepPadding, ResolveKeptPadding);
  rules.Add(Replacing("||"), ResolveJoinOfBytes);
  for (const char* name : {"concat", "concat_ws"}) rules.Add(Replacing(name), ResolveConcat);
}

}  // namespace varve::sql::dialect
