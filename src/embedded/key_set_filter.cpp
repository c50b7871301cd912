#include "embedded/key_set_filter.h"

#include <duckdb/common/serializer/deserializer.hpp>
#include <duckdb/common/serializer/serializer.hpp>
#include <duckdb/common/vector_operations/unary_executor.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/expression_filter.hpp>

#include <google/protobuf/io/coded_stream.h>

#include "embedded/instance.h"
#include "embedded/integers.h"
#include "embedded/order_key.h"

namespace varve::embedded {
namespace {

using duckdb::ExpressionType;
using duckdb::FunctionData;
using duckdb::LogicalType;
using duckdb::make_uniq;
using duckdb::unique_ptr;

constexpr const char* kName = "varve_in_keys";
constexpr duckdb::field_id_t kRangesField = 100;
constexpr size_t kMostBytesOfRange = 20;

struct KeySetData : FunctionData {
  explicit KeySetData(std::shared_ptr<const IntegerSet> set) : keys(std::move(set)) {}
  unique_ptr<FunctionData> Copy() const override { return make_uniq<KeySetData>(keys); }
  bool Equals(const FunctionData& other) const override {
    return keys->ranges == other.Cast<KeySetData>().keys->ranges;
  }

  const std::shared_ptr<const IntegerSet> keys;
};

void Test(duckdb::DataChunk& arguments, duckdb::ExpressionState& state, duckdb::Vector& result) {
  const IntegerSet& keys = *KeySetOf(state.expr);
  WithIntegerType(arguments.data[0].GetType(), [&]<typename T>(T) {
    if constexpr (sizeof(T) <= sizeof(int64_t)) {
      duckdb::UnaryExecutor::Execute<T, bool>(arguments.data[0], result, arguments.size(),
                                              [&](T key) { return keys.Contains(static_cast<int64_t>(key)); });
    }
  });
}

// Each end of a range is its distance from the end before it, as a varint. Distances may wrap.
void Serialize(duckdb::Serializer& serializer, const duckdb::optional_ptr<FunctionData> data,
               const duckdb::ScalarFunction&) {
  const IntegerSet& keys = *data->Cast<KeySetData>().keys;
  std::string bytes(keys.ranges.size() * kMostBytesOfRange, 0);
  auto* out = reinterpret_cast<uint8_t*>(bytes.data());
  uint64_t last = 0;
  for (const auto [low, high] : keys.ranges) {
    for (const uint64_t end : {low, high}) {
      out = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(end - std::exchange(last, end), out);
    }
  }
  bytes.resize(reinterpret_cast<char*>(out) - bytes.data());
  serializer.WriteProperty(kRangesField, "ranges", bytes);
}

unique_ptr<FunctionData> Deserialize(duckdb::Deserializer& deserializer, duckdb::ScalarFunction&) {
  const auto bytes = deserializer.ReadProperty<std::string>(kRangesField, "ranges");
  google::protobuf::io::CodedInputStream in(reinterpret_cast<const uint8_t*>(bytes.data()),
                                            static_cast<int>(bytes.size()));
  auto keys = std::make_shared<IntegerSet>();
  for (uint64_t last = 0, gap = 0, span = 0; in.ReadVarint64(&gap) && in.ReadVarint64(&span); last += gap + span) {
    keys->ranges.push_back({static_cast<int64_t>(last + gap), static_cast<int64_t>(last + gap + span)});
  }
  return make_uniq<KeySetData>(std::move(keys));
}

unique_ptr<FunctionData> RefuseCall(duckdb::ClientContext&, duckdb::ScalarFunction&,
                                    duckdb::vector<unique_ptr<duckdb::Expression>>&) {
  ThrowThroughDuckDb(Error(sqlstate::kNotAllowed, "{} cannot be called by name", kName));
}

// Null if an end is no value of the type.
unique_ptr<duckdb::TableFilter> Comparisons(IntegerSet::Range range, const LogicalType& type) {
  const auto low = FromOrderKey(OrderKey(duckdb::Value::BIGINT(range.low)), type);
  const auto high = FromOrderKey(OrderKey(duckdb::Value::BIGINT(range.high)), type);
  if (!low || !high) return nullptr;
  if (range.low == range.high) return make_uniq<duckdb::ConstantFilter>(ExpressionType::COMPARE_EQUAL, *low);
  auto both = make_uniq<duckdb::ConjunctionAndFilter>();
  both->child_filters.push_back(make_uniq<duckdb::ConstantFilter>(ExpressionType::COMPARE_GREATERTHANOREQUALTO, *low));
  both->child_filters.push_back(make_uniq<duckdb::ConstantFilter>(ExpressionType::COMPARE_LESSTHANOREQUALTO, *high));
  return both;
}

}  // namespace

bool SuitsKeySet(const LogicalType& type) {
  using enum duckdb::PhysicalType;
  return HasOrderKeys(type) && type.id() != duckdb::LogicalTypeId::TIME_TZ &&
         std::ranges::contains(std::array{INT8, INT16, INT32, INT64, UINT8, UINT16, UINT32}, type.InternalType());
}

unique_ptr<duckdb::TableFilter> KeySetFilter(std::shared_ptr<const IntegerSet> keys, const LogicalType& type) {
  if (auto plain = keys->ranges.size() == 1 ? Comparisons(keys->ranges[0], type) : nullptr) return plain;
  duckdb::vector<unique_ptr<duckdb::Expression>> column;
  column.push_back(make_uniq<duckdb::BoundReferenceExpression>(type, 0));
  return make_uniq<duckdb::ExpressionFilter>(make_uniq<duckdb::BoundFunctionExpression>(
      LogicalType::BOOLEAN, KeySetFunction(), std::move(column), make_uniq<KeySetData>(std::move(keys))));
}

const IntegerSet* KeySetOf(const duckdb::TableFilter& filter) {
  if (filter.filter_type != duckdb::TableFilterType::EXPRESSION_FILTER) return nullptr;
  return KeySetOf(*filter.Cast<duckdb::ExpressionFilter>().expr);
}

const IntegerSet* KeySetOf(const duckdb::Expression& expression) {
  if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_FUNCTION) return nullptr;
  const auto* data =
      dynamic_cast<const KeySetData*>(expression.Cast<duckdb::BoundFunctionExpression>().bind_info.get());
  return data != nullptr ? data->keys.get() : nullptr;
}

duckdb::ScalarFunction KeySetFunction() {
  duckdb::ScalarFunction function(kName, {LogicalType::ANY}, LogicalType::BOOLEAN, Test, RefuseCall);
  function.serialize = Serialize;
  function.deserialize = Deserialize;
  return function;
}

}  // namespace varve::embedded
