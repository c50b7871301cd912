#include "sql/kernels/pipeline.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/filter/conjunction_filter.hpp>

#include <algorithm>

#include "sql/estimates/estimates.h"
#include "sql/estimates/key_filter.h"
#include "sql/hidden_columns.h"
#include "sql/logical/join_sides.h"
#include "sql/logical/plain_types.h"

namespace varve::sql::kernels {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::JoinType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using duckdb::LogicalType;

// Inlining projections can make expressions exponentially larger.
constexpr size_t kMaxExpressionNodes = 20'000;
// Of a side that may need only a bit for each key.
constexpr uint64_t kMaxTestedRows = 1 << 24;
// Each is tried for every row.
constexpr uint64_t kMaxRowsWithoutKey = 24;
// The ends of their ranges are sorted for each query.
constexpr uint64_t kMaxBands = 1 << 16;

// A run holds twice as many, and cannot spill.
constexpr uint64_t kMaxTopRows = 20'000;

struct Unsupported {
  std::string reason;
};

// What a subplan gives, in terms of slots.
struct Rows {
  uint32_t relation = 0;  // Of its leftmost leaf.
  duckdb::column_binding_map_t<ExpressionPtr> columns;
  std::vector<Step> steps;
};

ExpressionPtr Reference(Slot slot, const LogicalType& type) {
  return duckdb::make_uniq<duckdb::BoundReferenceExpression>(type, slot.index());
}

void StripWidening(ExpressionPtr& key) {
  while (WidensInteger(*key)) key = ExpressionPtr(std::move(key->Cast<duckdb::BoundCastExpression>().child));
}

bool IsColumnOf(const Expression& expression, uint32_t relation) {
  return IsSlot(expression) && Slot::Of(expression).relation == relation;
}

bool IsFilteredLate(const Relation& relation) {
  return relation.scan != nullptr && AsTableScan(*relation.scan)->scan.is_filtered_late();
}

bool OrdersIntegers(const duckdb::JoinCondition* condition) {
  using enum ExpressionType;
  constexpr std::array kOrders = {COMPARE_LESSTHAN, COMPARE_LESSTHANOREQUALTO, COMPARE_GREATERTHAN,
                                  COMPARE_GREATERTHANOREQUALTO};
  const LogicalType& type = condition->left->return_type;
  return std::ranges::contains(kOrders, condition->comparison) && type == condition->right->return_type &&
         IsNarrowInteger(type) && (type.IsNumeric() || type.IsTemporal()) && EqualsByBytes(type);
}

void AddFilter(ExpressionPtr filter, std::vector<Step>& steps) {
  if (filter->GetExpressionType() == ExpressionType::CONJUNCTION_AND) {
    for (ExpressionPtr& part : filter->Cast<duckdb::BoundConjunctionExpression>().children) {
      AddFilter(std::move(part), steps);
    }
  } else if (IsSlot(*filter) && Slot::Of(*filter).column == Slot::kMark) {
    steps.push_back({.kind = Step::Kind::kMatch, .relation = Slot::Of(*filter).relation});
  } else {
    steps.push_back({.filter = std::move(filter)});
  }
}

void AddTableFilter(const duckdb::TableFilter& filter, const Expression& column, std::vector<Step>& steps) {
  if (filter.filter_type == duckdb::TableFilterType::CONJUNCTION_AND) {
    for (const auto& part : filter.Cast<duckdb::ConjunctionAndFilter>().child_filters) {
      AddTableFilter(*part, column, steps);
    }
  } else if (filter.filter_type != duckdb::TableFilterType::OPTIONAL_FILTER) {
    steps.push_back({.filter = filter.ToExpression(column), .pushed = &filter});
  }
}

bool AreEqualByBytes(const auto& expressions) {
  return std::ranges::all_of(expressions, [](const auto& part) { return EqualsByBytes(part->return_type); });
}

// Whether the kernels, which tell values apart by their bytes, give each group once and do so cheaply.
void RequireExactGroups(LogicalOperator& root, const Pipeline& pipeline) {
  if (!AreEqualByBytes(pipeline.outputs)) throw Unsupported{"it groups by an inexact value"};
  for (const ExpressionPtr& expression : pipeline.aggregates) {
    const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
    const bool holds_rows = call.function.destructor && call.function.name != "min" && call.function.name != "max";
    if (holds_rows || (call.IsDistinct() && !AreEqualByBytes(DistinctParts(call)))) {
      throw Unsupported{"an aggregate needs all its rows"};
    }
  }
  if (root.type != LogicalOperatorType::LOGICAL_DISTINCT) return;
  const auto& targets = root.Cast<duckdb::LogicalDistinct>().distinct_targets;
  const auto is_column = [](const ExpressionPtr& a, const ExpressionPtr& b) { return a->Equals(*b); };
  if (!std::ranges::is_permutation(targets, ColumnsOf(root), is_column)) throw Unsupported{"it has a step DISTINCT ON"};
}

class Analysis {
 public:
  explicit Analysis(bool takes_any_input = false) : takes_any_input_(takes_any_input) {}

