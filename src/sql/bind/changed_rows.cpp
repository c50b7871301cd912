#include "sql/bind/changed_rows.h"

#include <duckdb/catalog/catalog_entry/table_catalog_entry.hpp>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.h"
#include "base/require.h"
#include "sql/bind/table_entries.h"
#include "sql/bind/written_values.h"
#include "sql/dialect/numbers/row_places.h"
#include "sql/hidden_columns.h"
#include "sql/logical/plan_tree.h"
#include "sql/row_rules/ruled_scans.h"

namespace varve::sql {
namespace {

using catalog::pb::Policy;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using duckdb::LogicalType;
using duckdb::make_uniq;
using duckdb::MergeActionType;
using duckdb::Value;
using Expressions = duckdb::vector<ExpressionPtr>;

// One thing that the statement does to rows. The first whose condition holds is done.
struct Action {
  ExpressionPtr condition;
  MergeActionType type = MergeActionType::MERGE_DELETE;
  std::map<size_t, ExpressionPtr> values;  // By position in the table.
  ExpressionPtr message;                   // Of an ERROR action; may be null.
};

// The three statements in one form. Its expressions are over the columns of the statement's input.
struct Change {
  const duckdb::TableCatalogEntry& table;
  Expressions row_id;
  std::vector<Action> actions;
  const pb::TableScan* ruled = nullptr;  // The table's scan, if it has a rule.
  Expressions old_values;                // Of the rule's columns.
};

ExpressionPtr Constant(Value value) { return make_uniq<duckdb::BoundConstantExpression>(std::move(value)); }

ExpressionPtr ColumnOf(LogicalOperator& op, size_t index) {
  op.ResolveOperatorTypes();
  return make_uniq<duckdb::BoundColumnRefExpression>(op.types[index], op.GetColumnBindings()[index]);
}

ExpressionPtr Test(ExpressionType test, ExpressionPtr input) {
  auto result = make_uniq<duckdb::BoundOperatorExpression>(test, LogicalType::BOOLEAN);
  result->children.push_back(std::move(input));
  return result;
}

ExpressionPtr Both(ExpressionPtr left, ExpressionPtr right) {
  if (!right) return left;
  return make_uniq<duckdb::BoundConjunctionExpression>(ExpressionType::CONJUNCTION_AND, std::move(left),
                                                       std::move(right));
}

// Unlike an AND, this evaluates `value` for no other rows.
ExpressionPtr OnlyIf(ExpressionPtr condition, ExpressionPtr value) {
  ExpressionPtr null = Constant(Value(value->return_type));
  return make_uniq<duckdb::BoundCaseExpression>(std::move(condition), std::move(value), std::move(null));
}

ExpressionPtr IsAction(ExpressionPtr chosen, size_t number) {
  return make_uniq<duckdb::BoundComparisonExpression>(ExpressionType::COMPARE_EQUAL, std::move(chosen),
                                                      Constant(Value::INTEGER(static_cast<int32_t>(number))));
}

void AssignColumns(Action& action, const duckdb::vector<duckdb::PhysicalIndex>& columns, Expressions& values,
                   const Expressions& defaults) {
  for (size_t i = 0; i < columns.size(); ++i) {
    const bool is_default = values[i]->GetExpressionType() == ExpressionType::VALUE_DEFAULT;
    action.values[columns[i].index] = is_default ? defaults[columns[i].index]->Copy() : std::move(values[i]);
  }
}

// DuckDB puts them last.
Expressions RowIdOf(LogicalOperator& input) {
  const size_t count = input.GetColumnBindings().size();
  Expressions row_id;
  for (const size_t index : {count - 2, count - 1}) row_id.push_back(ColumnOf(input, index));
  return row_id;
}

Change ReadDelete(duckdb::LogicalDelete& op) {
  Change change{op.table, std::move(op.expressions)};
  change.actions.emplace_back();
  return change;
}

Change ReadUpdate(duckdb::LogicalUpdate& op) {
  Change change{op.table, RowIdOf(*op.children[0])};
  AssignColumns(change.actions.emplace_back(nullptr, MergeActionType::MERGE_UPDATE), op.columns, op.expressions,
                op.bound_defaults);
  return change;
}

ExpressionPtr MatchCondition(duckdb::LogicalMergeInto& op, duckdb::MergeActionCondition match) {
  using enum duckdb::MergeActionCondition;
  LogicalOperator& input = *op.children[0];
  ExpressionPtr in_source;
  if (op.source_marker.IsValid()) {
    in_source = Test(ExpressionType::OPERATOR_IS_NOT_NULL, ColumnOf(input, op.source_marker.GetIndex()));
  }
  if (match == WHEN_NOT_MATCHED_BY_SOURCE) return Test(ExpressionType::OPERATOR_NOT, std::move(in_source));
  const auto test = match == WHEN_MATCHED ? ExpressionType::OPERATOR_IS_NOT_NULL : ExpressionType::OPERATOR_IS_NULL;
  return Both(Test(test, ColumnOf(input, op.row_id_start)), std::move(in_source));
}

Change ReadMerge(duckdb::LogicalMergeInto& op) {
  Change change{op.table, RowIdOf(*op.children[0])};
  for (auto& [match, actions] : op.actions) {
    for (const auto& bound : actions) {
      Action& action = change.actions.emplace_back(MatchCondition(op, match), bound->action_type);
      if (bound->condition) action.condition = OnlyIf(std::move(action.condition), std::move(bound->condition));
      if (action.type == MergeActionType::MERGE_UPDATE)
        AssignColumns(action, bound->columns, bound->expressions, op.bound_defaults);
      if (action.type == MergeActionType::MERGE_ERROR && !bound->expressions.empty()) {
        action.message = std::move(bound->expressions[0]);
      }
      if (action.type != MergeActionType::MERGE_INSERT) continue;
      if (match != duckdb::MergeActionCondition::WHEN_NOT_MATCHED_BY_TARGET) {
        throw Error(sqlstate::kNotSupported, "MERGE can insert only WHEN NOT MATCHED [BY TARGET]");
      }
      for (size_t column = 0; column < op.bound_defaults.size(); ++column) {
        const auto& sources = bound->column_index_map;
        const duckdb::idx_t source = sources.empty() ? column : sources[duckdb::PhysicalIndex(column)];
        const bool given = source < bound->expressions.size();
        action.values[column] = given ? std::move(bound->expressions[source]) : op.bound_defaults[column]->Copy();
      }
    }
  }
  return change;
}

ExpressionPtr Call(duckdb::Binder& binder, const std::string& function, Expressions arguments) {
  duckdb::ErrorData error;
  auto call = duckdb::FunctionBinder(binder).BindScalarFunction(DEFAULT_SCHEMA, function, std::move(arguments), error);
  if (!call) error.Throw();
  return call;
}

// values[index], from 0. CASE cannot give every type.
ExpressionPtr Pick(duckdb::Binder& binder, Expressions values, ExpressionPtr index) {
  Expressions sum;
  sum.push_back(std::move(index));
  sum.push_back(Constant(Value::INTEGER(1)));
  Expressions arguments;
  arguments.push_back(Call(binder, "list_value", std::move(values)));
  arguments.push_back(Call(binder, "+", std::move(sum)));
  return Call(binder, "list_extract", std::move(arguments));
}

// The number of the action, or NULL for one that does nothing.
ExpressionPtr Outcome(duckdb::Binder& binder, Action& action, size_t index) {
  if (action.type == MergeActionType::MERGE_DO_NOTHING) return Constant(Value(LogicalType::INTEGER));
  if (action.type != MergeActionType::MERGE_ERROR) return Constant(Value::INTEGER(static_cast<int32_t>(index)));
  Expressions parts;
  parts.push_back(Constant(Value(action.message ? "MERGE met its ERROR action: " : "MERGE met its ERROR action")));
  if (action.message) parts.push_back(std::move(action.message));
  Expressions message;
  message.push_back(Call(binder, "concat", std::move(parts)));
  return duckdb::BoundCastExpression::AddCastToType(binder.context, Call(binder, "error", std::move(message)),
                                                    LogicalType::INTEGER);
}

ExpressionPtr ChooseAction(duckdb::Binder& binder, std::vector<Action>& actions) {
  if (!actions[0].condition) return Outcome(binder, actions[0], 0);
  auto choice = make_uniq<duckdb::BoundCaseExpression>(LogicalType::INTEGER);
  for (size_t i = 0; i < actions.size(); ++i) {
    choice->case_checks.push_back({std::move(actions[i].condition), Outcome(binder, actions[i], i)});
  }
  choice->else_expr = Constant(Value(LogicalType::INTEGER));
  return choice;
}

pb::ChangeShape ShapeOf(const std::vector<Action>& actions) {
  std::set<size_t> columns;
  for (const Action& action : actions) columns.insert_range(action.values | std::views::keys);
  pb::ChangeShape shape;
  shape.mutable_columns()->Assign(columns.begin(), columns.end());
  for (const Action& action : actions) {
    pb::ChangeShape::Action& described = *shape.add_actions();
    described.set_deletes(action.type == MergeActionType::MERGE_DELETE);
    if (action.type != MergeActionType::MERGE_UPDATE) continue;
    for (const size_t column : action.values | std::views::keys) {
      described.add_values(std::distance(columns.begin(), columns.find(column)));
    }
  }
  return shape;
}

void Project(duckdb::Binder& binder, OperatorPtr& plan, Expressions columns) {
  PutAbove(plan, make_uniq<duckdb::LogicalProjection>(binder.GenerateTableIndex(), std::move(columns)));
}

void ReplaceColumns(Change& change, const Bindings& columns, const Expressions& replacements) {
  const auto replace_in = [&](ExpressionPtr& root) {
    if (!root) return;
    duckdb::ExpressionIterator::VisitExpressionMutable<duckdb::BoundColumnRefExpression>(
        root, [&](duckdb::BoundColumnRefExpression& column, ExpressionPtr& place) {
          place = replacements[std::ranges::find(columns, column.binding) - columns.begin()]->Copy();
        });
  };
  std::ranges::for_each(change.row_id, replace_in);
  std::ranges::for_each(change.old_values, replace_in);
  for (Action& action : change.actions) {
    replace_in(action.condition);
    replace_in(action.message);
    std::ranges::for_each(action.values | std::views::values, replace_in);
  }
}

// DuckDB computes every clause for every row, though one may fail on rows that are meant for another. This chooses the
// action first, and leaves each value to the rows of its own action. Returns the action's number.
ExpressionPtr ChooseMergeAction(duckdb::Binder& binder, OperatorPtr& plan, Change& change) {
  const OperatorPtr clauses = std::move(plan);
  ReplaceColumns(change, clauses->GetColumnBindings(), clauses->expressions);
  plan = std::move(clauses->children[0]);

  const Bindings joined = plan->GetColumnBindings();
  Expressions columns = ColumnsOf(*plan);
  columns.push_back(ChooseAction(binder, change.actions));
  Project(binder, plan, std::move(columns));
  columns = ColumnsOf(*plan);
  ReplaceColumns(change, joined, columns);
  for (size_t i = 0; i < change.actions.size(); ++i) {
    for (ExpressionPtr& value : change.actions[i].values | std::views::values) {
      if (duckdb::TypeVisitor::Contains(value->return_type, duckdb::LogicalTypeId::ARRAY)) continue;  // See Pick.
      value = OnlyIf(IsAction(columns.back()->Copy(), i), std::move(value));
    }
  }
  return std::move(columns.back());
}

duckdb::LogicalGet* ScanThatGives(LogicalOperator& op, duckdb::ColumnBinding column) {
  if (std::ranges::contains(op.GetTableIndex(), column.table_index)) {
    if (AsTableScan(op)) return &op.Cast<duckdb::LogicalGet>();
    column = ColumnsUsedBy(*op.expressions.at(column.column_index)).at(0);
  }
  for (const OperatorPtr& child : op.children) {
    if (auto* scan = ScanThatGives(*child, column)) return scan;
  }
  return nullptr;
}

// As in PostgreSQL, the policies for SELECT count only if the statement reads a column. MERGE finds its rows by those
// alone, and fails if it may not change one.
void HeedRule(LogicalOperator& input, Change& change, LogicalOperatorType statement) {
  duckdb::LogicalGet* found = ScanThatGives(input, ColumnsUsedBy(*change.row_id[0]).at(0));
  VARVE_REQUIRE(found != nullptr);
  pb::TableScan& scan = AsTableScan(*found)->scan;
  if (!scan.has_row_rule()) return;
  const auto reads_column = [](const duckdb::ColumnIndex& column) {
    return !column.IsVirtualColumn() || column.GetPrimaryIndex() == HiddenIndex(catalog::kLoadedVersionColumn);
  };
  if (std::ranges::none_of(found->GetColumnIds(), reads_column)) scan.clear_ruled_commands();
  if (statement != LogicalOperatorType::LOGICAL_MERGE_INTO) {
    scan.add_ruled_commands(statement == LogicalOperatorType::LOGICAL_DELETE ? Policy::DELETE : Policy::UPDATE);
  }
  if (statement == LogicalOperatorType::LOGICAL_DELETE) return;
  change.ruled = &scan;
  VARVE_REQUIRE(input.type == LogicalOperatorType::LOGICAL_PROJECTION);
  for (size_t place = 0, count = ColumnsOfRule(scan.row_rule()).size(); place < count; ++place) {
    input.expressions.push_back(RuleColumn(*found, place));
    change.old_values.push_back(ColumnOf(input, input.expressions.size() - 1));
  }
}

using ValueAt = std::function<ExpressionPtr(size_t place_in_rule)>;

ExpressionPtr IsAllowed(duckdb::ClientContext& connection, const pb::TableScan& scan, MergeActionType action,
                        const ValueAt& old_value, const ValueAt& new_value) {
  const catalog::pb::RowRule& rule = scan.row_rule();
  if (action == MergeActionType::MERGE_INSERT) return TestOver(connection, {rule, Policy::INSERT, true}, new_value);
  if (action == MergeActionType::MERGE_DELETE) return TestOver(connection, {rule, Policy::DELETE}, old_value);
  if (action != MergeActionType::MERGE_UPDATE) return Constant(Value::BOOLEAN(true));
  ExpressionPtr test = TestOver(connection, {rule, Policy::UPDATE, true}, new_value);
  if (std::ranges::contains(scan.ruled_commands(), Policy::SELECT))
    test = Both(std::move(test), TestOver(connection, {rule, Policy::SELECT}, new_value));
  if (std::ranges::contains(scan.ruled_commands(), Policy::UPDATE)) return test;
  return Both(std::move(test), TestOver(connection, {rule, Policy::UPDATE}, old_value));
}

// Two steps, so that a condition is evaluated once: the action's number beside every action's values, then the values
// of the action that was chosen.
void ProjectChanges(duckdb::Binder& binder, OperatorPtr& plan, Change change, const pb::ChangeShape& shape) {
  const auto types = change.table.GetTypes();
  const auto stored = StoredColumnsOf(binder.context, change.table);
  constexpr size_t kActionColumn = 2;
  const bool is_merge = shape.refuses_repeats();
  ExpressionPtr number = is_merge ? ChooseMergeAction(binder, plan, change) : ChooseAction(binder, change.actions);
  Expressions all = std::move(change.row_id);
  all.push_back(std::move(number));
  std::map<size_t, std::vector<std::pair<size_t, size_t>>> choices;  // For each column: actions, and places in `all`.
  for (size_t i = 0; i < change.actions.size(); ++i) {
    for (auto& [column, value] : change.actions[i].values) {
      choices[column].emplace_back(i, all.size());
      if (column >= types.size()) {
        all.push_back(std::move(value));
        continue;
      }
      all.push_back(Fitted(binder.context,
                           duckdb::BoundCastExpression::AddCastToType(binder.context, std::move(value), types[column]),
                           stored.at(column)));
    }
  }
  const size_t first_old = all.size();
  all.append_range(change.old_values | std::views::as_rvalue);
  Project(binder, plan, std::move(all));
  plan->ResolveOperatorTypes();
  const auto at = [types = plan->types, bindings = plan->GetColumnBindings()](size_t index) -> ExpressionPtr {
    return make_uniq<duckdb::BoundColumnRefExpression>(types[index], bindings[index]);
  };
  if (is_merge) {
    PutAbove(plan, make_uniq<duckdb::LogicalFilter>(Test(ExpressionType::OPERATOR_IS_NOT_NULL, at(kActionColumn))));
  }

  Expressions chosen;
  for (size_t i = 0; i <= kActionColumn; ++i) chosen.push_back(at(i));
  if (change.ruled) {
    auto allowed = make_uniq<duckdb::BoundCaseExpression>(LogicalType::BOOLEAN);
    for (size_t i = 0; i < change.actions.size(); ++i) {
      const auto old_value = [&](size_t place) { return at(first_old + place); };
      const auto new_value = [&](size_t place) {
        const size_t column =
            StoredPosition(binder.context, change.table, ColumnOfRule(change.ruled->row_rule(), place).id());
        if (!change.actions[i].values.contains(column)) return old_value(place);
        return at(std::ranges::find(choices.at(column), i, &std::pair<size_t, size_t>::first)->second);
      };
      allowed->case_checks.push_back(
          {IsAction(at(kActionColumn), i),
           IsAllowed(binder.context, *change.ruled, change.actions[i].type, old_value, new_value)});
    }
    allowed->else_expr = Constant(Value::BOOLEAN(false));
    chosen.back() = Checked(binder.context, std::move(chosen.back()), std::move(allowed), change.table.name);
  }
  for (const auto& places : choices | std::views::values) {
    ExpressionPtr first = at(places.front().second);
    if (places.size() == 1) {
      chosen.push_back(std::move(first));
      continue;
    }
    Expressions by_action(change.actions.size());
    for (ExpressionPtr& value : by_action) value = Constant(Value(first->return_type));
    for (const auto& [action, place] : places) by_action[action] = at(place);
    chosen.push_back(Pick(binder, std::move(by_action), at(kActionColumn)));
  }
  Project(binder, plan, std::move(chosen));
}

void KeepJoinedRows(duckdb::Binder& binder, OperatorPtr& plan, Expressions row_id) {
  PutAbove(plan, make_uniq<duckdb::LogicalFilter>(Test(ExpressionType::OPERATOR_IS_NOT_NULL, row_id[0]->Copy())));
  Project(binder, plan, std::move(row_id));
}

void SortByRowId(OperatorPtr& plan) {
  duckdb::vector<duckdb::BoundOrderByNode> orders;
  for (const size_t column : {0, 1}) {
    orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST, ColumnOf(*plan, column));
  }
  PutAbove(plan, make_uniq<duckdb::LogicalOrder>(std::move(orders)));
}

void AssignPlaces(BoundQuery& query, Change& change) {
  size_t position = change.table.GetTypes().size();
  for (const size_t number : ColumnsKeepingPlaces(query.binder->context, change.table)) {
    for (Action& action : change.actions) {
      if (action.values.contains(number))
        action.values[position] = dialect::PlacesToStore(*query.binder, query.plan, *action.values[number]);
    }
    ++position;
  }
}

Change ReadChange(LogicalOperator& op) {
  if (op.type == LogicalOperatorType::LOGICAL_DELETE) return ReadDelete(op.Cast<duckdb::LogicalDelete>());
  if (op.type == LogicalOperatorType::LOGICAL_UPDATE) return ReadUpdate(op.Cast<duckdb::LogicalUpdate>());
  return ReadMerge(op.Cast<duckdb::LogicalMergeInto>());
}

}  // namespace

