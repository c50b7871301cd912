// Each key becomes integers of as few bits as its values need. Those and the row's number are packed into one word,
// which a vectorised quicksort orders. Keys that do not fit follow in further rounds, behind the rank so far.

#include "exec/flat/row_order.h"

#include <hwy/contrib/sort/vqsort.h>
#include <duckdb/common/types/hash.hpp>

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <ranges>

namespace varve::exec::flat {
namespace {

using duckdb::FlatVector;
using duckdb::PhysicalType;
using duckdb::Vector;
using Wide = unsigned __int128;

constexpr uint64_t kSignBit = uint64_t{1} << 63;

// Part of a key: for each row, a number that compares as the rows do.
struct Digit {
  std::vector<uint64_t> values;
  int bits = 0;
  bool only_groups = false;
};

template <typename T>
uint64_t InOrder(T value) {
  if constexpr (std::is_floating_point_v<T>) {
    if (std::isnan(value)) return UINT64_MAX;
    const auto bits = std::bit_cast<uint64_t>(value == 0 ? 0.0 : double{value});
    return (bits & kSignBit) != 0 ? ~bits : bits | kSignBit;
  } else {
    return std::is_signed_v<T> ? static_cast<uint64_t>(int64_t{0} + value) ^ kSignBit : value;
  }
}

class KeyDigits {
 public:
  KeyDigits(Vector& column, size_t count, const SortKey& key, std::vector<Digit>& digits)
      : column_(column), valid_(FlatVector::Validity(column)), count_(count), key_(key), digits_(digits) {}

  void Add() {
    if (!valid_.AllValid()) {
      std::vector<uint64_t> late(count_);
      for (size_t row = 0; row < count_; ++row) late[row] = valid_.RowIsValidUnsafe(row) == key_.nulls_first;
      digits_.push_back({std::move(late), 1, key_.only_groups});
    }
    switch (column_.GetType().InternalType()) {
      case PhysicalType::BOOL:
      case PhysicalType::UINT8:
        return AddNumbers<uint8_t>();
      case PhysicalType::UINT16:
        return AddNumbers<uint16_t>();
      case PhysicalType::UINT32:
        return AddNumbers<uint32_t>();
      case PhysicalType::UINT64:
        return AddNumbers<uint64_t>();
      case PhysicalType::INT8:
        return AddNumbers<int8_t>();
      case PhysicalType::INT16:
        return AddNumbers<int16_t>();
      case PhysicalType::INT32:
        return AddNumbers<int32_t>();
      case PhysicalType::INT64:
        return AddNumbers<int64_t>();
      case PhysicalType::FLOAT:
        return AddNumbers<float>();
      case PhysicalType::DOUBLE:
        return AddNumbers<double>();
      case PhysicalType::INT128: {
        const auto* values = FlatVector::GetData<duckdb::hugeint_t>(column_);
        AddDigit([=](size_t row) { return InOrder(values[row].upper); });
        return AddDigit([=](size_t row) { return values[row].lower; });
      }
      default:
        return AddTexts();
    }
  }

 private:
  template <typename T>
  void AddNumbers() {
    AddDigit([values = reinterpret_cast<const T*>(column_.GetData())](size_t row) { return InOrder(values[row]); });
  }

  void AddTexts() {
    const auto* texts = FlatVector::GetData<duckdb::string_t>(column_);
    // Each slot is empty, or has the first row with some text.
    constexpr uint32_t kEmpty = UINT32_MAX;
    std::vector<uint32_t> slots(std::bit_ceil(2 * count_), kEmpty);
    std::vector<uint32_t> first_equal(count_);
    std::vector<uint32_t> distinct;
    for (uint32_t row = 0; row < count_; ++row) {
      if (!valid_.RowIsValid(row)) continue;
      size_t slot = duckdb::Hash(texts[row]) & (slots.size() - 1);
      while (slots[slot] != kEmpty && texts[slots[slot]] != texts[row]) slot = (slot + 1) & (slots.size() - 1);
      if (slots[slot] == kEmpty) distinct.push_back(slots[slot] = row);
      first_equal[row] = slots[slot];
    }
    if (!key_.only_groups) std::ranges::sort(distinct, [=](uint32_t a, uint32_t b) { return texts[a] < texts[b]; });
    std::vector<uint32_t>& ranks = slots;
    for (size_t rank = 0; rank < distinct.size(); ++rank) ranks[distinct[rank]] = rank;
    AddDigit([&](size_t row) { return ranks[first_equal[row]]; });
  }