  Pipeline Run(LogicalOperator& top) && {
    const bool finishes = top.type == LogicalOperatorType::LOGICAL_PROJECTION && GroupsRows(*top.children[0]);
    LogicalOperator& root = finishes ? *top.children[0] : top;
    pipeline_.aggregates_rows = GroupsRows(root);
    Rows rows = Walk(pipeline_.aggregates_rows ? *root.children[0] : root);
    if (root.type == LogicalOperatorType::LOGICAL_DISTINCT) {
      // The step is repeated later, so it is enough to drop the rows that are alike in all columns.
      const auto& distinct = root.Cast<duckdb::LogicalDistinct>();
      if (distinct.distinct_type != duckdb::DistinctType::DISTINCT) throw Unsupported{"it has a step DISTINCT ON"};
      for (const ExpressionPtr& column : ColumnsOf(root)) AddGroup(Inline(*column, rows));
    } else if (pipeline_.aggregates_rows) {
      AddAggregate(root.Cast<duckdb::LogicalAggregate>(), rows);
    } else {
      // The scanner applies the filters that were pushed into it as quickly.
      if (relations().size() == 1 && std::ranges::all_of(rows.steps, &Step::pushed)) {
        throw Unsupported{"it neither joins nor aggregates"};
      }
      for (const auto& binding : root.GetColumnBindings())
        pipeline_.outputs.push_back(rows.columns.at(binding)->Copy());
    }
    if (finishes) AddFinishing(top);
    relations()[0].steps = std::move(rows.steps);
    if (takes_any_input_) RequireExactGroups(root, pipeline_);
    for (LogicalOperator* op = &root; input_ != nullptr && op != input_; op = op->children[0].get()) {
      ++pipeline_.input_depth;
    }
    return std::move(pipeline_);
  }

  Pipeline RunTop(duckdb::LogicalTopN& top) && {
    const LogicalType& first = top.orders[0].expression->return_type;
    const bool has_ranks = first.IsFloating() || (IsNarrowInteger(first) && (first.IsNumeric() || first.IsTemporal()) &&
                                                  EqualsByBytes(first));
    if ((!has_ranks && first.id() != duckdb::LogicalTypeId::DECIMAL) || top.offset != 0 || top.limit == 0 ||
        top.limit > kMaxTopRows)
      throw Unsupported{"it has a step TOP_N"};
    Rows rows = Walk(*top.children[0]);
    for (const auto& binding : top.GetColumnBindings()) pipeline_.outputs.push_back(rows.columns.at(binding)->Copy());
    for (const duckdb::BoundOrderByNode& order : top.orders) {
      pipeline_.orders.emplace_back(order.type, order.null_order, Inline(*order.expression, rows));
    }
    // A wide quotient or product has ranks too, but the zones of a wide column would not be in their terms.
    if (!has_ranks && IsSlot(*pipeline_.orders[0].expression)) throw Unsupported{"it has a step TOP_N"};
    pipeline_.top_rows = top.limit;
    relations()[0].steps = std::move(rows.steps);
    return std::move(pipeline_);
  }

 private:
  std::vector<Relation>& relations() { return pipeline_.relations; }

  void AddFinishing(LogicalOperator& projection) {
    Rows groups;
    const auto types = pipeline_.types();
    for (const auto [position, binding] : std::views::enumerate(projection.children[0]->GetColumnBindings())) {
      groups.columns[binding] = duckdb::make_uniq<duckdb::BoundReferenceExpression>(types[position], position);
    }
    for (const ExpressionPtr& column : projection.expressions) pipeline_.finishing.push_back(Inline(*column, groups));
  }

