#pragma once

#include <cstdint>
#include <span>
#include <string_view>

// Parquet's encodings of integers, decoded a whole page at a time. Each function fills all of its output, or else gives
// false if the page is malformed or has too few values.
namespace varve::scan {

// The functions may read so many bytes past the end of a page.
inline constexpr size_t kPageSlackBytes = 16;

// Reads runs and bit-packed groups of codes that have `bits` each.
bool DecodeCodes(std::string_view page, uint32_t bits, std::span<uint32_t> codes);
// Reads the same, but gives each code's entry of `dictionary`.
bool DecodeEntries(std::string_view page, uint32_t bits, std::span<const uint32_t> dictionary, std::span<uint32_t> out);
bool DecodeEntries(std::string_view page, uint32_t bits, std::span<const uint64_t> dictionary, std::span<uint64_t> out);
// Reads `count` codes of one bit, and sets those from `first` on that are 1. `bitmap` has a spare word at its end.
bool DecodeFlags(std::string_view page, size_t first, size_t count, std::span<uint64_t> bitmap);
// Reads a bit for each, without runs.
bool DecodeBooleans(std::string_view page, std::span<uint8_t> out);
// Reads DELTA_BINARY_PACKED.
bool DecodeDeltas(std::string_view page, std::span<uint32_t> out);
bool DecodeDeltas(std::string_view page, std::span<uint64_t> out);

}  // namespace varve::scan
