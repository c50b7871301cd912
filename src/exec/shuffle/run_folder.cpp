#include "exec/shuffle/run_folder.h"

#include <duckdb/common/types/decimal.hpp>

#include <bit>
#include <limits>

#include "base/packed_bits.h"

namespace varve::exec {
namespace {

using duckdb::FlatVector;
using duckdb::Vector;

constexpr int kChunksBetweenLooks = 15;
// Folding is repaid if it leaves at most this share of the rows.
constexpr double kMostRowsLeft = 0.85;
// No chunk's sum of values up to this can overflow.
constexpr int64_t kGreatestSummed = INT64_MAX / STANDARD_VECTOR_SIZE;

template <typename T>
void MarkChanges(const T* values, size_t count, uint8_t* __restrict changes) {
  for (size_t i = 1; i < count; ++i) changes[i] |= values[i] != values[i - 1] ? 1 : 0;
}

// A column of another type changes in every row.
void MarkChanges(Vector& column, size_t count, uint8_t* changes) {
  const duckdb::PhysicalType type = column.GetType().InternalType();
  if (type == duckdb::PhysicalType::VARCHAR) {
    const auto* texts = FlatVector::GetData<duckdb::string_t>(column);
    const duckdb::ValidityMask& valid = FlatVector::Validity(column);
    for (size_t i = 1; i < count; ++i)
      changes[i] |= valid.RowIsValid(i) && valid.RowIsValid(i - 1) && texts[i] != texts[i - 1] ? 1 : 0;
  } else if (!duckdb::TypeIsConstantSize(type)) {
    std::fill_n(changes, count, 1);
  } else if (duckdb::GetTypeIdSize(type) == sizeof(duckdb::hugeint_t)) {
    MarkChanges(reinterpret_cast<const std::array<uint64_t, 2>*>(column.GetData()), count, changes);
  } else {
    WithUnsigned(duckdb::GetTypeIdSize(type),
                 [&]<typename T>(T) { MarkChanges(reinterpret_cast<const T*>(column.GetData()), count, changes); });
  }
}

// False if a sum is no value of the column's type. `starts` ends with the number of rows.
template <typename T>
bool SumRuns(Vector& column, const duckdb::sel_t* starts, size_t runs, Vector& out) {
  const T* values = reinterpret_cast<const T*>(column.GetData());
  std::array<uint64_t, STANDARD_VECTOR_SIZE + 1> before;  // NOLINT(*-member-init): written before it is read.
  before[0] = 0;
  uint64_t sum = 0;
  uint64_t magnitudes = 0;
  for (size_t i = 0; i < starts[runs]; ++i) {
    const int64_t value = values[i];  // NOLINT(bugprone-signed-char-misuse): it is a number.
    before[i + 1] = sum += static_cast<uint64_t>(value);
    magnitudes |= static_cast<uint64_t>(value ^ value >> 63);
  }
  const duckdb::LogicalType& type = column.GetType();
  const int64_t limit =
      type.IsIntegral()
          ? std::numeric_limits<T>::max()
          : static_cast<int64_t>(duckdb::Hugeint::POWERS_OF_TEN[duckdb::DecimalType::GetWidth(type)].lower) - 1;
  bool fits = magnitudes < kGreatestSummed;
  for (size_t run = 0; run < runs; ++run) {
    const auto total = static_cast<int64_t>(before[starts[run + 1]] - before[starts[run]]);
    fits &= total >= -limit && total <= limit;
    reinterpret_cast<T*>(out.GetData())[run] = static_cast<T>(total);
  }
  const duckdb::ValidityMask& valid = FlatVector::Validity(column);
  for (size_t run = 0; !valid.AllValid() && run < runs; ++run) {
    if (!valid.RowIsValidUnsafe(starts[run])) FlatVector::Validity(out).SetInvalid(run);
  }
  return fits;
}

}  // namespace

RunFolder::RunFolder(const sql::pb::Folding& folding, const duckdb::vector<duckdb::LogicalType>& types)
    : is_summed_(types.size()) {
  for (const uint32_t column : folding.summed()) is_summed_.at(column) = true;
  folded_.Initialize(duckdb::Allocator::DefaultAllocator(), types);
}

// A run's rows have their NULLs in the same columns.
size_t RunFolder::FindRuns(duckdb::DataChunk& chunk) {
  const size_t count = chunk.size();
  std::fill_n(starts_run_.data(), count, 0);
  starts_run_[0] = 1;
  for (size_t column = 0; column + 1 < chunk.ColumnCount(); ++column) {
    Vector& values = chunk.data[column];
    values.Flatten(count);
    if (!is_summed_[column]) MarkChanges(values, count, starts_run_.data());
    const duckdb::ValidityMask& valid = FlatVector::Validity(values);
    for (size_t i = 1; !valid.AllValid() && i < count; ++i)
      starts_run_[i] |= valid.RowIsValidUnsafe(i) != valid.RowIsValidUnsafe(i - 1) ? 1 : 0;
  }
  duckdb::sel_t* starts = starts_.data();
  size_t runs = 0;
  for (size_t i = 0; i < count; ++i) {
    starts[runs] = i;
    runs += starts_run_[i];
  }
  starts[runs] = count;
  return runs;
}

duckdb::DataChunk& RunFolder::Fold(duckdb::DataChunk& chunk) {
  if (chunk.size() > STANDARD_VECTOR_SIZE || chunks_until_look_-- > 0) return chunk;
  chunks_until_look_ = kChunksBetweenLooks;
  const size_t runs = FindRuns(chunk);
  if (static_cast<double>(runs) >= kMostRowsLeft * static_cast<double>(chunk.size())) return chunk;
  folded_.Reset();
  for (size_t column = 0; column < chunk.ColumnCount(); ++column) {
    Vector& values = chunk.data[column];
    if (!is_summed_[column]) {
      folded_.data[column].Slice(values, starts_, runs);
      continue;
    }
    const bool fits = WithUnsigned(duckdb::GetTypeIdSize(values.GetType().InternalType()), [&]<typename T>(T) {
      return SumRuns<std::make_signed_t<T>>(values, starts_.data(), runs, folded_.data[column]);
    });
    if (!fits) return chunk;
  }
  folded_.SetCardinality(runs);
  chunks_until_look_ = 0;
  return folded_;
}

}  // namespace varve::exec
