#pragma once

#include <duckdb.hpp>

#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <vector>

#include "base/hash.h"

namespace varve::load {

// The distinct values of a column chunk in the order of their first rows, and each row's place among them.
template <typename T>
struct ValueDictionary {
  static constexpr size_t kMostEntries = UINT16_MAX - 1;

  // Returns nothing if there are over `most` distinct values.
  static std::optional<ValueDictionary> Of(std::span<const T> values, size_t most);

  std::vector<T> entries;
  std::vector<uint16_t> codes;

 private:
  // Its highest bits spread neighbouring integers evenly, so dense keys hardly ever collide.
  static constexpr uint64_t kGolden = 0x9e3779b97f4a7c15;

  static uint64_t HashOf(std::integral auto value) { return value * kGolden; }
  static uint64_t HashOf(uint64_t low, uint64_t high) { return (low ^ std::rotl(high * kGolden, 32)) * kGolden; }
  static uint64_t HashOf(duckdb::hugeint_t value) { return HashOf(value.lower, static_cast<uint64_t>(value.upper)); }
  static uint64_t HashOf(const duckdb::string_t& text) {
    const size_t size = text.GetSize();
    if (size > 2 * sizeof(uint64_t)) return HashBytes({text.GetData(), size});
    const auto word = [](const void* bytes, size_t at) {
      return duckdb::Load<uint64_t>(duckdb::const_data_ptr_cast(bytes) + at);
    };
    // A short text lies within its 16 bytes, and zeros follow it.
    if (text.IsInlined()) return HashOf(word(&text, 0), word(&text, 8));
    return HashOf(word(text.GetData(), 0), word(text.GetData(), size - 8));
  }
};

template <typename T>
std::optional<ValueDictionary<T>> ValueDictionary<T>::Of(std::span<const T> values, size_t most) {
  most = std::min(most, kMostEntries);
  const int bits = std::bit_width((3 * most) | 1);
  const size_t mask = (size_t{1} << bits) - 1;
  std::vector<uint16_t> slots(mask + 1, UINT16_MAX);
  ValueDictionary dictionary;
  dictionary.entries.reserve(most);
  dictionary.codes.resize(values.size());
  const T* const entries = dictionary.entries.data();
  uint16_t* const codes = dictionary.codes.data();
  // Values that were chosen to collide would take quadratic time.
  size_t collisions_left = 4 * values.size();
  for (size_t row = 0; row < values.size(); ++row) {
    const T& value = values[row];
    size_t slot = HashOf(value) >> (64 - bits);
    for (; slots[slot] == UINT16_MAX || !(entries[slots[slot]] == value); slot = (slot + 1) & mask) [[unlikely]] {
      if (slots[slot] != UINT16_MAX) {
        if (collisions_left-- == 0) return std::nullopt;
        continue;
      }
      if (dictionary.entries.size() == most) return std::nullopt;
      slots[slot] = static_cast<uint16_t>(dictionary.entries.size());
      dictionary.entries.push_back(value);
      break;
    }
    codes[row] = slots[slot];
  }
  return dictionary;
}

}  // namespace varve::load
