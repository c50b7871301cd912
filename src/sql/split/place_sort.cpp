// Sorting by ranges: a sample of the keys gives their bounds, each partition is one range, and they are read in order.

#include <algorithm>
#include <span>

#include "sql/split/mobility.h"
#include "sql/split/placer.h"
#include "sql/split/range_route.h"

namespace varve::sql {
namespace {

using duckdb::BoundComparisonExpression;
using duckdb::BoundConstantExpression;
using duckdb::ExpressionType;
using duckdb::make_uniq;
using duckdb::Value;

constexpr size_t kRanges = 256;
constexpr double kSampledRows = 8192;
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

std::vector<std::string> ChooseBounds(const duckdb::ColumnDataCollection& sample) {
  std::vector<std::string> keys;
  for (duckdb::DataChunk& chunk : sample.Chunks()) {
    chunk.Flatten();
    for (const duckdb::string_t& key :
         std::span(duckdb::FlatVector::GetData<duckdb::string_t>(chunk.data[0]), chunk.size())) {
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

bool Placer::ShuffleByRanges(OperatorPtr& child, Distribution& input,
                             std::span<const duckdb::BoundOrderByNode> orders) {
  const auto is_few = [&] { return IsFew(static_cast<double>(child->estimated_cardinality)); };
  if (!input || is_few()) return false;
  input = Materialize(child, input, {});
  if (is_few()) return false;

  const Bindings bindings = child->GetColumnBindings();
  OperatorPtr sample = child->Cast<LogicalShuffled>().Alias(bindings);
  const double share = kSampledRows / static_cast<double>(std::max<uint64_t>(child->estimated_cardinality, 1));
  PutAbove(sample, make_uniq<duckdb::LogicalFilter>(make_uniq<BoundComparisonExpression>(
                       ExpressionType::COMPARE_LESSTHAN, Call(binder_, "random", {}),
                       make_uniq<BoundConstantExpression>(Value::DOUBLE(share)))));
  PutProjectionAbove(sample, binder_.GenerateTableIndex(), ListOf(SortKey(binder_, orders)));
  steps_.Gather(sample);
  steps_.Compute(sample);
  const std::vector<std::string> bounds = ChooseBounds(sample->Cast<LogicalComputed>().rows());

  ExpressionPtr route = RouteByRange(SortKey(binder_, orders), bounds);
  route->SetAlias("range of the sort key");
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
  const bool is_few = IsFew(static_cast<double>(plan->estimated_cardinality) / kClusteredOverSortedRows);
  if (!is_few && ShuffleByRanges(plan, rows, orders)) return steps_.Gather(plan, Stage::Output::kRanges);
  Gather(plan, rows);
}

}  // namespace varve::sql
