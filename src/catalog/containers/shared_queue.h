#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <ranges>
#include <utility>
#include <vector>

namespace varve::catalog {

// A first-in, first-out sequence whose copies share all full chunks, so that copying a long one is cheap.
template <typename T>
class SharedQueue {
 public:
  size_t size() const { return chunks_.size() * kChunk + tail_.size() - popped_; }
  bool empty() const { return size() == 0; }
  const T& front() const { return (*this)[0]; }
  const T& back() const { return (*this)[size() - 1]; }

  const T& operator[](size_t index) const {
    const size_t chunk = (index + popped_) / kChunk;
    return (chunk < chunks_.size() ? *chunks_[chunk] : tail_)[(index + popped_) % kChunk];
  }

  auto items() const {
    return std::views::iota(size_t{0}, size()) |
           std::views::transform([this](size_t index) -> const T& { return (*this)[index]; });
  }

  // How many items at the front satisfy `leads`, which must be true up to some item and false from there on.
  template <typename Leads>
  size_t CountLeading(Leads leads) const {
    const auto all = items();
    return std::ranges::partition_point(all, leads) - all.begin();
  }

  void Push(T item) {
    tail_.push_back(std::move(item));
    if (tail_.size() == kChunk) chunks_.push_back(std::make_shared<const std::vector<T>>(std::exchange(tail_, {})));
  }

  void Pop(size_t count) {
    popped_ += count;
    chunks_.erase(chunks_.begin(), chunks_.begin() + popped_ / kChunk);
    popped_ %= kChunk;
  }

 private:
  static constexpr size_t kChunk = 256;

  std::vector<std::shared_ptr<const std::vector<T>>> chunks_;
  std::vector<T> tail_;
  size_t popped_ = 0;  // From the first chunk, or from the tail if there is none.
};

}  // namespace varve::catalog
