#include "sql/split/look_ups.h"

#include <algorithm>
#include <ranges>

#include "sql/estimates/cardinality.h"
#include "sql/estimates/estimates.h"
#include "sql/estimates/key_sources.h"
#include "sql/kernels/choice.h"
#include "sql/logical/join_sides.h"
#include "sql/logical/statement_short_cuts.h"
#include "sql/prune/pruning.h"
#include "sql/split/join_turns.h"

namespace varve::sql {
namespace {

using duckdb::LogicalOperator;
using kernels::Relation;
using kernels::Step;

// Bytes, as exec/kernels holds them.
constexpr double kTextBytes = 24;
constexpr double kHashedKeyBytes = 21;
constexpr double kRowNumberBytes = 4;

// Roughly nanoseconds a row.
constexpr double kCostOfCodes = 0.1;
constexpr double kCostOfKeys = 1;
constexpr double kCostOfExpression = 10;
constexpr double kCostOfIndexing = 20;
constexpr double kCostOfMoving = 100;  // Written, sent, read and joined.
constexpr double kCostOfStage = 5e6;
constexpr double kCostOfNearPartner = 8;
constexpr double kCostOfFarPartner = 30;
// A table that is filtered first can sieve and order the rows, which estimates do not show.
constexpr double kLeastCostWorthSparing = 50e6;
constexpr double kLeastWaitingThreads = 8;
// A smaller table is indexed again in about the time of a stage.
constexpr uint64_t kLeastRowsOfFacts = 250'000;
// A file with less than such a part of its table's rows is taken for one of many loads.
constexpr uint64_t kLoadsPerTable = 100;
constexpr uint64_t kLeastKeysPerRow = 2;

uint64_t RowsInTable(const TableScanData& data) { return data.table ? data.table->row_count() : RowsInFiles(data); }

// Whether the side is a window of time in a table of facts with a feed, as a week's refunds are beside all orders. Each
// load would outdate every worker's index of it, and what their row groups have found there. Unlike a dimension, it
// lacks most of the other side's keys.
bool IsWindowOfFedFacts(LogicalOperator& join, size_t side, duckdb::LogicalGet& scan) {
  const TableScanData& data = *AsTableScan(scan);
  const uint64_t rows = RowsInFiles(data);
  const auto is_time = [&](duckdb::idx_t column) {
    return !duckdb::IsVirtualColumn(column) && scan.returned_types[column].IsTemporal();
  };
  if (rows < kLeastRowsOfFacts || data.scan.files().empty() ||
      data.scan.files().rbegin()->row_count() * kLoadsPerTable > rows ||
      std::ranges::none_of(scan.table_filters.filters | std::views::keys, is_time))
    return false;
  const auto has_other_keys = [&](const KeySource& source) {
    return EstimateValuesInTable(*source.scan, source.column) > kLeastKeysPerRow * RowsInTable(data);
  };
  const Keys keys = FindJoinKeys(join)[1 - side];
  return !keys.empty() && std::ranges::all_of(keys, [&](const duckdb::Expression* key) {
    return std::ranges::any_of(FindKeySources(join.children[1 - side], *key), has_other_keys);
  });
}

class TableEstimate {
 public:
  TableEstimate(duckdb::ClientContext& context, const Relation& relation)
      : relation_(relation), data_(*AsTableScan(*relation.scan)), rows_(static_cast<double>(RowsInFiles(data_))) {
    for (const duckdb::ColumnIndex& column : relation.scan->GetColumnIds()) {
      const auto statistics = relation.scan->function.statistics(context, &data_, column.GetPrimaryIndex());
      const uint64_t distinct = statistics ? statistics->GetDistinctCount() : 0;
      values_.push_back(
          static_cast<double>(CountPossibleValues(statistics.get()).value_or(IsText(values_.size()) ? distinct : 0)));
    }
  }

  double Bytes() const {
    double per_row = KeySpan() > 8 ? kHashedKeyBytes : CountsUp() ? -kRowNumberBytes : KeySpan() * kRowNumberBytes;
    for (size_t column = 0; column < values_.size(); ++column) {
      const double values = values_[column];
      const auto width = static_cast<double>(GetTypeIdSize(relation_.types[column].InternalType()));
      const double code = values <= 1 << 8 ? 1 : values <= 1 << 16 ? 2 : values <= 1LL << 32 ? 4 : 8;
      if (!IsText(column)) {
        per_row += values > 0 ? code : width;
      } else {
        per_row += HasCodes(column) ? code + kTextBytes * values / rows_ : kTextBytes;
      }
    }
    return std::max(per_row, 0.0) * rows_;
  }

  // For each query and worker.
  double Cost() const {
    // Another query may want other files, which are indexed anew.
    double per_row = data_.files_pruned > 0 ? kCostOfIndexing : relation_.steps.empty() || CountsUp() ? 0 : kCostOfKeys;
    for (const Step& step : relation_.steps) {
      const auto slots = step.filter ? kernels::SlotsOf(*step.filter) : std::vector<kernels::Slot>();
      const bool sieves = slots.size() == 1 && slots[0].column < values_.size() &&
                          (HasCodes(slots[0].column) || (step.pushed != nullptr && !IsText(slots[0].column)));
      per_row += !step.filter ? kCostOfKeys : sieves ? kCostOfCodes : kCostOfExpression;
    }
    return per_row * rows_;
  }

 private:
  bool IsText(size_t column) const { return relation_.types[column].InternalType() == duckdb::PhysicalType::VARCHAR; }
  bool HasCodes(size_t column) const { return values_[column] > 0 && 2 * values_[column] < rows_; }
  // Possible keys for each row; infinite unless the key is one integer.
  double KeySpan() const {
    const std::vector<uint32_t>& key = relation_.key_columns;
    return key.size() == 1 && !IsText(key[0]) && values_[key[0]] > 0 ? values_[key[0]] / std::max(rows_, 1.0)
                                                                     : INFINITY;
  }
  bool CountsUp() const { return KeySpan() >= 1 && KeySpan() <= 2; }

