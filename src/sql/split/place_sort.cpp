// Sorting by ranges: a sample of the keys gives their bounds, each partition is one range, and they are read in order.

#include <algorithm>
#include <limits>
#include <span>

#include "sql/split/mobility.h"
#include "sql/split/placer.h"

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

// Bytes that compare as the rows do. DuckDB's own sort uses the same.
ExpressionPtr SortKey(duckdb::Binder& binder, const duckdb::LogicalOrder& sort) {
  Expressions arguments;
  for (const duckdb::BoundOrderByNode& order : sort.orders) {
    arguments.push_back(order.expression->Copy());
    arguments.push_back(make_uniq<BoundConstantExpression>(Value(order.GetOrderModifier())));
  }
  return Call(binder, "create_sort_key", std::move(arguments));
}

// A binary search for `key`, which lies in one of the ranges from `first` on that `bounds` divide.
ExpressionPtr RouteOf(const duckdb::Expression& key, std::span<const Value> bounds, uint64_t first, uint64_t step) {
  if (bounds.empty()) return make_uniq<BoundConstantExpression>(Value::UBIGINT(first * step));
  const size_t middle = bounds.size() / 2;
  auto is_below = make_uniq<BoundComparisonExpression>(ExpressionType::COMPARE_LESSTHAN, key.Copy(),
                                                       make_uniq<BoundConstantExpression>(bounds[middle]));
  return make_uniq<duckdb::BoundCaseExpression>(std::move(is_below), RouteOf(key, bounds.first(middle), first, step),
                                                RouteOf(key, bounds.subspan(middle + 1), first + middle + 1, step));
}

std::vector<Value> ChooseBounds(const duckdb::ColumnDataCollection& sample) {
  std::vector<Value> keys;
  for (const duckdb::DataChunk& chunk : sample.Chunks()) {
    for (size_t row = 0; row < chunk.size(); ++row) keys.push_back(chunk.GetValue(0, row));
  }
  std::ranges::sort(keys, std::less());
  std::vector<Value> bounds;
  for (size_t range = 1; range < kRanges && !keys.empty(); ++range) {
    Value bound = keys[range * keys.size() / kRanges];
    if (bound.type().id() == duckdb::LogicalTypeId::BLOB) {
      bound = Value::BLOB_RAW(duckdb::StringValue::Get(bound).substr(0, kMaxBoundBytes));
    }
    if (bounds.empty() || bounds.back() != bound) bounds.push_back(std::move(bound));
  }
  return bounds;
}

}  // namespace

Distribution Placer::PlaceSort(OperatorPtr& op) {
  auto& sort = op->Cast<duckdb::LogicalOrder>();
  OperatorPtr& child = sort.children[0];
  Distribution input = PlaceChild(sort, 0);
  const auto is_few = [&] { return IsFew(static_cast<double>(child->estimated_cardinality)); };
  if (!input || is_few() || MobilityOf(context_, sort) != Mobility::kRepeatable) return Gather(child, input);
  input = Materialize(child, input, {});
  if (is_few()) return Gather(child, input);

  const Bindings bindings = child->GetColumnBindings();
  OperatorPtr sample = child->Cast<LogicalShuffled>().Alias(bindings);
  const double share = kSampledRows / static_cast<double>(std::max<uint64_t>(child->estimated_cardinality, 1));
  PutAbove(sample, make_uniq<duckdb::LogicalFilter>(make_uniq<BoundComparisonExpression>(
                       ExpressionType::COMPARE_LESSTHAN, Call(binder_, "random", {}),
                       make_uniq<BoundConstantExpression>(Value::DOUBLE(share)))));
  PutProjectionAbove(sample, binder_.GenerateTableIndex(), ListOf(SortKey(binder_, sort)));
  steps_.Gather(sample);
  steps_.Compute(sample);
  const std::vector<Value> bounds = ChooseBounds(sample->Cast<LogicalComputed>().rows());

  Expressions columns = ColumnsOf(*child);
  columns.push_back(SortKey(binder_, sort));
  PutProjectionAbove(child, binder_.GenerateTableIndex(), std::move(columns));
  const uint64_t step = std::numeric_limits<uint64_t>::max() / (bounds.size() + 1);
  ExpressionPtr route = RouteOf(*ColumnsOf(*child).back(), bounds, 0, step);
  route->SetAlias("range of the sort key");
  steps_.ShuffleByRoute(child, std::move(route), bindings.size());
  child = child->Cast<LogicalShuffled>().Alias(bindings);
  steps_.Gather(op, Stage::Output::kOrdered, recursion_depth_ > 0);
  return std::nullopt;
}

}  // namespace varve::sql
