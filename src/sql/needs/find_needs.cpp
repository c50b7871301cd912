#include "sql/needs/find_needs.h"

#include <duckdb/optimizer/remove_unused_columns.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <ranges>

#include "catalog/derived/derived_files.h"
#include "catalog/names.h"
#include "embedded/column_type.h"
#include "embedded/key_set_filter.h"
#include "embedded/order_key.h"
#include "sql/dialect/times/midnights.h"
#include "sql/logical/expression_parts.h"
#include "sql/row_rules/ruled_scans.h"
#include "sql/run/rewrites.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/prepare.h"

namespace varve::sql {
namespace {

using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

constexpr int kMostLookUps = 6;

// A column of one of the plan's scans.
struct Origin {
  size_t scan = 0;
  const catalog::pb::Column* column = nullptr;
  bool operator==(const Origin&) const = default;
};

struct Test {
  Origin origin;
  std::vector<duckdb::Value> values;  // None for a range.
};

// Follows each column to its scan, and gathers the tests and equalities between columns wherever they stand.
class Survey {
 public:
  Survey(duckdb::ClientContext& connection, LogicalOperator& plan) : connection_(connection) { Visit(plan); }

  void AddScans(QueryNeeds& needs) const {
    for (size_t scan = 0; scan < tables_.size(); ++scan) {
      ScanNeed need;
      for (const Origin& origin : origins_ | std::views::values) {
        if (origin.scan == scan) need.columns.insert(origin.column->id());
      }
      catalog::Predicate own{.kind = catalog::Predicate::Kind::kAnd};
      for (const Test& test : tests_) {
        auto attribute = AttributeOf(test.origin, scan, tables_[scan]->row_count());
        if (!attribute) continue;
        if (test.origin.scan == scan && !test.values.empty()) own.children.push_back(PredicateOf(test));
        ScanNeed::Filter& filter = need.filters.emplace_back(*attribute, test.values.size(), ShareOf(test));
        for (const auto& step : attribute->look_ups()) {
          const auto name_of = [](const auto& table) { return catalog::KeyOf(table->definition().name); };
          filter.keys.push_back(
              (*std::ranges::find(tables_, catalog::KeyOf({step.schema(), step.table()}), name_of))->row_count());
        }
      }
      need.rows = tables_[scan]->Count(own).rows;
      needs.scans.push_back({tables_[scan], std::move(need)});
    }
  }

  void AddCopy(LogicalOperator& plan, QueryNeeds& needs) const {
    if (!is_plain_ || order_.empty()) return;
    std::set<size_t> scans;
    std::set<catalog::ColumnId> columns;
    for (const ExpressionPtr& column : ColumnsOf(plan)) {
      const auto origin = OriginOf(*column);
      if (!origin) return;
      scans.insert(origin->scan);
      columns.insert(origin->column->id());
    }
    if (scans.size() != 1) return;
    const auto& table = tables_[*scans.begin()];
    pb::CopySpec spec;
    for (const auto& key : order_) {
      const auto attribute = key ? AttributeOf(*key, *scans.begin(), UINT64_MAX) : std::nullopt;
      if (!attribute || !CanSortBy(*attribute, table->definition())) return;
      columns.insert(attribute->column_id());
      *spec.add_order() = *attribute;
    }
    needs.definitions.push_back(
        {table, catalog::DefineDerived(catalog::pb::DerivedDefinition::SORTED_COPY, table->definition(), columns,
                                       spec.SerializeAsString())});
  }

 private:
  void Visit(LogicalOperator& op) {
    for (const OperatorPtr& child : op.children) {
      Visit(*child);
      const auto* with = dynamic_cast<duckdb::LogicalCTE*>(&op);
      if (with) with_queries_.emplace(with->table_index, child->GetColumnBindings());
    }
    if (const TableScanData* data = AsTableScan(op); data && data->table) {
      AddScan(op.Cast<duckdb::LogicalGet>(), data->table);
    } else if (op.type == LOGICAL_PROJECTION) {
      PassOn(op.expressions, op.Cast<duckdb::LogicalProjection>().table_index);
    } else if (const auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&op)) {
      for (const auto& condition : join->conditions) {
        if (condition.comparison == ExpressionType::COMPARE_EQUAL) Link(*condition.left, *condition.right);
      }
    } else if (op.type == LOGICAL_ORDER_BY) {
      for (const auto& key : op.Cast<duckdb::LogicalOrder>().orders) order_.push_back(OriginOf(*key.expression));
    } else {
      is_plain_ = false;
    }
    if (const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&op))
      PassOn(aggregate->groups, aggregate->group_index);
    if (const auto* read = dynamic_cast<duckdb::LogicalCTERef*>(&op)) {
      for (const auto& [index, column] : std::views::enumerate(with_queries_[read->cte_index])) {
        if (origins_.contains(column))
          origins_.emplace(duckdb::ColumnBinding(read->table_index, index), origins_.at(column));
      }
    }
    if (op.type != LOGICAL_FILTER) return;
    for (const ExpressionPtr& condition : op.expressions) {
      if (auto test = TestOf(*condition)) tests_.push_back(*std::move(test));
      if (condition->type != ExpressionType::COMPARE_EQUAL) continue;
      const auto& equality = condition->Cast<duckdb::BoundComparisonExpression>();
      Link(*equality.left, *equality.right);
    }
  }

