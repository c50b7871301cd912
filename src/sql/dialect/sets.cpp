// Functions that give rows, in a select list and in FROM. DuckDB's give lists, which are unnested here.

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/statement/insert_statement.hpp>
#include <duckdb/parser/tableref/list.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include <fmt/format.h>

#include "base/error.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"
#include "sql/dialect/times/parts.h"
#include "sql/dialect/typed_text.h"
#include "sql/dialect/walk.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::FunctionExpression;
using duckdb::LogicalType;

// PostgreSQL refuses a set in these, so a call there can only be meant as DuckDB's.
bool HoldsNoSets(const Syntax& expression) {
  using enum ExpressionClass;
  return std::ranges::contains(std::array{CASE, CONJUNCTION, LAMBDA, STAR, SUBQUERY, WINDOW},
                               expression->GetExpressionClass()) ||
         expression->GetExpressionType() == ExpressionType::OPERATOR_COALESCE ||
         expression->GetExpressionType() == ExpressionType::OPERATOR_NOT ||
         AsCall(expression, {"count", "count_star", "count_if", "sum", "avg", "min", "max", "bool_and", "bool_or"});
}

// PostgreSQL would find a number where these need an array.
bool TakesSeriesAsList(const Syntax& expression) {
  if (const auto* cast = dynamic_cast<duckdb::CastExpression*>(expression.get())) return cast->cast_type.IsNested();
  if (const auto* call = dynamic_cast<FunctionExpression*>(expression.get())) {
    return call->function_name.starts_with("list") || call->IsLambdaFunction() ||
           AsCall(expression, {"unnest", "len", "length", "flatten", "array_length", "array_to_string", "pg_elements",
                               "pg_slice", "pg_subscript", "pg_element"});
  }
  return expression->GetExpressionType() == ExpressionType::ARRAY_EXTRACT;
}

void UnnestSets(const Rules& rules, Syntax& expression) {
  // PostgreSQL takes a set for a key, and DuckDB refuses it once it is unnested. As a list, it would pass in silence.
  if (auto* window = dynamic_cast<duckdb::WindowExpression*>(expression.get())) {
    for (Syntax& key : window->partitions) UnnestSets(rules, key);
    for (duckdb::OrderByNode& key : window->orders) UnnestSets(rules, key.expression);
  }
  if (HoldsNoSets(expression)) return;
  duckdb::ParsedExpressionIterator::EnumerateChildren(*expression, [&](Syntax& part) {
    if (!AsCall(part, {"generate_series"}) || !TakesSeriesAsList(expression)) UnnestSets(rules, part);
  });
  auto* call = dynamic_cast<FunctionExpression*>(expression.get());
  const auto set = call ? rules.set_returning.find(WrittenName(call->function_name)) : rules.set_returning.end();
  if (set == rules.set_returning.end()) return;
  const std::string name = call->HasAlias() ? std::exchange(call->alias, {}) : set->first;
  call->function_name = set->second;
  expression = MakeUnnest(std::move(expression));
  expression->SetAlias(name);
}

void UnnestInSelectList(const Rules& rules, duckdb::QueryNode& query) {
  auto* select = dynamic_cast<duckdb::SelectNode*>(&query);
  if (select == nullptr) return;
  for (Syntax& column : select->select_list) UnnestSets(rules, column);
  for (Syntax& key : select->groups.group_expressions) UnnestSets(rules, key);
  duckdb::ParsedExpressionIterator::EnumerateQueryNodeModifiers(query, [&](Syntax& key) { UnnestSets(rules, key); });
}

bool HasUnnest(const Syntax& value) {
  bool found = AsCall(value, {"unnest"}) != nullptr;
  duckdb::ParsedExpressionIterator::EnumerateChildren(*value, [&](Syntax& part) { found = found || HasUnnest(part); });
  return found;
}

// The only row of an INSERT's VALUES is a select list to PostgreSQL, and so may give several rows.
void UnnestInsertedRow(const Rules& rules, duckdb::SQLStatement& statement) {
  auto* insert = dynamic_cast<duckdb::InsertStatement*>(&statement);
  auto rows = insert && insert->select_statement ? insert->GetValuesList() : nullptr;
  if (!rows || rows->values.size() != 1) return;
  for (Syntax& value : rows->values[0]) UnnestSets(rules, value);
  if (std::ranges::none_of(rows->values[0], HasUnnest)) return;
  auto& select = insert->select_statement->node->Cast<duckdb::SelectNode>();
  select.select_list = std::move(rows->values[0]);
  select.from_table = duckdb::make_uniq<duckdb::EmptyTableRef>();
}