  const Relation& relation_;
  const TableScanData& data_;
  const double rows_;
  std::vector<double> values_;  // By column; 0 where unknown.
};

std::optional<kernels::Pipeline> PipelineOf(duckdb::ClientContext& context, LogicalOperator& join, size_t side) {
  if (!kernels::IsAllowed(context) || join.type != duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return {};
  if (side == 0) SwapSides(join);
  auto pipeline = kernels::MakePipeline(join);
  const bool computes_side =
      pipeline && std::ranges::any_of(pipeline->relations, [&](const Relation& relation) {
        const bool is_listed =
            relation.subplan != nullptr && (*relation.subplan)->type == duckdb::LogicalOperatorType::LOGICAL_CHUNK_GET;
        return relation.subplan != nullptr && !is_listed && Contains(*join.children[1], relation.subplan->get());
      });
  if (side == 0) SwapSides(join);
  return pipeline && !computes_side ? std::optional(std::move(*pipeline)) : std::nullopt;
}

// For each row that looks its partner up before the side's filters have been applied.
double CostOfLateFilters(LogicalOperator& join, size_t side) {
  const auto lies_in_order = [&](const duckdb::Expression* key) {
    const auto sources = FindKeySources(join.children[1 - side], *key);
    return sources.size() == 1 && IsClusteredBy(*sources[0].scan, sources[0].column);
  };
  return std::ranges::all_of(FindJoinKeys(join)[1 - side], lies_in_order) ? kCostOfNearPartner : kCostOfFarPartner;
}

bool IsCheapAsItStands(duckdb::ClientContext& context, LogicalOperator& join, size_t side, const LookUpRoom& room) {
  const std::optional<kernels::Pipeline> pipeline = PipelineOf(context, join, side);
  if (!pipeline) return false;
  LogicalOperator& own = *join.children[side];
  LogicalOperator& other = *join.children[1 - side];
  // The other side is not placed yet. Its largest table will drive, and the rest are looked up too.
  uint64_t driving_rows = RowsOfLargestTable(other);
  double bytes = 0;
  double cost = 0;
  double scanned = 0;
  TableScanData* first = nullptr;  // The table that has the side's keys.
  double cost_of_first = 0;
  for (const Relation& relation : pipeline->relations) {
    if (relation.scan == nullptr) continue;
    const TableScanData& data = *AsTableScan(*relation.scan);
    const bool is_own = Contains(own, relation.scan);
    if (!is_own && RowsInTable(data) == driving_rows) {
      driving_rows = UINT64_MAX;
      scanned = static_cast<double>(RowsInFiles(data));
      continue;
    }
    if (is_own && first == nullptr && IsWindowOfFedFacts(join, side, *relation.scan)) return false;
    const TableEstimate table(context, relation);
    bytes += table.Bytes();
    cost += is_own ? table.Cost() : 0;
    if (!is_own || first != nullptr) continue;
    first = AsTableScan(*relation.scan);
    cost_of_first = first->files_pruned > 0 ? 0 : table.Cost();
  }
  const auto copies = static_cast<double>(room.workers);
  const auto probes = static_cast<double>(other.estimated_cardinality);
  cost *= copies;
  // One thread filters the table while its worker's others wait, so few large workers lose as much as many small ones.
  const ShortCuts short_cuts = ShortCutsOf(context);
  const double early =
      short_cuts.Forces("late_filters") ? HUGE_VAL : cost_of_first * std::max(copies, kLeastWaitingThreads);
  const bool may_be_late = short_cuts.Wants("late_filters", early > kLeastCostWorthSparing) &&
                           join.Cast<duckdb::LogicalJoin>().join_type == duckdb::JoinType::INNER;
  const double late = may_be_late ? probes * CostOfLateFilters(join, side) : INFINITY;
  if (late < early) cost += late - cost_of_first * copies;
  const double moved = std::min(static_cast<double>(own.estimated_cardinality) * copies, probes);
  if (bytes > static_cast<double>(room.bytes) || cost > kCostOfStage + kCostOfMoving * moved + scanned) return false;
  if (late < early && first != nullptr) {
    first->scan.set_is_filtered_late(true);
    NoteTaken("late_filters");
  }
  return true;
}

}  // namespace

bool IsLookUp(duckdb::ClientContext& context, LogicalOperator& join, size_t side) {
  return PipelineOf(context, join, side).has_value();
}

bool IsCheapLookUp(duckdb::ClientContext& context, LogicalOperator& join, size_t side, const LookUpRoom& room) {
  if (IsCheapAsItStands(context, join, side, room)) return true;
  const JoinTurns turns = FindTurns(join, side);
  if (turns.empty() || !ShortCutsOf(context).Allows("turned_joins")) return false;
  Turn(join, turns);
  const bool is_cheap = IsCheapAsItStands(context, join, side, room);
  is_cheap ? NoteTaken("turned_joins") : Turn(join, turns);
  join.ResolveOperatorTypes();
  return is_cheap;
}

bool Contains(LogicalOperator& plan, const LogicalOperator* wanted) {
  bool found = false;
  ForEachOperator(plan, [&](LogicalOperator& op) { found |= &op == wanted; });
  return found;
}

uint64_t RowsOfLargestTable(LogicalOperator& plan) {
  uint64_t rows = 0;
  ForEachOperator(plan, [&](LogicalOperator& op) {
    if (const TableScanData* data = AsTableScan(op)) rows = std::max(rows, RowsInTable(*data));
  });
  return rows;
}

}  // namespace varve::sql
