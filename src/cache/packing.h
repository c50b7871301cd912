#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

// Packs each array of an entry by its kind, for the disk and for other workers.
namespace varve::cache {

inline constexpr uint8_t kDoubles = 128;

// The last bytes of an entry that is to be packed. A wrong list costs only room.
struct EntryArray {
  uint64_t end : 56 = 0;
  uint64_t word_bytes : 8 = 0;  // Of unsigned numbers. Otherwise 0, or kDoubles.
};
using EntryArrays = std::array<EntryArray, 6>;

// Appends `content` from `begin` up to `end`, which is at most 32 KB. It may take more room than they do.
void Pack(std::string_view content, size_t begin, size_t end, std::string& out);
// False if `packed` does not fill `content` exactly.
bool Unpack(std::string_view packed, std::span<char> content);

}  // namespace varve::cache