  void AddScan(duckdb::LogicalGet& get, const std::shared_ptr<const catalog::Table>& table) {
    const Expressions ruled = ColumnsThatHideRows(get);
    const auto& columns = table->definition().columns;
    for (const auto& [index, read] : std::views::enumerate(get.GetColumnIds())) {
      if (read.GetPrimaryIndex() >= columns.size()) continue;
      origins_[duckdb::ColumnBinding(get.table_index, index)] = {tables_.size(), &columns[read.GetPrimaryIndex()]};
    }
    tables_.push_back(table);
    // Its subqueries are not run here. A policy on one column seldom leaves a user more than a few of its values.
    if (const auto origin = ruled.size() == 1 ? OriginOf(*ruled[0]) : std::nullopt)
      tests_.push_back({*origin, {duckdb::Value()}});
  }

  void PassOn(const Expressions& columns, duckdb::idx_t table_index) {
    for (const auto& [index, column] : std::views::enumerate(columns)) {
      if (const auto origin = OriginOf(*column)) origins_[duckdb::ColumnBinding(table_index, index)] = *origin;
    }
  }

  void Link(const Expression& left, const Expression& right) {
    const auto one = OriginOf(left);
    const auto other = OriginOf(right);
    if (!one || !other) return;
    links_.emplace_back(*one, *other);
    links_.emplace_back(*other, *one);
  }

