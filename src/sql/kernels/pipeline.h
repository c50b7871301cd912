#pragma once

#include <duckdb/planner/bound_result_modifier.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <cstdint>
#include <expected>
#include <optional>
#include <string>
#include <vector>

#include "sql/logical/plan_tree.h"

// A fragment as the fused kernels run it: one scan, look-ups in other tables, filters, and perhaps an aggregate.
namespace varve::sql::kernels {

// A column of a relation. The expressions of a pipeline name it by a BoundReferenceExpression with its index.
struct Slot {
  // In place of a column: the result of `IN (subquery)`.
  static constexpr uint32_t kMark = UINT32_MAX;

  static Slot Of(const duckdb::Expression& reference) {
    const duckdb::idx_t index = reference.Cast<duckdb::BoundReferenceExpression>().index;
    return {static_cast<uint32_t>(index >> 32), static_cast<uint32_t>(index)};
  }
  duckdb::idx_t index() const { return duckdb::idx_t{relation} << 32 | column; }
  bool operator==(const Slot&) const = default;

  uint32_t relation = 0;
  uint32_t column = 0;
};

inline bool IsSlot(const duckdb::Expression& expression) {
  return expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_REF;
}
// Each one once.
std::vector<Slot> SlotsOf(const duckdb::Expression& expression);

struct Step {
  enum class Kind : uint8_t {
    kFilter,
    kMatch,   // Keeps the rows that have a partner in `relation` or, for an anti join, those that have none.
    kExpand,  // Repeats a row for each further partner, and drops none. Nothing to do if the keys are unique.
    kBands,   // Gives a row once for each range that it lies in. An inner join drops it if there is none.
  };

  bool may_repeat_rows() const { return kind == Kind::kExpand || kind == Kind::kBands; }
  bool may_drop_rows() const { return kind != Kind::kExpand; }

  Kind kind = Kind::kFilter;
  uint32_t relation = 0;
  ExpressionPtr filter;
  const duckdb::TableFilter* pushed = nullptr;  // The same filter as the scan has it, if it does.
};

// A value of the driving rows compares so with `bound`, which is computed from a row of a join's side.
struct BandEnd {
  duckdb::ExpressionType comparison = duckdb::ExpressionType::INVALID;  // One of <, <=, > and >=.
  ExpressionPtr bound;
};

// The driving table, or the other side of a join.
struct Relation {
  // Then a row's partners do not follow from its keys, and each batch carries them.
  bool needs_more_than_keys() const { return pair_test || band_value; }

  // A table. `columns` are those of the scan, and its filters are among the steps.
  duckdb::LogicalGet* scan = nullptr;
  std::vector<catalog::pb::Column> columns;
  // Otherwise DuckDB computes this subplan, and these expressions over it.
  OperatorPtr* subplan = nullptr;
  duckdb::vector<ExpressionPtr> computed;

  duckdb::vector<duckdb::LogicalType> types;
  duckdb::JoinType join = duckdb::JoinType::INNER;
  // Each probe key must equal that column. Integers may differ in width.
  std::vector<ExpressionPtr> probe_keys;
  std::vector<uint32_t> key_columns;
  // Of a left join: what a partner must meet beside the keys, such as a window of validity.
  ExpressionPtr pair_test;
  // Of a join without keys: its partners are the rows between whose ends this integer or time lies. Otherwise null.
  ExpressionPtr band_value;
  std::vector<BandEnd> band_ends;
  // A NULL equals a NULL in some key. The kernels can run that only if no key of the side turns out to be NULL.
  bool matches_nulls = false;
  // As a scalar subquery's. Otherwise the general path must find out whether that is an error.
  bool must_be_unique = false;
  // It only sieves one column of the driving table for a later join, so rows without a partner may pass too.
  bool is_key_filter = false;
  // In the plan's order. Those of a joined relation choose among its rows, and only name later relations.
  std::vector<Step> steps;
};

// What the steps above an aggregate keep of its groups, as far as that follows from their aggregates, which these
// expressions name by position. Those steps still run, so this only spares them work.
struct Shortlist {
  ExpressionPtr having;
  // If set, the first key of a top-N that looks at `leaders` rows.
  ExpressionPtr rank;
  bool descends = false;
  bool nulls_first = false;
  uint64_t leaders = 0;
  bool has_one_key = false;  // Then any of the groups that tie will do.
};

// It points into the plan that it was made from.
struct Pipeline {
  // Of the outputs, and then of the aggregates.
  duckdb::vector<duckdb::LogicalType> types() const;

  std::vector<Relation> relations;  // The driving table is the first.
  bool aggregates_rows = false;
  std::vector<ExpressionPtr> outputs;  // The groups, if it aggregates.
  std::vector<ExpressionPtr> aggregates;
  // If not empty, a projection of the groups and aggregates, which it names by position.
  duckdb::vector<ExpressionPtr> finishing;
  // If not 0, the first relation is no table, but the rows of the operator that lies this far below the aggregate.
  size_t input_depth = 0;
  Shortlist shortlist;
  // If not empty, only the first `top_rows` rows in this order are wanted. The first key is a number or a time.
  std::vector<duckdb::BoundOrderByNode> orders;
  size_t top_rows = 0;
};

// Gives the reason if the kernels cannot run all of `root`, whose leftmost leaf is the driving scan.
std::expected<Pipeline, std::string> MakePipeline(duckdb::LogicalOperator& root);

// The same for a top-N, whose rows it gives in no order.
std::expected<Pipeline, std::string> MakeTopRows(duckdb::LogicalOperator& root);

// The same for an aggregate or DISTINCT whose groups must be exact, over the rows of any subplan.
std::expected<Pipeline, std::string> MakeGrouping(duckdb::LogicalOperator& root);

// What a worker keeps of joined tables, out of its memory for operators.
inline uint64_t RoomForLookUps(uint64_t operator_bytes) { return operator_bytes / 3; }

// Indexing more rows for one query gains nothing over DuckDB's join, which can also spill.
inline constexpr uint64_t kMaxComputedRows = 1 << 20;

// Whether a join on this one key needs no more of its side than a bit for each integer.
bool OnlyTestsInteger(duckdb::JoinType join, const duckdb::LogicalType& key);
bool GroupsRows(const duckdb::LogicalOperator& op);
// Whether it is `(a, b)` or the like.
bool MakesRow(const duckdb::Expression& expression);
// What tells the arguments of a DISTINCT aggregate apart.
std::vector<const duckdb::Expression*> DistinctParts(const duckdb::BoundAggregateExpression& call);
// Whether two values are equal exactly if their bytes are. It is false for any type that it does not list.
bool EqualsByBytes(const duckdb::LogicalType& type);
// Whether values may be equal without being alike: 0.0 and -0.0, '30 days' and '1 month', or 1.1 and 1.10 in a jsonb.
bool HasLookalikes(const duckdb::LogicalType& type);
// Held as an integer that always fits an int64_t.
bool IsNarrowInteger(const duckdb::LogicalType& type);

}  // namespace varve::sql::kernels