  void AddGroup(ExpressionPtr group) {
    if (group->return_type.IsNested()) throw Unsupported{"it groups by a nested value"};
    pipeline_.outputs.push_back(std::move(group));
  }

  void AddAggregate(duckdb::LogicalAggregate& op, const Rows& rows) {
    if (op.grouping_sets.size() > 1 || !op.grouping_functions.empty()) throw Unsupported{"it has grouping sets"};
    for (const ExpressionPtr& group : op.groups) AddGroup(Inline(*group, rows));
    for (const ExpressionPtr& expression : op.expressions) {
      const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
      if ((call.IsDistinct() && !takes_any_input_) || call.order_bys) {
        throw Unsupported{"an aggregate needs all its rows"};
      }
      ExpressionPtr& copy = pipeline_.aggregates.emplace_back(call.Copy());
      Expressions& arguments = copy->Cast<duckdb::BoundAggregateExpression>().children;
      if (arguments.size() == 1 && arguments[0]->GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) {
        const auto nested = nested_.find(arguments[0]->Cast<duckdb::BoundColumnRefExpression>().binding);
        if (nested != nested_.end()) arguments[0] = nested->second->Copy();
      }
      Substitute(copy, rows);
    }
  }

  // With any input, that is the highest operator on the leftmost path that is more than a look-up in tables.
  Rows Walk(LogicalOperator& op) {
    if (!takes_any_input_ || !relations().empty()) return WalkOperator(op);
    try {
      Rows rows = WalkOperator(op);
      if (std::ranges::all_of(relations() | std::views::drop(1), &Relation::scan)) return rows;
    } catch (const Unsupported&) {  // NOLINT(bugprone-empty-catch): DuckDB runs it instead.
    }
    return TakeAsInput(op);
  }

  Rows TakeAsInput(LogicalOperator& op) {
    input_ = &op;
    nested_.clear();
    relations().clear();
    op.ResolveOperatorTypes();
    relations().emplace_back().types = op.types;
    Rows rows;
    for (const auto [column, binding] : std::views::enumerate(op.GetColumnBindings())) {
      const LogicalType& type = op.types[column];
      (type.IsNested() ? nested_ : rows.columns)[binding] = Reference({0, static_cast<uint32_t>(column)}, type);
    }
    return rows;
  }

  Rows WalkOperator(LogicalOperator& op) {
    if (AsTableScan(op)) return WalkScan(op.Cast<duckdb::LogicalGet>());
    switch (op.type) {
      case LogicalOperatorType::LOGICAL_PROJECTION: {
        Rows rows = Walk(*op.children[0]);
        duckdb::column_binding_map_t<ExpressionPtr> columns;
        const auto bindings = op.GetColumnBindings();
        for (size_t i = 0; i < bindings.size(); ++i) columns[bindings[i]] = Inline(*op.expressions[i], rows);
        rows.columns = std::move(columns);
        return rows;
      }
      case LogicalOperatorType::LOGICAL_FILTER: {
        Rows rows = Walk(*op.children[0]);
        for (const ExpressionPtr& filter : op.expressions) AddFilter(Inline(*filter, rows), rows.steps);
        return rows;
      }
      case LogicalOperatorType::LOGICAL_CROSS_PRODUCT:
        return WalkJoin(op, JoinType::INNER, {});
      case LogicalOperatorType::LOGICAL_COMPARISON_JOIN: {
        auto& join = op.Cast<duckdb::LogicalComparisonJoin>();
        if (join.predicate) throw Unsupported{"a join has a condition on both its sides"};
        return WalkJoin(op, join.join_type == JoinType::SINGLE ? JoinType::LEFT : join.join_type, join.conditions);
      }
      default:
        throw Unsupported{fmt::format("it has a step {}", op.GetName())};
    }
  }

