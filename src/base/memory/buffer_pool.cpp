#include "base/memory/buffer_pool.h"

#include <sched.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <utility>

namespace varve::memory {
namespace {

constexpr size_t kMostAddresses = size_t{4} << 40;
// The labels of one step fill whole pages.
constexpr size_t kGrowthPages = 2048;
// The system holds a lock of the whole process while it frees them.
constexpr size_t kMostPagesReleasedAtOnce = 4096;
constexpr size_t kMostPagesOfVector = 8;

size_t RoundUp(size_t amount, size_t step) { return (amount + step - 1) / step * step; }
void*& NextOf(void* buffer) { return *static_cast<void**>(buffer); }

}  // namespace

BufferPool::BufferPool() {
  // Addresses cost nothing until they are made writable, but `ulimit -v` may allow fewer.
  constexpr size_t kStep = kGrowthPages * kPage;
  for (size_t bytes = kMostAddresses; bytes >= kStep; bytes /= 2) {
    const size_t label_bytes = bytes / kPage * sizeof(Label);
    void* range =
        mmap(nullptr, label_bytes + kStep + bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (range == MAP_FAILED) continue;
    const auto address = reinterpret_cast<uintptr_t>(range);
    labels_ = static_cast<Label*>(range);
    base_ = static_cast<char*>(range) + (RoundUp(address + label_bytes, kStep) - address);
    capacity_ = bytes;
    madvise(base_, bytes, MADV_HUGEPAGE);
    return;
  }
}

size_t BufferPool::Rounded(size_t bytes) {
  if (bytes > kMostAddresses) return 2 * kMostAddresses;
  // Eight sizes for each doubling, so that shelved buffers soon fit again.
  const size_t step = bytes > kMostShelvedPages * kPage ? kPage : std::max(kPage, std::bit_floor(bytes) / 8);
  return (bytes + step - 1) & ~(step - 1);
}

BufferPool::Shelf& BufferPool::NearestShelf() {
  return shelves_[static_cast<size_t>(sched_getcpu()) % shelves_.size()];
}

BufferPool::Buffer BufferPool::Allocate(size_t rounded_bytes, uint32_t owner) {
  const size_t pages = rounded_bytes / kPage;
  Buffer buffer;
  if (pages <= kMostShelvedPages) {
    Shelf& shelf = NearestShelf();
    const std::lock_guard lock(shelf.mutex);
    buffer.start = shelf.by_pages[pages];
    if (buffer.start) {
      shelf.by_pages[pages] = NextOf(buffer.start);
      shelf.pages -= pages;
    }
  }
  if (!buffer.start) buffer = TakeUnshelved(pages);
  if (buffer.start) LabelOf(buffer.start) = {static_cast<uint32_t>(pages), owner};
  return buffer;
}

BufferPool::Buffer BufferPool::TakeUnshelved(size_t pages) {
  const std::lock_guard lock(mutex_);
  taken_pages_ += pages;
  if (const auto used = idle_.Take(pages)) {
    NoteIdle();
    return {StartOf(*used), false};
  }
  auto fresh = fresh_.Take(pages);
  if (!fresh && Grow(RoundUp(pages, kGrowthPages))) fresh = fresh_.Take(pages);
  return fresh ? Buffer{StartOf(*fresh), true} : Buffer{};
}

bool BufferPool::Grow(size_t pages) {
  const Extent more{usable_pages_, pages};
  if ((usable_pages_ + pages) * kPage > capacity_ ||
      mprotect(labels_ + usable_pages_, pages * sizeof(Label), PROT_READ | PROT_WRITE) != 0 ||
      mprotect(StartOf(more), pages * kPage, PROT_READ | PROT_WRITE) != 0) {
    return false;
  }
  usable_pages_ += pages;
  fresh_.Add(more);
  return true;
}

void BufferPool::Free(void* buffer) {
  const size_t pages = LabelOf(buffer).pages;
  if (pages <= kMostShelvedPages) {
    Shelf& shelf = NearestShelf();
    const std::lock_guard lock(shelf.mutex);
    // What caches evict has sizes that are seldom asked for again, and must leave room for the vectors of queries.
    const size_t room = shelf_pages_.load(std::memory_order_relaxed) / (pages > kMostPagesOfVector ? 2 : 1);
    if (shelf.pages + pages <= room) {
      NextOf(buffer) = std::exchange(shelf.by_pages[pages], buffer);
      shelf.pages += pages;
      return;
    }
  }
  const std::lock_guard lock(mutex_);
  idle_.Add({PageOf(buffer), pages});
  NoteIdle();
}

void BufferPool::ClearShelves() {
  for (Shelf& shelf : shelves_) {
    const std::lock_guard shelf_lock(shelf.mutex);
    if (std::exchange(shelf.pages, 0) == 0) continue;
    const std::lock_guard lock(mutex_);
    for (void*& buffer : shelf.by_pages) {
      for (; buffer; buffer = NextOf(buffer)) idle_.Add({PageOf(buffer), LabelOf(buffer).pages});
    }
    NoteIdle();
  }
}

void BufferPool::Release(size_t bytes) {
  std::unique_lock lock(mutex_);
  for (size_t left = std::min(bytes / kPage, idle_.pages()); left > 0;) {
    const auto extent = idle_.TakeUpTo(std::min(left, kMostPagesReleasedAtOnce));
    if (!extent) return;
    lock.unlock();
    const bool released = madvise(StartOf(*extent), extent->pages * kPage, MADV_DONTNEED) == 0;
    lock.lock();
    (released ? fresh_ : idle_).Add(*extent);
    NoteIdle();
    left -= extent->pages;
  }
}

size_t BufferPool::CountUntouchedBytes() {
  const auto taken_pages = [this] {
    const std::lock_guard lock(mutex_);
    return std::pair(usable_pages_ - fresh_.pages(), usable_pages_);
  };
  const auto [taken, usable] = taken_pages();
  size_t resident = 0;
  std::array<unsigned char, kGrowthPages> flags{};
  for (size_t first = 0; first < usable; first += flags.size()) {
    if (mincore(StartOf({first, 0}), flags.size() * kPage, flags.data()) != 0) return 0;
    resident += std::ranges::count_if(flags, [](unsigned char flag) { return (flag & 1) != 0; });
  }
  return (std::max(std::min(taken, taken_pages().first), resident) - resident) * kPage;
}

BufferPool::Demand BufferPool::TakeDemand() {
  const std::lock_guard lock(mutex_);
  return {std::exchange(taken_pages_, 0) * kPage, std::exchange(least_idle_pages_, idle_.pages()) * kPage};
}

void BufferPool::NoteIdle() {
  idle_pages_.store(idle_.pages(), std::memory_order_relaxed);
  least_idle_pages_ = std::min(least_idle_pages_, idle_.pages());
}

}  // namespace varve::memory
