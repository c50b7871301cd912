#include "embedded/order_key.h"

#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>

#include "base/error.h"

namespace varve::embedded {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::PhysicalType;
using duckdb::Value;

constexpr int kZeroTag = 0x80;
constexpr uint64_t kSignBit = uint64_t{1} << 63;

enum class KeyKind { kNone, kInteger, kFloat, kBytes };

KeyKind KindOf(const LogicalType& type) {
  switch (type.id()) {
    case LogicalTypeId::BOOLEAN:
    case LogicalTypeId::TINYINT:
    case LogicalTypeId::SMALLINT:
    case LogicalTypeId::INTEGER:
    case LogicalTypeId::BIGINT:
    case LogicalTypeId::HUGEINT:
    case LogicalTypeId::UTINYINT:
    case LogicalTypeId::USMALLINT:
    case LogicalTypeId::UINTEGER:
    case LogicalTypeId::UBIGINT:
    case LogicalTypeId::DECIMAL:
    case LogicalTypeId::DATE:
    case LogicalTypeId::TIME:
    case LogicalTypeId::TIMESTAMP:
    case LogicalTypeId::TIMESTAMP_SEC:
    case LogicalTypeId::TIMESTAMP_MS:
    case LogicalTypeId::TIMESTAMP_NS:
    case LogicalTypeId::TIMESTAMP_TZ:
    case LogicalTypeId::UUID:
      return KeyKind::kInteger;
    case LogicalTypeId::FLOAT:
    case LogicalTypeId::DOUBLE:
      return KeyKind::kFloat;
    case LogicalTypeId::VARCHAR:
    case LogicalTypeId::BLOB:
      return KeyKind::kBytes;
    default:
      return KeyKind::kNone;
  }
}

// Calls `function` with a zero of the C++ type that holds an integer of `type`.
template <typename Function>
auto WithInteger(const LogicalType& type, Function function) {
  switch (type.InternalType()) {
    case PhysicalType::BOOL:
      return function(bool{});
    case PhysicalType::INT8:
      return function(int8_t{});
    case PhysicalType::INT16:
      return function(int16_t{});
    case PhysicalType::INT32:
      return function(int32_t{});
    case PhysicalType::INT64:
      return function(int64_t{});
    case PhysicalType::UINT8:
      return function(uint8_t{});
    case PhysicalType::UINT16:
      return function(uint16_t{});
    case PhysicalType::UINT32:
      return function(uint32_t{});
    case PhysicalType::UINT64:
      return function(uint64_t{});
    default:
      return function(duckdb::hugeint_t{0});
  }
}

__int128 Widen(duckdb::hugeint_t number) { return (static_cast<__int128>(number.upper) << 64) | number.lower; }
__int128 Widen(std::integral auto number) { return number; }

template <typename Integer>
Integer Narrow(__int128 number) {
  if constexpr (std::integral<Integer>) {
    return static_cast<Integer>(number);
  } else {
    return {static_cast<int64_t>(number >> 64), static_cast<uint64_t>(number)};
  }
}

void AppendHighestFirst(unsigned __int128 bits, int bytes, std::string& key) {
  while (bytes-- > 0) key.push_back(static_cast<char>(bits >> (8 * bytes)));
}

unsigned __int128 ReadHighestFirst(std::string_view bytes, unsigned __int128 bits) {
  for (const char byte : bytes) bits = (bits << 8) | static_cast<unsigned char>(byte);
  return bits;
}

std::string IntegerKey(__int128 number) {
  int bytes = 0;
  for (__int128 rest = number < 0 ? ~number : number; rest != 0; rest >>= 8) ++bytes;
  std::string key(1, static_cast<char>(number < 0 ? kZeroTag - 1 - bytes : kZeroTag + bytes));
  AppendHighestFirst(number, bytes, key);
  return key;
}

std::optional<Value> IntegerValue(std::string_view key, const LogicalType& type) {
  if (key.empty()) return std::nullopt;
  const bool negative = static_cast<unsigned char>(key[0]) < kZeroTag;
  const auto number = static_cast<__int128>(ReadHighestFirst(key.substr(1), negative ? -1 : 0));
  return WithInteger(type, [&]<typename Integer>(Integer) -> std::optional<Value> {
    const auto narrow = Narrow<Integer>(number);
    if (IntegerKey(Widen(narrow)) != key) return std::nullopt;
    Value value = Value::CreateValue(narrow);
    value.Reinterpret(type);
    return value;
  });
}

std::string FloatKey(double number) {
  if (std::isnan(number)) number = std::numeric_limits<double>::quiet_NaN();
  if (number == 0) number = 0;
  const auto bits = std::bit_cast<uint64_t>(number);
  std::string key;
  AppendHighestFirst((bits & kSignBit) != 0 ? ~bits : bits | kSignBit, sizeof bits, key);
  return key;
}

std::optional<Value> FloatValue(std::string_view key, const LogicalType& type) {
  const auto bits = static_cast<uint64_t>(ReadHighestFirst(key, 0));
  const auto number = std::bit_cast<double>((bits & kSignBit) != 0 ? bits & ~kSignBit : ~bits);
  Value value = type.id() == LogicalTypeId::FLOAT ? Value::FLOAT(static_cast<float>(number)) : Value::DOUBLE(number);
  if (OrderKey(value) != key) return std::nullopt;
  return value;
}

}  // namespace

bool HasOrderKeys(const LogicalType& type) { return KindOf(type) != KeyKind::kNone; }

std::string OrderKey(const Value& value) {
  const KeyKind kind = KindOf(value.type());
  VARVE_CHECK(kind != KeyKind::kNone && !value.IsNull());
  if (kind == KeyKind::kBytes) return duckdb::StringValue::Get(value);
  if (kind == KeyKind::kFloat) return FloatKey(value.GetValue<double>());
  return WithInteger(value.type(),
                     [&]<typename Integer>(Integer) { return IntegerKey(Widen(value.GetValueUnsafe<Integer>())); });
}

std::optional<Value> FromOrderKey(std::string_view key, const LogicalType& type) {
  const KeyKind kind = KindOf(type);
  if (kind == KeyKind::kInteger) return IntegerValue(key, type);
  if (kind == KeyKind::kFloat) return FloatValue(key, type);
  return std::nullopt;
}

void SetBounds(const Value& min, const Value& max, catalog::pb::ColumnStats& stats) {
  if (min.IsNull() || max.IsNull() || !HasOrderKeys(min.type())) return;
  const std::string lowest = OrderKey(min);
  const std::string highest = OrderKey(max);
  stats.set_inexact(lowest.size() > kMaxBoundBytes || highest.size() > kMaxBoundBytes);
  stats.set_min(lowest.substr(0, kMaxBoundBytes));
  if (highest.size() <= kMaxBoundBytes) {
    stats.set_max(highest);
  } else if (const auto above = KeyAfterPrefix(std::string_view(highest).substr(0, kMaxBoundBytes))) {
    stats.set_max(*above);
  } else {
    stats.clear_max();
  }
}

std::optional<std::string> KeyAfterPrefix(std::string_view prefix) {
  const size_t last = prefix.find_last_not_of('\xff');
  if (last == std::string_view::npos) return std::nullopt;
  std::string key(prefix.substr(0, last + 1));
  key.back() = static_cast<char>(static_cast<unsigned char>(key.back()) + 1);
  return key;
}

}  // namespace varve::embedded
