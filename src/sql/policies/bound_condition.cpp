#include "sql/policies/bound_condition.h"

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/postgres_dialect.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_binder/where_binder.hpp>
#include <duckdb/planner/operator/logical_cross_product.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/query_node/bound_select_node.hpp>
#include <duckdb/planner/subquery/flatten_dependent_join.hpp>
#include <duckdb/planner/tableref/bound_subqueryref.hpp>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/error.h"
#include "catalog/access/policies.h"
#include "catalog/names.h"
#include "embedded/column_type.h"
#include "sql/bind/sized_text.h"
#include "sql/bind/source_columns.h"
#include "sql/bind/source_recorder.h"
#include "sql/bind/view_sources.h"
#include "sql/bind/views.h"
#include "sql/dialect/syntax.h"
#include "sql/dialect/value_keywords.h"
#include "sql/logical/column_replacement.h"
#include "sql/logical/expression_parts.h"
#include "sql/logical/statement_state.h"
#include "sql/parse/element_comparisons.h"
#include "sql/parse/trees.h"
#include "sql/policies/condition_needs.h"
#include "sql/row_rules/ruled_scans.h"

namespace varve::sql {
namespace {

using Condition = catalog::pb::Policy::Condition;
using duckdb::ColumnBinding;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::make_uniq;

[[noreturn]] void RefuseCorrelation() {
  throw Error(
      sqlstate::kNotSupported,
      "in a policy, a subquery can use the table's columns only in the WHERE of a plain EXISTS; write it so, or "
      "as column IN (SELECT ...)");
}

ExpressionPtr AllOf(Expressions terms) {
  if (terms.empty()) return make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::BOOLEAN(true));
  if (terms.size() == 1) return std::move(terms[0]);
  auto all = make_uniq<duckdb::BoundConjunctionExpression>(ExpressionType::CONJUNCTION_AND);
  all->children = std::move(terms);
  return all;
}

// Only a condition of PostgreSQL's dialect that was made after 0.3.0 is sure to mean the keyword. Either guess could
// compare a value with itself, and so open every row.
void RefuseAmbiguousKeywords(const Condition& condition, const catalog::pb::ViewSources& found) {
  if (condition.is_postgres() && found.has_time_zone()) return;
  std::vector<std::string> names(std::from_range, condition.column_names());
  for (const catalog::pb::ViewSource& source : found.sources())
    names.append_range(source.columns() | std::views::transform(&catalog::pb::ViewSource::Column::name));
  for (const std::string& name : names) {
    if (!dialect::HasValueKeyword(condition.text(), name)) continue;
    throw Error(
        "42702",
        "in a row policy of table \"{}\", {} may be a column or a keyword; give the policy its condition again, "
        "with \"{}\" for the column and {}() for the function",
        condition.table_name(), name, name, name);
  }
}

std::shared_ptr<const duckdb::SQLStatement> QueryWith(const Condition& condition) {
  return ParseTree(fmt::format("SELECT 1 WHERE ({}\n)", condition.text()),
                   condition.is_postgres() ? Dialect::kPostgres : Dialect::kDuckDb);
}

// Notes the columns of the row that names resolve to, since binding may go on to fold them away.
class RowBinder : public duckdb::WhereBinder {
 public:
  RowBinder(duckdb::Binder& parent, duckdb::idx_t row, std::set<size_t>& resolved)
      : WhereBinder(parent, parent.context), row_(row), resolved_(resolved) {
    target_type = duckdb::LogicalType::INVALID;
  }

 protected:
  duckdb::BindResult BindExpression(dialect::Syntax& written, duckdb::idx_t depth, bool is_root) override {
    const bool is_positional = written->GetExpressionClass() == ExpressionClass::POSITIONAL_REFERENCE;
    duckdb::BindResult result = WhereBinder::BindExpression(written, depth, is_root);
    const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(result.expression.get());
    if (column == nullptr || column->binding.table_index != row_) return result;
    // A position means the same only after the same columns.
    const size_t place = column->binding.column_index;
    resolved_.insert_range(std::views::iota(is_positional ? 0 : place, place + 1));
    return result;
  }

