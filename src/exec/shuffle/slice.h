#pragma once

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "base/error.h"

// A slice is some buckets and columns of one segment: a SliceHeader, then each stream's StreamHeader and values.
namespace varve::exec {

struct SliceHeader {
  uint32_t rows = 0;
  uint32_t streams = 0;
};

struct StreamHeader {
  uint64_t base = 0;
  uint32_t width = 0;
  uint32_t values = 0;
};

// Starts a reply of slices: where the next request goes on.
struct ReplyHeader {
  uint32_t outputs_done = 0;
  uint32_t next_segment = 0;
};

template <typename Header>
void AppendHeader(std::string& bytes, const Header& header) {
  bytes.append(reinterpret_cast<const char*>(&header), sizeof header);
}

inline std::string_view TakeBytes(std::string_view& bytes, size_t count) {
  if (count > bytes.size()) throw Error(sqlstate::kCorrupt, "shuffled rows are cut short");
  const std::string_view taken = bytes.substr(0, count);
  bytes.remove_prefix(count);
  return taken;
}

template <typename Header>
Header TakeHeader(std::string_view& bytes) {
  Header header;
  TakeBytes(bytes, sizeof header).copy(reinterpret_cast<char*>(&header), sizeof header);
  return header;
}

}  // namespace varve::exec