  Rows WalkScan(duckdb::LogicalGet& get) {
    Rows rows{.relation = static_cast<uint32_t>(relations().size())};
    Relation& relation = relations().emplace_back();
    relation.scan = &get;
    for (const duckdb::ColumnIndex& index : get.GetColumnIds()) {
      const LogicalType& type = get.GetColumnType(index);
      if (type.IsNested()) throw Unsupported{"it reads a nested column"};
      const auto column = ColumnAt(AsTableScan(get)->scan, index.GetPrimaryIndex());
      const duckdb::ColumnBinding binding(get.table_index, relation.columns.size());
      if (column) {
        rows.columns[binding] = Reference({rows.relation, static_cast<uint32_t>(binding.column_index)}, type);
      } else {
        rows.columns[binding] = duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value(type));
      }
      relation.columns.push_back(column.value_or(catalog::pb::Column()));
      relation.types.push_back(type);
      const auto filter = get.table_filters.filters.find(index.GetPrimaryIndex());
      if (filter != get.table_filters.filters.end())
        AddTableFilter(*filter->second, *rows.columns[binding], rows.steps);
    }
    return rows;
  }

  Rows WalkJoin(LogicalOperator& op, JoinType type, std::span<const duckdb::JoinCondition> conditions) {
    if (!std::ranges::contains(
            std::array{JoinType::INNER, JoinType::LEFT, JoinType::SEMI, JoinType::ANTI, JoinType::MARK}, type) ||
        (type == JoinType::MARK && conditions.size() != 1)) {
      throw Unsupported{fmt::format("it has a {} join", duckdb::EnumUtil::ToString(type))};
    }
    std::vector<const duckdb::JoinCondition*> keys;
    std::vector<const duckdb::JoinCondition*> others;
    for (const duckdb::JoinCondition& condition : conditions) {
      const bool is_equality = condition.comparison == ExpressionType::COMPARE_EQUAL ||
                               condition.comparison == ExpressionType::COMPARE_NOT_DISTINCT_FROM;
      const bool is_key = is_equality && EqualsByBytes(condition.left->return_type) &&
                          condition.left->return_type == condition.right->return_type;
      (is_key ? keys : others).push_back(&condition);
    }
    const uint64_t side_rows = op.children[1]->estimated_cardinality;
    if (keys.empty() && side_rows > (std::ranges::any_of(others, OrdersIntegers) ? kMaxBands : kMaxRowsWithoutKey))
      throw Unsupported{"a join has no exact key"};
    const bool must_be_unique = op.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN &&
                                op.Cast<duckdb::LogicalJoin>().join_type == JoinType::SINGLE;
    if (!others.empty() && (must_be_unique || (type != JoinType::INNER && type != JoinType::LEFT)))
      throw Unsupported{"the join of a subquery has more than keys"};

    Rows rows = Walk(*op.children[0]);
    std::optional<Rows> table = TryTableSide(*op.children[1], type, keys);
    const bool is_key_filter = !table && keys.size() == 1 && SievesDrivingTable(op, *keys[0], rows);
    const bool needs_no_index =
        is_key_filter || (keys.size() == 1 && OnlyTestsInteger(type, keys[0]->right->return_type));
    if (!table && op.children[1]->estimated_cardinality > (needs_no_index ? kMaxTestedRows : kMaxComputedRows)) {
      throw Unsupported{"a join's side is large"};
    }
    Rows side = table ? std::move(*table) : ComputedSide(op.children[1], keys);
    Relation& relation = relations()[side.relation];
    relation.join = type;
    relation.must_be_unique = must_be_unique;
    relation.is_key_filter = is_key_filter;
    for (const duckdb::JoinCondition* key : keys) {
      relation.matches_nulls |= key->comparison == ExpressionType::COMPARE_NOT_DISTINCT_FROM;
      StripWidening(relation.probe_keys.emplace_back(Inline(*key->left, rows)));
    }

    if (type == JoinType::MARK) {
      rows.columns[{op.Cast<duckdb::LogicalJoin>().mark_index, 0}] =
          Reference({side.relation, Slot::kMark}, LogicalType::BOOLEAN);
      return rows;
    }
    // One row, such as a scalar subquery's, is better taken as constants.
    if (keys.empty() && side_rows > 1) TakeBands(others, rows, side);
    if (keys.empty() && side_rows > kMaxRowsWithoutKey && !relation.band_value)
      throw Unsupported{"a join has no exact key"};
    if (type != JoinType::LEFT) AddMatch(side.relation, rows);
    if (type == JoinType::SEMI || type == JoinType::ANTI) return rows;
    rows.steps.push_back(
        {.kind = relation.band_value ? Step::Kind::kBands : Step::Kind::kExpand, .relation = side.relation});
    std::ranges::move(side.steps, std::back_inserter(rows.steps));
    for (const duckdb::JoinCondition* other : others) {
      ExpressionPtr test = duckdb::make_uniq<duckdb::BoundComparisonExpression>(
          other->comparison, Inline(*other->left, rows), Inline(*other->right, side));
      if (type == JoinType::INNER) {
        AddFilter(std::move(test), rows.steps);
      } else if (relation.pair_test) {
        relation.pair_test = duckdb::make_uniq<duckdb::BoundConjunctionExpression>(
            ExpressionType::CONJUNCTION_AND, std::move(relation.pair_test), std::move(test));
      } else {
        relation.pair_test = std::move(test);
      }
    }
    rows.columns.merge(side.columns);
    return rows;
  }