 private:
  const duckdb::idx_t row_;
  std::set<size_t>& resolved_;
};

class ConditionBinder {
 public:
  ConditionBinder(duckdb::ClientContext& connection, const Condition& condition, const catalog::pb::RowRule& rule)
      : connection_(connection),
        condition_(condition),
        stored_(ColumnsOfRule(rule)),
        binder_(duckdb::Binder::CreateBinder(connection)) {
    Stability& stability = StatementState::Find(connection)->stability;
    binder_->SetCatalogLookupCallback([&stability](duckdb::CatalogEntry& entry) { stability.NoteLookup(entry); });
    LetFindFunctions(*binder_);
    auto data = make_uniq<TableScanData>();
    scan_ = &data->scan;
    Types types;
    for (const uint32_t place : condition.columns())
      types.push_back(embedded::ParseType((*data->scan.add_columns() = ColumnOfRule(rule, place)).type()));
    const duckdb::vector<std::string> names(condition.column_names().begin(), condition.column_names().end());
    binder_->bind_context.AddGenericBinding(row_, condition.table_name(), names, types);
    binder_->bind_context.GetBindingsList().back()->alias = {condition.table_schema(), condition.table_name()};
    auto scan = make_uniq<duckdb::LogicalGet>(row_, TableScanFunction(), std::move(data), types, names,
                                              TableScanFunction().get_virtual_columns(connection, nullptr));
    for (size_t i = 0; i < types.size(); ++i) scan->AddColumnId(i);
    all_ = std::move(scan);
  }

  // Among the condition's columns, the places of those that it names. Known once it is bound.
  const std::set<size_t>& resolved() const { return resolved_; }

  BoundCondition Bind() {
    const auto tree = QueryWith(condition_);
    auto written = tree->Cast<duckdb::SelectStatement>().node->Cast<duckdb::SelectNode>().where_clause->Copy();
    CompareWithElements(written, /*also_constants=*/false);
    ExpressionPtr test = RowBinder(*binder_, row_, resolved_).Bind(written);
    if (test->return_type != duckdb::LogicalType::BOOLEAN)
      throw Error(sqlstate::kTypeMismatch, "a condition must be boolean, not {}", test->return_type.ToString());
    TakeSubqueries(test);
    tests_.push_back(std::move(test));
    return Finish(*tree);
  }

 private:
  bool ReadsRow(const Expression& expression) const {
    return HasPart(expression, [&](const Expression& part) {
      if (const auto* subquery = dynamic_cast<const duckdb::BoundSubqueryExpression*>(&part)) {
        const auto& outer = subquery->binder->correlated_columns;
        return std::any_of(outer.begin(), outer.end(),
                           [&](auto& column) { return column.binding.table_index == row_; });
      }
      const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&part);
      return column != nullptr && column->binding.table_index == row_;
    });
  }

  // Makes each largest part that reads only the subquery's tables one of its `columns`.
  void Cut(ExpressionPtr& part, duckdb::idx_t index, Expressions& columns) const {
    if (ReadsRow(*part)) {
      if (part->GetExpressionClass() == ExpressionClass::BOUND_SUBQUERY) RefuseCorrelation();
      if (auto* own = dynamic_cast<duckdb::BoundColumnRefExpression*>(part.get())) own->depth = 0;
      duckdb::ExpressionIterator::EnumerateChildren(*part, [&](ExpressionPtr& child) { Cut(child, index, columns); });
    } else if (!part->IsScalar()) {
      auto column =
          make_uniq<duckdb::BoundColumnRefExpression>(part->return_type, ColumnBinding(index, columns.size()));
      columns.push_back(std::exchange(part, std::move(column)));
    }
  }

  // Leaves the subquery uncorrelated, and gives the conditions that it has lost.
  Expressions TakeCorrelation(duckdb::BoundSubqueryExpression& subquery) const {
    auto* select = dynamic_cast<duckdb::BoundSelectNode*>(subquery.subquery.get());
    if (subquery.subquery_type != duckdb::SubqueryType::EXISTS || !select || !select->where_clause ||
        !select->modifiers.empty() || !select->groups.grouping_sets.empty() || !select->aggregates.empty() ||
        select->having || !select->windows.empty() || !select->unnests.empty() || select->sample_options) {
      RefuseCorrelation();
    }
    Expressions terms = ListOf(std::move(select->where_clause));
    duckdb::LogicalFilter::SplitPredicates(terms);
    Expressions kept;
    Expressions taken;
    for (ExpressionPtr& term : terms) (ReadsRow(*term) ? taken : kept).push_back(std::move(term));
    select->where_clause = AllOf(std::move(kept));
    select->select_list.clear();
    for (ExpressionPtr& term : taken) Cut(term, select->projection_index, select->select_list);
    if (select->select_list.empty()) select->select_list.push_back(AllOf({}));
    select->need_prune = false;
    return taken;
  }

