// Arrays: their literals, subscripts and sizes, and comparisons with ANY or ALL of their elements.

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/postgres_dialect.hpp>
#include <duckdb/parser/tableref/table_function_ref.hpp>
#include <duckdb/planner/expression/list.hpp>

#include <absl/strings/str_split.h>

#include "pgtypes/array_text.h"
#include "pgtypes/dimensions.h"
#include "sql/dialect/by_row.h"
#include "sql/dialect/quoted_in.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"
#include "sql/dialect/text_output.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ClientContext;
using duckdb::ExpressionType;
using duckdb::LogicalType;
using duckdb::make_uniq;
using duckdb::Value;

constexpr size_t kMostSpelledElements = 1000;

bool IsArray(const LogicalType& type) {
  return type.id() == duckdb::LogicalTypeId::LIST || type.id() == duckdb::LogicalTypeId::ARRAY;
}

using pgtypes::DimensionsOf;

// Of '{a,b}', as constants that take their type from what they meet.
std::optional<duckdb::vector<Syntax>> ElementsOfLiteral(const duckdb::ParsedExpression& array) {
  const std::string* text = TextOf(array);
  if (text == nullptr || !text->starts_with('{')) return std::nullopt;
  duckdb::vector<Syntax> elements;
  for (const auto& element : pgtypes::SplitArray(*text))
    elements.push_back(MakeConstant(element ? Value(*element) : Value()));
  return elements;
}

Syntax Combine(ExpressionType conjunction, duckdb::vector<Syntax> terms) {
  if (terms.empty()) return MakeConstant(Value::BOOLEAN(conjunction == ExpressionType::CONJUNCTION_AND));
  if (terms.size() == 1) return std::move(terms[0]);
  return make_uniq<duckdb::ConjunctionExpression>(conjunction, std::move(terms));
}

void CompareWithLiteral(Syntax& expression) {
  const Syntax* array = ArrayOfAny(*expression);
  auto elements = array ? ElementsOfLiteral(**array) : std::nullopt;
  if (!elements || elements->empty()) return;
  auto& any = expression->Cast<duckdb::SubqueryExpression>();
  if (any.comparison_type == ExpressionType::COMPARE_EQUAL) {
    elements->insert(elements->begin(), std::move(any.child));
    expression = make_uniq<duckdb::OperatorExpression>(ExpressionType::COMPARE_IN, *std::move(elements));
    return;
  }
  for (Syntax& element : *elements) {
    element = make_uniq<duckdb::ComparisonExpression>(any.comparison_type, any.child->Copy(), std::move(element));
  }
  expression = Combine(ExpressionType::CONJUNCTION_OR, *std::move(elements));
}

void PutElement(Syntax& test, const duckdb::ParsedExpression& element) {
  const auto* name = dynamic_cast<duckdb::ColumnRefExpression*>(test.get());
  if (name && name->GetColumnName() == duckdb::PostgresDialect::ELEMENT) {
    test = element.Copy();
  } else if (test->GetExpressionClass() != duckdb::ExpressionClass::LAMBDA) {
    duckdb::ParsedExpressionIterator::EnumerateChildren(*test, [&](Syntax& part) { PutElement(part, element); });
  }
}

// The parser gives x LIKE ANY(array) as pg_any(x LIKE element, array), and so for other operators and for ALL.
void TestElements(Syntax& expression) {
  duckdb::FunctionExpression* call = AsCall(expression, {"pg_any", "pg_all"});
  if (call == nullptr || call->children.size() != 2) return;
  const bool is_any = call->function_name == "pg_any";
  Syntax& test = call->children[0];
  Syntax& array = call->children[1];
  auto elements = ElementsOfLiteral(*array);
  if (array->GetExpressionType() == ExpressionType::ARRAY_CONSTRUCTOR &&
      array->Cast<duckdb::OperatorExpression>().children.size() <= kMostSpelledElements) {
    elements = std::move(array->Cast<duckdb::OperatorExpression>().children);
  }
  if (!elements) {
    expression = MakeCall(is_any ? "pg_any_true" : "pg_all_true",
                          MakeTransform(std::move(array), duckdb::PostgresDialect::ELEMENT, std::move(test)));
    return;
  }
  duckdb::vector<Syntax> tests;
  for (const Syntax& element : *elements) PutElement(tests.emplace_back(test->Copy()), *element);
  expression = Combine(is_any ? ExpressionType::CONJUNCTION_OR : ExpressionType::CONJUNCTION_AND, std::move(tests));
}

