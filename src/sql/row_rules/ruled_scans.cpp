#include "sql/row_rules/ruled_scans.h"

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/expression_filter.hpp>
#include <duckdb/planner/may_fail.hpp>
#include <duckdb/planner/operator/logical_empty_result.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/metrics.h"
#include "catalog/stored_places.h"
#include "embedded/column_type.h"
#include "embedded/key_set_filter.h"
#include "embedded/row_check.h"
#include "sql/dialect/binding.h"
#include "sql/logical/column_replacement.h"
#include "sql/logical/expression_parts.h"
#include "sql/logical/scan_filters.h"
#include "sql/logical/statement_state.h"
#include "sql/prune/pruning.h"
#include "sql/scan_columns.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using catalog::pb::Policy;
using duckdb::LogicalGet;
using FilterPtr = duckdb::unique_ptr<duckdb::TableFilter>;

constexpr double kGuessedShare = 0.2;

duckdb::idx_t PositionOf(LogicalGet& scan, size_t place) {
  return PositionInScan(scan, ColumnOfRule(AsTableScan(scan)->scan.row_rule(), place));
}

// A scan applies its filters in any order, so those that can fail must leave it.
void TakeFallibleParts(FilterPtr& filter, const duckdb::Expression& column, Expressions& taken) {
  if (filter->filter_type == duckdb::TableFilterType::CONJUNCTION_AND) {
    auto& parts = filter->Cast<duckdb::ConjunctionAndFilter>().child_filters;
    for (FilterPtr& part : parts) TakeFallibleParts(part, column, taken);
    std::erase(parts, nullptr);
    if (parts.empty()) filter = nullptr;
  } else if (filter->filter_type == duckdb::TableFilterType::EXPRESSION_FILTER &&
             MayFail(*filter->Cast<duckdb::ExpressionFilter>().expr)) {
    taken.push_back(std::exchange(filter, nullptr)->ToExpression(column));
  }
}

Expressions TakeFallibleFilters(LogicalGet& scan) {
  Expressions taken;
  for (auto& [position, filter] : scan.table_filters.filters)
    TakeFallibleParts(filter, *ReadColumn(scan, position), taken);
  std::erase_if(scan.table_filters.filters, [](const auto& entry) { return !entry.second; });
  return taken;
}

Expressions TakeFilters(LogicalGet& scan) {
  Expressions taken;
  for (const auto& [position, filter] : std::exchange(scan.table_filters.filters, {})) {
    // An optional one only repeats what is tested above the scan.
    if (filter->filter_type != duckdb::TableFilterType::OPTIONAL_FILTER)
      taken.push_back(filter->ToExpression(*ReadColumn(scan, position)));
  }
  duckdb::LogicalFilter::SplitPredicates(taken);
  return taken;
}

// Leaves only the scan, which then gives just the columns that its filter did. Returns the filter's terms.
Expressions DissolveFilter(OperatorPtr& op) {
  const Bindings given = op->GetColumnBindings();
  Expressions terms = std::move(op->expressions);
  if (!op->children.empty()) {
    if (op->has_estimated_cardinality) op->children[0]->SetEstimatedCardinality(op->estimated_cardinality);
    op = OperatorPtr(std::move(op->children[0]));
  }
  auto& scan = op->Cast<LogicalGet>();
  if (scan.GetColumnIds().empty()) scan.AddColumnId(scan.GetAnyColumn());
  scan.projection_ids.assign_range(given | std::views::transform(&duckdb::ColumnBinding::column_index));
  return terms;
}

// Parents name columns by position, so the last filter gives just those that the scan gave.
void PutFiltersAbove(OperatorPtr& op, std::array<Expressions, 2> filters) {
  auto& scan = op->Cast<LogicalGet>();
  const size_t given = scan.projection_ids.size();
  for (Expressions& terms : filters) {
    if (terms.empty()) continue;
    for (const ExpressionPtr& term : terms) {
      for (const duckdb::ColumnBinding& column : ColumnsUsedBy(*term)) {
        if (!std::ranges::contains(scan.projection_ids, column.column_index))
          scan.projection_ids.push_back(column.column_index);
      }
    }
    PutAbove(op, duckdb::make_uniq<duckdb::LogicalFilter>());
    op->expressions = std::move(terms);
    op->SetEstimatedCardinality(scan.estimated_cardinality);
  }
  if (scan.projection_ids.size() > given)
    op->Cast<duckdb::LogicalFilter>().projection_map.append_range(std::views::iota(size_t{0}, given));
}