  void AddDigit(const auto& value_at) {
    size_t first = 0;
    while (first < count_ && !valid_.RowIsValid(first)) ++first;
    if (first == count_) return;
    std::vector<uint64_t> values(count_);
    if (valid_.AllValid()) {
      for (size_t row = 0; row < values.size(); ++row) values[row] = value_at(row);
    } else {
      for (size_t row = 0; row < values.size(); ++row) values[row] = value_at(valid_.RowIsValid(row) ? row : first);
    }
    uint64_t min = UINT64_MAX;
    uint64_t max = 0;
    uint64_t varying = 0;
    for (const uint64_t value : values) {
      min = std::min(min, value);
      max = std::max(max, value);
      varying |= value ^ values[0];
    }
    if (varying == 0) return;
    const int shift = std::countr_zero(varying);
    for (uint64_t& value : values) value = (key_.descending ? max - value : value - min) >> shift;
    digits_.push_back({std::move(values), std::bit_width((max - min) >> shift), key_.only_groups});
  }

  Vector& column_;
  const duckdb::ValidityMask& valid_;
  const size_t count_;
  const SortKey key_;
  std::vector<Digit>& digits_;
};

// A change that an earlier round found stays where it is, since the first digit is then the rank in that round.
template <typename Word>
void SortRound(std::span<const Digit> digits, int row_bits, RowOrder& order) {
  const size_t count = order.rows.size();
  std::vector<Word> words(count);
  std::ranges::iota(words, Word{0});
  Word group_mask = 0;
  int shift = row_bits;
  for (const Digit& digit : std::views::reverse(digits)) {
    for (size_t row = 0; row < count; ++row) words[row] |= Word{digit.values[row]} << shift;
    if (digit.only_groups && group_mask == 0) group_mask = ~Word{0} << shift;
    shift += digit.bits;
  }
  using Sorted = std::conditional_t<sizeof(Word) == sizeof(uint64_t), uint64_t, hwy::uint128_t>;
  hwy::VQSort(reinterpret_cast<Sorted*>(words.data()), count, hwy::SortAscending());

  const Word row_mask = (Word{1} << row_bits) - 1;
  for (size_t i = 0; i < count; ++i) order.rows[i] = words[i] & row_mask;
  uint8_t* changes = order.changes.data();
  for (size_t i = 1; i < count; ++i) {
    const Word difference = words[i] ^ words[i - 1];
    changes[i] |= (difference > row_mask) * RowOrder::kOfAnyKey | ((difference & group_mask) != 0) * RowOrder::kOfGroup;
  }
}

Digit RanksOf(const RowOrder& order) {
  Digit ranks{std::vector<uint64_t>(order.rows.size())};
  uint64_t rank = 0;
  for (size_t i = 1; i < order.rows.size(); ++i) {
    rank += order.changes[i] & RowOrder::kOfAnyKey;
    ranks.values[order.rows[i]] = rank;
  }
  ranks.bits = std::bit_width(rank);
  return ranks;
}

}  // namespace

bool CanSortBy(const duckdb::Expression& key) {
  const duckdb::LogicalType& type = key.return_type;
  if (key.IsVolatile()) return false;
  switch (type.id()) {
    using enum duckdb::LogicalTypeId;
    case VARCHAR:
      return duckdb::StringType::GetCollation(type).empty();
    case BOOLEAN:
    case BLOB:
    case UUID:
    case DATE:
    case TIME:
    case TIMESTAMP:
    case TIMESTAMP_TZ:
    case TIMESTAMP_SEC:
    case TIMESTAMP_MS:
    case TIMESTAMP_NS:
      return true;
    default:
      return type.IsNumeric() && type.id() != UHUGEINT && type.id() != BIGNUM;
  }
}

SortKey MakeSortKey(const duckdb::BoundOrderByNode& order, Columns& columns) {
  return {.column = columns.Add(*order.expression),
          .descending = order.type == duckdb::OrderType::DESCENDING,
          .nulls_first = order.null_order == duckdb::OrderByNullType::NULLS_FIRST};
}

RowOrder RowOrder::Sort(HeldRows& held, std::span<const SortKey> keys) {
  const size_t count = held.size();
  RowOrder order{std::vector<uint32_t>(count), std::vector<uint8_t>(count + 1)};
  order.changes.front() = order.changes.back() = kOfAnyKey | kOfGroup;
  std::vector<Digit> digits;
  for (const SortKey& key : keys) KeyDigits(held.column(key.column), count, key, digits).Add();

  const int row_bits = std::bit_width(count);
  for (size_t first = 0;;) {
    size_t end = first;
    int bits = row_bits;
    while (end < digits.size() && bits + digits[end].bits <= 128) bits += digits[end++].bits;
    const auto round = std::span(digits).subspan(first, end - first);
    bits <= 64 ? SortRound<uint64_t>(round, row_bits, order) : SortRound<Wide>(round, row_bits, order);
    if (end == digits.size()) return order;
    first = end - 1;
    digits[first] = RanksOf(order);
    if (digits[first].bits == 0) ++first;
  }
}

}  // namespace varve::exec::flat
