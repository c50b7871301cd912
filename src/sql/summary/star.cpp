#include "sql/summary/star.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <ranges>

#include "catalog/names.h"
#include "sql/kernels/pipeline.h"
#include "sql/row_rules/ruled_scans.h"
#include "sql/summary/expression_text.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using duckdb::ColumnBinding;
using duckdb::Expression;
using duckdb::JoinType;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;
using Path = std::vector<LogicalOperator*>;

bool IsDeterministic(LogicalOperator& op) {
  bool is = true;
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* part) { is &= !(*part)->IsVolatile(); });
  return is;
}

JoinType TypeOfJoin(const LogicalOperator& op) {
  if (op.type == LOGICAL_CROSS_PRODUCT) return JoinType::INNER;
  const bool is_join =
      op.type == LOGICAL_COMPARISON_JOIN || op.type == LOGICAL_ANY_JOIN || op.type == LOGICAL_DELIM_JOIN;
  return is_join ? op.Cast<duckdb::LogicalJoin>().join_type : JoinType::INVALID;
}

bool TreatsRowsSingly(LogicalOperator& op, size_t child) {
  if (op.HasProjectionMap() || !IsDeterministic(op)) return false;
  if (op.type == LOGICAL_UNION) {
    return op.Cast<duckdb::LogicalSetOperation>().setop_all &&
           std::ranges::all_of(op.children,
                               [](const OperatorPtr& branch) { return branch->type == LOGICAL_PROJECTION; });
  }
  // A correlated subquery sees only the columns that its join compares.
  if (op.type == LOGICAL_DELIM_JOIN && (child != 0 || op.Cast<duckdb::LogicalComparisonJoin>().delim_flipped))
    return false;
  switch (TypeOfJoin(op)) {
    case JoinType::INNER:
      return true;
    case JoinType::LEFT:
    case JoinType::SEMI:
    case JoinType::ANTI:
    case JoinType::MARK:
    case JoinType::SINGLE:
      return child == 0;
    case JoinType::RIGHT:
      return child == 1;
    default:
      return op.type == LOGICAL_PROJECTION || op.type == LOGICAL_FILTER;
  }
}

// From a table up to `op`. Empty if there is none.
Path PathFromFacts(LogicalOperator& op, uint64_t too_many) {
  if (const TableScanData* data = AsTableScan(op))
    return data->table && data->table->row_count() < too_many ? Path{&op} : Path();
  const auto rows = [](const Path& path) { return AsTableScan(*path.front())->table->row_count(); };
  Path best;
  for (size_t child = 0; child < op.children.size(); ++child) {
    Path path = TreatsRowsSingly(op, child) ? PathFromFacts(*op.children[child], too_many) : Path();
    if (!path.empty() && (best.empty() || rows(path) > rows(best))) best = std::move(path);
  }
  if (!best.empty()) best.push_back(&op);
  return best;
}

// The tables that an open transaction has created all have the ID 0.
bool ReadOneTable(LogicalOperator& scan, LogicalOperator& other_scan) {
  const catalog::TableDefinition& one = AsTableScan(scan)->table->definition();
  const catalog::TableDefinition& other = AsTableScan(other_scan)->table->definition();
  return one.id == other.id && (one.id != 0 || catalog::KeyOf(one.name) == catalog::KeyOf(other.name));
}

bool GivesConstant(const LogicalOperator& op) {
  return op.type == LOGICAL_PROJECTION &&
         std::ranges::any_of(op.expressions, [](const ExpressionPtr& value) { return ColumnsUsedBy(*value).empty(); });
}

bool GivesAtMostOneRow(LogicalOperator& op) {
  if (op.type == LOGICAL_PROJECTION || op.type == LOGICAL_FILTER) return GivesAtMostOneRow(*op.children[0]);
  const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&op);
  return op.type == LOGICAL_DUMMY_SCAN ||
         (aggregate != nullptr && aggregate->groups.empty() && aggregate->grouping_sets.size() <= 1);
}

