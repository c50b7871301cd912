#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/memory/tally.h"

namespace varve::memory {

// While it lives, this thread's small objects come from the nursery, unless they are made for nobody. The nursery lays
// them one after another in pages, so that making and walking a tree of them misses the cache far less. See
// journal/cost-of-a-query.md.
//
// Any thread may free such an object at any time. But it holds its whole page until then, and a nursery without free
// pages leaves everything to the ordinary allocator. So what outlives a statement should be made for nobody.
class ShortLived {
 public:
  ShortLived() { ++own_.scopes; }
  ShortLived(const ShortLived&) = delete;
  ~ShortLived() {
    if (--own_.scopes > 0) return;
    LeavePage();
    own_.pages_taken = 0;
  }

  // Suspends this thread's scopes. Use it around DuckDB's buffer manager, whose queue for eviction keeps the handles of
  // tens of thousands of freed blocks.
  class Pause {
   public:
    Pause() = default;
    Pause(const Pause&) = delete;
    ~Pause() { own_.scopes = scopes_; }

   private:
    const int32_t scopes_ = std::exchange(own_.scopes, 0);
  };

  // The rest is for the allocator.

  static constexpr size_t kPageBytes = 4096;

  // Null if the object must come from elsewhere.
  static void* Allocate(size_t size, Bears bears) {
    if (own_.scopes == 0 || size - 1 >= kLargestObject || tally.owner() == kNobody) return nullptr;
    const size_t bytes = (size + kAlignment - 1) / kAlignment * kAlignment;
    if (own_.room < bytes && !TakePage(bears)) return nullptr;
    own_.room -= bytes;
    ++own_.objects;
    __builtin_prefetch(own_.next + kPrefetchBytes, 1);
    return std::exchange(own_.next, own_.next + bytes);
  }
  static bool Holds(const void* block) {
    return reinterpret_cast<uintptr_t>(block) - reinterpret_cast<uintptr_t>(pages_) < sizeof pages_;
  }
  static void Free(void* block) { Count(block, -1); }

  // Of the pages that have objects.
  static size_t UsedBytes();

 private:
  static constexpr size_t kPages = 16384;
  static constexpr size_t kLargestObject = 1024;
  static constexpr size_t kAlignment = alignof(std::max_align_t);
  static constexpr size_t kPrefetchBytes = 256;

  struct OfThread {
    std::byte* next;
    size_t room;
    int32_t objects;  // Made in this page. It is told of them only when the thread leaves it.
    int32_t scopes;
    size_t pages_taken;
  };
  class FreePages;

  static bool TakePage(Bears bears);
  static void LeavePage();
  static void Count(const void* in_page, int32_t objects);

  static inline constinit thread_local OfThread own_{};
  alignas(kPageBytes) static std::byte pages_[kPages][kPageBytes];
  static FreePages free_pages_;
};

}  // namespace varve::memory
