// The program's malloc and operator new, which its libraries use too. Small objects come from mimalloc. Buffers do not:
// it keeps freed ones for each thread, at several times a worker's budget. See journal/allocator.md.
#include <malloc.h>
#include <mimalloc.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <new>

#include "base/memory/buffer_pool.h"
#include "base/memory/nursery.h"
#include "base/memory/recent_blocks.h"
#include "base/memory/tally.h"

namespace {

using varve::memory::Bears;
using varve::memory::BufferPool;
using varve::memory::RecentBlocks;
using varve::memory::ShortLived;
using varve::memory::tally;
using varve::memory::totals;

constexpr size_t kLargestSmallObject = 8 << 10;
constexpr size_t kPlainAlignment = alignof(std::max_align_t);

struct Request {
  size_t size = 0;
  size_t alignment = kPlainAlignment;
  Bears bears = Bears::kNothing;
  bool zeroed = false;
};

constinit thread_local RecentBlocks recent;
// A thread that hardly allocates keeps no blocks.
constinit thread_local int64_t objects_before_keeping = 10'000;

[[gnu::noinline]] void KeepRecentBlocks() {
  struct UntilThreadEnds {
    UntilThreadEnds() { recent.Open(); }
    UntilThreadEnds(const UntilThreadEnds&) = delete;
    ~UntilThreadEnds() {
      recent.Close([](void* block, size_t bytes) {
        tally.Charge(bytes, Bears::kNothing);  // It was credited when it was kept.
        free(block);
      });
    }
  };
  thread_local const UntilThreadEnds kOpen;
}

[[gnu::noinline]] void* AllocateBuffer(Request request) {
  const size_t bytes = BufferPool::Rounded(request.size);
  if (!tally.Charge(bytes, request.bears)) return nullptr;
  BufferPool& pool = BufferPool::Get();
  const BufferPool::Buffer buffer = pool.Allocate(bytes, tally.owner());
  if (!buffer.start) {
    tally.Credit(bytes);
  } else if (buffer.is_fresh) {
    if (totals.used() + static_cast<int64_t>(pool.idle_bytes()) > totals.comfortable()) pool.Release(2 * bytes);
  } else if (request.zeroed) {
    std::memset(buffer.start, 0, request.size);
  }
  return buffer.start;
}

[[gnu::always_inline]] inline void* Allocate(Request request) {
  if (request.size > kLargestSmallObject && request.alignment <= BufferPool::kPage) return AllocateBuffer(request);
  // C code may ask for a block's size, which the nursery does not know.
  if (request.bears != Bears::kNothing && request.alignment <= kPlainAlignment) {
    if (void* block = ShortLived::Allocate(request.size, request.bears)) return block;
  }
  const bool is_plain = request.alignment <= kPlainAlignment;
  size_t bytes = RecentBlocks::Rounded(request.size);
  void* block = is_plain && request.size <= RecentBlocks::kLargest ? recent.Take(bytes) : nullptr;
  if (!block) {
    if (--objects_before_keeping == 0) KeepRecentBlocks();
    // A sized delete files a block under its rounded size, so it must have that, however mimalloc rounds.
    const size_t size = request.size <= RecentBlocks::kLargest ? bytes : request.size;
    block = is_plain ? mi_umalloc(size, &bytes) : mi_umalloc_aligned(request.size, request.alignment, &bytes);
    if (!block) return nullptr;
  }
  if (!tally.Charge(bytes, request.bears)) [[unlikely]] {
    mi_free(block);
    return nullptr;
  }
  return request.zeroed ? std::memset(block, 0, request.size) : block;
}

[[gnu::noinline]] void FreeBuffer(void* block) {
  BufferPool& pool = BufferPool::Get();
  const BufferPool::Label label = pool.LabelOf(block);
  pool.Free(block);
  tally.Credit(label.pages * BufferPool::kPage, label.owner);
}

[[gnu::always_inline]] inline void Free(void* block) {
  if (!block) return;
  if (ShortLived::Holds(block)) return ShortLived::Free(block);
  if (BufferPool::Holds(block)) return FreeBuffer(block);
  size_t bytes = mi_usable_size(block);
  if (!recent.Keep(block, bytes)) mi_ufree(block, &bytes);
  tally.Credit(bytes);
}

// With the size at hand, a block that is kept needs none of mimalloc's tables, which are seldom in the cache.
[[gnu::always_inline]] inline void Free(void* block, size_t size) {
  if (!block) return;
  if (ShortLived::Holds(block)) return ShortLived::Free(block);
  if (size > RecentBlocks::kLargest || BufferPool::Holds(block)) return Free(block);
  size_t bytes = RecentBlocks::Rounded(size);
  if (!recent.Keep(block, bytes)) mi_ufree(block, &bytes);
  tally.Credit(bytes);
}

void* OrErrno(void* block) {
  if (!block) errno = ENOMEM;
  return block;
}

Bears OfNew(size_t size) { return size > kLargestSmallObject ? Bears::kRefusal : Bears::kWait; }

void* OrThrow(void* block) {
  if (!block) throw std::bad_alloc();
  return block;
}

}  // namespace

// The library's array and non-throwing forms call these.
void* operator new(size_t size) { return OrThrow(Allocate({.size = size, .bears = OfNew(size)})); }
void* operator new(size_t size, std::align_val_t alignment) {
  return OrThrow(Allocate({.size = size, .alignment = static_cast<size_t>(alignment), .bears = OfNew(size)}));
}
void operator delete(void* block) noexcept { Free(block); }
void operator delete(void* block, size_t size) noexcept { Free(block, size); }

// NOLINTBEGIN(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
extern "C" {

// See duckdb/own_new.cpp.
void* duckdb_operator_new(size_t size) { return OrThrow(Allocate({.size = size, .bears = Bears::kRefusal})); }

void* malloc(size_t size) noexcept { return OrErrno(Allocate({.size = size})); }
void free(void* block) noexcept { Free(block); }

void* calloc(size_t count, size_t each) noexcept {
  size_t size = 0;
  return OrErrno(__builtin_mul_overflow(count, each, &size) ? nullptr : Allocate({.size = size, .zeroed = true}));
}

size_t malloc_usable_size(void* block) noexcept {
  return BufferPool::Holds(block) ? BufferPool::Get().LabelOf(block).pages * BufferPool::kPage : mi_usable_size(block);
}

void* realloc(void* block, size_t size) noexcept {
  if (!block) return malloc(size);
  const size_t room = malloc_usable_size(block);
  if (size <= room && size >= room / 2) return block;
  void* moved = malloc(size);
  if (!moved) return nullptr;
  std::memcpy(moved, block, std::min(size, room));
  Free(block);
  return moved;
}

void* memalign(size_t alignment, size_t size) noexcept {
  return OrErrno(Allocate({.size = std::max(size, alignment), .alignment = std::bit_ceil(alignment)}));
}

void* aligned_alloc(size_t alignment, size_t size) noexcept { return memalign(alignment, size); }
void* valloc(size_t size) noexcept { return memalign(BufferPool::kPage, size); }
void* pvalloc(size_t size) noexcept { return valloc(BufferPool::Rounded(size)); }

int posix_memalign(void** block, size_t alignment, size_t size) noexcept {
  if (!std::has_single_bit(alignment) || alignment < sizeof(void*)) return EINVAL;
  *block = memalign(alignment, size);
  return *block ? 0 : ENOMEM;
}
}
// NOLINTEND(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