// By an estimate. No summary can look up such a key, but one can have the column that is joined to it.
bool SeemsToRepeat(duckdb::LogicalGet& scan, const catalog::pb::Column& key) {
  constexpr double kLeastShareOfValues = 0.7;
  const auto table = Unwatched(AsTableScan(scan)->table);
  const catalog::pb::ColumnStats stats = table->Summarize(key.id());
  return stats.distinct_count() > 0 && static_cast<double>(stats.distinct_count() + stats.null_count()) <
                                           kLeastShareOfValues * static_cast<double>(table->row_count());
}

void Expand(ExpressionPtr& expression, const std::map<duckdb::idx_t, const Expressions*>& projections) {
  while (const auto column = BindingOf(*expression)) {
    const auto projection = projections.find(column->table_index);
    if (projection == projections.end()) return;
    expression = (*projection->second)[column->column_index]->Copy();
  }
  duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](ExpressionPtr& child) { Expand(child, projections); });
}

// Projections that each use a column twice would double the size of an inlined expression with each level.
bool InlinesInBounds(LogicalOperator& op, std::map<duckdb::idx_t, std::vector<size_t>>& sizes) {
  constexpr size_t kMostColumnReads = 256;
  if (!std::ranges::all_of(op.children, [&](OperatorPtr& child) { return InlinesInBounds(*child, sizes); }))
    return false;
  if (op.type != LOGICAL_PROJECTION) return true;
  std::vector<size_t>& own = sizes[op.Cast<duckdb::LogicalProjection>().table_index];
  return std::ranges::all_of(op.expressions, [&](const ExpressionPtr& expression) {
    size_t reads = 0;
    duckdb::ExpressionIterator::VisitExpression<duckdb::BoundColumnRefExpression>(*expression, [&](const auto& column) {
      const auto below = sizes.find(column.binding.table_index);
      reads += below == sizes.end() ? 1 : below->second.at(column.binding.column_index);
    });
    return own.emplace_back(std::max<size_t>(reads, 1)) <= kMostColumnReads;
  });
}

}  // namespace

std::optional<ColumnBinding> BindingOf(const Expression& expression) {
  if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_COLUMN_REF) return std::nullopt;
  return expression.Cast<duckdb::BoundColumnRefExpression>().binding;
}

const catalog::pb::Column* ListedColumn(duckdb::LogicalGet& scan, ColumnBinding column) {
  const duckdb::ColumnIndex& index = scan.GetColumnIds()[column.column_index];
  return index.IsVirtualColumn() ? nullptr
                                 : &AsTableScan(scan)->scan.columns(static_cast<int>(index.GetPrimaryIndex()));
}

std::optional<Star> Star::Of(LogicalOperator& input, uint64_t too_many) {
  Star star;
  star.spine_ = PathFromFacts(input, too_many);
  std::map<duckdb::idx_t, std::vector<size_t>> sizes;
  if (star.spine_.empty() || !InlinesInBounds(input, sizes)) return std::nullopt;
  for (const auto [below, op] : star.spine_ | std::views::pairwise) {
    const bool is_union = op->type == LOGICAL_UNION;
    if (is_union && std::exchange(star.has_other_rows_, true)) return std::nullopt;
    if (is_union || op->type == LOGICAL_PROJECTION) {
      const duckdb::idx_t index = op->GetTableIndex()[0];
      star.spine_projections_[index] = star.all_projections_[index] = &(is_union ? below : op)->expressions;
    } else if (op->type == LOGICAL_FILTER) {
      star.AddConditionsOf(*op, true, 0);
    } else {
      star.AddJoin(*op, *op->children[op->children[0].get() == below ? 1 : 0]);
    }
  }
  std::ranges::reverse(star.spine_);
  std::vector tables = {&star.facts()};
  tables.append_range(star.sides_ | std::views::transform(&Side::table));
  for (duckdb::LogicalGet* table : tables) {
    for (ExpressionPtr& column : table ? ColumnsThatHideRows(*table) : Expressions())
      star.conditions_.push_back({std::move(column)});
  }
  while (std::erase_if(star.conditions_, [&](const Condition& condition) { return star.Link(condition); }) > 0) {
  }
  return star;
}

