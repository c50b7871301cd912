#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <bit>

#include "columns/column.h"
#include "exec/kernels/batches/batch.h"

// Moves values between scan-ready columns, the kernels' integers and DuckDB's vectors.
namespace varve::exec::kernels {

// Room for one batch of Integers.
struct IntegerRoom {
  Buffer values;
  Buffer nulls;
};

// Room for one batch in a vector.
class VectorRoom {
 public:
  // A flat vector without NULLs, in place of the last one.
  duckdb::Vector& Fresh(const duckdb::LogicalType& type) {
    if (chunk_.data.empty()) chunk_.Initialize(duckdb::Allocator::DefaultAllocator(), {type});
    chunk_.Reset();
    return chunk_.data[0];
  }

 private:
  duckdb::DataChunk chunk_;
};

// In these, a row that is NULL reads as NULL, and the rows ascend if the column has runs.
const int64_t* ReadNulls(const columns::Column& column, const Integers& rows, size_t count, Buffer& room);
// For a column that has codes.
Integers ReadCodes(const columns::Column& column, const Integers& rows, size_t count, IntegerRoom& room);
// For a column of offsets, doubles or floats.
Integers ReadIntegers(const columns::Column& column, const Integers& rows, size_t count, IntegerRoom& room);
// For a column of offsets: each value less `from`, with no regard to NULLs.
const int64_t* ReadDistances(const columns::Column& column, int64_t from, const Integers& rows, size_t count,
                             Buffer& room);
// Strings point into the column.
void ReadVector(const columns::Column& column, const Integers& rows, size_t count, IntegerRoom& scratch,
                duckdb::Vector& out);

// A text of a hundred bytes lies in two or three lines of the cache. The processor foresees those of a longer one.
inline void PrefetchText(std::string_view text) {
  __builtin_prefetch(text.data(), 0, 2);
  __builtin_prefetch(text.data() + text.size() / 2, 0, 2);
  __builtin_prefetch(text.data() + text.size(), 0, 2);
}
// Lets the misses of the cache overlap.
void PrefetchStrings(const columns::Strings& strings, const int64_t* indexes, size_t count);

// The first 8 bytes of a column's string, which may reach into the next or into the column's slack.
inline uint64_t FirstWordOf(std::string_view text) {
  return duckdb::Load<uint64_t>(duckdb::const_data_ptr_cast(std::to_address(text.begin())));
}

// What string_t's constructor does, without its branches on the size. It reads into the column's slack.
inline void SetString(std::string_view text, duckdb::string_t& out) {
  static_assert(duckdb::string_t::INLINE_LENGTH == 12 && std::endian::native == std::endian::little);
  const auto first_bytes = [](uint64_t word, size_t bytes) {
    return bytes < 8 ? word & ((uint64_t{1} << 8 * bytes) - 1) : word;
  };
  const auto* bytes = reinterpret_cast<duckdb::const_data_ptr_t>(text.data());
  const uint64_t rest = first_bytes(duckdb::Load<uint64_t>(bytes + 4), std::max<size_t>(text.size(), 4) - 4);
  const uint64_t head = text.size() | first_bytes(duckdb::Load<uint32_t>(bytes), text.size()) << 32;
  const bool is_inline = text.size() <= duckdb::string_t::INLINE_LENGTH;
  out = std::bit_cast<duckdb::string_t>(std::array{head, is_inline ? rest : std::bit_cast<uint64_t>(bytes)});
}

// `out` is fresh, and its type holds the values.
void ToVector(const Integers& integers, size_t count, duckdb::Vector& out);
void SetNulls(const int64_t* nulls, size_t count, duckdb::Vector& out);
// Empty if a value does not fit.
std::optional<Integers> ToIntegers(duckdb::Vector& vector, size_t count, IntegerRoom& room);
const int64_t* NullsOf(duckdb::Vector& vector, size_t count, Buffer& room);

inline bool IsReal(const duckdb::LogicalType& type) { return type.id() == duckdb::LogicalTypeId::DOUBLE; }
// Whether Integers can hold some values of the type, and whether all.
bool MayFitIntegers(const duckdb::LogicalType& type);
bool FitsIntegers(const duckdb::LogicalType& type);
// Integers and decimals.
bool IsExact(const duckdb::LogicalType& type);
// Whether SQL compares it as the integer that holds it.
bool ComparesAsInteger(const duckdb::LogicalType& type);
// For an exact type.
int ScaleOf(const duckdb::LogicalType& type);
// Up to 18 digits.
int64_t PowerOfTen(int digits);
// The part of int64_t that a type of integers or decimals holds.
simd::Bounds LimitsOf(const duckdb::LogicalType& type);

}  // namespace varve::exec::kernels