  bool SievesDrivingTable(LogicalOperator& join, const duckdb::JoinCondition& key, const Rows& rows) {
    const LogicalType& type = key.left->return_type;
    const bool has_prints = IsNarrowInteger(type) || type.InternalType() == duckdb::PhysicalType::VARCHAR ||
                            type.InternalType() == duckdb::PhysicalType::INT128;
    return dynamic_cast<LogicalKeyFilter*>(&join) != nullptr && key.comparison == ExpressionType::COMPARE_EQUAL &&
           has_prints && !takes_any_input_ && rows.relation == 0 && IsColumnOf(*Inline(*key.left, rows), 0);
  }

  // Moves to the side's relation those `conditions` that put one value of `rows` between ends of the side's own table.
  void TakeBands(std::vector<const duckdb::JoinCondition*>& conditions, const Rows& rows, const Rows& side) {
    Relation& relation = relations()[side.relation];
    ExpressionPtr value;
    std::vector<BandEnd> ends;
    std::vector<const duckdb::JoinCondition*> rest;
    for (const duckdb::JoinCondition* condition : conditions) {
      ExpressionPtr left = Inline(*condition->left, rows);
      ExpressionPtr bound = Inline(*condition->right, side);
      const auto is_own = [&](Slot slot) { return slot.relation == side.relation; };
      if (OrdersIntegers(condition) && (!value || value->Equals(*left)) &&
          std::ranges::all_of(SlotsOf(*bound), is_own)) {
        value = std::move(left);
        ends.emplace_back(condition->comparison, std::move(bound));
      } else {
        rest.push_back(condition);
      }
    }
    // An end must not be computed, and perhaps fail, for a row that a later step of the side would drop.
    if (!value || !side.steps.empty() || (relation.join == JoinType::LEFT && !rest.empty())) return;
    relation.band_value = std::move(value);
    relation.band_ends = std::move(ends);
    conditions = std::move(rest);
  }

  // If the keys are columns of a relation that was joined earlier, the match chooses among that one's rows, and so
  // narrows its keys. A row without a partner there has NULL keys, which makes a left join an inner one.
  void AddMatch(uint32_t number, Rows& rows) {
    const Relation& side = relations()[number];
    const uint32_t owner = side.probe_keys.empty() || !IsSlot(*side.probe_keys[0])
                               ? rows.relation
                               : Slot::Of(*side.probe_keys[0]).relation;
    const bool is_chained = owner != rows.relation && side.join != JoinType::ANTI && !side.matches_nulls &&
                            !IsFilteredLate(relations()[owner]) && !relations()[owner].must_be_unique &&
                            !relations()[owner].needs_more_than_keys() &&
                            std::ranges::all_of(side.probe_keys, [&](const ExpressionPtr& key) {
                              return IsColumnOf(*key, owner) && Slot::Of(*key).column != Slot::kMark;
                            });
    (is_chained ? relations()[owner].steps : rows.steps).push_back({.kind = Step::Kind::kMatch, .relation = number});
    if (is_chained && std::exchange(relations()[owner].join, JoinType::INNER) == JoinType::LEFT) AddMatch(owner, rows);
  }

