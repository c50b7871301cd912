#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <ranges>
#include <span>
#include <vector>

#include "columns/integers.h"
#include "columns/layout.h"
#include "columns/loops.h"

// Fills the arrays of an entry.
namespace varve::columns {

// Shorter runs take longer to walk than their codes take to scan.
inline constexpr uint32_t kLeastMeanRun = 16;

using Validity = std::vector<uint64_t>;

inline Validity AllValid(uint32_t rows) { return Validity((rows + 63) / 64, ~uint64_t{0}); }
inline bool IsSet(const Validity& bits, size_t i) { return ((bits[i / 64] >> (i % 64)) & 1) != 0; }

// Calls `visit` with a zero that has the size of a plain value.
template <typename Visitor>
void WithPlainValue(size_t width, Visitor visit) {
  if (width == 4) return visit(uint32_t{});
  if (width == 8) return visit(uint64_t{});
  VARVE_CHECK(width == 16);
  visit(std::array<uint64_t, 2>{});
}

inline Entry NewEntry(const Header& header, std::span<const uint64_t> validity) {
  Entry entry(header);
  if (header.nulls != 0) std::ranges::copy(validity, entry.At<uint64_t>(entry.layout.validity));
  return entry;
}

// A NULL that repeats its neighbour widens no range and ends no run.
template <typename T>
void FillNulls(std::span<T> values, const Validity& validity) {
  size_t first = 0;
  while (first < values.size() && !IsSet(validity, first)) ++first;
  T last = first < values.size() ? values[first] : T{};
  for (size_t i = 0; i < values.size(); ++i) last = values[i] = IsSet(validity, i) ? values[i] : last;
}

template <typename T>
std::pair<T, T> MinAndMax(std::span<const T> values) {
  if constexpr (sizeof(T) > sizeof(uint64_t)) {
    const auto [min, max] = std::ranges::minmax(values);
    return {min, max};
  } else {
    const auto [min, max] = FindExtremes(values.data(), sizeof(T), std::is_signed_v<T>, values.size());
    return {static_cast<T>(min), static_cast<T>(max)};
  }
}

// Gives the last row of each run, or none if they are too short to be worth keeping.
template <typename T>
std::vector<uint32_t> FindRuns(std::span<const T> values) {
  std::vector<uint64_t> bits((values.size() + 63) / 64);
  if constexpr (sizeof(T) > sizeof(uint64_t)) {
    for (size_t i = 0; i < values.size(); ++i)
      bits[i / 64] |= uint64_t{i + 1 == values.size() || values[i] != values[i + 1]} << i % 64;
  } else {
    MarkRunEnds(values.data(), sizeof(T), values.size(), bits.data());
  }
  const uint32_t runs = CountSetBits(bits.data(), bits.size());
  if (runs > values.size() / kLeastMeanRun) return {};
  std::vector<uint32_t> last_rows(runs + kListSlack);
  last_rows.resize(ListSetBits(bits.data(), bits.size(), last_rows.data()));
  return last_rows;
}

void PutStrings(Entry& entry, std::ranges::input_range auto&& strings) {
  auto* offset = entry.At<uint32_t>(entry.layout.string_offsets);
  for (const std::string_view text : strings) {
    std::ranges::copy(text, entry.At<char>(entry.layout.string_bytes) + offset[0]);
    offset[1] = offset[0] + text.size();
    ++offset;
  }
}

// Sets the width and the runs, and fills in the codes and the zones. It overwrites `values`, whose NULLs are filled.
template <typename T>
Entry WriteCodes(Header header, T* values, const Validity& validity, std::invocable<T> auto code_of) {
  const uint32_t rows = header.rows;
  header.width = WordBytesFor(header.max_code);
  if (header.width == 0) return NewEntry(header, validity);
  const std::vector<uint32_t> last_rows = FindRuns<T>({values, rows});
  header.runs = last_rows.size();
  Entry entry = NewEntry(header, validity);

  Zone* zones = entry.At<Zone>(entry.layout.zones);
  for (uint32_t first = 0; first < rows; first += kZoneRows) {
    const uint32_t end = std::min(first + kZoneRows, rows);
    Zone& zone = zones[first / kZoneRows];
    for (uint32_t row = first; row < end && header.nulls != 0; row += 64)
      zone.nulls += std::popcount(~validity[row / 64]);
    zone.min_code = UINT64_MAX;
    if (zone.nulls == end - first) continue;
    // The NULLs before the zone's first value repeat one from outside it.
    uint32_t start = first;
    while (!IsSet(validity, start)) ++start;
    const auto [min, max] = MinAndMax<T>({values + start, values + end});
    zone.min_code = code_of(min);
    zone.max_code = code_of(max);
  }

  uint32_t stored = rows;
  if (header.runs != 0) {
    auto* run_ends = entry.At<uint32_t>(entry.layout.run_ends);
    for (uint32_t run = 0, zone = 0; run < header.runs; ++run) {
      values[run] = values[last_rows[run]];
      run_ends[run] = last_rows[run] + 1;
      for (; zone * kZoneRows < run_ends[run]; ++zone) zones[zone].first_run = run;
    }
    stored = header.runs;
  }
  // Unless they are divided, codes are the values less a constant.
  if (sizeof(T) <= sizeof(uint64_t) && header.step == 1) {
    const uint64_t base = static_cast<uint64_t>(values[0]) - code_of(values[0]);
    Narrow(values, sizeof(T), stored, base, entry.At<char>(entry.layout.data), header.width);
    return entry;
  }
  WithUnsigned(header.width, [&]<typename Code>(Code) {
    std::transform(values, values + stored, entry.At<Code>(entry.layout.data), code_of);
  });
  return entry;
}

}  // namespace varve::columns
