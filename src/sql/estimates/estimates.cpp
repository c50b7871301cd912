#include "sql/estimates/estimates.h"

#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <limits>

#include "sql/estimates/earlier_result.h"
#include "sql/estimates/key_filter.h"

namespace varve::sql {
namespace {

using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using duckdb::LogicalType;

constexpr double kUnbounded = std::numeric_limits<double>::infinity();
constexpr double kMaxBytes = 1e18;
constexpr double kVariableValueBytes = 32;

double RowBytes(const duckdb::vector<LogicalType>& types) {
  double bytes = 0;
  for (const LogicalType& type : types) {
    const duckdb::PhysicalType stored = type.InternalType();
    bytes += TypeIsConstantSize(stored) ? static_cast<double>(GetTypeIdSize(stored)) : kVariableValueBytes;
  }
  return bytes;
}

double MaxRows(LogicalOperator& op);

double BoundGroups(duckdb::LogicalAggregate& aggregate) {
  double combinations = 1;
  for (size_t i = 0; i < aggregate.groups.size(); ++i) {
    const auto values =
        CountPossibleValues(i < aggregate.group_stats.size() ? aggregate.group_stats[i].get() : nullptr);
    combinations *= values ? static_cast<double>(*values) + 1 : kUnbounded;
  }
  const auto sets = static_cast<double>(std::max<size_t>(aggregate.grouping_sets.size(), 1));
  return sets * std::min(combinations, std::max(MaxRows(*aggregate.children[0]), 1.0));
}

double MaxRows(LogicalOperator& op) {
  if (dynamic_cast<LogicalEarlierResult*>(&op)) return static_cast<double>(op.estimated_cardinality);
  if (dynamic_cast<LogicalKeyFilter*>(&op)) return MaxRows(*op.children[0]);
  switch (op.type) {
    case LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
      return BoundGroups(op.Cast<duckdb::LogicalAggregate>());
    case LogicalOperatorType::LOGICAL_TOP_N:
      return static_cast<double>(op.Cast<duckdb::LogicalTopN>().limit);
    case LogicalOperatorType::LOGICAL_LIMIT: {
      const duckdb::BoundLimitNode& limit = op.Cast<duckdb::LogicalLimit>().limit_val;
      const bool constant = limit.Type() == duckdb::LimitNodeType::CONSTANT_VALUE;
      return constant ? static_cast<double>(limit.GetConstantValue()) : MaxRows(*op.children[0]);
    }
    case LogicalOperatorType::LOGICAL_PROJECTION:
    case LogicalOperatorType::LOGICAL_FILTER:
    case LogicalOperatorType::LOGICAL_ORDER_BY:
    case LogicalOperatorType::LOGICAL_DISTINCT:
    case LogicalOperatorType::LOGICAL_WINDOW:
    case LogicalOperatorType::LOGICAL_SAMPLE:
      return MaxRows(*op.children[0]);
    case LogicalOperatorType::LOGICAL_UNION:
      return MaxRows(*op.children[0]) + MaxRows(*op.children[1]);
    case LogicalOperatorType::LOGICAL_CROSS_PRODUCT:
      return MaxRows(*op.children[0]) * MaxRows(*op.children[1]);
    case LogicalOperatorType::LOGICAL_GET: {
      const TableScanData* data = AsTableScan(op);
      return data ? static_cast<double>(RowsInFiles(*data)) : kUnbounded;
    }
    case LogicalOperatorType::LOGICAL_DUMMY_SCAN:
    case LogicalOperatorType::LOGICAL_EMPTY_RESULT:
      return 1;
    default:
      return kUnbounded;
  }
}

}  // namespace

uint64_t EstimateWork(LogicalOperator& plan) {
  double read = 0;
  double held = 0;
  ForEachOperator(plan, [&](LogicalOperator& op) {
    if (const TableScanData* data = AsTableScan(op)) {
      const auto& get = op.Cast<duckdb::LogicalGet>();
      duckdb::vector<LogicalType> types;
      for (const duckdb::ColumnIndex& column : get.GetColumnIds()) types.push_back(get.GetColumnType(column));
      read += static_cast<double>(RowsInFiles(*data)) * RowBytes(types);
    } else if (const auto* rows = dynamic_cast<LogicalEarlierResult*>(&op)) {
      read += static_cast<double>(rows->bytes());
    } else if (op.children.size() > 1) {
      held = std::max(held, static_cast<double>(op.estimated_cardinality) * RowBytes(op.types));
    }
  });
  return static_cast<uint64_t>(std::min(std::max(read, held), kMaxBytes));
}

uint64_t EstimateRowBytes(const Types& types) { return static_cast<uint64_t>(RowBytes(types)); }

uint64_t EstimateResultBytes(LogicalOperator& plan) {
  return static_cast<uint64_t>(
      std::min(static_cast<double>(plan.estimated_cardinality) * RowBytes(plan.types), kMaxBytes));
}

std::optional<uint64_t> BoundRows(LogicalOperator& plan) {
  const double rows = MaxRows(plan);
  return rows < kMaxBytes ? std::optional(static_cast<uint64_t>(rows)) : std::nullopt;
}

std::optional<uint64_t> CountPossibleValues(const duckdb::BaseStatistics* statistics) {
  if (!statistics || statistics->GetStatsType() != duckdb::StatisticsType::NUMERIC_STATS ||
      !duckdb::NumericStats::HasMinMax(*statistics)) {
    return std::nullopt;
  }
  std::optional<uint64_t> count;
  WithIntegerType(statistics->GetType(), [&]<typename T>(T) {
    const T min = duckdb::NumericStats::GetMin<T>(*statistics);
    const T max = duckdb::NumericStats::GetMax<T>(*statistics);
    const uint64_t span = static_cast<uint64_t>(max) - static_cast<uint64_t>(min);
    if (min <= max && span < std::numeric_limits<uint64_t>::max()) count = span + 1;
  });
  return count;
}

}  // namespace varve::sql