// PostgreSQL's arrays have dimensions, and no arrays as their elements.
Bound Flatten(ClientContext& connection, Bound array) {
  while (DimensionsOf(array->return_type) > 1) array = BindCall(connection, "flatten", std::move(array));
  return array;
}

void UnnestAllDimensions(Syntax& expression) {
  duckdb::FunctionExpression* call = AsCall(expression, {"unnest"});
  if (call == nullptr || call->children.size() != 1) return;
  Syntax& array = call->children[0];
  // Others look for these in x = ANY(...).
  using enum duckdb::ExpressionClass;
  if (array->GetExpressionClass() != PARAMETER && array->GetExpressionClass() != CONSTANT) {
    array = MakeCall("pg_elements", std::move(array));
  }
}

// Unlike greatest, it keeps a NULL.
Bound AtLeast(ClientContext& connection, Bound position, int64_t least) {
  if (IsText(position->return_type)) position = BindCast(connection, std::move(position), LogicalType::INTEGER);
  if (IsArray(position->return_type)) return position;  // The parser's sign of a bound that is left out.
  return BindCall(connection, "pg_at_least", BindCast(connection, std::move(position), LogicalType::BIGINT),
                  BindConstant(Value::BIGINT(least)));
}

// A position below 1 lies before the array, and does not count from its end.
Bound ResolveSlice(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() == 3 && IsArray(arguments[0]->return_type)) {
    const auto* inner = dynamic_cast<duckdb::BoundFunctionExpression*>(arguments[0].get());
    if (inner && inner->function.name == "array_slice" && DimensionsOf(inner->return_type) > 1) {
      throw Error(sqlstate::kNotSupported, "only an array's first dimension can be sliced");
    }
    arguments[1] = AtLeast(connection, std::move(arguments[1]), 1);
    arguments[2] = AtLeast(connection, std::move(arguments[2]), 0);
  }
  return BindCall(connection, "array_slice", std::move(arguments));
}

// pg_subscript(x, i) is x[i], where x may also be a map, a struct, text or JSON.
Bound ResolveSubscript(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 2) return nullptr;
  const LogicalType type = arguments[0]->return_type;
  if (IsArray(type)) arguments[1] = AtLeast(connection, std::move(arguments[1]), 0);
  const bool is_map = type.id() == duckdb::LogicalTypeId::MAP;
  return BindCall(connection,
                  is_map              ? "map_extract_value"
                  : type.IsJSONType() ? "json_extract"
                                      : "array_extract",
                  std::move(arguments));
}

// An int2vector is held as its text, so DuckDB would take a character of that.
bool IsVector(const duckdb::Expression& value) {
  const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&value);
  return value.return_type.GetAlias() == "int2vector" || (cast && IsText(value.return_type) && IsVector(*cast->child));
}

// It encloses the last of a value's subscripts. With too few, DuckDB gives an inner array and PostgreSQL NULL.
Bound ResolveElement(ClientContext&, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  const auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(arguments[0].get());
  if (call && call->function.name == "array_extract" && IsVector(*call->children[0]))
    throw Error(sqlstate::kNotSupported, "only the vectors of pg_index take a subscript");
  if (call && call->function.name == "array_extract" && IsArray(call->return_type) && HasOwnOutput(*call)) {
    throw Error(sqlstate::kNotSupported,
                "give a subscript for each of the array's dimensions, or take an inner array with list_extract");
  }
  return std::move(arguments[0]);
}

