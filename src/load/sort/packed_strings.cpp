#include "load/sort/packed_strings.h"

#include <vector>

#include "load/sort/packed_integers.h"

namespace varve::load {

using duckdb::string_t;

void PackStrings(std::span<const string_t> strings, std::string& out) {
  std::vector<uint32_t> sizes(strings.size());
  size_t total = 0;
  for (size_t i = 0; i < strings.size(); ++i) total += sizes[i] = strings[i].GetSize();
  PackIntegers<uint32_t>(sizes, out);
  const size_t start = out.size();
  out.resize_and_overwrite(start + total + string_t::INLINE_LENGTH, [&](char* bytes, size_t) {
    char* at = bytes + start;
    for (const string_t& text : strings) {
      if (text.IsInlined()) {
        std::memcpy(at, text.GetPrefix(), string_t::INLINE_LENGTH);
      } else {
        std::memcpy(at, text.GetData(), text.GetSize());
      }
      at += text.GetSize();
    }
    return start + total;
  });
}

void UnpackStrings(const char*& in, std::span<string_t> strings) {
  std::vector<uint32_t> sizes(strings.size());
  UnpackIntegers<uint32_t>(in, sizes);
  const char* at = in;
  for (size_t i = 0; i < strings.size(); at += sizes[i++]) {
    if (sizes[i] > string_t::INLINE_LENGTH) {
      strings[i] = string_t(at, sizes[i]);
      continue;
    }
    // The size, then the bytes, then zeros: the constructor makes the same with a call to memcpy.
    __uint128_t bytes = 0;
    std::memcpy(&bytes, at, sizeof bytes);
    strings[i] = std::bit_cast<string_t>((bytes & ((__uint128_t{1} << (8 * sizes[i])) - 1)) << 32 | sizes[i]);
  }
  in = at;
}

}  // namespace varve::load
