#include "load/write/page_encodings.h"

#include <bitpackinghelpers.h>

#include <algorithm>
#include <array>
#include <bit>
#include <limits>

#include "base/wide_instructions.h"

namespace varve::load {
namespace {

// Bits are packed and unpacked for so many values at once.
constexpr size_t kGroup = 32;
constexpr size_t kDeltasOfBlock = 2048;
constexpr size_t kDeltasOfMiniblock = 256;

void AppendVarint(uint64_t value, std::string& out) {
  for (; value >= 0x80; value >>= 7) out.push_back(static_cast<char>(value | 0x80));
  out.push_back(static_cast<char>(value));
}

void AppendZigzag(int64_t value, std::string& out) {
  AppendVarint((static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63), out);
}

// `values` are whole groups, and at most a miniblock.
template <typename T>
void AppendPacked(std::span<const T> values, int bits, std::string& out) {
  std::array<uint32_t, 2 * kDeltasOfMiniblock> words;  // NOLINT(*-member-init): only what is packed is read.
  uint32_t* end = words.data();
  for (size_t first = 0; first < values.size(); first += kGroup, end += bits)
    duckdb_fastpforlib::fastpack(&values[first], end, bits);
  out.append(reinterpret_cast<const char*>(words.data()), (end - words.data()) * sizeof(uint32_t));
}

void AppendLiteralRun(std::span<const uint16_t> codes, int bits, std::string& out) {
  if (codes.empty()) return;
  const auto whole_groups = [](size_t count) { return (count + kGroup - 1) / kGroup * kGroup; };
  AppendVarint(((whole_groups(codes.size()) / 8) << 1) | 1, out);
  std::array<uint32_t, kDeltasOfMiniblock> wide{};
  for (size_t first = 0; first < codes.size(); first += wide.size()) {
    const auto some = codes.subspan(first, std::min(wide.size(), codes.size() - first));
    std::fill(std::ranges::copy(some, wide.begin()).out, wide.end(), 0);
    AppendPacked<uint32_t>(std::span(wide).first(whole_groups(some.size())), bits, out);
  }
}

bool AreAll(std::span<const uint16_t> codes, uint16_t code) {
  uint16_t differences = 0;
  for (const uint16_t other : codes) differences |= other ^ code;
  return differences == 0;
}

// `values` begins with the one before the block's first.
template <typename T>
void AppendBlockOfDeltas(std::span<const T> values, std::string& out) {
  using Signed = std::make_signed_t<T>;
  const size_t count = values.size() - 1;
  std::array<T, kDeltasOfBlock> deltas;  // NOLINT(*-member-init): it is filled below.
  Signed least = std::numeric_limits<Signed>::max();
  for (size_t i = 0; i < count; ++i) {
    deltas[i] = values[i + 1] - values[i];
    least = std::min(least, static_cast<Signed>(deltas[i]));
  }
  std::fill(deltas.begin() + count, deltas.end(), static_cast<T>(least));
  AppendZigzag(least, out);
  size_t width_at = out.size();
  out.append(kDeltasOfBlock / kDeltasOfMiniblock, '\0');
  for (size_t first = 0; first < count; first += kDeltasOfMiniblock) {
    const std::span<T, kDeltasOfMiniblock> miniblock(&deltas[first], kDeltasOfMiniblock);
    T all = 0;
    for (T& delta : miniblock) all |= delta -= static_cast<T>(least);
    out[width_at++] = static_cast<char>(std::bit_width(all));
    AppendPacked<T>(miniblock, std::bit_width(all), out);
  }
}

template <typename T>
void AppendAllDeltas(std::span<const T> values, std::string& out) {
  AppendVarint(kDeltasOfBlock, out);
  AppendVarint(kDeltasOfBlock / kDeltasOfMiniblock, out);
  AppendVarint(values.size(), out);
  AppendZigzag(values.empty() ? 0 : static_cast<std::make_signed_t<T>>(values[0]), out);
  for (size_t before = 0; before + 1 < values.size(); before += kDeltasOfBlock) {
    const auto block = values.subspan(before, std::min(kDeltasOfBlock + 1, values.size() - before));
    WithWideInstructions([&] { AppendBlockOfDeltas(block, out); });
  }
}

template <typename T>
void AppendAllByteStreams(std::span<const T> values, std::string& out) {
  const size_t start = out.size();
  out.resize(start + values.size_bytes());
  for (size_t byte = 0; byte < sizeof(T); ++byte) {
    char* const stream = out.data() + start + (byte * values.size());
    for (size_t i = 0; i < values.size(); ++i) stream[i] = static_cast<char>(values[i] >> (8 * byte));
  }
}

}  // namespace

void AppendRun(uint16_t code, size_t count, int bits, std::string& out) {
  AppendVarint(count << 1, out);
  out.append(reinterpret_cast<const char*>(&code), (bits + 7) / 8);
}

// Runs begin and end between groups, since readers unpack whole groups far faster than single values.
void AppendRuns(std::span<const uint16_t> codes, int bits, std::string& out) {
  const auto group_at = [&](size_t first) { return codes.subspan(first, std::min(kGroup, codes.size() - first)); };
  size_t written = 0;
  for (size_t first = 0; first < codes.size();) {
    const uint16_t code = codes[first];
    size_t end = first;
    while (end < codes.size() && AreAll(group_at(end), code)) end += group_at(end).size();
    // A run of flags must be longer to repay its header, and the further one of the literals after it.
    if (end == codes.size() || (end - first) * bits >= 4 * kGroup) {
      AppendLiteralRun(codes.subspan(written, first - written), bits, out);
      AppendRun(code, end - first, bits, out);
      written = end;
    }
    first = std::max(end, first + kGroup);
  }
  AppendLiteralRun(codes.subspan(written), bits, out);
}

void AppendDeltas(std::span<const uint32_t> values, std::string& out) { AppendAllDeltas(values, out); }
void AppendDeltas(std::span<const uint64_t> values, std::string& out) { AppendAllDeltas(values, out); }

void AppendByteStreams(std::span<const uint32_t> values, std::string& out) { AppendAllByteStreams(values, out); }
void AppendByteStreams(std::span<const uint64_t> values, std::string& out) { AppendAllByteStreams(values, out); }

}  // namespace varve::load
