#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <string_view>
#include <vector>

namespace varve::coordinator {

// The texts that have come by, as far as a megabyte can tell: it forgets some. Thread-safe.
class SeenTexts {
 public:
  void Add(std::string_view text) {
    const size_t hash = HashOf(text);
    marks_[hash % kPlaces].store(MarkOf(hash), std::memory_order_relaxed);
  }
  bool Contains(std::string_view text) const {
    const size_t hash = HashOf(text);
    return marks_[hash % kPlaces].load(std::memory_order_relaxed) == MarkOf(hash);
  }

 private:
  static constexpr size_t kPlaces = 1 << 18;
  // A message has what its statement has, and perhaps a semicolon or spaces.
  static size_t HashOf(std::string_view text) {
    constexpr std::string_view kAround = "; \t\r\n";
    text.remove_prefix(std::min(text.find_first_not_of(kAround), text.size()));
    return std::hash<std::string_view>()(text.substr(0, text.find_last_not_of(kAround) + 1));
  }
  static uint32_t MarkOf(size_t hash) { return static_cast<uint32_t>(hash / kPlaces) | 1; }

  std::vector<std::atomic<uint32_t>> marks_ = std::vector<std::atomic<uint32_t>>(kPlaces);
};

}  // namespace varve::coordinator