// The binder takes an integer back out of the cast that extract has put around it.
bool MayHaveFraction(const Bound& number) {
  const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(number.get());
  return number->return_type.id() == duckdb::LogicalTypeId::DECIMAL && !(cast && cast->child->return_type.IsIntegral());
}

// A series of dates has times in the session's zone, and text takes the type of what is beside it.
void TypeSeries(duckdb::ClientContext& connection, std::span<Bound> arguments) {
  // The function would refuse it only after a parameter had been told that it may be one.
  if (std::ranges::any_of(arguments, MayHaveFraction))
    throw Error(sqlstate::kUndefinedFunction, "generate_series takes no numeric; cast it to an integer");
  const auto whole = std::ranges::find_if(arguments, [](const Bound& one) { return one->return_type.IsIntegral(); });
  for (Bound& argument : arguments) {
    if (whole != arguments.end() && IsText(argument->return_type)) {
      argument = BindCast(connection, std::move(argument),
                          LogicalType::ForceMaxLogicalType((*whole)->return_type, LogicalType::INTEGER));
    } else if (arguments.size() == 2 && IsText(argument->return_type) && argument->IsFoldable()) {
      argument = BindCast(connection, std::move(argument), LogicalType::BIGINT);
    }
  }
  if (arguments.size() != 3) return;
  const auto has = [&](const LogicalType& type) {
    return arguments[0]->return_type == type || arguments[1]->return_type == type;
  };
  const bool is_local = std::ranges::any_of(arguments.first(2), IsLocalTimestamp, &duckdb::Expression::return_type) &&
                        !has(LogicalType::TIMESTAMP_TZ);
  if (!is_local && !has(LogicalType::DATE) && !has(LogicalType::TIMESTAMP_TZ) &&
      !(has(LogicalType::VARCHAR) && arguments[2]->return_type == LogicalType::INTERVAL)) {
    return;
  }
  for (Bound& end : arguments.first(2)) {
    end = BindCast(connection, std::move(end), is_local ? LogicalType::TIMESTAMP : LogicalType::TIMESTAMP_TZ);
  }
  arguments[2] = BindCast(connection, std::move(arguments[2]), LogicalType::INTERVAL);
}

// A function in FROM cannot be resolved as a whole. pg_series_argument(start, stop [, step], i) is its argument i.
Bound ResolveSeriesArgument(duckdb::ClientContext& connection, Arguments& arguments) {
  const auto place = arguments.size() > 2 ? ValueOf(connection, *arguments.back()) : std::nullopt;
  if (!place || place->IsNull() || place->GetValue<uint64_t>() >= arguments.size() - 1) return nullptr;
  TypeSeries(connection, std::span(arguments).first(arguments.size() - 1));
  return std::move(arguments[place->GetValue<uint64_t>()]);
}

// DuckDB's series of integers are all of BIGINT.
bool IsOfIntegers(std::span<const Bound> arguments) {
  return std::ranges::all_of(arguments, [](const Bound& argument) {
    return argument->return_type == LogicalType::INTEGER || argument->return_type == LogicalType::SMALLINT;
  });
}

Bound ResolveSeries(duckdb::ClientContext& connection, Arguments& arguments) {
  TypeSeries(connection, arguments);
  const bool is_narrow = IsOfIntegers(arguments);
  Bound series = BindCall(connection, "generate_series", std::move(arguments));
  return is_narrow ? BindCast(connection, std::move(series), LogicalType::LIST(LogicalType::INTEGER))
                   : std::move(series);
}

// pg_series_value(value, start, stop [, step]) is a value of that series, with its proper type.
Bound ResolveSeriesValue(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.empty()) return nullptr;
  TypeSeries(connection, std::span(arguments).subspan(1));
  if (!IsOfIntegers(std::span(arguments).subspan(1))) return std::move(arguments[0]);
  return BindCast(connection, std::move(arguments[0]), LogicalType::INTEGER);
}

constexpr const char* kValue = kValueOfSet;

// Puts a subquery with the function's names in its place. `columns` know the function's value as kValue.
void SelectFrom(Table& function, duckdb::vector<Syntax> columns) {
  auto subquery = duckdb::make_uniq<duckdb::SubqueryRef>(duckdb::make_uniq<duckdb::SelectStatement>(),
                                                         std::exchange(function->alias, kValue));
  subquery->column_name_alias = std::exchange(function->column_name_alias, {kValue});
  auto select = duckdb::make_uniq<duckdb::SelectNode>();
  select->select_list = std::move(columns);
  select->from_table = std::move(function);
  subquery->subquery->node = std::move(select);
  function = std::move(subquery);
}