void ApplyRule(duckdb::ClientContext& connection, OperatorPtr& op) {
  static metrics::Counter applied("row_rules_applied_total", "Scans that were limited by row policies");
  applied.Add();
  Expressions above = DissolveFilter(op);
  auto& scan = op->Cast<LogicalGet>();
  TableScanData& data = *AsTableScan(scan);
  Expressions own = TakeFallibleFilters(scan);
  Expressions rest;  // Only the first filter prunes, so it gets all that is safe there.
  for (ExpressionPtr& term : above) (MayFail(*term) ? own : rest).push_back(std::move(term));
  auto rows = static_cast<double>(scan.EstimateCardinality(connection));
  std::vector<std::pair<duckdb::idx_t, FilterPtr>> filters;
  Expressions asked;
  for (const int command : data.scan.ruled_commands()) {
    const auto test =
        StatementState::Find(connection)->find_row_test({data.scan.row_rule(), static_cast<Policy::Command>(command)});
    if (const auto* watched = dynamic_cast<const WatchedContent*>(data.table.get()))
      watched->NoteContent(kVisibleRows, test->digest);
    if (test->passes_none) {
      op = duckdb::make_uniq<duckdb::LogicalEmptyResult>(std::move(op));
      return;
    }
    for (const auto& [place, filter] : test->filters.filters) {
      const duckdb::idx_t position = PositionOf(scan, place);
      asked.push_back(filter->ToExpression(*ReadColumn(scan, position)));
      filters.emplace_back(position, filter->Copy());
      rows *= kGuessedShare;
    }
    for (const ExpressionPtr& term : test->rest) {
      ReplaceColumns(rest.emplace_back(term->Copy()),
                     [&](duckdb::ColumnBinding column) { return RuleColumn(scan, column.column_index); });
      asked.push_back(rest.back()->Copy());
    }
  }
  NoteVisibleRows(connection, scan, asked);
  // Workers skip row groups, and sorted copies pieces, by a scan's filters and the statistics of all rows.
  if (data.scan.has_hidden_rows()) rest.append_range(TakeFilters(scan) | std::views::as_rvalue);
  for (auto& [position, filter] : filters) AddFilter(scan, position, std::move(filter));
  scan.SetEstimatedCardinality(1 + static_cast<duckdb::idx_t>(rows));
  data.scan.clear_row_rule();
  data.scan.clear_ruled_commands();
  PutFiltersAbove(op, {std::move(rest), std::move(own)});
  op->ResolveOperatorTypes();
}

}  // namespace

bool MayFail(const duckdb::Expression& term) {
  return HasPart(term, [](const duckdb::Expression& part) {
    const duckdb::ExpressionClass kind = part.GetExpressionClass();
    // The optimiser has folded each constant that it could. Another fails for the rows that take its branch.
    return (kind == duckdb::ExpressionClass::BOUND_FUNCTION || kind == duckdb::ExpressionClass::BOUND_CAST) &&
           !embedded::KeySetOf(part) && (part.IsScalar() || duckdb::MayFailOnSomeRows(part));
  });
}

const Policy::Condition* ConditionFor(const Policy& policy, const RowQuestion& question) {
  if (policy.command() != Policy::ALL && policy.command() != question.command) return nullptr;
  if (question.is_of_new_rows && policy.has_new_rows()) return &policy.new_rows();
  return policy.has_old_rows() ? &policy.old_rows() : nullptr;
}

std::vector<catalog::pb::Column> ColumnsOfRule(const catalog::pb::RowRule& rule) {
  return catalog::AsStored({.columns = {rule.columns().begin(), rule.columns().end()}}).columns;
}

catalog::pb::Column ColumnOfRule(const catalog::pb::RowRule& rule, size_t place) {
  if (std::cmp_greater_equal(place, rule.columns_size())) return ColumnsOfRule(rule).at(place);
  const catalog::pb::Column& column = rule.columns().at(static_cast<int>(place));
  if (!column.type().empty()) return column;
  throw Error(sqlstate::kNotAllowed, "permission denied: a row policy needs column \"{}\", which that version lacks",
              column.name());
}

void GiveRule(pb::TableScan& scan, const catalog::TableDefinition& table) {
  if (!table.options.has_row_rule()) return;
  *scan.mutable_row_rule() = table.options.row_rule();
  scan.add_ruled_commands(Policy::SELECT);
}

std::set<std::string> RuledTables(duckdb::ClientContext& connection) {
  std::set<std::string> names;
  for (const auto& table : connection.registered_state->GetOrCreate<BoundTables>(BoundTables::kKey)->tables) {
    if (table && table->definition().options.has_row_rule()) names.insert(table->definition().name.name);
  }
  for (const pb::TableScan& scan : StatementState::Find(connection)->changed_files) {
    if (scan.has_row_rule()) names.insert(scan.table_name());
  }
  return names;
}

ExpressionPtr RuleColumn(LogicalGet& scan, size_t place) { return ReadColumn(scan, PositionOf(scan, place)); }

Expressions ColumnsThatHideRows(LogicalGet& scan) {
  const catalog::pb::RowRule& rule = AsTableScan(scan)->scan.row_rule();
  Expressions columns;
  for (const Policy& policy : rule.policies()) {
    const Policy::Condition* condition = ConditionFor(policy, {rule});
    if (condition == nullptr) continue;
    for (const uint32_t place : condition->columns()) {
      columns.push_back(RuleColumn(scan, place));
      if (const catalog::pb::Column column = ColumnOfRule(rule, place); column.keeps_places())
        columns.push_back(ReadColumn(scan, PositionInScan(scan, catalog::PlacesColumnOf(column))));
    }
  }
  return columns;
}

ExpressionPtr TestOver(duckdb::ClientContext& connection, const RowQuestion& question,
                       const std::function<ExpressionPtr(size_t)>& column_at) {
  ExpressionPtr test = StatementState::Find(connection)->find_row_test(question)->whole->Copy();
  ReplaceColumns(test, [&](duckdb::ColumnBinding column) { return column_at(column.column_index); });
  return test;
}

ExpressionPtr Checked(duckdb::ClientContext& connection, ExpressionPtr value, ExpressionPtr test,
                      std::string_view table) {
  const std::string message = fmt::format("a row violates the row policies of table \"{}\"", table);
  return dialect::BindCall(connection, embedded::kRowCheckFunction, std::move(value), std::move(test),
                           dialect::BindConstant(duckdb::Value(message)));
}

void ApplyRowRules(duckdb::ClientContext& connection, OperatorPtr& plan) {
  const bool is_filter = plan->type == duckdb::LogicalOperatorType::LOGICAL_FILTER;
  const TableScanData* data = AsTableScan(is_filter ? *plan->children[0] : *plan);
  if (data != nullptr && data->scan.has_row_rule()) return ApplyRule(connection, plan);
  for (OperatorPtr& child : plan->children) ApplyRowRules(connection, child);
}

}  // namespace varve::sql
