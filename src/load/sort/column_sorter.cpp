#include "load/sort/column_sorter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <ranges>

#include "base/error.h"

namespace varve::load {
namespace {

// Two orders and a digit, and then room for the places and a column.
constexpr uint64_t kBytesForEachRow = 12;
constexpr int64_t kBytesKeptInMemory = 4 << 20;
// A share's columns wait in memory until they have about this much together.
constexpr size_t kPendingBytes = 8 << 20;
constexpr size_t kMostBlockBytes = 256 << 10;
constexpr int kDigitBits = 16;

// A radix sort of row numbers, which is given the least significant digits first.
class StableOrder {
 public:
  explicit StableOrder(size_t rows) : digits_(rows), order_(rows) { std::ranges::iota(order_, 0); }

  // The column is more significant than all before it. NULL comes last.
  void SortBy(const SpooledColumn& column) {
    bool has_nulls = false;
    for (size_t word = column.CountWords(); word-- > 0;) {
      uint64_t least = UINT64_MAX;
      uint64_t greatest = 0;
      column.ReadWords(word, [&](std::span<const uint64_t> words, std::span<const uint8_t> is_null) {
        has_nulls |= !is_null.empty();
        for (size_t i = 0; i < words.size(); ++i) {
          if (!is_null.empty() && is_null[i] != 0) continue;
          least = std::min(least, words[i]);
          greatest = std::max(greatest, words[i]);
        }
      });
      for (int shift = 0; least < greatest && shift < std::bit_width(greatest - least); shift += kDigitBits)
        SortByDigit(column, word, [&](uint64_t value, bool is_null) { return is_null ? 0 : (value - least) >> shift; });
    }
    if (has_nulls) SortByDigit(column, 0, [](uint64_t, bool is_null) { return is_null; });
  }

  // Returns the place of each row.
  std::vector<uint32_t> Places() && {
    spare_.resize(order_.size());
    for (uint32_t place = 0; const uint32_t row : order_) spare_[row] = place++;
    return std::move(spare_);
  }

 private:
  void SortByDigit(const SpooledColumn& column, size_t word, const auto& digit_of) {
    std::vector<uint32_t> starts(1 << kDigitBits);
    uint16_t* next = digits_.data();
    column.ReadWords(word, [&](std::span<const uint64_t> words, std::span<const uint8_t> is_null) {
      for (size_t i = 0; i < words.size(); ++i)
        ++starts[*next++ = static_cast<uint16_t>(digit_of(words[i], !is_null.empty() && is_null[i] != 0))];
    });
    if (starts[digits_[0]] == digits_.size()) return;
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
    spare_.resize(order_.size());
    for (const uint32_t row : order_) spare_[starts[digits_[row]]++] = row;
    order_.swap(spare_);
  }

  std::vector<uint16_t> digits_;
  std::vector<uint32_t> order_;
  std::vector<uint32_t> spare_;
};

}  // namespace

bool ColumnSorter::Suits(const duckdb::vector<duckdb::LogicalType>& types, std::span<const size_t> key_columns,
                         uint64_t rows, uint64_t memory_bytes) {
  return rows <= std::min<uint64_t>(INT32_MAX, memory_bytes / kBytesForEachRow) &&
         std::ranges::all_of(types, SpooledColumn::CanHold) &&
         std::ranges::all_of(key_columns, [&](size_t key) { return SpooledColumn::CanOrder(types[key]); });
}

ColumnSorter::ColumnSorter(const duckdb::vector<duckdb::LogicalType>& types, std::vector<size_t> key_columns,
                           size_t shares, const std::filesystem::path& scratch_dir, const Cancellation& cancel)
    : key_columns_(std::move(key_columns)), space_{scratch_dir, kBytesKeptInMemory} {
  const SpooledColumn::Options options{space_, cancel, shares, std::min(kMostBlockBytes, kPendingBytes / types.size())};
  for (const duckdb::LogicalType& type : types) {
    columns_.push_back(SpooledColumn::For(type, options));
    fixed_row_bytes_ += duckdb::GetTypeIdSize(type.InternalType());
  }
  text_lengths_ = SpooledColumn::For(duckdb::LogicalType::INTEGER, options);
}

void ColumnSorter::Add(size_t share, duckdb::DataChunk& rows) {
  if (rows.size() == 0) return;
  std::array<int32_t, STANDARD_VECTOR_SIZE> lengths{};
  for (size_t i = 0; i < columns_.size(); ++i) columns_[i]->Append(share, rows.data[i], rows.size(), lengths.data());
  duckdb::Vector of_rows(duckdb::LogicalType::INTEGER, duckdb::data_ptr_cast(lengths.data()));
  text_lengths_->Append(share, of_rows, rows.size(), nullptr);
  rows_ += rows.size();
  text_bytes_ += std::accumulate(lengths.begin(), lengths.end(), uint64_t{0});
}

void ColumnSorter::EndShare(size_t share) {
  for (const auto& column : columns_) column->EndShare(share);
  text_lengths_->EndShare(share);
}

void ColumnSorter::FindPlaces() {
  StableOrder order(rows_);
  for (const size_t key : key_columns_ | std::views::reverse) order.SortBy(*columns_[key]);
  places_ = std::move(order).Places();
}

void ColumnSorter::Sort(std::span<const uint64_t> stretches, uint64_t most_rows, uint64_t most_bytes) {
  VARVE_CHECK(rows_ < UINT32_MAX && std::accumulate(stretches.begin(), stretches.end(), uint64_t{0}) == rows_);
  if (rows_ == 0) return;
  FindPlaces();
  const SortedGroup all{.rows = static_cast<uint32_t>(rows_)};
  text_lengths_->ReadSorted(places_, {&all, 1}, UINT64_MAX, [&](duckdb::Vector& sorted, size_t) {
    const int32_t* const lengths = duckdb::FlatVector::GetData<int32_t>(sorted);
    uint32_t row = 0;
    for (const uint64_t stretch : stretches) {
      for (const uint64_t end = row + stretch; row < end;) {
        SortedGroup group{.first = row};
        do {
          group.text_bytes += lengths[row++];
          ++group.rows;
        } while (row < end && group.rows < most_rows &&
                 ((group.rows + 1) * fixed_row_bytes_) + group.text_bytes + lengths[row] <= most_bytes);
        groups_.push_back(group);
      }
    }
  });
  text_lengths_.reset();
}

void ColumnSorter::Take(size_t column, uint64_t memory_bytes, const SpooledColumn::VisitGroup& visit) {
  std::exchange(columns_.at(column), nullptr)->ReadSorted(places_, groups_, memory_bytes, visit);
}

}  // namespace varve::load
