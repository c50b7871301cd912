// Casts to numeric, with and without a precision.

#include <duckdb/parser/expression/cast_expression.hpp>
#include <duckdb/parser/expression/constant_expression.hpp>
#include <duckdb/parser/postgres_spellings.hpp>
#include <duckdb/parser/written_values.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include "embedded/numeric_type.h"
#include "pgtypes/array_text.h"
#include "pgtypes/dimensions.h"
#include "sql/dialect/numbers/column_scales.h"
#include "sql/dialect/numbers/declared_time_places.h"
#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/parts.h"
#include "sql/dialect/numbers/place_finder.h"
#include "sql/dialect/numbers/unheld_numerics.h"
#include "sql/dialect/text_lengths.h"
#include "sql/dialect/typed_text.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ClientContext;
using duckdb::ExpressionClass;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;

// DuckDB reads 1e9 as a DOUBLE. One that no decimal holds stays so.
void ReadExponentExactly(Syntax& expression) {
  if (expression->GetExpressionClass() != ExpressionClass::CONSTANT) return;
  duckdb::Value& value = expression->Cast<duckdb::ConstantExpression>().value;
  if (value.type() != LogicalType::DOUBLE || value.IsNull()) return;
  const duckdb::WrittenNumber number(fmt::to_string(duckdb::DoubleValue::Get(value)));
  if (!number.IsValid()) return;
  if (duckdb::Value exact = number.TryExact(); exact.type().id() == LogicalTypeId::DECIMAL) value = std::move(exact);
}

constexpr const char* kReadNumerics = "pg_read_numerics";

// '{1.0,2}' becomes ['1.0'::numeric, '2'::numeric], so that each number keeps its digits and places.
Syntax ArrayOfNumerics(const std::string& quoted, const LogicalType& numeric) {
  duckdb::vector<Syntax> numbers;
  for (const auto& element : pgtypes::SplitArray(quoted)) {
    numbers.push_back(element ? duckdb::make_uniq<duckdb::CastExpression>(numeric, MakeConstant(*element))
                              : MakeConstant(duckdb::Value()));
  }
  return duckdb::make_uniq<duckdb::FunctionExpression>("list_value", std::move(numbers));
}

// The operand of a cast to numeric[]. No type tells the scale that texts need.
Bound ResolveReadNumerics(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  if (!IsText(pgtypes::InnermostElement(arguments[0]->return_type))) return std::move(arguments[0]);
  return BindCast(connection, std::move(arguments[0]), LogicalType::LIST(embedded::NumericType()));
}

// The binder itself gives a literal in quotes or a parameter the type that holds its digits, unless that is a float.
void RedirectBareCast(Syntax& expression) {
  if (expression->GetExpressionClass() != ExpressionClass::CAST) return;
  auto& cast = expression->Cast<duckdb::CastExpression>();
  if (cast.try_cast || !duckdb::PostgresSpellings::IsOpenNumeric(pgtypes::InnermostElement(cast.cast_type))) return;
  if (cast.child->GetExpressionClass() == ExpressionClass::PARAMETER) {
    expression = MakeCall(kExactParameter, std::move(expression));
    expression->SetQueryLocation(cast.GetQueryLocation());
  } else if (cast.cast_type.IsNested()) {
    const std::string* quoted = TextOf(*cast.child);
    cast.child = quoted && quoted->starts_with('{')
                     ? ArrayOfNumerics(*quoted, pgtypes::InnermostElement(cast.cast_type))
                     : MakeCall(kReadNumerics, std::move(cast.child));
  } else if (TextOf(*cast.child) == nullptr) {
    expression = MakeCall(kAsNumeric, std::move(cast.child));
  }
}

// It changes no value, but tells that the scale is not declared, wherever the binder says that the cast was written.
Bound WithOpenScale(Bound number) {
  const LogicalType type = number->return_type;
  return duckdb::make_uniq<duckdb::BoundCastExpression>(std::move(number), type, duckdb::DefaultCasts::NopCast);
}