void KeepChangedRows(BoundQuery& query, ChangeScan& scan) {
  OperatorPtr* node = &query.plan;
  while ((*node)->type == LogicalOperatorType::LOGICAL_MATERIALIZED_CTE) node = &(*node)->children.back();
  const OperatorPtr statement = std::move(*node);
  Change change = ReadChange(*statement);
  *node = std::move(statement->children[0]);
  HeedRule(**node, change, statement->type);
  AssignPlaces(query, change);

  scan.shape = ShapeOf(change.actions);
  if (statement->type == LogicalOperatorType::LOGICAL_MERGE_INTO) {
    scan.shape.set_refuses_repeats(true);
    const auto& actions = statement->Cast<duckdb::LogicalMergeInto>().actions;
    if (actions.contains(duckdb::MergeActionCondition::WHEN_NOT_MATCHED_BY_TARGET)) {
      scan.reach = std::max(scan.reach, ChangeScan::Reach::kJoinedRows);
    }
  }
  if (scan.only_joined_rows) {
    KeepJoinedRows(*query.binder, *node, std::move(change.row_id));
  } else {
    ProjectChanges(*query.binder, *node, std::move(change), scan.shape);
    SortByRowId(*node);
  }
  query.plan->ResolveOperatorTypes();
  query.types = query.plan->types;
  query.names.assign(query.types.size(), "change");
}

}  // namespace varve::sql