void Star::AddJoin(LogicalOperator& join, LogicalOperator& side) {
  const JoinType type = TypeOfJoin(join);
  const bool is_inner = type == JoinType::INNER;
  const bool is_outer = type == JoinType::LEFT || type == JoinType::RIGHT;
  const size_t first = sides_.size();
  const Side kind{.is_optional = is_outer, .may_repeat = is_inner || is_outer, .branch = first};
  if (join.type == LOGICAL_DELIM_JOIN || type == JoinType::SINGLE) {
    sides_.push_back(kind);
  } else {
    AddSides(side, kind, is_outer);
  }
  // The result of IN tells a NULL from a value that has no partner, so all rows of the side bear on it.
  AddConditionsOf(join, is_inner, type == JoinType::MARK && !KeepsOnlyMatches(join) ? sides_.size() : first);
}

bool Star::KeepsOnlyMatches(LogicalOperator& mark_join) const {
  const ColumnBinding mark(mark_join.Cast<duckdb::LogicalJoin>().mark_index, 0);
  return std::ranges::any_of(spine_, [&](const LogicalOperator* op) {
    return op->type == LOGICAL_FILTER &&
           std::ranges::any_of(op->expressions, [&](const ExpressionPtr& test) { return BindingOf(*test) == mark; });
  });
}

void Star::AddSides(LogicalOperator& op, Side kind, bool may_be_padded) {
  const size_t first = sides_.size();
  const JoinType type = op.type == LOGICAL_DELIM_JOIN ? JoinType::INVALID : TypeOfJoin(op);
  const bool is_outer = type == JoinType::LEFT || type == JoinType::RIGHT;
  const size_t kept = type == JoinType::RIGHT ? 1 : 0;
  // An outer join turns its side's constants into NULL, so they would not be what Resolved makes of them.
  if ((op.children.size() != 1 && !is_outer && type != JoinType::INNER) || !TreatsRowsSingly(op, kept) ||
      (may_be_padded && GivesConstant(op))) {
    if (const TableScanData* data = AsTableScan(op); data && data->table) kind.table = &op.Cast<duckdb::LogicalGet>();
    kind.may_repeat &= !GivesAtMostOneRow(op);
    return sides_.push_back(kind);
  }
  AddSides(*op.children[kept], kind, may_be_padded);
  const size_t second = sides_.size();
  if (op.children.size() == 2) AddSides(*op.children[1 - kept], kind, may_be_padded || is_outer);
  if (op.type == LOGICAL_PROJECTION) all_projections_[op.GetTableIndex()[0]] = &op.expressions;
  AddConditionsOf(op, false, is_outer ? second : first);
}

void Star::AddConditionsOf(LogicalOperator& op, bool always_hold, size_t first_side) {
  const auto add = [&](const Expression& test) { AddCondition(test, always_hold, first_side); };
  if (op.type == LOGICAL_FILTER) {
    for (const ExpressionPtr& test : op.expressions) add(*test);
  } else if (op.type == LOGICAL_ANY_JOIN) {
    add(*op.Cast<duckdb::LogicalAnyJoin>().condition);
  } else if (const auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&op)) {
    for (const duckdb::JoinCondition& test : join->conditions)
      add(duckdb::BoundComparisonExpression(test.comparison, test.left->Copy(), test.right->Copy()));
    if (join->predicate) add(*join->predicate);
  }
}

