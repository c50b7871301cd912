#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>

#include "base/memory/extents.h"

namespace varve::memory {

// Blocks of whole pages, from one range of addresses. Freed ones are kept for any thread and any size, so that using
// them again costs no page faults, until Release gives them to the system. Thread-safe. See journal/allocator.md.
class BufferPool {
 public:
  static constexpr size_t kPage = 4096;

  struct Label {
    uint32_t pages;
    uint32_t owner;
  };

  struct Buffer {
    void* start = nullptr;  // Null if the system has no more.
    bool is_fresh = false;  // All zeros, and not resident yet.
  };

  // The process's, which is never destroyed.
  static BufferPool& Get() {
    static BufferPool* const kPool = new (mi_malloc_aligned(sizeof(BufferPool), alignof(BufferPool))) BufferPool;
    return *kPool;
  }

  static bool Holds(const void* block) {
    return reinterpret_cast<uintptr_t>(block) - reinterpret_cast<uintptr_t>(base_.load(std::memory_order_relaxed)) <
           capacity_.load(std::memory_order_relaxed);
  }

  // What a request for `bytes` takes.
  static size_t Rounded(size_t bytes);

  Buffer Allocate(size_t rounded_bytes, uint32_t owner);
  void Free(void* buffer);
  Label& LabelOf(const void* buffer) { return labels_[PageOf(buffer)]; }

  // Freed, and still resident. Without what waits on the shelves.
  size_t idle_bytes() const { return idle_pages_.load(std::memory_order_relaxed) * kPage; }
  // Each processor keeps up to this much for itself, and reaches it without meeting the others.
  void SetShelfBytes(size_t bytes) { shelf_pages_ = bytes / kPage; }
  void ClearShelves();
  void Release(size_t bytes);
  // Handed out or idle, and never written, so not resident. It asks the system about every page.
  size_t CountUntouchedBytes();
  struct Demand {
    size_t taken_bytes = 0;     // Past the shelves.
    size_t unneeded_bytes = 0;  // The least that was idle at any time.
  };
  // Since the last call.
  Demand TakeDemand();

 private:
  static constexpr size_t kMostShelvedPages = 256;

  struct alignas(64) Shelf {
    std::mutex mutex;
    size_t pages = 0;
    std::array<void*, kMostShelvedPages + 1> by_pages{};  // Each buffer begins with the address of the next.
  };

  BufferPool();
  static size_t PageOf(const void* buffer) { return (static_cast<const char*>(buffer) - base_.load()) / kPage; }
  static char* StartOf(Extent extent) { return base_.load() + extent.first * kPage; }
  Shelf& NearestShelf();
  Buffer TakeUnshelved(size_t pages);
  bool Grow(size_t pages);
  void NoteIdle();

  static inline std::atomic<char*> base_ = nullptr;
  static inline std::atomic<size_t> capacity_ = 0;
  Label* labels_ = nullptr;  // For each page; those of buffers' first pages are set.
  std::atomic<size_t> shelf_pages_ = kMostShelvedPages;
  std::array<Shelf, 64> shelves_;

  std::mutex mutex_;  // Never held while pages are touched or released.
  Extents idle_;
  Extents fresh_;
  size_t usable_pages_ = 0;
  size_t least_idle_pages_ = 0;
  size_t taken_pages_ = 0;
  std::atomic<size_t> idle_pages_ = 0;
};

}  // namespace varve::memory
