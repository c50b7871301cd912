#include "exec/kernels/batches/values.h"

#include <duckdb/common/types/decimal.hpp>

#include <bit>
#include <cstring>

#include "columns/integers.h"
#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;
using duckdb::FlatVector;
using duckdb::Vector;

void ReadScaled(const Column& column, int64_t base, uint64_t step, const Integers& rows, size_t count, Buffer& room) {
  const simd::Codes codes{column.data, column.width};
  if (column.width == 0) {
    room.Fill(base, count);
  } else if (!column.run_ends.empty()) {
    const size_t run = column.zones[rows.values[0] / columns::kZoneRows].first_run;
    simd::GatherRuns(codes, column.run_ends.data(), run, base, step, rows.values, count, room.get());
  } else if (rows.ascends) {
    simd::Gather(codes, base, step, rows.values, count, room.get());
  } else {
    simd::GatherAnywhere(codes, column.rows, base, step, rows.values, count, room.get());
  }
}

duckdb::LogicalType HeldAs(const duckdb::LogicalType& type) {
  if (type.id() == duckdb::LogicalTypeId::FLOAT) return duckdb::LogicalType::INTEGER;
  return IsReal(type) ? duckdb::LogicalType::BIGINT : type;
}

void ReadStrings(const columns::Strings& strings, const int64_t* indexes, size_t count, Vector& out) {
  if (out.GetType().id() == duckdb::LogicalTypeId::UUID) {
    constexpr size_t kBytes = sizeof(duckdb::hugeint_t);
    duckdb::data_ptr_t to = out.GetData();
    for (size_t i = 0; i < count; ++i) std::memcpy(to + i * kBytes, strings.bytes + indexes[i] * kBytes, kBytes);
    return;
  }
  auto* texts = reinterpret_cast<duckdb::string_t*>(out.GetData());
  PrefetchStrings(strings, indexes, count);
  for (size_t i = 0; i < count; ++i) SetString(strings[indexes[i]], texts[i]);
}

template <size_t kBytes>
void ReadPlain(const Column& column, const int64_t* rows, size_t count, Vector& out) {
  duckdb::data_ptr_t to = out.GetData();
  const char* from = column.data_as<char>();
  for (size_t i = 0; i < count; ++i) std::memcpy(to + i * kBytes, from + rows[i] * kBytes, kBytes);
}

}  // namespace

void PrefetchStrings(const columns::Strings& strings, const int64_t* indexes, size_t count) {
  constexpr uint32_t kCachedStrings = 1 << 14;
  if (strings.count <= kCachedStrings || count == 0 || std::cmp_equal(indexes[count - 1] - indexes[0] + 1, count))
    return;
  for (size_t i = 0; i < count; ++i) __builtin_prefetch(strings.offsets + indexes[i]);
  for (size_t i = 0; i < count; ++i) PrefetchText(strings[indexes[i]]);
}

void SetNulls(const int64_t* nulls, size_t count, Vector& out) {
  if (nulls == nullptr) return;
  duckdb::ValidityMask& validity = FlatVector::Validity(out);
  validity.EnsureWritable();
  for (size_t first = 0; first < count; first += 64) {
    uint64_t word = 0;
    for (size_t bit = 0; bit < std::min<size_t>(64, count - first); ++bit) word |= uint64_t(nulls[first + bit]) << bit;
    validity.GetData()[first / 64] = ~word;
  }
}

const int64_t* ReadNulls(const Column& column, const Integers& rows, size_t count, Buffer& room) {
  if (column.validity == nullptr) return rows.nulls;
  const bool are_consecutive = rows.ascends && std::cmp_equal(rows.values[count - 1] - rows.values[0] + 1, count);
  const bool any = are_consecutive ? simd::SpreadClearBits(column.validity, rows.values[0], count, room.get())
                                   : simd::GatherClearBits(column.validity, rows.values, count, room.get());
  return any ? Either(room.get(), rows.nulls, count, room) : rows.nulls;
}

Integers ReadCodes(const Column& column, const Integers& rows, size_t count, IntegerRoom& room) {
  ReadScaled(column, 0, 1, rows, count, room.values);
  return {room.values.get(), ReadNulls(column, rows, count, room.nulls), 0, static_cast<int64_t>(column.max_code)};
}

Integers ReadIntegers(const Column& column, const Integers& rows, size_t count, IntegerRoom& room) {
  if (column.encoding == columns::Encoding::kPlain) {
    ReadScaled(column, 0, 1, rows, count, room.values);
    if (column.width == sizeof(float)) simd::WidenFloats(room.values.get(), count, room.values.get());
    return {room.values.get(), ReadNulls(column, rows, count, room.nulls), INT64_MIN, INT64_MAX};
  }
  ReadScaled(column, column.base, column.step, rows, count, room.values);
  return {room.values.get(), ReadNulls(column, rows, count, room.nulls), column.min(), column.max()};
}

const int64_t* ReadDistances(const Column& column, int64_t from, const Integers& rows, size_t count, Buffer& room) {
  const uint64_t base = static_cast<uint64_t>(column.base) - static_cast<uint64_t>(from);
  ReadScaled(column, static_cast<int64_t>(base), column.step, rows, count, room);
  return room.get();
}

