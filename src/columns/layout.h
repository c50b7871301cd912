#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cache/chunk.h"
#include "columns/column.h"

// How a column lies in a cache entry: a header, its arrays, all little-endian, and their list for the packer.
namespace varve::columns {

// Part of every entry's name, so that no worker is ever given a layout that it does not know.
inline constexpr uint8_t kLayoutVersion = 4;

struct Header {
  int64_t base = 0;
  uint64_t step = 1;
  uint64_t max_code = 0;
  uint32_t rows = 0;
  uint32_t nulls = 0;
  uint32_t runs = 0;
  uint32_t strings = 0;
  uint32_t string_bytes = 0;
  Encoding encoding = Encoding::kOffsets;
  uint8_t width = 0;
  uint8_t is_sparse = 0;  // Plain values are stored only for the rows that are not NULL.
  uint8_t unused = 0;
};

// Where each array starts. An array that the column lacks takes no room.
struct Layout {
  explicit Layout(const Header& header);

  size_t zone_count = 0;
  size_t zones, validity, run_ends, string_offsets, string_bytes, data, total;
};

// A zeroed entry with its header, for an encoder to fill.
class Entry {
 public:
  explicit Entry(const Header& header);

  template <typename T>
  T* At(size_t offset) {
    return reinterpret_cast<T*>(bytes_.data() + offset);
  }
  cache::Chunk Finish() && { return cache::Chunk::Of(std::move(bytes_)); }

  const Layout layout;

 private:
  std::string bytes_;
};

// These take constant time: the cache's checksum vouches for the arrays. Empty if the size is not what the header
// implies.
std::optional<Header> HeaderOf(std::string_view entry);
std::optional<Column> View(cache::Chunk entry);

}  // namespace varve::columns
