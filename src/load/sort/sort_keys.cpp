#include "load/sort/sort_keys.h"

#include <duckdb/function/create_sort_key.hpp>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>

namespace varve::load {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kFewestForRadixSort = 96;

}  // namespace

void SortKeys::Clear() {
  keys_.clear();
  heap_.Reset();
}

void SortKeys::Append(duckdb::DataChunk& columns) {
  const duckdb::OrderModifiers order(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST);
  duckdb::Vector made(duckdb::LogicalType::BLOB, columns.size());
  duckdb::CreateSortKeyHelpers::CreateSortKey(
      columns, duckdb::vector<duckdb::OrderModifiers>(columns.ColumnCount(), order), made);
  made.Flatten(columns.size());
  keys_.append_range(std::span(duckdb::FlatVector::GetData<duckdb::string_t>(made), columns.size()));
  for (duckdb::string_t& key : std::span(keys_).last(columns.size())) {
    if (key.IsInlined()) continue;
    const size_t size = std::min<size_t>(key.GetSize(), kLongestKey);
    key = duckdb::string_t(static_cast<char*>(std::memcpy(heap_.Allocate(size), key.GetData(), size)), size);
  }
}

// Padding with zeros is harmless: no key is the start of a longer one.
inline uint64_t SortKeys::WordAt(uint32_t row, size_t offset) const {
  const duckdb::string_t& key = keys_[row];
  uint64_t word = 0;
  if (key.IsInlined()) {
    word = static_cast<uint64_t>(std::bit_cast<__uint128_t>(key) >> 32 >> (8 * offset));
  } else if (offset + kWordBytes <= key.GetSize()) {
    std::memcpy(&word, key.GetData() + offset, kWordBytes);
  } else {
    std::memcpy(&word, key.GetData() + offset, key.GetSize() - offset);
  }
  return std::byteswap(word);
}

uint64_t SortKeys::LoadWords(std::span<Entry> entries, size_t offset) const {
  const uint64_t first = WordAt(entries[0].row, offset);
  uint64_t varying = 0;
  for (Entry& entry : entries) varying |= first ^ (entry.word = WordAt(entry.row, offset));
  return varying;
}

// A counting sort by each byte that varies, the last one first.
void SortKeys::SortByWord(std::span<Entry> entries, uint64_t varying) {
  const auto by_word = [](const Entry& one, const Entry& other) { return one.word < other.word; };
  if (std::ranges::is_sorted(entries, by_word)) return;
  if (entries.size() < kFewestForRadixSort) {
    std::ranges::stable_sort(entries, by_word);
    return;
  }
  std::span<Entry> from = entries;
  std::span<Entry> to = std::span(spare_).first(entries.size());
  for (int shift = 0; shift < 64; shift += 8) {
    if (static_cast<uint8_t>(varying >> shift) == 0) continue;
    std::array<uint32_t, 256> places{};
    for (const Entry& entry : from) ++places[static_cast<uint8_t>(entry.word >> shift)];
    std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
    for (const Entry& entry : from) to[places[static_cast<uint8_t>(entry.word >> shift)]++] = entry;
    std::swap(from, to);
  }
  if (from.data() != entries.data()) std::ranges::copy(from, entries.begin());
}

// By the keys' first word, then each group that ties by its next word, and so on.
void SortKeys::Sort(std::span<uint32_t> rows) {
  if (rows.empty()) return;
  entries_.resize(std::max(entries_.size(), rows.size()));
  spare_.resize(entries_.size());
  for (size_t i = 0; i < rows.size(); ++i) entries_[i].row = rows[i];
  std::vector<std::pair<std::span<Entry>, size_t>> groups = {{std::span(entries_).first(rows.size()), 0}};
  while (!groups.empty()) {
    auto [group, offset] = groups.back();
    groups.pop_back();
    uint64_t varying = LoadWords(group, offset);
    // Passing over the bytes that all keys share may let one word cover the rest.
    if (const int shared = std::countl_zero(varying) / 8;
        shared > 0 && keys_[group[0].row].GetSize() > offset + kWordBytes) {
      varying = LoadWords(group, offset += shared);
    }
    SortByWord(group, varying);
    for (size_t begin = 0, end = 1; begin < group.size(); begin = end++) {
      while (end < group.size() && group[end].word == group[begin].word) ++end;
      if (end - begin > 1 && keys_[group[begin].row].GetSize() > offset + kWordBytes) {
        groups.emplace_back(group.subspan(begin, end - begin), offset + kWordBytes);
      }
    }
  }
  for (size_t i = 0; i < rows.size(); ++i) rows[i] = entries_[i].row;
}

}  // namespace varve::load