  // A side that is a table with filters and look-ups of its own, and whose keys are its columns.
  std::optional<Rows> TryTableSide(LogicalOperator& op, JoinType type,
                                   const std::vector<const duckdb::JoinCondition*>& keys) {
    const size_t known = relations().size();
    try {
      Rows side = Walk(op);
      bool fits = RowsInFiles(*AsTableScan(*relations()[side.relation].scan)) <= INT32_MAX;
      for (const duckdb::JoinCondition* key : keys) {
        ExpressionPtr column = Inline(*key->right, side);
        StripWidening(column);
        column = EarliestEqual(std::move(column), side.relation);
        fits = fits && IsColumnOf(*column, side.relation) && Slot::Of(*column).column != Slot::kMark;
        if (fits) relations()[side.relation].key_columns.push_back(Slot::Of(*column).column);
      }
      if (type != JoinType::INNER || !IsFilteredLate(relations()[side.relation])) TakeOwnSteps(side);
      if (type == JoinType::LEFT) {
        // Anything but a column might not be NULL where there is no partner.
        fits = fits && side.steps.empty() && std::ranges::all_of(side.columns, [&](const auto& column) {
                 return IsColumnOf(*column.second, side.relation);
               });
      } else if (type != JoinType::INNER) {
        // These steps will not run, since the join asks only whether a key exists.
        fits = fits && std::ranges::none_of(side.steps, &Step::may_drop_rows);
      }
      if (fits) return side;
    } catch (const Unsupported&) {  // NOLINT(bugprone-empty-catch): DuckDB computes the side instead.
    }
    relations().resize(known);
    return std::nullopt;
  }

  // A key of a relation that was joined to `first` stands for the value by which that was looked up.
  ExpressionPtr EarliestEqual(ExpressionPtr value, uint32_t first) {
    if (!IsSlot(*value) || Slot::Of(*value).relation == first) return value;
    const Relation& owner = relations()[Slot::Of(*value).relation];
    const auto key = std::ranges::find(owner.key_columns, Slot::Of(*value).column);
    if (owner.join != JoinType::INNER || key == owner.key_columns.end()) return value;
    return EarliestEqual(owner.probe_keys[key - owner.key_columns.begin()]->Copy(), first);
  }

  // Moves the steps that depend on nothing but a row of the side's table to that table. A match without keys is one:
  // it tests only that its relation has rows, and later steps apply that join's conditions.
  void TakeOwnSteps(Rows& side) {
    const auto is_own = [&](const ExpressionPtr& expression) {
      return std::ranges::all_of(SlotsOf(*expression), [&](Slot slot) { return slot.relation == side.relation; });
    };
    std::vector<Step> rest;
    for (Step& step : side.steps) {
      const bool own =
          step.kind == Step::Kind::kFilter
              ? is_own(step.filter)
              : step.kind == Step::Kind::kMatch && std::ranges::all_of(relations()[step.relation].probe_keys, is_own);
      (own ? relations()[side.relation].steps : rest).push_back(std::move(step));
    }
    side.steps = std::move(rest);
  }

  Rows ComputedSide(OperatorPtr& op, const std::vector<const duckdb::JoinCondition*>& keys) {
    Rows side{.relation = static_cast<uint32_t>(relations().size())};
    Relation& relation = relations().emplace_back();
    relation.subplan = &op;
    const auto add = [&](ExpressionPtr expression) {
      if (expression->return_type.IsNested()) throw Unsupported{"a join's side has a nested column"};
      relation.types.push_back(expression->return_type);
      relation.computed.push_back(std::move(expression));
      return static_cast<uint32_t>(relation.types.size() - 1);
    };
    op->ResolveOperatorTypes();
    const auto bindings = op->GetColumnBindings();
    for (size_t i = 0; i < bindings.size(); ++i) {
      const uint32_t column = add(duckdb::make_uniq<duckdb::BoundColumnRefExpression>(op->types[i], bindings[i]));
      side.columns[bindings[i]] = Reference({side.relation, column}, op->types[i]);
    }
    for (const duckdb::JoinCondition* key : keys) {
      const ExpressionPtr column = Inline(*key->right, side);
      relation.key_columns.push_back(IsSlot(*column) ? Slot::Of(*column).column : add(key->right->Copy()));
    }
    return side;
  }

  ExpressionPtr Inline(const Expression& expression, const Rows& rows) {
    ExpressionPtr copy = expression.Copy();
    Substitute(copy, rows);
    return copy;
  }