  OperatorPtr PlanOf(duckdb::BoundSubqueryExpression& subquery) const {
    duckdb::BoundSubqueryRef rows(subquery.binder, std::move(subquery.subquery));
    OperatorPtr plan = binder_->CreatePlan(static_cast<duckdb::BoundTableRef&>(rows));
    ForEachOperator(*plan, [&](duckdb::LogicalOperator& op) {
      duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* root) {
        if (ReadsRow(**root)) RefuseCorrelation();
      });
    });
    return duckdb::FlattenDependentJoins::DecorrelateIndependent(*binder_, std::move(plan));
  }

  Expressions ComparisonsOf(duckdb::BoundSubqueryExpression& any, OperatorPtr& plan) const {
    const duckdb::idx_t index = binder_->GenerateTableIndex();
    Expressions values = ColumnsOf(*plan);
    Expressions comparisons;
    for (auto [own, value, type] : std::views::zip(any.children, values, any.child_targets)) {
      if (own->HasSubquery()) RefuseCorrelation();
      value = duckdb::BoundCastExpression::AddCastToType(connection_, std::move(value), type);
      for (ExpressionPtr* side : {&own, &value}) duckdb::ExpressionBinder::PushCollation(connection_, *side, type);
      auto found =
          make_uniq<duckdb::BoundColumnRefExpression>(value->return_type, ColumnBinding(index, comparisons.size()));
      comparisons.push_back(
          make_uniq<duckdb::BoundComparisonExpression>(any.comparison_type, std::move(own), std::move(found)));
    }
    PutProjectionAbove(plan, index, std::move(values));
    return comparisons;
  }

  void TakeSubqueries(ExpressionPtr& part) {
    auto* subquery = dynamic_cast<duckdb::BoundSubqueryExpression*>(part.get());
    if (subquery == nullptr) {
      const auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(part.get());
      if (call && call->children.empty() && call->IsVolatile())
        throw Error(sqlstate::kNotSupported, "a policy or CHECK cannot call {}()", call->function.name);
      return duckdb::ExpressionIterator::EnumerateChildren(*part, [&](ExpressionPtr& child) { TakeSubqueries(child); });
    }
    Expressions terms = subquery->IsCorrelated() ? TakeCorrelation(*subquery) : Expressions();
    OperatorPtr plan = PlanOf(*subquery);
    const duckdb::SubqueryType kind = kinds_.emplace_back(subquery->subquery_type);
    if (kind == duckdb::SubqueryType::ANY) terms = ComparisonsOf(*subquery, plan);
    if (kind == duckdb::SubqueryType::EXISTS && terms.empty())
      PutProjectionAbove(plan, binder_->GenerateTableIndex(), ListOf(AllOf({})));
    // By itself, since the whole plan neither uses each look-up's columns nor can be optimised.
    BoundQuery alone{.binder = binder_, .plan = std::move(plan)};
    RequireViewsColumns(alone);
    all_ = make_uniq<duckdb::LogicalCrossProduct>(std::move(all_), std::move(alone.plan));
    part = make_uniq<duckdb::BoundReferenceExpression>(part->return_type, tests_.size());
    tests_.push_back(AllOf(std::move(terms)));
  }

  // Binding may have added the places of a number to the columns that the condition names.
  duckdb::idx_t PlaceInRule(int column) const {
    if (column < condition_.columns_size()) return condition_.columns(column);
    return std::ranges::find(stored_, scan_->columns(column).id(), &catalog::pb::Column::id) - stored_.begin();
  }

  // The steps that follow any binding need one plan with all tables and expressions, which is then taken apart again.
  BoundCondition Finish(const duckdb::SQLStatement& statement) {
    PutProjectionAbove(all_, binder_->GenerateTableIndex(), std::move(tests_));
    all_->ResolveOperatorTypes();
    BoundQuery whole{.binder = binder_, .plan = std::move(all_)};
    whole.types = whole.plan->types;
    FinishBinding(whole, statement);
    const auto over_places = [&](ExpressionPtr test) {
      duckdb::ExpressionIterator::VisitExpressionMutable<duckdb::BoundColumnRefExpression>(
          test, [&](duckdb::BoundColumnRefExpression& column, ExpressionPtr& place) {
            const duckdb::idx_t index = column.binding.column_index;
            if (column.binding.table_index == row_) {
              column.binding = {0, PlaceInRule(static_cast<int>(index))};
            } else {
              place = make_uniq<duckdb::BoundReferenceExpression>(column.return_type, index);
            }
          });
      return test;
    };
    BoundCondition bound{over_places(std::move(whole.plan->expressions.back()))};
    bound.look_ups.resize(kinds_.size());
    duckdb::LogicalOperator* product = whole.plan.get();
    for (size_t i = kinds_.size(); i-- > 0;) {
      product = product->children[0].get();
      PolicyLookUp& look_up = bound.look_ups[i];
      look_up.query = {.binder = binder_, .plan = std::move(product->children[1])};
      look_up.query.types = look_up.query.plan->types;
      look_up.query.names.assign(look_up.query.types.size(), "found");
      look_up.is_never_null = kinds_[i] == duckdb::SubqueryType::EXISTS;
      if (kinds_[i] != duckdb::SubqueryType::SCALAR) look_up.test = over_places(std::move(whole.plan->expressions[i]));
    }
    return bound;
  }

  duckdb::ClientContext& connection_;
  const Condition& condition_;
  const std::vector<catalog::pb::Column> stored_;
  const pb::TableScan* scan_ = nullptr;
  const duckdb::shared_ptr<duckdb::Binder> binder_;
  const duckdb::idx_t row_ = binder_->GenerateTableIndex();
  OperatorPtr all_;  // The product of the policy's table and each look-up in turn.
  Expressions tests_;
  std::vector<duckdb::SubqueryType> kinds_;
  std::set<size_t> resolved_;
};

}  // namespace

