#include "sql/keys/row_index.h"

#include <boost/sort/spreadsort/integer_sort.hpp>

#include <algorithm>
#include <ranges>

#include "base/memory/budget.h"
#include "embedded/integers.h"

namespace varve::sql {
namespace {

// In the time that it takes to find one range, or one row, so many rows can be tested.
constexpr size_t kTestsPerRange = 1024;
constexpr size_t kTestsPerRow = 32;

template <typename T>
int64_t ValueAt(const duckdb::Vector& column, size_t row) {
  return static_cast<int64_t>(
      reinterpret_cast<const T*>(duckdb::FlatVector::GetData(const_cast<duckdb::Vector&>(column)))[row]);
}

}  // namespace

template <typename T>
void RowIndex::Sort() const {
  const std::lock_guard lock(mutex_);
  if (rows_) return;
  using Entry = std::pair<int64_t, uint32_t>;
  const memory::WorkingFor shared(memory::kNobody);
  std::vector<Entry> entries;
  entries.reserve(chunks_.size() * STANDARD_VECTOR_SIZE);
  for (const auto [number, chunk] : std::views::enumerate(chunks_)) {
    const duckdb::Vector& column = chunk.data[column_];
    const duckdb::ValidityMask& valid = duckdb::FlatVector::Validity(column);
    for (size_t row = 0; row < chunk.size(); ++row) {
      if (valid.RowIsValid(row)) entries.emplace_back(ValueAt<T>(column, row), number * STANDARD_VECTOR_SIZE + row);
    }
  }
  boost::sort::spreadsort::integer_sort(
      entries.begin(), entries.end(),
      [](const Entry& entry, unsigned bits) {
        return (static_cast<uint64_t>(entry.first) ^ uint64_t{1} << 63) >> bits;
      },
      [](const Entry& a, const Entry& b) { return a.first < b.first; });
  rows_.emplace(std::from_range, entries | std::views::values);
}

std::optional<std::vector<uint32_t>> RowIndex::Find(const embedded::IntegerSet& values) const {
  const size_t all = chunks_.size() * STANDARD_VECTOR_SIZE;
  if (values.has_null || values.ranges.size() * kTestsPerRange > all) return std::nullopt;
  std::optional<std::vector<uint32_t>> found;
  embedded::WithIntegerType(chunks_.front().data[column_].GetType(), [&]<typename T>(T) {
    Sort<T>();
    const auto value_of = [&](uint32_t row) {
      return ValueAt<T>(chunks_[row / STANDARD_VECTOR_SIZE].data[column_], row % STANDARD_VECTOR_SIZE);
    };
    std::vector<uint32_t> rows;
    for (const auto [low, high] : values.ranges) {
      const auto first = std::ranges::lower_bound(*rows_, low, {}, value_of);
      const auto end = std::ranges::upper_bound(first, rows_->end(), high, {}, value_of);
      if ((rows.size() + (end - first)) * kTestsPerRow > all) return;
      rows.insert(rows.end(), first, end);
    }
    std::ranges::sort(found.emplace(std::move(rows)));
  });
  return found;
}

}  // namespace varve::sql
