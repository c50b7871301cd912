// Planning a query makes thousands of small objects, in DuckDB's library too, which uses the program's operator new.
// Those come from mimalloc. Buffers do not: it keeps freed ones for each thread, at several times a worker's budget.
#include <mimalloc.h>

#include <cstdlib>
#include <new>

namespace {

constexpr size_t kLargestSmallObject = 8 << 10;

}  // namespace

// The library's array, sized and non-throwing forms call these two.
void* operator new(size_t size) {
  void* block = size <= kLargestSmallObject ? mi_malloc(size) : std::malloc(size);
  if (!block) throw std::bad_alloc();
  return block;
}

void operator delete(void* block) noexcept { mi_is_in_heap_region(block) ? mi_free(block) : std::free(block); }
void operator delete(void* block, size_t /*size*/) noexcept { operator delete(block); }
