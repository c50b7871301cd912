#include "columns/reorder.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

#include "columns/code_writer.h"
#include "columns/decode.h"

namespace varve::columns {
namespace {

constexpr int kDigitBits = 12;
constexpr size_t kLongStretch = 64;

bool CanBeKey(const Column& column) { return column.has_codes() && column.max_code < UINT32_MAX; }

std::vector<uint32_t> SortKeysOf(const Column& key) {
  std::vector<uint32_t> codes(key.rows);
  DecodeCodes(key, {.count = key.rows}, codes.data());
  for (uint32_t row = 0; row < key.rows && key.nulls != 0; ++row) {
    if (!key.IsValid(row)) codes[row] = key.max_code + 1;
  }
  return codes;
}

// A stable radix sort.
void SortBy(const std::vector<uint32_t>& keys, uint32_t greatest, std::vector<uint32_t>& rows) {
  std::vector<uint32_t> sorted(rows.size());
  for (int shift = 0; shift < std::bit_width(greatest); shift += kDigitBits) {
    const auto digit_of = [&](uint32_t key) { return (key >> shift) % (1U << kDigitBits); };
    std::vector<uint32_t> next(1U << kDigitBits);
    for (const uint32_t key : keys) ++next[digit_of(key)];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), 0U);
    for (const uint32_t row : rows) sorted[next[digit_of(keys[row])]++] = row;
    rows.swap(sorted);
  }
}

std::vector<uint32_t> Unmoved(uint32_t count) {
  std::vector<uint32_t> rows(count);
  std::ranges::iota(rows, 0);
  return rows;
}

Validity ReorderValidity(const Column& column, std::span<const uint32_t> rows) {
  Validity validity = AllValid(column.rows);
  for (size_t i = 0; i < rows.size() && column.nulls != 0; ++i) {
    validity[i / 64] ^= uint64_t{!column.IsValid(rows[i])} << (i % 64);
  }
  return validity;
}

template <typename Code>
Entry ReorderCodes(const Column& column, std::span<const uint32_t> rows, Header header, const Validity& validity) {
  const Code* by_row = column.data_as<Code>();
  std::vector<Code> without_runs;
  if (!column.run_ends.empty()) {
    without_runs.reserve(column.rows);
    for (size_t run = 0; run < column.run_ends.size(); ++run) without_runs.resize(column.run_ends[run], by_row[run]);
    by_row = without_runs.data();
  }
  std::vector<Code> codes(rows.size());
  std::ranges::transform(rows, codes.begin(), [by_row](uint32_t row) { return by_row[row]; });
  if (column.nulls != 0) FillNulls<Code>(codes, validity);
  return WriteCodes(header, codes.data(), validity, std::identity());
}

}  // namespace

std::vector<uint32_t> RowsByKeys(std::span<const Column> keys) {
  std::vector<uint32_t> rows = Unmoved(keys.front().rows);
  for (const Column& key : keys | std::views::reverse | std::views::filter(CanBeKey)) {
    SortBy(SortKeysOf(key), key.max_code + 1, rows);
  }
  return rows;
}

bool IsNearlyUnchanged(std::span<const uint32_t> rows) {
  size_t stretches = 1;
  for (size_t i = 1; i < rows.size(); ++i) stretches += rows[i] != rows[i - 1] + 1 ? 1 : 0;
  return stretches * kLongStretch <= rows.size();
}

cache::Chunk Reorder(const Column& column, std::span<const uint32_t> rows) {
  const Strings strings = column.strings;
  const Header header{.base = column.base,
                      .step = column.step,
                      .max_code = column.max_code,
                      .rows = column.rows,
                      .nulls = column.nulls,
                      .strings = strings.count,
                      .string_bytes = strings.count == 0 ? 0 : strings.offsets[strings.count],
                      .encoding = column.encoding,
                      .width = column.width};
  const Validity validity = ReorderValidity(column, rows);
  if (column.has_codes()) {
    Entry entry = column.width == 0 ? NewEntry(header, validity) : WithUnsigned(column.width, [&]<typename Code>(Code) {
      return ReorderCodes<Code>(column, rows, header, validity);
    });
    PutStrings(entry,
               std::views::iota(0U, strings.count) | std::views::transform([&](uint32_t i) { return strings[i]; }));
    return std::move(entry).Finish();
  }
  Entry entry = NewEntry(header, validity);
  if (strings.count != 0) {
    PutStrings(entry, rows | std::views::transform([&](uint32_t row) { return strings[row]; }));
  } else {
    WithPlainValue(column.width, [&]<typename Value>(Value) {
      std::ranges::transform(rows, entry.At<Value>(entry.layout.data),
                             [&](uint32_t row) { return column.data_as<Value>()[row]; });
    });
  }
  return std::move(entry).Finish();
}

uint32_t CountDistinct(const Column& column) {
  if (!CanBeKey(column)) return 0;
  const std::vector<uint32_t> keys = SortKeysOf(column);
  std::vector<uint32_t> rows = Unmoved(column.rows);
  SortBy(keys, column.max_code + 1, rows);
  uint32_t distinct = 1;
  for (size_t i = 1; i < rows.size(); ++i) distinct += keys[rows[i]] != keys[rows[i - 1]] ? 1 : 0;
  return distinct;
}

}  // namespace varve::columns
