#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <utility>

namespace varve::memory {

// The small blocks that one thread freed last, which are still in its processor's cache. mimalloc would first hand out
// all the other free blocks of their pages, at a miss each. See journal/allocator.md.
class RecentBlocks {
 public:
  static constexpr size_t kLargest = 1024;

  // As mimalloc rounds a request of up to kLargest. If it did otherwise, fewer blocks would be found.
  static constexpr size_t Rounded(size_t size) {
    if (size <= kWord) return kWord;
    const size_t step = std::max(2 * kWord, std::bit_floor(size - 1) / 4);
    return (size + step - 1) & ~(step - 1);
  }

  // It keeps nothing before this.
  void Open() { room_ = kBytesOfEachSize; }

  // False if the caller must free it.
  bool Keep(void* block, size_t bytes) {
    if (bytes > kLargest || bytes % kWord != 0 || bytes == 0 || held_[bytes / kWord] + bytes > room_) return false;
    held_[bytes / kWord] += bytes;
    *static_cast<void**>(block) = std::exchange(newest_[bytes / kWord], block);
    return true;
  }

  // Null if it has none of that Rounded size.
  void* Take(size_t bytes) {
    void*& newest = newest_[bytes / kWord];
    if (!newest) return nullptr;
    held_[bytes / kWord] -= bytes;
    return std::exchange(newest, *static_cast<void**>(newest));
  }

  // Calls `release(block, bytes)` for each, and keeps no more.
  void Close(const auto& release) {
    room_ = 0;
    for (size_t bytes = kWord; bytes <= kLargest; bytes += kWord) {
      while (void* block = Take(bytes)) release(block, bytes);
    }
  }

 private:
  static constexpr size_t kWord = sizeof(void*);
  static constexpr size_t kBytesOfEachSize = 2048;

  size_t room_ = 0;
  std::array<uint16_t, kLargest / kWord + 1> held_{};
  std::array<void*, kLargest / kWord + 1> newest_{};  // Each block begins with the address of the next.
};

}  // namespace varve::memory
