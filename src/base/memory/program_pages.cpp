#include "base/memory/program_pages.h"

#include <link.h>
#include <sys/mman.h>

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

}  // namespace varve::memory
