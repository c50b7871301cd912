#include "sql/fragment/whole_scan.h"

#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <algorithm>

#include "sql/aggregates/mobility.h"
#include "sql/kernels/choice.h"
#include "sql/kernels/shortlist.h"

namespace varve::sql {
namespace {

// Each branch of a union is a scan of its own.
bool HasOneScan(const duckdb::LogicalOperator& op) {
  return op.children.empty() || (op.type != duckdb::LogicalOperatorType::LOGICAL_UNION && HasOneScan(*op.children[0]));
}

bool IsFused(duckdb::LogicalAggregate& aggregate) {
  Expressions calls = std::exchange(aggregate.expressions, {});
  const bool is_fused = kernels::MakePipeline(aggregate).has_value();
  aggregate.expressions = std::move(calls);
  return is_fused;
}

}  // namespace

std::optional<pb::WholeScan> DescribeWholeScan(duckdb::ClientContext& context,
                                               std::span<duckdb::LogicalOperator* const> path) {
  auto& aggregate = path.back()->Cast<duckdb::LogicalAggregate>();
  if (!kernels::IsAllowed(context) || aggregate.grouping_sets.size() > 1 ||
      !std::ranges::all_of(aggregate.groups, kernels::EqualsByBytes, &duckdb::Expression::return_type) ||
      !HasOneScan(aggregate) || !IsFused(aggregate)) {
    return std::nullopt;
  }
  const kernels::Shortlist shortlist = kernels::FindShortlist(path);
  const auto can_travel = [&](const ExpressionPtr& expression) {
    return !expression || MobilityOf(context, *expression) == Mobility::kRepeatable;
  };
  pb::WholeScan whole_scan;
  // Without groups, the merge would make a row even of none.
  if (aggregate.groups.empty()) return whole_scan;
  if (!can_travel(shortlist.having) || !can_travel(shortlist.rank)) return whole_scan;
  if (shortlist.having) whole_scan.set_having(SerializeNode(*shortlist.having));
  if (!shortlist.rank) return whole_scan;
  whole_scan.set_rank(SerializeNode(*shortlist.rank));
  whole_scan.set_descends(shortlist.descends);
  whole_scan.set_nulls_first(shortlist.nulls_first);
  whole_scan.set_leaders(shortlist.leaders);
  return whole_scan;
}

kernels::Shortlist ShortlistOf(duckdb::ClientContext& context, const pb::WholeScan& whole_scan) {
  const auto read = [&](const std::string& bytes) {
    return bytes.empty() ? nullptr : DeserializeNode<duckdb::Expression>(context, bytes);
  };
  return {read(whole_scan.having()), read(whole_scan.rank()), whole_scan.descends(), whole_scan.nulls_first(),
          whole_scan.leaders()};
}

}  // namespace varve::sql