void Star::AddCondition(const Expression& test, bool always_holds, size_t first_side) {
  if (test.GetExpressionType() != duckdb::ExpressionType::CONJUNCTION_AND) {
    conditions_.push_back({Resolved(test), always_holds, first_side, sides_.size()});
    return;
  }
  for (const auto& part : test.Cast<duckdb::BoundConjunctionExpression>().children)
    AddCondition(*part, always_holds, first_side);
}

bool Star::Link(const Condition& condition) {
  if (condition.test->GetExpressionType() != duckdb::ExpressionType::COMPARE_EQUAL) return false;
  const auto& equality = condition.test->Cast<duckdb::BoundComparisonExpression>();
  const auto left = BindingOf(WithoutWidening(*equality.left));
  const auto right = BindingOf(WithoutWidening(*equality.right));
  if (!left || !right || !kernels::EqualsByBytes(equality.left->return_type)) return false;
  for (const auto& [from, key] : {std::pair(*left, *right), std::pair(*right, *left)}) {
    const Side* earlier = SideOf(from);
    const Side* found = SideOf(key);
    const bool is_reached = earlier != nullptr ? earlier->from.has_value() : from.table_index == facts().table_index;
    if (!is_reached || found == nullptr || found->from) continue;
    // A part is built from some of the table's files, and could not look up the others.
    if (ReadOneTable(*found->table, facts())) continue;
    const size_t number = found - sides_.data();
    const catalog::pb::Column* listed = ListedColumn(*found->table, key);
    if (!condition.Chooses(number) || !listed || !ListedColumn(earlier != nullptr ? *earlier->table : facts(), from) ||
        SeemsToRepeat(*found->table, *listed))
      continue;
    Side& side = sides_[number];
    side.from = from;
    side.key = key;
    side.is_optional &= !condition.always_holds;
    return true;
  }
  return false;
}

const Star::Side* Star::SideOf(ColumnBinding resolved) const {
  const auto found = std::ranges::find_if(sides_, [&](const Side& side) {
    return side.table != nullptr && side.table->table_index == resolved.table_index;
  });
  return found == sides_.end() ? nullptr : &*found;
}

const Star::Side* Star::SideWithKey(const Expression& resolved) const {
  const std::optional<ColumnBinding> column = BindingOf(resolved);
  const Side* side = column ? SideOf(*column) : nullptr;
  return side != nullptr && side->from && side->key == *column ? side : nullptr;
}

ExpressionPtr Star::Inlined(const Expression& expression) const {
  ExpressionPtr copy = expression.Copy();
  Expand(copy, spine_projections_);
  return copy;
}

ExpressionPtr Star::Resolved(const Expression& expression) const {
  ExpressionPtr copy = expression.Copy();
  Expand(copy, all_projections_);
  return copy;
}

void Star::Lift(ExpressionPtr& inlined) const {
  duckdb::ExpressionIterator::EnumerateChildren(*inlined, [&](ExpressionPtr& child) { Lift(child); });
  if (!BindingOf(*inlined)) return;
  ColumnBinding& column = inlined->Cast<duckdb::BoundColumnRefExpression>().binding;
  for (LogicalOperator* op : spine_ | std::views::reverse) {
    const auto gives_it = [&](const OperatorPtr& child) {
      return std::ranges::contains(child->GetColumnBindings(), column);
    };
    if (op->type == LOGICAL_PROJECTION && gives_it(op->children[0])) {
      op->expressions.push_back(inlined->Copy());
      column = {op->GetTableIndex()[0], op->expressions.size() - 1};
    } else if (op->type == LOGICAL_UNION && std::ranges::any_of(op->children, gives_it)) {
      for (const OperatorPtr& other : op->children | std::views::filter(std::not_fn(gives_it)))
        other->expressions.push_back(
            duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value(inlined->return_type)));
      column = {op->GetTableIndex()[0], op->Cast<duckdb::LogicalSetOperation>().column_count++};
    }
  }
}

}  // namespace varve::sql
