#include "sql/bind/bound_query.h"

#include <duckdb/catalog/catalog_entry/table_catalog_entry.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/operator/logical_insert.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>
#include <duckdb/planner/planner.hpp>
#include <duckdb/planner/subquery/branch_subquery_hook.hpp>

#include "base/error.h"
#include "base/require.h"
#include "sql/bind/changed_rows.h"
#include "sql/bind/changed_table.h"
#include "sql/bind/dialect_scope.h"
#include "sql/bind/sized_text.h"
#include "sql/bind/source_columns.h"
#include "sql/bind/table_entries.h"
#include "sql/bind/written_values.h"
#include "sql/dialect/list_of_any.h"
#include "sql/dialect/numbers/array_places.h"
#include "sql/dialect/numbers/column_scales.h"
#include "sql/dialect/numbers/lost_places.h"
#include "sql/dialect/numbers/row_places.h"
#include "sql/dialect/numbers/unheld_numerics.h"
#include "sql/dialect/results.h"
#include "sql/dialect/syntax.h"
#include "sql/dialect/typed_text.h"
#include "sql/logical/statement_state.h"
#include "sql/row_rules/ruled_scans.h"
#include "sql/syntax/syntax_tree.h"

namespace varve::sql {
namespace {

using duckdb::make_uniq;
using Plan = duckdb::unique_ptr<duckdb::LogicalOperator>;
using Expressions = duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>;

constexpr size_t kMaxSpelledElements = 10'000;

Plan Project(duckdb::Binder& binder, Expressions columns, Plan input) {
  auto projection = make_uniq<duckdb::LogicalProjection>(binder.GenerateTableIndex(), std::move(columns));
  projection->children.push_back(std::move(input));
  return projection;
}

void CheckInsertedRows(duckdb::Binder& binder, Plan& rows, const duckdb::TableCatalogEntry& table) {
  catalog::Snapshot& snapshot = *StatementState::Find(binder.context)->context.snapshot;
  const auto stored = snapshot.FindTable({table.schema.name, table.name}, snapshot.now());
  const catalog::TableDefinition& definition = stored->definition();
  if (!definition.options.has_row_rule()) return;
  const catalog::pb::RowRule& rule = definition.options.row_rule();
  Expressions columns = ColumnsOf(*rows);
  auto test = TestOver(binder.context, {rule, catalog::pb::Policy::INSERT, true}, [&](size_t place) {
    return columns.at(StoredPosition(binder.context, table, ColumnOfRule(rule, place).id()))->Copy();
  });
  columns[0] = Checked(binder.context, std::move(columns[0]), std::move(test), table.name);
  rows = Project(binder, std::move(columns), std::move(rows));
}

void AppendPlaces(BoundQuery& query, Expressions& columns, size_t number) {
  columns.push_back(dialect::PlacesToStore(*query.binder, query.plan, *columns[number]));
  query.names.push_back(std::string(kNameOfPlaces) + query.names[number]);
  query.types.emplace_back(duckdb::LogicalType::INTEGER);
}

// DuckDB has matched and cast the given columns. In place of the insertion goes a projection that orders them and adds
// NULL for the others.
void KeepInsertedRows(BoundQuery& query) {
  Plan* node = &query.plan;
  while ((*node)->type == duckdb::LogicalOperatorType::LOGICAL_MATERIALIZED_CTE) node = &(*node)->children.back();
  auto& insert = (*node)->Cast<duckdb::LogicalInsert>();
  const auto given = insert.children[0]->GetColumnBindings();
  const auto stored = StoredColumnsOf(query.binder->context, insert.table);
  Expressions columns;
  for (const duckdb::ColumnDefinition& column : insert.table.GetColumns().Physical()) {
    const duckdb::idx_t source =
        insert.column_index_map.empty() ? column.Physical().index : insert.column_index_map[column.Physical()];
    if (source == duckdb::DConstants::INVALID_INDEX) {
      columns.push_back(std::move(insert.bound_defaults[column.Physical().index]));
    } else {
      columns.push_back(make_uniq<duckdb::BoundColumnRefExpression>(column.Type(), given[source]));
    }
    columns.back() = Fitted(query.binder->context, std::move(columns.back()), stored.at(column.Physical().index));
  }
  const auto names = insert.table.GetColumns().GetColumnNames();
  query.names.assign(names.begin(), names.end());
  query.types = insert.table.GetTypes();
  const duckdb::TableCatalogEntry& table = insert.table;
  for (const size_t number : ColumnsKeepingPlaces(query.binder->context, table)) AppendPlaces(query, columns, number);
  *node = Project(*query.binder, std::move(columns), std::move(insert.children[0]));
  CheckInsertedRows(*query.binder, *node, table);
}

// The value of $n in x = ANY($n), or in another such comparison.
const duckdb::Value* ListOfAny(duckdb::ParsedExpression& expression, const ParameterValues& parameters) {
  const SyntaxVisitor::Expression* parameter = ParameterOfAny(expression);
  return parameter ? &parameters.at((*parameter)->Cast<duckdb::ParameterExpression>().identifier).GetValue() : nullptr;
}

// x = ANY($n) is how drivers send a list. As a subquery it would be a join; as x IN (...) it prunes files.
void SpellOutList(SyntaxVisitor::Expression& expression, const ParameterValues& parameters) {
  const duckdb::Value* value = ListOfAny(*expression, parameters);
  if (value == nullptr) return;
  auto& any = expression->Cast<duckdb::SubqueryExpression>();
  const duckdb::Value& list = *value;
  if (any.comparison_type != duckdb::ExpressionType::COMPARE_EQUAL || list.IsNull()) return;
  if (list.type().id() != duckdb::LogicalTypeId::LIST || duckdb::ListType::GetChildType(list.type()).IsNested()) return;
  const auto& elements = duckdb::ListValue::GetChildren(list);
  if (elements.empty() || elements.size() > kMaxSpelledElements) return;
  ReplaceKeepingName(expression, [&] {
    auto in = make_uniq<duckdb::OperatorExpression>(duckdb::ExpressionType::COMPARE_IN, std::move(any.child));
    for (const duckdb::Value& element : elements)
      in->children.push_back(make_uniq<duckdb::ConstantExpression>(element));
    in->children.back()->SetAlias(dialect::kListOfAny);
    return in;
  });
}

// The texts of a list that is not spelled out must yield to a char(n) as literals do, and so does a varchar.
void TypeUnspelledTexts(duckdb::ParsedExpression& expression, const ParameterValues& parameters) {
  const duckdb::Value* list = ListOfAny(expression, parameters);
  if (list == nullptr || !duckdb::PostgresDialect::IsActive() || !dialect::EndsWithSpace(*list)) return;
  auto& rows = expression.Cast<duckdb::SubqueryExpression>().subquery->node->Cast<duckdb::SelectNode>();
  SyntaxVisitor::Expression& element = rows.select_list[0];
  element->SetAlias(dialect::kListOfAny);
  element = dialect::WithTextType(std::move(element), {embedded::TextLength::kAny, false});
}

void GivePlaces(SyntaxVisitor::Expression& expression, const ParameterValues& parameters) {
  const auto* parameter = dynamic_cast<const duckdb::ParameterExpression*>(expression.get());
  const auto places = parameter ? parameters.find(dialect::NameOfPlaces(parameter->identifier)) : parameters.end();
  if (places == parameters.end()) return;
  const std::string alias = std::exchange(expression->alias, {});
  expression =
      dialect::MakeCall(dialect::kGivenPlaces, std::move(expression), dialect::MakeConstant(places->second.GetValue()));
  expression->SetAlias(alias);
}

void MarkUnheld(SyntaxVisitor::Expression& expression, const ParameterValues& parameters) {
  const auto* parameter = dynamic_cast<const duckdb::ParameterExpression*>(expression.get());
  const std::string alias = std::exchange(expression->alias, {});
  if (parameter && parameters.contains(dialect::NameOfUnheld(parameter->identifier)))
    expression = dialect::MakeCall(dialect::kUnheldFloat, std::move(expression));
  dialect::PlaceUnheldOperands(expression);
  expression->SetAlias(alias);
}

}  // namespace

BoundQuery BindQuery(duckdb::ClientContext& connection, const duckdb::SQLStatement& statement,
                     ParameterValues parameters) {
  auto copy = statement.Copy();
  const auto scope = DialectScope(connection);
  if (!parameters.empty()) {
    const auto prepare_list = [&](auto& expression) {
      SpellOutList(expression, parameters);
      TypeUnspelledTexts(*expression, parameters);
    };
    const auto mark_numbers = [&](auto& expression) {
      GivePlaces(expression, parameters);
      MarkUnheld(expression, parameters);
    };
    SyntaxVisitor{.before_children = prepare_list, .after_children = mark_numbers}.Visit(*copy);
  }
  duckdb::Planner planner(connection);
  planner.parameter_data = std::move(parameters);
  planner.binder->SetCanContainNulls(true);
  Stability& stability = StatementState::Find(connection)->stability;
  planner.binder->SetCatalogLookupCallback([&stability](duckdb::CatalogEntry& entry) { stability.NoteLookup(entry); });
  bool has_branch_subquery = false;
  {
    const duckdb::BranchSubqueryHook hook([&](uint64_t subquery, bool is_in_branch) {
      const auto& error_for = StatementState::Find(connection)->error_for_subquery;
      std::string error = error_for ? error_for(subquery, is_in_branch) : "";
      has_branch_subquery |= error.empty();
      return error;
    });
    planner.CreatePlan(std::move(copy));
  }
  planner.binder->parameters = nullptr;  // They lived on CreatePlan's stack.
  if (!planner.plan || !planner.properties.bound_all_parameters) {
    throw Error(sqlstate::kIndeterminateType, "the type of a parameter is unclear; give it a cast");
  }
  BoundQuery query{planner.binder, std::move(planner.plan), std::move(planner.names), std::move(planner.types)};
  query.has_branch_subquery = has_branch_subquery;
  FinishBinding(query, statement);
  const std::shared_ptr<ChangeScan>& scan = StatementState::Find(connection)->context.change;
  if (scan) WatchChangedTable(query, scan);
  if (statement.type == duckdb::StatementType::SELECT_STATEMENT) return query;
  if (statement.type == duckdb::StatementType::INSERT_STATEMENT) {
    KeepInsertedRows(query);
  } else {
    VARVE_REQUIRE(scan);
    KeepChangedRows(query, *scan);
  }
  return query;
}

void FinishBinding(BoundQuery& query, const duckdb::SQLStatement& statement) {
  Stability& stability = StatementState::Find(query.binder->context)->stability;
  stability.NotePlan(*query.plan);
  if (stability.shows_bounds && !RuledTables(query.binder->context).empty())
    throw Error(sqlstate::kNotAllowed, "permission denied: stats and bitstring_agg would show what row policies hide");
  RequireViewsColumns(query);
  dialect::ResolveUnheldNumerics(*query.binder, query.plan);
  dialect::TreatRowsAsRecords(query.binder->context, *query.plan);
  // Even an idle cast declares the scale of a new table's column.
  if (!StatementState::Find(query.binder->context)->makes_table) dialect::DropIdleCasts(*query.plan);
  // It must see set operations, of which following places may make joins.
  FollowTextLengths(query, statement);
  dialect::FollowRowPlaces(*query.binder, query.plan);
  dialect::RefuseTextOfLostPlaces(*query.plan);
  if (statement.type != duckdb::StatementType::SELECT_STATEMENT ||
      StatementState::Find(query.binder->context)->makes_table)
    dialect::ShowPlacesInDocuments(*query.binder, query.plan);
}

void AppendPlacesOfNewTable(BoundQuery& query, bool with_arrays) {
  const size_t listed = query.types.size();
  Expressions columns = ColumnsOf(*query.plan);
  for (const size_t number : dialect::ColumnsToKeepPlaces(*query.plan, with_arrays))
    AppendPlaces(query, columns, number);
  if (columns.size() > listed) query.plan = Project(*query.binder, std::move(columns), std::move(query.plan));
}

void ChangeResult(BoundQuery& query, const ColumnChanger& change) {
  const auto bindings = query.plan->GetColumnBindings();
  Expressions columns;
  for (size_t i = 0; i < query.types.size(); ++i) {
    columns.push_back(change(make_uniq<duckdb::BoundColumnRefExpression>(query.types[i], bindings[i]), i));
    query.types[i] = columns[i]->return_type;
  }
  query.plan = Project(*query.binder, std::move(columns), std::move(query.plan));
}

void CastResult(BoundQuery& query, const duckdb::vector<duckdb::LogicalType>& types) {
  if (types == query.types) return;
  ChangeResult(query, [&](ExpressionPtr column, size_t i) {
    column = duckdb::BoundCastExpression::AddCastToType(query.binder->context, std::move(column), types[i]);
    // DuckDB adds none between lists that differ only in their alias.
    if (types[i].id() == duckdb::LogicalTypeId::LIST && column->return_type.GetAlias() != types[i].GetAlias()) {
      column =
          make_uniq<duckdb::BoundCastExpression>(std::move(column), types[i], duckdb::DefaultCasts::ReinterpretCast);
    }
    return column;
  });
}

}  // namespace varve::sql