void ReplaceValue(Table& function, Syntax value) {
  auto columns = duckdb::make_uniq<duckdb::StarExpression>();
  columns->replace_list[kValue] = std::move(value);
  duckdb::vector<Syntax> list;
  list.push_back(std::move(columns));
  SelectFrom(function, std::move(list));
}

void TypeSeriesLater(Table& table, duckdb::vector<Syntax>& arguments) {
  if (arguments.size() != 2 && arguments.size() != 3) return;
  Syntax value = MakeCall("pg_series_value", duckdb::make_uniq<duckdb::ColumnRefExpression>(kValue));
  duckdb::vector<Syntax>& written = value->Cast<FunctionExpression>().children;
  for (const Syntax& argument : arguments) written.push_back(argument->Copy());
  // Each series in the bound of another multiplies the copies.
  constexpr size_t kLongestBounds = 64 << 10;
  if (value->HasSubquery() && value->ToString().size() > kLongestBounds) {
    throw Error(sqlstate::kTooComplex, "the bounds of generate_series are too complex; compute them in a WITH query");
  }
  const bool may_lack_types = arguments.size() == 3 || std::ranges::any_of(arguments, [](const Syntax& argument) {
                                return argument->GetExpressionClass() == duckdb::ExpressionClass::PARAMETER;
                              });
  for (int place = 0; may_lack_types && place < std::ssize(arguments); ++place) {
    duckdb::vector<Syntax> all;
    for (size_t i = 1; i < written.size(); ++i) all.push_back(written[i]->Copy());
    all.push_back(MakeConstant(place));
    arguments[place] = duckdb::make_uniq<FunctionExpression>("pg_series_argument", std::move(all));
  }
  ReplaceValue(table, std::move(value));
}

// unnest(a, b) has a column for each array.
void UnnestSideBySide(Table& table, duckdb::TableFunctionRef& function) {
  auto& call = function.function->Cast<FunctionExpression>();
  duckdb::vector<Syntax> columns;
  for (Syntax& array : call.children) {
    array = MakeCall("pg_pair_with_places", MakeCall("pg_elements", std::move(array)));
    columns.push_back(MakeCall("struct_extract_at", duckdb::make_uniq<duckdb::ColumnRefExpression>(kValue),
                               MakeConstant(duckdb::Value::BIGINT(std::ssize(columns) + 1))));
    columns.back() = MakeCall("pg_number_of_pair", std::move(columns.back()));
    columns.back()->SetAlias("unnest");
  }
  if (function.with_ordinality == duckdb::OrdinalityType::WITH_ORDINALITY) {
    columns.push_back(duckdb::make_uniq<duckdb::ColumnRefExpression>("ordinality"));
  }
  call.function_name = "list_zip";
  function.function = MakeCall("unnest", std::move(function.function));
  SelectFrom(table, std::move(columns));
}

void UnnestInFrom(const Rules& rules, Table& table) {
  auto* function = dynamic_cast<duckdb::TableFunctionRef*>(table.get());
  auto* call = function ? dynamic_cast<FunctionExpression*>(function->function.get()) : nullptr;
  if (call == nullptr) return;
  const std::string name = call->function_name;
  if (name != "unnest" && !rules.set_returning.contains(name)) return;
  if (table->alias.empty()) table->alias = name;
  if (name == "unnest" && call->children.size() > 1 && !call->children[1]->HasAlias())
    return UnnestSideBySide(table, *function);
  // The table's name is also its column's.
  if (table->column_name_alias.empty()) table->column_name_alias.push_back(table->alias);
  if (name == "generate_series") {
    TypeSeriesLater(table, call->children);
  } else if (name != "unnest") {
    call->function_name = rules.set_returning.at(name);
    function->function = MakeCall("unnest", std::move(function->function));
  } else if (call->children.size() == 1 && (call->children[0]->IsScalar() || HasTextType(call->children[0]))) {
    call->children[0] = MakeCall("pg_pair_with_places", MakeCall("pg_elements", std::move(call->children[0])));
    ReplaceValue(table, MakeCall("pg_number_of_pair", duckdb::make_uniq<duckdb::ColumnRefExpression>(kValue)));
  }
}

// The aliases of the functions in it whose one column has another name.
void FindRenamedValues(duckdb::TableRef& table, std::vector<std::string>& aliases) {
  if (auto* join = dynamic_cast<duckdb::JoinRef*>(&table)) {
    FindRenamedValues(*join->left, aliases);
    return FindRenamedValues(*join->right, aliases);
  }
  if (table.column_name_alias.size() != 1 || table.column_name_alias[0] == table.alias) return;
  const auto* subquery = dynamic_cast<duckdb::SubqueryRef*>(&table);
  const auto* select = subquery ? dynamic_cast<duckdb::SelectNode*>(subquery->subquery->node.get()) : nullptr;
  const auto* function = dynamic_cast<duckdb::TableFunctionRef*>(&table);
  if (function ? AsCall(function->function, {"unnest"}) != nullptr : select && select->from_table->alias == kValue)
    aliases.push_back(table.alias);
}

