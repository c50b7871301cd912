#include "columns/code_filter.h"

#include "base/wide_instructions.h"
#include "columns/integers.h"
#include "columns/loops.h"

namespace varve::columns {
namespace {

constexpr uint64_t kMostTableBits = 1 << 21;
constexpr uint64_t kAllBits = ~uint64_t{0};

using ZoneBits = std::array<uint64_t, kZoneRows / 64>;

void SetBits(uint64_t* bits, uint64_t first, uint64_t last) {
  for (uint64_t word = first / 64; word <= last / 64; ++word) {
    const uint64_t from_first = word == first / 64 ? kAllBits << (first % 64) : kAllBits;
    bits[word] |= word == last / 64 ? from_first & (kAllBits >> (63 - last % 64)) : from_first;
  }
}

}  // namespace

CodeFilter::CodeFilter(const Column& column, CodeSet codes) : column_(column), codes_(std::move(codes)) {
  if (!needs_refining()) return;
  const uint64_t least = codes_.ranges.front().low;
  const uint64_t span = codes_.ranges.back().high - least;
  if (span >= kMostTableBits) return;
  table_.resize((span + 1) / 64 + 1);
  for (const auto [low, high] : codes_.ranges) SetBits(table_.data(), low - least, high - least);
}

uint32_t CodeFilter::SkipZones(uint32_t row) const {
  for (; row < column_.rows; row += kZoneRows) {
    const Zone zone = column_.zones.empty() ? Zone{.nulls = column_.nulls} : column_.zones[row / kZoneRows];
    if (MayHave(zone, codes_)) break;
  }
  return row;
}

void CodeFilter::Narrow(uint32_t first, uint32_t count, RowBits& bits) const {
  for (uint32_t done = 0; done < count; done += kZoneRows) {
    const uint32_t rows = std::min(kZoneRows, count - done);
    ZoneBits passing{};
    MarkZone(first + done, rows, passing.data());
    const uint64_t* valid = column_.validity == nullptr ? nullptr : column_.validity + (first + done) / 64;
    for (uint32_t word = 0; valid != nullptr && word * 64 < rows; ++word) {
      passing[word] = codes_.has_null ? passing[word] | ~valid[word] : passing[word] & valid[word];
    }
    for (size_t word = 0; word < passing.size(); ++word) bits[done / 64 + word] &= passing[word];
  }
}

RowBits CodeFilter::Passing(uint32_t first, uint32_t count) const {
  if (!table_.empty() && column_.validity == nullptr) return LookUpEach(first, count);
  RowBits bits{};
  SetBits(bits.data(), 0, count - 1);
  Narrow(first, count, bits);
  if (!needs_refining()) return bits;
  std::array<uint32_t, STANDARD_VECTOR_SIZE + kListSlack> offsets;
  ListSetBits(bits.data(), bits.size(), offsets.data());
  const uint32_t left = Refine({first, CountSetBits(bits.data(), bits.size()), offsets.data()}, offsets.data());
  bits = {};
  for (const uint32_t row : std::span(offsets).first(left)) bits[row / 64] |= uint64_t{1} << row % 64;
  return bits;
}

RowBits CodeFilter::LookUpEach(uint32_t first, uint32_t count) const {
  RowBits bits{};
  const uint64_t least = codes_.ranges.front().low;
  const uint64_t past = codes_.ranges.back().high - least + 1;  // Its bit is clear.
  WithUnsigned(column_.width, [&]<typename Code>(Code) {
    WithWideInstructions([=, &bits, table = table_.data(), codes = column_.data_as<Code>() + first] {
      for (uint32_t start = 0; start < count; start += 64) {
        uint64_t word = 0;
        for (uint32_t row = std::min(count, start + 64); row-- > start;) {
          const uint64_t place = std::min<uint64_t>(codes[row] - least, past);
          word = 2 * word + (table[place / 64] >> place % 64 & 1);
        }
        bits[start / 64] = word;
      }
    });
  });
  return bits;
}

void CodeFilter::MarkZone(uint32_t first, uint32_t count, uint64_t* bits) const {
  const Zone zone = column_.zones.empty() ? Zone() : column_.zones[first / kZoneRows];
  const CodeSet::Range* range = codes_.From(zone.min_code);
  if (range == nullptr || range->low > zone.max_code) return;
  if (range->low <= zone.min_code && range->high >= zone.max_code) return SetBits(bits, 0, count - 1);
  if (!column_.run_ends.empty()) return MarkRuns(first, count, bits);

  const char* codes = column_.data_as<char>() + size_t{first} * column_.width;
  const CodeSet::Range& last = codes_.ranges.back();
  MarkBetween(codes, column_.width, count, range->low, needs_refining() ? last.high : range->high, bits);
  if (needs_refining()) return;
  for (++range; range <= &last && range->low <= zone.max_code; ++range) {
    ZoneBits more{};
    MarkBetween(codes, column_.width, count, range->low, range->high, more.data());
    for (size_t word = 0; word < more.size(); ++word) bits[word] |= more[word];
  }
}

void CodeFilter::MarkRuns(uint32_t first, uint32_t count, uint64_t* bits) const {
  for (uint32_t start = 0, run = column_.RunOf(first); start < count; ++run) {
    const uint32_t end = std::min(column_.run_ends[run] - first, count);
    if (codes_.Contains(column_.StoredCode(run))) SetBits(bits, start, end - 1);
    start = end;
  }
}

uint32_t CodeFilter::Refine(Rows rows, uint32_t* out) const {
  const uint64_t least = codes_.ranges.front().low;
  return WithUnsigned(column_.width, [&]<typename Code>(Code) {
    const Code* codes = column_.data_as<Code>();
    uint32_t count = 0;
    for (uint32_t i = 0; i < rows.count; ++i) {
      const uint32_t row = rows[i];
      out[count] = row - rows.first;
      // Narrow has left only the NULLs that pass, and codes within the table.
      if (!column_.IsValid(row)) {
        ++count;
      } else if (table_.empty()) {
        count += codes_.Contains(codes[row]);
      } else {
        count += (table_[(codes[row] - least) / 64] >> ((codes[row] - least) % 64)) & 1;
      }
    }
    return count;
  });
}

}  // namespace varve::columns