  void Substitute(ExpressionPtr& expression, const Rows& rows) {
    if (expression->GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) {
      const auto found = rows.columns.find(expression->Cast<duckdb::BoundColumnRefExpression>().binding);
      if (found == rows.columns.end()) throw Unsupported{"it names a column from outside"};
      expression = found->second->Copy();
      CountNodes(*expression);
      return;
    }
    if (expression->GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
      const duckdb::ScalarFunction& function = expression->Cast<duckdb::BoundFunctionExpression>().function;
      if (function.stability == duckdb::FunctionStability::VOLATILE || function.bind_lambda) {
        throw Unsupported{fmt::format("it calls {}", function.name)};
      }
    }
    duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](ExpressionPtr& child) { Substitute(child, rows); });
  }

  void CountNodes(const Expression& expression) {
    if (++nodes_ > kMaxExpressionNodes) throw Unsupported{"its expressions are too large"};
    duckdb::ExpressionIterator::EnumerateChildren(expression, [&](const Expression& child) { CountNodes(child); });
  }

  const bool takes_any_input_;
  LogicalOperator* input_ = nullptr;
  duckdb::column_binding_map_t<ExpressionPtr> nested_;  // The input's columns that only an aggregate can read.
  Pipeline pipeline_;
  size_t nodes_ = 0;
};

void CollectSlots(const Expression& expression, std::vector<Slot>& slots) {
  if (IsSlot(expression) && !std::ranges::contains(slots, Slot::Of(expression))) slots.push_back(Slot::Of(expression));
  duckdb::ExpressionIterator::EnumerateChildren(expression,
                                                [&](const Expression& child) { CollectSlots(child, slots); });
}

}  // namespace

duckdb::vector<LogicalType> Pipeline::types() const {
  duckdb::vector<LogicalType> all;
  for (const ExpressionPtr& output : outputs) all.push_back(output->return_type);
  for (const ExpressionPtr& call : aggregates) all.push_back(call->return_type);
  return all;
}

std::vector<Slot> SlotsOf(const Expression& expression) {
  std::vector<Slot> slots;
  CollectSlots(expression, slots);
  return slots;
}

std::expected<Pipeline, std::string> MakePipeline(LogicalOperator& root) {
  try {
    return Analysis().Run(root);
  } catch (const Unsupported& unsupported) {
    return std::unexpected(unsupported.reason);
  }
}

std::expected<Pipeline, std::string> MakeTopRows(LogicalOperator& root) {
  try {
    return Analysis().RunTop(root.Cast<duckdb::LogicalTopN>());
  } catch (const Unsupported& unsupported) {
    return std::unexpected(unsupported.reason);
  }
}

std::expected<Pipeline, std::string> MakeGrouping(LogicalOperator& root) {
  try {
    return Analysis(true).Run(root);
  } catch (const Unsupported& unsupported) {
    return std::unexpected(unsupported.reason);
  }
}

bool OnlyTestsInteger(JoinType join, const LogicalType& key) {
  return (join == JoinType::SEMI || join == JoinType::ANTI) && WithIntegerType(key, [](auto) {});
}

bool GroupsRows(const LogicalOperator& op) {
  return op.type == LogicalOperatorType::LOGICAL_DISTINCT ||
         op.type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY;
}

bool MakesRow(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return false;
  const std::string& name = expression.Cast<duckdb::BoundFunctionExpression>().function.name;
  return name == "row" || name == "struct_pack";
}

std::vector<const Expression*> DistinctParts(const duckdb::BoundAggregateExpression& call) {
  std::vector<const Expression*> parts;
  for (const ExpressionPtr& argument : call.children) {
    if (!MakesRow(*argument)) {
      parts.push_back(argument.get());
      continue;
    }
    for (const ExpressionPtr& field : argument->Cast<duckdb::BoundFunctionExpression>().children) {
      parts.push_back(field.get());
    }
  }
  return parts;
}

bool EqualsByBytes(const LogicalType& type) {
  using enum duckdb::LogicalTypeId;
  if (type.HasAlias()) return type.IsJSONType();
  return (ComparesPlainly(type) && !type.IsFloating()) ||
         std::ranges::contains(std::array{SQLNULL, BLOB, BIT, BIGNUM, ENUM, TIME_NS}, type.id());
}

bool HasLookalikes(const LogicalType& type) {
  return duckdb::TypeVisitor::Contains(
      type, [](const LogicalType& part) { return !part.IsNested() && !EqualsByBytes(part); });
}

bool IsNarrowInteger(const LogicalType& type) {
  using enum duckdb::PhysicalType;
  return std::ranges::contains(std::array{BOOL, INT8, INT16, INT32, INT64, UINT8, UINT16, UINT32}, type.InternalType());
}

}  // namespace varve::sql::kernels
