#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>

// Packs a short array of unsigned words so that vector instructions undo it far faster than a disk would read the bytes
// that it saves. Each word is stored as its distance from the least, or from the one before. All store their low bits,
// and only those that have high bits store them. The format is the same on every processor.
namespace varve::cache {

inline constexpr size_t kMostWordsBytes = 4096;

// `word_bytes` is 1, 2, 4 or 8, and divides the size of `words`, which is 1 to kMostWordsBytes.
void PackWords(std::string_view words, size_t word_bytes, std::string& out);
// False if `packed` does not fill `words` exactly.
bool UnpackWords(std::string_view packed, size_t word_bytes, std::span<char> words);

}  // namespace varve::cache