void CountFromStart(Syntax& expression) {
  if (expression->GetExpressionType() == ExpressionType::ARRAY_SLICE) {
    expression = make_uniq<duckdb::FunctionExpression>(
        "pg_slice", std::move(expression->Cast<duckdb::OperatorExpression>().children));
  } else if (expression->GetExpressionType() == ExpressionType::ARRAY_EXTRACT) {
    auto& operands = expression->Cast<duckdb::OperatorExpression>().children;
    const auto* constant = dynamic_cast<duckdb::ConstantExpression*>(operands.at(1).get());
    if (constant && IsText(constant->value.type()) && !constant->value.ToString().starts_with('-')) return;
    const bool is_only_in_duckdb = AsCall(operands[0], {"list_value", "list"}) != nullptr;
    if (auto* inner = AsCall(operands[0], {"pg_element"}); inner && inner->children.size() == 1)
      operands[0] = std::move(inner->children[0]);
    if (!constant || constant->value.ToString().starts_with('-')) {
      expression = MakeCall("pg_subscript", std::move(operands[0]), std::move(operands[1]));
    }
    if (!is_only_in_duckdb) expression = MakeCall("pg_element", std::move(expression));
  }
}

// Beside an array, text in quotes is an array too, and any other value is one element.
Bound ResolveJoin(ClientContext& connection, Arguments& arguments) {
  const auto array = std::ranges::find_if(arguments, IsArray, &duckdb::Expression::return_type);
  if (arguments.size() != 2 || array == arguments.end()) return nullptr;
  const LogicalType type = (*array)->return_type;
  const size_t dimensions = std::max(DimensionsOf(arguments[0]->return_type), DimensionsOf(arguments[1]->return_type));
  for (Bound& side : arguments) {
    using enum duckdb::LogicalTypeId;
    const auto* constant = dynamic_cast<duckdb::BoundConstantExpression*>(side.get());
    if (side->return_type.id() == SQLNULL ||
        (constant && IsText(side->return_type) && constant->value.ToString().starts_with('{'))) {
      side = BindBeside(connection, std::move(side), duckdb::ArrayType::ConvertToList(type));
    } else if (DimensionsOf(side->return_type) < dimensions) {
      const bool is_array = IsArray(side->return_type);
      side = BindCall(connection, "list_value", std::move(side));
      if (is_array)
        side = BindCall(connection, "pg_unless_empty", BindCall(connection, "pg_unless_all_null", std::move(side)));
    }
  }
  Bound both = BindCall(connection, "list_value", std::move(arguments));
  return BindCall(connection, "flatten", BindCall(connection, "pg_unless_all_null", std::move(both)));
}

// Gives its list, or NULL if all elements of that are.
void UnlessAllNull(duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
  duckdb::VectorOperations::Copy(input.data[0], result, input.size(), 0, 0);
  const duckdb::ValidityMask& elements = duckdb::FlatVector::Validity(duckdb::ListVector::GetEntry(result));
  for (size_t row = 0; row < input.size(); ++row) {
    if (duckdb::FlatVector::IsNull(result, row)) continue;
    const auto [offset, length] = duckdb::FlatVector::GetData<duckdb::list_entry_t>(result)[row];
    const auto is_known = [&](size_t element) { return elements.RowIsValid(element); };
    duckdb::FlatVector::SetNull(result, row, std::ranges::none_of(std::views::iota(offset, offset + length), is_known));
  }
  if (input.AllConstant()) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

// `values` must be flat. An element may be NULL, but an inner array that is NULL has none.
bool HasElement(const duckdb::Vector& values, size_t row) {
  if (values.GetType().id() != duckdb::LogicalTypeId::LIST) return true;
  if (duckdb::FlatVector::IsNull(values, row)) return false;
  const auto [offset, length] = duckdb::FlatVector::GetData<duckdb::list_entry_t>(values)[row];
  return std::ranges::any_of(std::views::iota(offset, offset + length),
                             [&](size_t part) { return HasElement(duckdb::ListVector::GetEntry(values), part); });
}

// Gives its array, or {} if that has no element: such an array has no dimensions.
void UnlessEmpty(duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
  duckdb::VectorOperations::Copy(input.data[0], result, input.size(), 0, 0);
  for (size_t row = 0; row < input.size(); ++row) {
    if (!HasElement(result, row)) duckdb::ListVector::GetData(result)[row] = {0, 0};
  }
  if (input.AllConstant()) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

bool SurelyHasElement(const Bound& value) {
  if (value->return_type.id() != duckdb::LogicalTypeId::LIST) return true;
  if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(value.get()))
    return DimensionsOf(cast->child->return_type) == DimensionsOf(cast->return_type) && SurelyHasElement(cast->child);
  const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(value.get());
  return call != nullptr && call->function.name == "list_value" &&
         std::ranges::any_of(call->children, SurelyHasElement);
}

// The binder puts it around each ARRAY[...] of arrays.
Bound ResolveArrayOfArrays(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() == 1 && SurelyHasElement(arguments[0])) return std::move(arguments[0]);
  return BindCall(connection, "pg_unless_empty", std::move(arguments));
}

