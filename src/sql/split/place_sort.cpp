// Sorting by ranges: a sample of the keys gives their bounds, each partition is one range, and they are read in order.

#include <algorithm>
#include <span>

#include <ranges>
#include "sql/aggregates/mobility.h"
#include "sql/split/placer.h"
#include "sql/wire/range_route.h"

namespace varve::sql {
namespace {

using duckdb::BoundComparisonExpression;
using duckdb::BoundConstantExpression;
using duckdb::ExpressionType;
using duckdb::make_uniq;
using duckdb::Value;

constexpr size_t kRanges = 256;
constexpr uint64_t kSampledRows = 8192;
// With fewer, the rows were far fewer than expected, and keeping them costs little.
constexpr uint64_t kFewestSampledRows = kSampledRows / 4;
// Scanning this many rows again costs less than shuffling one.
constexpr uint64_t kScannedPerShuffledRow = 8;
// A bound need not be a whole key: any bytes divide the keys in their order.
constexpr size_t kMaxBoundBytes = 256;
// A coordinator sorts this many times more rows for a table than for a client: its files come out larger, for less CPU.
constexpr double kClusteredOverSortedRows = 64;

// Bytes that compare as the rows do. DuckDB's own sort uses the same.
ExpressionPtr SortKey(duckdb::Binder& binder, std::span<const duckdb::BoundOrderByNode> orders) {
  Expressions arguments;
  for (const duckdb::BoundOrderByNode& order : orders) {
    arguments.push_back(order.expression->Copy());
    arguments.push_back(make_uniq<BoundConstantExpression>(Value(order.GetOrderModifier())));
  }
  // With a text among its parts, even a short key is a blob.
  for (const char* part : {"", "ASC NULLS LAST"}) arguments.push_back(make_uniq<BoundConstantExpression>(Value(part)));
  return Call(binder, "create_sort_key", std::move(arguments));
}

// Whether it only reads tables, and keeps a good part of their rows.
bool IsCheapToRepeat(duckdb::ClientContext& context, duckdb::LogicalOperator& rows) {
  uint64_t scanned = 0;
  bool reads_tables = true;
  ForEachOperator(rows, [&](duckdb::LogicalOperator& op) {
    if (const TableScanData* data = AsTableScan(op)) scanned += RowsInFiles(*data);
    reads_tables &= !op.children.empty() || AsTableScan(op) != nullptr;
  });
  return reads_tables && scanned / kScannedPerShuffledRow <= rows.estimated_cardinality && IsRepeatable(context, rows);
}

void CopyEstimates(const duckdb::LogicalOperator& from, duckdb::LogicalOperator& to) {
  to.SetEstimatedCardinality(from.estimated_cardinality);
  for (size_t i = 0; i < from.children.size(); ++i) CopyEstimates(*from.children[i], *to.children[i]);
}

std::vector<std::string> ChooseBounds(const duckdb::ColumnDataCollection& sample) {
  std::vector<std::string> keys;
  for (duckdb::DataChunk& chunk : sample.Chunks()) {
    chunk.Flatten();
    for (const duckdb::string_t& key :
         std::span(duckdb::FlatVector::GetData<duckdb::string_t>(chunk.data[0]), chunk.size()) |
             std::views::stride(1 + sample.Count() / (2 * kSampledRows))) {
      keys.emplace_back(key.GetData(), std::min<size_t>(key.GetSize(), kMaxBoundBytes));
    }
  }
  std::ranges::sort(keys);
  std::vector<std::string> bounds;
  for (size_t range = 1; range < kRanges && !keys.empty(); ++range) {
    const std::string& bound = keys[range * keys.size() / kRanges];
    if (bounds.empty() || bounds.back() != bound) bounds.push_back(bound);
  }
  return bounds;
}

}  // namespace

OperatorPtr Placer::SampleKeys(OperatorPtr rows, std::span<const duckdb::BoundOrderByNode> orders) {
  const double share = kSampledRows / static_cast<double>(std::max<uint64_t>(rows->estimated_cardinality, 1));
  PutAbove(rows, make_uniq<duckdb::LogicalFilter>(
                     make_uniq<BoundComparisonExpression>(ExpressionType::COMPARE_LESSTHAN, Call(binder_, "random", {}),
                                                          make_uniq<BoundConstantExpression>(Value::DOUBLE(share)))));
  rows->SetEstimatedCardinality(kSampledRows);
  PutProjectionAbove(rows, binder_.GenerateTableIndex(), ListOf(SortKey(binder_, orders)));
  steps_.Gather(rows);
  steps_.Compute(rows);
  return rows;
}

bool Placer::ShuffleByRanges(OperatorPtr& child, Distribution& input,
                             std::span<const duckdb::BoundOrderByNode> orders) {
  const auto is_few = [&] {
    return !short_cuts_.Wants("sorted_ranges", !IsFew(static_cast<double>(child->estimated_cardinality)));
  };
  if (!input || is_few()) return false;

  OperatorPtr sample;
  if (IsCheapToRepeat(context_, *child)) {
    OperatorPtr copy = child->Copy(context_);
    CopyEstimates(*child, *copy);
    sample = SampleKeys(std::move(copy), orders);
    if (sample->estimated_cardinality < kFewestSampledRows) sample = nullptr;
  }
  if (!sample) {
    input = Materialize(child, input, {});
    if (is_few()) return false;
    sample = SampleKeys(child->Cast<LogicalShuffled>().Alias(child->GetColumnBindings()), orders);
  }

  const Bindings bindings = child->GetColumnBindings();
  const std::vector<std::string> bounds = ChooseBounds(sample->Cast<LogicalComputed>().rows());
  ExpressionPtr route = RouteByRange(SortKey(binder_, orders), bounds);
  route->SetAlias("range of the sort key");
  NoteTaken("sorted_ranges");
  steps_.ShuffleByRoute(child, std::move(route), bindings.size());
  child = child->Cast<LogicalShuffled>().Alias(bindings);
  return true;
}

Distribution Placer::PlaceSort(OperatorPtr& op) {
  auto& sort = op->Cast<duckdb::LogicalOrder>();
  OperatorPtr& child = sort.children[0];
  Distribution input = PlaceChild(sort, 0);
  if (MobilityOf(context_, sort) != Mobility::kRepeatable || !ShuffleByRanges(child, input, sort.orders)) {
    return Gather(child, input);
  }
  steps_.Gather(op, Stage::Output::kOrdered, recursion_depth_ > 0);
  return std::nullopt;
}

void Placer::PlaceClustered(OperatorPtr& plan, Distribution rows, std::span<const size_t> keys) {
  const Expressions columns = ColumnsOf(*plan);
  std::vector<duckdb::BoundOrderByNode> orders;
  for (const size_t key : keys) {
    orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST, columns[key]->Copy());
  }
  // So that a key with most of the rows is cut too.
  orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST, Call(binder_, "random", {}));
  // Whoever bounds the estimates knows the size better, and has asked for this.
  const bool is_few = options_.most_groups == UINT64_MAX &&
                      IsFew(static_cast<double>(plan->estimated_cardinality) / kClusteredOverSortedRows);
  if (!is_few && ShuffleByRanges(plan, rows, orders)) return steps_.Gather(plan, Stage::Output::kRanges);
  Gather(plan, rows);
}

}  // namespace varve::sql
