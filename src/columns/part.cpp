#include "columns/part.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <vector>

#include "columns/code_writer.h"
#include "columns/loops.h"

namespace varve::columns {
namespace {

// Spreading the values out again then takes less time than reading the NULLs' zeros from memory.
constexpr uint32_t kLeastRowsPerSparseValue = 8;

// What a part cannot share with its entry.
struct OwnArrays {
  std::shared_ptr<const void> entry;
  std::vector<uint32_t> run_ends;
  std::vector<Zone> zones;
  std::unique_ptr<char[]> values;
};

uint32_t CountValues(const uint64_t* validity, uint32_t rows) {
  const uint32_t in_last = rows % 64 == 0 ? 0 : std::popcount(validity[rows / 64] << (64 - rows % 64));
  return CountSetBits(validity, rows / 64) + in_last;
}

void ForEachValue(const Column& column, std::invocable<uint32_t> auto visit) {
  for (uint32_t first = 0; first < column.rows; first += 64) {
    uint64_t bits = column.validity[first / 64];
    if (column.rows - first < 64) bits &= (uint64_t{1} << (column.rows - first)) - 1;
    for (; bits != 0; bits &= bits - 1) visit(first + std::countr_zero(bits));
  }
}

void SpreadValues(Column& column, OwnArrays& own) {
  own.values = std::make_unique<char[]>(size_t{column.rows} * column.width + kSlackBytes);
  WithPlainValue(column.width, [&]<typename Value>(Value) {
    const Value* next = column.data_as<Value>();
    auto* out = reinterpret_cast<Value*>(own.values.get());
    ForEachValue(column, [&](uint32_t row) { out[row] = *next++; });
  });
  column.data = own.values.get();
}

// Gives the first run.
uint32_t CutRuns(Column& column, RowRange rows, OwnArrays& own) {
  const uint32_t first_run = column.zones.front().first_run;
  size_t runs = column.zones.back().first_run - first_run + 1;
  while (column.run_ends[first_run + runs - 1] < rows.end) ++runs;
  own.run_ends.resize(runs + kSlackBytes / sizeof(uint32_t));
  std::ranges::transform(column.run_ends.subspan(first_run, runs), own.run_ends.begin(),
                         [rows](uint32_t end) { return std::min(end, rows.end) - rows.first; });
  own.zones.assign(column.zones.begin(), column.zones.end());
  for (Zone& zone : own.zones) zone.first_run -= first_run;
  column.run_ends = std::span(own.run_ends).first(runs);
  column.zones = own.zones;
  return first_run;
}

}  // namespace

RowRange RowsThatMayHave(const Column& column, const CodeSet& codes) {
  const uint64_t low = codes.ranges.empty() ? UINT64_MAX : codes.ranges.front().low;
  const uint64_t high = codes.ranges.empty() ? 0 : codes.ranges.back().high;
  const auto may_have = [&](const Zone& zone) {
    return (codes.has_null || (zone.min_code <= high && zone.max_code >= low)) && MayHave(zone, codes);
  };
  size_t first = 0;
  size_t end = column.zones.size();
  while (first < end && !may_have(column.zones[first])) ++first;
  while (first < end && !may_have(column.zones[end - 1])) --end;
  if (first == end) return {};
  return {static_cast<uint32_t>(first * kZoneRows), std::min<uint32_t>(end * kZoneRows, column.rows)};
}

void ReadPart(cache::BlockReader& entry, RowRange rows) {
  entry.Read(0, sizeof(Header));
  const std::string_view bytes = entry.content().bytes;
  const std::optional<Header> header = HeaderOf(bytes);
  if (!header || header->rows < rows.end) return;
  const Layout layout(*header);
  if (header->runs != 0 || header->is_sparse != 0) return entry.Read(0, layout.total);
  if (header->encoding == Encoding::kPlain && header->strings != 0) {
    const auto* offsets = reinterpret_cast<const uint32_t*>(bytes.data() + layout.string_offsets);
    entry.Read(0, layout.string_offsets);
    entry.Read(layout.string_offsets + rows.first * sizeof *offsets,
               layout.string_offsets + (rows.end + size_t{1}) * sizeof *offsets);
    return entry.Read(layout.string_bytes + offsets[rows.first], layout.string_bytes + offsets[rows.end]);
  }
  entry.Read(0, layout.data);
  entry.Read(layout.data + size_t{rows.first} * header->width, layout.data + size_t{rows.end} * header->width);
}

void PrefetchPart(std::string_view entry, RowRange rows) {
  constexpr size_t kLineBytes = 64;
  constexpr size_t kMostBytes = 8 * kLineBytes;
  const auto fetch = [&](size_t begin, size_t bytes) {
    for (size_t at = begin; at < begin + std::min(bytes, kMostBytes); at += kLineBytes)
      __builtin_prefetch(entry.data() + at);
  };
  const Header header = *HeaderOf(entry);
  const Layout layout(header);
  fetch(layout.zones + rows.first / kZoneRows * sizeof(Zone), (rows.count() / kZoneRows + 1) * sizeof(Zone));
  // Runs are taken to be equally long.
  const size_t stored = header.runs != 0 ? header.runs : header.rows;
  const size_t first = stored * rows.first / header.rows;
  if (header.runs != 0) fetch(layout.run_ends + first * sizeof(uint32_t), kMostBytes / 2);
  if (header.is_sparse == 0) fetch(layout.data + first * header.width, (stored - first) * header.width);
}

Column ViewPart(cache::Chunk entry, RowRange rows) {
  const bool is_sparse = HeaderOf(entry.bytes)->is_sparse != 0;
  Column column = *View(std::move(entry));
  const bool is_whole = rows.count() == column.rows;
  if (is_whole && !is_sparse) return column;

  const auto own = std::make_shared<OwnArrays>(std::move(column.owner));
  column.owner = own;
  column.rows = rows.count();
  uint32_t first_stored = is_sparse ? CountValues(column.validity, rows.first) : rows.first;
  if (column.validity != nullptr) {
    column.validity += rows.first / 64;
    column.nulls = column.rows - CountValues(column.validity, column.rows);
  }
  if (!column.zones.empty())
    column.zones = column.zones.subspan(rows.first / kZoneRows, (column.rows - 1) / kZoneRows + 1);
  if (!column.run_ends.empty()) first_stored = CutRuns(column, rows, *own);
  column.data = column.data_as<char>() + size_t{first_stored} * column.width;
  if (column.encoding == Encoding::kPlain && column.strings.count != 0) {
    column.strings.offsets += rows.first;
    column.strings.count = column.rows;
  }
  if (is_sparse) SpreadValues(column, *own);
  if (column.nulls == 0) column.validity = nullptr;
  return column;
}

cache::Chunk WithoutNulls(cache::Chunk entry) {
  Header header = *HeaderOf(entry.bytes);
  const bool is_mostly_null = uint64_t{header.rows - header.nulls} * kLeastRowsPerSparseValue <= header.rows;
  if (header.encoding != Encoding::kPlain || header.strings != 0 || !is_mostly_null) return entry;
  const Column column = *View(std::move(entry));
  header.is_sparse = 1;
  Entry sparse = NewEntry(header, {column.validity, (column.rows + size_t{63}) / 64});
  WithPlainValue(column.width, [&]<typename Value>(Value) {
    auto* out = sparse.At<Value>(sparse.layout.data);
    ForEachValue(column, [&](uint32_t row) { *out++ = column.data_as<Value>()[row]; });
  });
  return std::move(sparse).Finish();
}

}  // namespace varve::columns