// The alias of a function with one column stands for its value, and not for a row.
void MarkRowsOfFunctions(duckdb::QueryNode& query) {
  auto* select = dynamic_cast<duckdb::SelectNode*>(&query);
  if (select == nullptr || !select->from_table) return;
  std::vector<std::string> aliases;
  FindRenamedValues(*select->from_table, aliases);
  for (const std::string& alias : aliases) {
    const auto names_it = [&](const Syntax& part) {
      const auto* name = dynamic_cast<duckdb::ColumnRefExpression*>(part.get());
      return name && !name->IsQualified() && name->GetColumnName() == alias;
    };
    // ORDER BY and GROUP BY find a result's column first.
    std::vector<const duckdb::ParsedExpression*> of_result;
    if (std::ranges::any_of(select->select_list, [&](const Syntax& one) { return one->alias == alias; })) {
      duckdb::ParsedExpressionIterator::EnumerateQueryNodeModifiers(
          query, [&](Syntax& key) { of_result.push_back(key.get()); });
      for (const Syntax& key : select->groups.group_expressions) of_result.push_back(key.get());
    }
    for (Syntax& column : select->select_list) {
      if (names_it(column) && !column->HasAlias()) column->SetAlias(alias);
    }
    Walk{.expression = [&](Syntax& part) {
      if (!names_it(part) || std::ranges::contains(of_result, part.get())) return;
      std::string name = std::exchange(part->alias, {});
      part = MakeCall("pg_value_of_function", std::move(part));
      part->alias = std::move(name);
    }}.Over(query);
  }
}

// Only the binder knows whether a column has that name, and so goes first.
Bound ResolveValueOfFunction(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  const LogicalType& type = arguments[0]->return_type;
  const bool is_row = type.id() == duckdb::LogicalTypeId::STRUCT && duckdb::StructType::GetChildCount(type) == 1 &&
                      arguments[0]->GetExpressionClass() != ExpressionClass::BOUND_COLUMN_REF;
  if (!is_row) return std::move(arguments[0]);
  Bound field = BindConstant(duckdb::Value(duckdb::StructType::GetChildName(type, 0)));
  return BindCall(connection, "struct_extract", std::move(arguments[0]), std::move(field));
}

void NameColumnsOfValues(Table& table) {
  auto* rows = dynamic_cast<duckdb::ExpressionListRef*>(table.get());
  if (rows == nullptr) return;
  for (size_t i = rows->expected_names.size(); i < rows->values.at(0).size(); ++i) {
    rows->expected_names.push_back(fmt::format("column{}", i + 1));
  }
}

// The parser gives SELECT FROM t a column pg_no_columns().
void AllowNoColumnsInExists(Syntax& expression) {
  auto* subquery = dynamic_cast<duckdb::SubqueryExpression*>(expression.get());
  if (subquery == nullptr || subquery->subquery_type != duckdb::SubqueryType::EXISTS) return;
  auto* select = dynamic_cast<duckdb::SelectNode*>(subquery->subquery->node.get());
  if (select && AsCall(select->select_list[0], {"pg_no_columns"})) select->select_list[0] = MakeConstant(1);
}

}  // namespace

void AddSets(Rules& rules) {
  rules.OnQuery([&rules](duckdb::QueryNode& query) { UnnestInSelectList(rules, query); });
  rules.OnTable([&rules](Table& table) { UnnestInFrom(rules, table); });
  rules.OnStatement([&rules](duckdb::SQLStatement& statement) { UnnestInsertedRow(rules, statement); });
  rules.OnQuery(MarkRowsOfFunctions);
  rules.Add("pg_value_of_function", ResolveValueOfFunction);
  rules.OnTable(NameColumnsOfValues);
  rules.OnExpression(AllowNoColumnsInExists);
  rules.Add("pg_no_columns", [](duckdb::ClientContext&, Arguments&) -> Bound {
    throw Error(sqlstate::kSyntaxError, "a SELECT needs a column, except in EXISTS");
  });
  rules.AddSetReturning("generate_series", "pg_series");
  rules.Add("pg_series", ResolveSeries);
  rules.Add("pg_series_value", ResolveSeriesValue);
  rules.Add("pg_series_argument", ResolveSeriesArgument);
}

}  // namespace varve::sql::dialect