catalog::pb::ViewSources SourcesOf(const Condition& condition) {
  catalog::pb::ViewSources found;
  if (!found.ParseFromString(condition.found())) throw Error(sqlstate::kCorrupt, "a policy's definition is damaged");
  return found;
}

BoundCondition BindCondition(duckdb::ClientContext& connection, const Condition& condition,
                             const catalog::pb::RowRule& rule) {
  const catalog::pb::ViewSources found = SourcesOf(condition);
  RefuseAmbiguousKeywords(condition, found);
  catalog::pb::TableOptions ties;
  *ties.mutable_sources() = condition.sources();
  const auto scope = ShowSources(connection, {condition.text(), found}, ties,
                                 condition.is_postgres() ? Dialect::kPostgres : Dialect::kDuckDb);
  return ConditionBinder(connection, condition, rule).Bind();
}

void BindPolicy(duckdb::ClientContext& connection, const catalog::pb::Policy& policy,
                const catalog::TableDefinition& table) {
  StatementState::Find(connection)->evaluates_policies = true;
  catalog::pb::RowRule rule;
  catalog::AddToRule(rule, policy, table);
  for (const Condition* condition : catalog::ConditionsOf(*rule.mutable_policies(0)))
    BindCondition(connection, *condition, rule);
}

void DefineCondition(duckdb::ClientContext& connection, Condition& condition, const catalog::TableDefinition& table) {
  StatementState::Find(connection)->evaluates_policies = true;
  condition.set_table_name(table.name.name);
  condition.set_table_schema(table.name.schema);
  Condition over_all = condition;
  catalog::pb::RowRule rule;
  for (const catalog::pb::Column& column : table.columns) {
    over_all.add_column_names(column.name());
    over_all.add_columns(rule.columns_size());
    *rule.add_columns() = column;
  }
  catalog::pb::ViewSources found;
  found.set_has_standard_names(true);
  const duckdb::PostgresDialect dialect(condition.is_postgres());
  SourceRecorder recorder(connection, condition.text(), /*spreads_structs=*/false, found);
  ConditionBinder binder(connection, over_all, rule);
  BoundCondition bound = binder.Bind();
  recorder.Finish();
  *found.mutable_needs() = NeedsOf(condition.text(), *QueryWith(condition)->Copy(), bound);
  for (const size_t place : binder.resolved()) {
    condition.add_column_names(table.columns.at(place).name());
    condition.add_columns(table.columns.at(place).id());
  }
  RefuseAmbiguousKeywords(condition, found);
  const StatementState& state = *StatementState::Find(connection);
  MarkTiedSources(found, state);
  *condition.mutable_sources() = RetainedWith(found, state).sources();
  if (std::ranges::any_of(condition.sources(), catalog::IsTemporary, &catalog::pb::TableRef::schema))
    throw Error("42P16", "a policy cannot read a temporary table");
  condition.set_found(found.SerializeAsString());
}

void DefineCheck(duckdb::ClientContext& connection, Condition& condition, const catalog::TableDefinition& table) {
  DefineCondition(connection, condition, table);
  const Stability& stability = StatementState::Find(connection)->stability;
  if (condition.sources().empty() && stability.stable && stability.other_input.empty()) return;
  throw Error(sqlstate::kNotSupported, "a CHECK must follow from its row alone, but this one uses {}",
              !condition.sources().empty()    ? condition.sources(0).name()
              : stability.other_input.empty() ? "the clock or the session"
                                              : stability.other_input);
}

}  // namespace varve::sql
