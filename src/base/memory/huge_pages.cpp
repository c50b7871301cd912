#include "base/memory/huge_pages.h"

#include <link.h>
#include <mimalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <span>

namespace varve::memory {
namespace {

constexpr uintptr_t kHugePage = 2 << 20;
constexpr int kCollapse = 25;  // This is MADV_COLLAPSE, which older headers lack.

int CollapseSegments(dl_phdr_info* object, size_t /*size*/, void* /*data*/) {
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    const uintptr_t start = object->dlpi_addr + segment.p_vaddr;
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0 || start % kHugePage != 0) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    madvise(reinterpret_cast<void*>(start), segment.p_memsz / kHugePage * kHugePage, kCollapse);
  }
  return 1;  // The program comes first, and its libraries are too small.
}

}  // namespace

void PutProgramInHugePages() { dl_iterate_phdr(CollapseSegments, nullptr); }

// mimalloc fills its first arena from the front, so an early object shows where that begins.
void PutHeapInHugePages(size_t bytes) {
  char* const early = static_cast<char*>(mi_malloc(1));
  if (!early) return;
  char* const start = early + (kHugePage - reinterpret_cast<uintptr_t>(early) % kHugePage);
  madvise(start, std::min(bytes, mi_option_get_size(mi_option_arena_reserve) / 2) / kHugePage * kHugePage,
          MADV_HUGEPAGE);
  mi_free(early);
}

}  // namespace varve::memory