void ReadVector(const Column& column, const Integers& rows, size_t count, IntegerRoom& scratch, Vector& out) {
  if (column.encoding == columns::Encoding::kOffsets) {
    return ToVector(ReadIntegers(column, rows, count, scratch), count, out);
  }
  if (column.encoding == columns::Encoding::kDictionary) {
    ReadScaled(column, 0, 1, rows, count, scratch.values);
    ReadStrings(column.strings, scratch.values.get(), count, out);
  } else if (column.strings.count != 0) {
    ReadStrings(column.strings, rows.values, count, out);
  } else {
    static constexpr std::array kByWidth = {ReadPlain<1>, ReadPlain<2>, ReadPlain<4>, ReadPlain<8>, ReadPlain<16>};
    kByWidth.at(std::countr_zero(column.width))(column, rows.values, count, out);
  }
  SetNulls(ReadNulls(column, rows, count, scratch.nulls), count, out);
}

void ToVector(const Integers& integers, size_t count, Vector& out) {
  if (out.GetType().id() == duckdb::LogicalTypeId::FLOAT) {
    std::transform(integers.values, integers.values + count, FlatVector::GetData<float>(out),
                   [](int64_t bits) { return static_cast<float>(std::bit_cast<double>(bits)); });
    return SetNulls(integers.nulls, count, out);
  }
  columns::WithIntegerType(HeldAs(out.GetType()), [&]<typename T>(T) {
    duckdb::data_ptr_t to = out.GetData();
    const int64_t* from = integers.values;
    if constexpr (sizeof(T) == sizeof(int64_t)) {
      std::memcpy(to, from, count * sizeof(T));
    } else {
      for (size_t i = 0; i < count; ++i) duckdb::Store(static_cast<T>(from[i]), to + i * sizeof(T));
    }
  });
  SetNulls(integers.nulls, count, out);
}

std::optional<Integers> ToIntegers(Vector& vector, size_t count, IntegerRoom& room) {
  vector.Flatten(count);
  int64_t* values = room.values.get();
  const int64_t* nulls = NullsOf(vector, count, room.nulls);
  const bool fits = columns::WithIntegerType(HeldAs(vector.GetType()), [&]<typename T>(T) {
    const duckdb::const_data_ptr_t from = vector.GetData();
    if (nulls == nullptr && (sizeof(T) < sizeof(int64_t) || std::is_same_v<T, int64_t>)) {
      simd::Widen({from, sizeof(T)}, std::is_signed_v<T>, count, values);
      return true;
    }
    bool all_fit = true;
    for (size_t i = 0; i < count; ++i) {
      const T value = nulls != nullptr && nulls[i] != 0 ? T{} : duckdb::Load<T>(from + i * sizeof(T));
      values[i] = static_cast<int64_t>(value);  // NOLINT(bugprone-signed-char-misuse): it is a number.
      all_fit &= columns::Clamped(value) == values[i];
    }
    return all_fit;
  });
  if (!fits) return std::nullopt;
  if (vector.GetType().id() == duckdb::LogicalTypeId::FLOAT) simd::WidenFloats(values, count, values);
  const simd::Bounds bounds = simd::FindBounds(values, count);
  return Integers{values, nulls, bounds.min, bounds.max};
}

const int64_t* NullsOf(Vector& vector, size_t count, Buffer& room) {
  duckdb::UnifiedVectorFormat format;
  vector.ToUnifiedFormat(count, format);
  if (format.validity.AllValid()) return nullptr;
  int64_t* nulls = room.get();
  for (size_t i = 0; i < count; ++i) nulls[i] = format.validity.RowIsValidUnsafe(format.sel->get_index(i)) ? 0 : 1;
  return nulls;
}

bool MayFitIntegers(const duckdb::LogicalType& type) { return type.IsFloating() || columns::IsHeldAsInteger(type); }

bool FitsIntegers(const duckdb::LogicalType& type) { return type.IsFloating() || sql::kernels::IsNarrowInteger(type); }

bool IsExact(const duckdb::LogicalType& type) {
  return type.IsIntegral() || type.id() == duckdb::LogicalTypeId::DECIMAL;
}

bool ComparesAsInteger(const duckdb::LogicalType& type) {
  using enum duckdb::LogicalTypeId;
  return IsExact(type) || std::ranges::contains(std::array{BOOLEAN, DATE, TIME, TIMESTAMP, TIMESTAMP_TZ, TIMESTAMP_SEC,
                                                           TIMESTAMP_MS, TIMESTAMP_NS},
                                                type.id());
}

int ScaleOf(const duckdb::LogicalType& type) { return type.IsIntegral() ? 0 : duckdb::DecimalType::GetScale(type); }

int64_t PowerOfTen(int digits) { return static_cast<int64_t>(duckdb::Hugeint::POWERS_OF_TEN[digits].lower); }

simd::Bounds LimitsOf(const duckdb::LogicalType& type) {
  if (type.id() == duckdb::LogicalTypeId::DECIMAL) {
    const uint8_t digits = duckdb::DecimalType::GetWidth(type);
    if (digits > duckdb::Decimal::MAX_WIDTH_INT64) return {-INT64_MAX, INT64_MAX};
    return {1 - PowerOfTen(digits), PowerOfTen(digits) - 1};
  }
  return columns::WithIntegerType(type, []<typename T>(T) -> simd::Bounds {
    if constexpr (sizeof(T) < sizeof(int64_t)) return {std::numeric_limits<T>::min(), std::numeric_limits<T>::max()};
    return {T(-1) < T(0) ? INT64_MIN : 0, INT64_MAX};
  });
}

}  // namespace varve::exec::kernels
