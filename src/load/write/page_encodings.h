#pragma once

#include <cstdint>
#include <span>
#include <string>

// Parquet's encodings of the values inside a page. Each function appends to `out`.
namespace varve::load {

// The hybrid of runs and packed bits, without a length before it. No code has over `bits` bits, which are 1 to 16.
void AppendRuns(std::span<const uint16_t> codes, int bits, std::string& out);

// The same for `count` equal codes.
void AppendRun(uint16_t code, size_t count, int bits, std::string& out);

// DELTA_BINARY_PACKED. Differences wrap around in the width of the values.
void AppendDeltas(std::span<const uint32_t> values, std::string& out);
void AppendDeltas(std::span<const uint64_t> values, std::string& out);

// BYTE_STREAM_SPLIT: the first bytes of all values, then their second bytes, and so on.
void AppendByteStreams(std::span<const uint32_t> values, std::string& out);
void AppendByteStreams(std::span<const uint64_t> values, std::string& out);

}  // namespace varve::load