// DuckDB's own functions know no dimensions, so to them the arrays in a written ARRAY[...] are elements, empty or not.
void PassArraysAsLists(Syntax& expression) {
  auto* call = dynamic_cast<duckdb::FunctionExpression*>(expression.get());
  const std::string_view name = call ? WrittenName(call->function_name) : "";
  if (!name.starts_with("list_") && name != "map" && name != "flatten" && name != "len") return;
  for (Syntax& argument : call->children) {
    if (argument->GetExpressionType() == ExpressionType::ARRAY_CONSTRUCTOR && argument->alias.empty())
      argument = MakeCall("pg_as_list", std::move(argument));
  }
}

Bound ResolveAsList(ClientContext&, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(arguments[0].get());
  return std::move(call && call->function.name == "pg_unless_empty" ? call->children[0] : arguments[0]);
}

Bound ResolveCardinality(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1 || !IsArray(arguments[0]->return_type)) return nullptr;
  return BindCast(connection, BindCall(connection, "len", Flatten(connection, std::move(arguments[0]))),
                  LogicalType::INTEGER);
}

// (text, delimiter [, what stands for NULL])
Value StringToArray(Row row) {
  if (row.IsNull(0)) return Value();
  const std::string_view text = row.Text(0);
  std::vector<std::string_view> parts;
  if (row.IsNull(1)) {
    for (const auto character : text | std::views::chunk_by([](char, char next) { return (next & 0xC0) == 0x80; })) {
      parts.emplace_back(character);
    }
  } else if (!text.empty()) {
    parts = row.Text(1).empty() ? std::vector{text} : absl::StrSplit(text, row.Text(1));
  }
  duckdb::vector<Value> elements;
  for (const std::string_view part : parts) {
    const bool is_null = row.size() > 2 && !row.IsNull(2) && part == row.Text(2);
    elements.push_back(is_null ? Value(LogicalType::VARCHAR) : Value(std::string(part)));
  }
  return Value::LIST(LogicalType::VARCHAR, std::move(elements));
}

constexpr const char* kMacros = R"sql(
CREATE MACRO pg_any_true(tests) AS [false, NULL, true][list_max(list_transform(
  [false] || tests, lambda test: coalesce(test::INTEGER * 2, 1))) + 1];
CREATE MACRO pg_all_true(tests) AS NOT pg_any_true(list_transform(tests, lambda test: NOT test));
CREATE MACRO "pg:array_length"(a) AS array_length(a), (a, dimension) AS pg_dimension(a, dimension);
CREATE MACRO pg_subscripts(a, dimension) AS generate_series(1, pg_dimension(a, dimension))::INTEGER[];
CREATE MACRO pg_join(a, separator, absent) AS substr(list_aggr([''] || list_transform(
  pg_numbers_as_texts(pg_elements(a)),
  lambda element: separator || CASE WHEN element IS NULL THEN absent ELSE "pg:concat"(element) END),
  'string_agg', ''), length(separator) + 1);