  // Also through what tools put around a column to tidy its values.
  std::optional<Origin> OriginOf(const Expression& value) const {
    if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&value)) return OriginOf(*cast->child);
    if (value.type == ExpressionType::OPERATOR_COALESCE && ColumnsUsedBy(value).size() == 1)
      return OriginOf(*value.Cast<duckdb::BoundOperatorExpression>().children[0]);
    if (IsCallOf(value, std::array{"upper", "lower", "trim", "rtrim"}))
      return OriginOf(*value.Cast<duckdb::BoundFunctionExpression>().children[0]);
    const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value);
    if (!column || !origins_.contains(column->binding)) return std::nullopt;
    return origins_.at(column->binding);
  }

  // Of a condition that compares one column with constants.
  std::optional<Test> TestOf(const Expression& condition) const {
    if (const auto* either = dynamic_cast<const duckdb::BoundConjunctionExpression*>(&condition)) {
      std::optional<Test> all;
      for (const ExpressionPtr& part : either->children) {
        if (ConstantOf(connection_, *part).transform(&duckdb::Value::ToString) == "false") continue;
        auto test = TestOf(*part);
        // As in (year = 2025 AND week < 9) OR (year = 2024 AND week < 9).
        if (test && either->type == ExpressionType::CONJUNCTION_AND) return test;
        if (!test || (all && all->origin != test->origin)) return std::nullopt;
        if (all && all->values.empty()) continue;
        if (all && !test->values.empty()) test->values.append_range(all->values);
        all = std::move(test);
      }
      return all;
    }
    const bool lists = condition.type == ExpressionType::COMPARE_EQUAL || condition.type == ExpressionType::COMPARE_IN;
    const bool bounds = condition.type == ExpressionType::COMPARE_BETWEEN ||
                        (condition.type >= ExpressionType::COMPARE_LESSTHAN &&
                         condition.type <= ExpressionType::COMPARE_GREATERTHANOREQUALTO);
    if (!lists && !bounds) return std::nullopt;
    std::vector<std::optional<Origin>> operands;
    std::vector<duckdb::Value> values;
    bool is_range = false;
    duckdb::ExpressionIterator::EnumerateChildren(condition, [&](const Expression& operand) {
      if (auto value = ConstantOf(connection_, operand)) {
        if (lists) values.push_back(*std::move(value));
        return;
      }
      operands.push_back(OriginOf(operand));
      // One value of a function of a time, such as its month, stands for a range of times.
      duckdb::ExpressionIterator::VisitExpression<duckdb::BoundColumnRefExpression>(operand, [&](const auto& column) {
        if (&column == &operand || !column.return_type.IsTemporal() || ColumnsUsedBy(operand).size() != 1) return;
        operands.back() = OriginOf(column);
        is_range = true;
      });
    });
    if (operands.size() != 1) return std::nullopt;
    if (is_range) values.clear();
    return operands.front().transform([&](Origin origin) { return Test{origin, std::move(values)}; });
  }

  static catalog::Predicate PredicateOf(const Test& test) {
    catalog::Predicate any{.kind = catalog::Predicate::Kind::kOr};
    const duckdb::LogicalType type = embedded::ParseType(test.origin.column->type());
    for (duckdb::Value value : test.values) {
      if (!embedded::HasOrderKeys(type) || value.IsNull() || !value.DefaultTryCastAs(type)) return {};
      const catalog::Predicate::Bound key{embedded::OrderKey(value)};
      any.children.push_back({catalog::Predicate::Kind::kRange, {}, test.origin.column->id(), key, key});
    }
    return any;
  }

  double ShareOf(const Test& test) const {
    const uint64_t distinct = tables_[test.origin.scan]->Summarize(test.origin.column->id()).distinct_count();
    if (test.values.empty() || distinct <= test.values.size()) return 1;
    return static_cast<double>(test.values.size()) / static_cast<double>(distinct);
  }

  // By the shortest way from the scan `root`, through lasting tables of fewer rows than `too_many`.
  std::optional<pb::Attribute> AttributeOf(const Origin& wanted, size_t root, uint64_t too_many) const {
    // The last look-up of each way still lacks its column.
    std::map<size_t, pb::Attribute> ways = {{root, {}}};
    const auto ending_in = [&](const Origin& origin) {
      pb::Attribute way = ways.at(origin.scan);
      if (origin.scan == root) {
        way.set_column_id(origin.column->id());
      } else if (way.look_ups().rbegin()->key() == origin.column->name()) {
        way.mutable_look_ups()->RemoveLast();
      } else {
        way.mutable_look_ups()->rbegin()->set_column(origin.column->name());
      }
      return way;
    };
    for (int steps = 0; steps < kMostLookUps && !ways.contains(wanted.scan); ++steps) {
      std::map<size_t, pb::Attribute> further;
      for (const auto& [from, to] : links_) {
        const catalog::TableName& name = tables_[to.scan]->definition().name;
        if (!ways.contains(from.scan) || ways.contains(to.scan)) continue;
        if (tables_[to.scan]->row_count() >= too_many || catalog::IsTemporary(name.schema)) continue;
        pb::Attribute::LookUp& step = *(further[to.scan] = ending_in(from)).add_look_ups();
        step.set_schema(name.schema);
        step.set_table(name.name);
        step.set_key(to.column->name());
      }
      ways.merge(further);
    }
    return ways.contains(wanted.scan) ? std::optional(ending_in(wanted)) : std::nullopt;
  }

  duckdb::ClientContext& connection_;
  std::vector<std::shared_ptr<const catalog::Table>> tables_;  // Of each scan.
  duckdb::column_binding_map_t<Origin> origins_;
  std::map<duckdb::idx_t, Bindings> with_queries_;
  std::vector<std::pair<Origin, Origin>> links_;  // Each equality, both ways.
  std::vector<Test> tests_;
  std::vector<std::optional<Origin>> order_;
  bool is_plain_ = true;  // It only scans, joins, selects and sorts.
};

}  // namespace

QueryNeeds FindNeeds(duckdb::Binder& binder, OperatorPtr plan) {
  QueryNeeds needs;
  dialect::CompareMidnightsLocally(binder.context, *plan);
  RewriteForScans(binder, plan);
  std::map<catalog::TableId, std::set<catalog::ColumnId>> open_keys;
  for (auto& [table, definition, open] : SummariesFor(binder, plan)) {
    needs.definitions.emplace_back(table, std::move(definition));
    open_keys[table->definition().id].merge(open);
  }
  duckdb::RemoveUnusedColumns(binder, binder.context, true).VisitOperator(*plan);
  const Survey survey(binder.context, *plan);
  survey.AddScans(needs);
  for (auto& [table, scan] : needs.scans) scan.open_keys = open_keys[table->definition().id];
  survey.AddCopy(*plan, needs);
  return needs;
}

bool CanSortBy(const pb::Attribute& attribute, const catalog::TableDefinition& table) {
  const auto column = std::ranges::find(table.columns, attribute.column_id(), &catalog::pb::Column::id);
  if (column == table.columns.end()) return false;
  const duckdb::LogicalType type = embedded::ParseType(column->type());
  return embedded::HasOrderKeys(type) && (attribute.look_ups().empty() || embedded::SuitsKeySet(type));
}

}  // namespace varve::sql
