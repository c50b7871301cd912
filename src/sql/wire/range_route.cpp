#include "sql/wire/range_route.h"

#include <duckdb/common/vector_operations/unary_executor.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <algorithm>
#include <bit>
#include <cstring>

namespace varve::sql {
namespace {

using duckdb::LogicalType;

// Most keys are placed by eight of their bytes: those after the start that all bounds share.
class Ranges : public duckdb::FunctionLocalState {
 public:
  explicit Ranges(const duckdb::Value& list) {
    for (const duckdb::Value& bound : duckdb::ListValue::GetChildren(list)) {
      bounds_.push_back(duckdb::StringValue::Get(bound));
    }
    step_ = UINT64_MAX / (bounds_.size() + 1);
    if (!bounds_.empty()) {
      shared_.assign(bounds_.front().cbegin(),
                     std::ranges::mismatch(std::as_const(bounds_.front()), bounds_.back()).in1);
    }
    for (const std::string& bound : bounds_) words_.push_back(WordOf(bound));
    words_.resize(std::bit_ceil(bounds_.size() + 1), UINT64_MAX);
  }

  uint64_t RouteOf(std::string_view key) const {
    if (!key.starts_with(shared_)) return key < shared_ ? 0 : bounds_.size() * step_;
    const uint64_t word = WordOf(key);
    size_t range = 0;
    for (size_t half = words_.size() / 2; half > 0; half /= 2) range += words_[range + half - 1] < word ? half : 0;
    if (words_[range] == word)
      range = std::upper_bound(bounds_.begin() + std::ptrdiff_t(range), bounds_.end(), key) - bounds_.begin();
    return range * step_;
  }

 private:
  uint64_t WordOf(std::string_view key) const {
    uint64_t word = 0;
    key.remove_prefix(shared_.size());
    key.size() >= sizeof word ? std::memcpy(&word, key.data(), sizeof word)
                              : std::memcpy(&word, key.data(), key.size());
    return std::byteswap(word);
  }

  std::vector<std::string> bounds_;
  std::string shared_;
  std::vector<uint64_t> words_;
  uint64_t step_ = 0;
};

duckdb::unique_ptr<duckdb::FunctionLocalState> ReadBounds(duckdb::ExpressionState&,
                                                          const duckdb::BoundFunctionExpression& call,
                                                          duckdb::FunctionData*) {
  return duckdb::make_uniq<Ranges>(call.children[1]->Cast<duckdb::BoundConstantExpression>().value);
}

void Route(duckdb::DataChunk& arguments, duckdb::ExpressionState& state, duckdb::Vector& routes) {
  const auto& ranges = duckdb::ExecuteFunctionState::GetFunctionState(state)->Cast<Ranges>();
  duckdb::UnaryExecutor::Execute<duckdb::string_t, uint64_t>(
      arguments.data[0], routes, arguments.size(),
      [&](const duckdb::string_t& key) { return ranges.RouteOf({key.GetData(), key.GetSize()}); });
}

}  // namespace

duckdb::ScalarFunction RangeRouteFunction() {
  duckdb::ScalarFunction function("varve_range_route", {LogicalType::BLOB, LogicalType::LIST(LogicalType::BLOB)},
                                  LogicalType::UBIGINT, Route);
  function.init_local_state = ReadBounds;
  return function;
}

ExpressionPtr RouteByRange(ExpressionPtr key, const std::vector<std::string>& bounds) {
  duckdb::vector<duckdb::Value> values;
  for (const std::string& bound : bounds) values.push_back(duckdb::Value::BLOB_RAW(bound));
  Expressions arguments = ListOf(std::move(key));
  arguments.push_back(
      duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::LIST(LogicalType::BLOB, std::move(values))));
  return duckdb::make_uniq<duckdb::BoundFunctionExpression>(LogicalType::UBIGINT, RangeRouteFunction(),
                                                            std::move(arguments), nullptr);
}

}  // namespace varve::sql