Bound ResolveBareCast(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  Bound& operand = arguments[0];
  const LogicalType from = operand->return_type;
  if (IsFloat(KindOf(from))) return BindNumericOfFloat(connection, std::move(operand));
  if (from.id() == LogicalTypeId::DECIMAL) return WithOpenScale(std::move(operand));
  if (from.IsIntegral()) return WithOpenScale(BindCast(connection, std::move(operand), DecimalWith(DigitsOf(from))));
  if (const std::optional<duckdb::Value> text = IsText(from) ? ValueOf(connection, *operand) : std::nullopt) {
    if (const duckdb::WrittenNumber number(text->ToString()); number.IsValid()) return BindConstant(number.Exact());
  }
  return from.id() == LogicalTypeId::BIGNUM
             ? std::move(operand)
             : WithOpenScale(BindCast(connection, std::move(operand), embedded::NumericType()));
}

// Its argument is a parameter's cast to numeric or numeric[], which has left floats as they were.
Bound ResolveExactParameter(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  Bound number = std::move(arguments[0]);
  if (!pgtypes::InnermostElement(number->return_type).IsFloating()) return number;
  // As a DOUBLE, a REAL has digits that were never meant.
  if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(number.get());
      cast && pgtypes::InnermostElement(cast->child->return_type).IsFloating()) {
    number = std::move(cast->child);
  }
  if (number->return_type.IsFloating()) return BindNumericOfFloat(connection, std::move(number));
  const std::optional<duckdb::Value> array = ValueOf(connection, *number);
  if (!array || array->IsNull() || pgtypes::DimensionsOf(array->type()) != 1 ||
      duckdb::ListValue::GetChildren(*array).empty()) {
    return BindCast(connection, std::move(number), LogicalType::LIST(embedded::NumericType()));
  }
  Arguments elements;
  for (const duckdb::Value& element : duckdb::ListValue::GetChildren(*array)) {
    elements.push_back(element.IsNull() ? BindConstant(duckdb::Value(LogicalType::DECIMAL(1, 0)))
                                        : BindNumericOfFloat(connection, BindConstant(element)));
  }
  return BindCall(connection, "list_value", std::move(elements));
}

void BeforeCastToDecimal(ClientContext& connection, Bound& operand, const LogicalType& target, bool tries) {
  if (target.id() != LogicalTypeId::DECIMAL || !target.AuxInfo() || tries) return;
  const int places = duckdb::DecimalType::GetScale(target);
  if (HasInferredScale(target)) {
    RefuseRounding(connection, operand, places);
  } else if (IsFloat(KindOf(operand))) {
    operand = BindNumericOfFloat(std::move(operand), places);
  }
}

// pg_as_compared(a, b) is a, with the type that it has in a = b. Tools rely on that in n / nullif(m, 0.0).
Bound ResolveAsCompared(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 2) return nullptr;
  Bound& value = arguments[0];
  const Kind other = Calls(*arguments[1], {kUnheldFloat}) ? Kind::kNumeric : KindOf(arguments[1]);
  if (KindOf(value) == Kind::kUntyped && other != Kind::kUntyped && !IsText(arguments[1]->return_type))
    value = BindBeside(connection, std::move(value), arguments[1]->return_type);
  if (IsExact(KindOf(value)) && IsFloat(other)) {
    CastInPlace(connection, value, LogicalType::DOUBLE);
  } else if (KindOf(value) == Kind::kInteger && other == Kind::kNumeric) {
    CastInPlace(connection, value, DecimalWith(DigitsOf(value->return_type)));
  } else if (IsText(value->return_type)) {
    // A literal would not keep the mark. Beside a char, a varchar means the same.
    if (value->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT)
      value = BindFit(connection, std::move(value), {embedded::TextLength::kAny});
    value->SetAlias(kTextOfNullif);
  } else if (value->return_type.IsTemporal()) {
    value->SetAlias(kTimeOfNullif);
  }
  return std::move(value);
}

}  // namespace

void AddNumberCasts(Rules& rules) {
  rules.OnExpression(ReadExponentExactly);
  rules.OnExpression(RedirectBareCast);
  rules.Add(kAsNumeric, ResolveBareCast);
  rules.Add(kReadNumerics, ResolveReadNumerics);
  rules.Add(kExactParameter, ResolveExactParameter);
  rules.Add("pg_as_compared", ResolveAsCompared);
  rules.AddMacros(R"(CREATE MACRO "pg:nullif"(a, b) AS CASE WHEN a = b THEN NULL ELSE pg_as_compared(a, b) END)");
  rules.OnCast(BeforeCastToDecimal);
  rules.Add(UnroundedFunction());
}

}  // namespace varve::sql::dialect