CREATE MACRO "pg:array_to_string"(a, separator) AS pg_join(a, separator, NULL),
  (a, separator, absent) AS pg_join(a, separator, absent);
)sql";

// pg_dimension(array, n) is NULL for an empty array, which has no dimensions.
void MeasureDimension(duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
  duckdb::RecursiveUnifiedVectorFormat arrays;
  duckdb::Vector::RecursiveToUnifiedFormat(input.data[0], input.size(), arrays);
  const auto columns = input.ToUnifiedFormat();
  for (size_t i = 0; i < input.size(); ++i) {
    const Row row({columns.get(), input.ColumnCount()}, i);
    const int64_t dimension = row.IsNull(1) ? 0 : row.Number(1);
    duckdb::list_entry_t list(i, dimension > 0 ? 1 : 0);
    const duckdb::RecursiveUnifiedVectorFormat* level = &arrays;
    for (int64_t depth = 0; depth < dimension && list.length > 0; ++depth, level = level->children.data()) {
      const Row first({&level->unified, 1}, list.offset);
      const bool is_list = level->logical_type.id() == duckdb::LogicalTypeId::LIST && !first.IsNull(0);
      list = is_list ? first.Get<duckdb::list_entry_t>(0) : duckdb::list_entry_t(0, 0);
    }
    duckdb::FlatVector::GetData<int32_t>(result)[i] = static_cast<int32_t>(list.length);
    duckdb::FlatVector::SetNull(result, i, list.length == 0);
  }
  if (input.AllConstant()) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

}  // namespace

void AddArrays(Rules& rules) {
  const LogicalType text = LogicalType::VARCHAR;
  const LogicalType number = LogicalType::BIGINT;
  rules.AddMacros(kMacros);
  rules.OnExpression(CompareWithLiteral);
  AddQuotedIn(rules);
  rules.OnExpression(TestElements);

  rules.OnExpression(UnnestAllDimensions);
  rules.OnTable([](Table& table) {
    if (auto* call = dynamic_cast<duckdb::TableFunctionRef*>(table.get())) UnnestAllDimensions(call->function);
  });
  rules.Add("pg_elements", [](ClientContext& connection, Arguments& arguments) {
    return arguments.size() == 1 ? Flatten(connection, std::move(arguments[0])) : nullptr;
  });

  rules.OnExpression(CountFromStart);
  rules.Add("pg_slice", ResolveSlice);
  rules.Add("pg_element", ResolveElement);
  rules.Add("pg_subscript", ResolveSubscript);
  rules.Add(ByRow("pg_at_least", {number, number}, number,
                  [](Row row) { return Value::BIGINT(std::max(row.Number(0), row.Number(1))); }));

  rules.Add(Replacing("||"), ResolveJoin);
  const LogicalType list = LogicalType::LIST(LogicalType::TEMPLATE("T"));
  rules.Add(duckdb::ScalarFunction("pg_unless_all_null", {list}, list, UnlessAllNull));
  rules.Add(duckdb::ScalarFunction("pg_unless_empty", {list}, list, UnlessEmpty));
  rules.Add("pg_array_of_arrays", ResolveArrayOfArrays);
  rules.OnExpression(PassArraysAsLists);
  rules.Add("pg_as_list", ResolveAsList);
  rules.Add(Replacing("cardinality"), ResolveCardinality);
  rules.Add(duckdb::ScalarFunction("pg_dimension", {list, number}, LogicalType::INTEGER, MeasureDimension));
  rules.AddSetReturning("generate_subscripts", "pg_subscripts");

  duckdb::ScalarFunctionSet split("pg_string_to_array");
  for (const size_t count : {2, 3}) {
    split.AddFunction(ByRow(split.name, duckdb::vector<LogicalType>(count, text), LogicalType::LIST(text),
                            StringToArray, duckdb::FunctionNullHandling::SPECIAL_HANDLING));
  }
  rules.Add(split);
  rules.Add(Replacing("string_to_array"), std::bind_front(BindUnlessCollated, split.name));
  rules.AddSetReturning("string_to_table", split.name);
}

}  // namespace varve::sql::dialect
