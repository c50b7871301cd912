#include "base/memory/nursery.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <optional>

namespace varve::memory {
namespace {

constexpr int64_t kShareOfLimit = 64;
// Work that needs more is no short statement, and could leave many pages nearly empty.
constexpr size_t kMostPagesOfScope = 512;

}  // namespace

// A stack, so that the page which is likeliest to be in a cache goes first. Lock-free.
class ShortLived::FreePages {
 public:
  struct alignas(64) Page {
    // Not above zero while a thread still fills the page, so it comes to zero by a change only when all are freed.
    std::atomic<int32_t> objects = 0;
    std::atomic<uint32_t> below = 0;
  };

  std::optional<uint32_t> Pop() {
    for (Top top = top_.load(); top.place != 0;) {
      if (top_.compare_exchange_weak(top, {pages[top.place - 1].below, top.changes + 1})) return top.place - 1;
    }
    const size_t most = std::min<size_t>(kPages, totals.limit / kShareOfLimit / kPageBytes);
    for (uint32_t page = touched; page < most;) {
      if (!touched.compare_exchange_weak(page, page + 1)) continue;
      if (page == 0) madvise(pages_, sizeof pages_, MADV_HUGEPAGE);
      return page;
    }
    return std::nullopt;
  }

  void Push(uint32_t page) {
    Top top = top_.load();
    do {
      pages[page].below.store(top.place, std::memory_order_relaxed);
    } while (!top_.compare_exchange_weak(top, {page + 1, top.changes + 1}));
  }

  std::array<Page, kPages> pages;
  std::atomic<uint32_t> touched = 0;

 private:
  struct alignas(uint64_t) Top {
    uint32_t place;    // A page's number plus one, or 0 for none.
    uint32_t changes;  // Tells a stack from an earlier one with the same top.
  };

  std::atomic<Top> top_ = Top{0, 0};
};

alignas(ShortLived::kPageBytes) std::byte ShortLived::pages_[kPages][kPageBytes];
constinit ShortLived::FreePages ShortLived::free_pages_;

bool ShortLived::TakePage(Bears bears) {
  LeavePage();
  if (own_.pages_taken >= kMostPagesOfScope) return false;
  // Charging may allocate, and a failure holds for the rest of the scope.
  const size_t taken = std::exchange(own_.pages_taken, kMostPagesOfScope);
  if (!tally.Charge(kPageBytes, bears)) return false;
  const std::optional<uint32_t> page = free_pages_.Pop();
  if (!page) {
    tally.Credit(kPageBytes);
    return false;
  }
  own_.next = pages_[*page];
  own_.room = kPageBytes;
  own_.pages_taken = taken + 1;
  return true;
}

void ShortLived::LeavePage() {
  own_.room = 0;
  if (own_.objects > 0) Count(own_.next - 1, std::exchange(own_.objects, 0));
}

void ShortLived::Count(const void* in_page, int32_t objects) {
  const size_t page = (static_cast<const std::byte*>(in_page) - pages_[0]) / kPageBytes;
  if (free_pages_.pages[page].objects.fetch_add(objects) + objects != 0) return;
  free_pages_.Push(page);
  tally.Credit(kPageBytes);
}

size_t ShortLived::UsedBytes() {
  const auto& pages = free_pages_.pages;
  return kPageBytes * std::count_if(pages.begin(), pages.begin() + free_pages_.touched,
                                    [](const FreePages::Page& page) { return page.objects != 0; });
}

}  // namespace varve::memory
