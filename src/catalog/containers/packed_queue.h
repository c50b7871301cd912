#pragma once

#include <algorithm>
#include <cstring>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "catalog/blobs.h"
#include "catalog/checkpoint.pb.h"

namespace varve::catalog {

// A first-in, first-out sequence of messages that are seldom read. It keeps them serialised, in a quarter of the
// memory, and its copies share all full chunks.
template <typename Message>
class PackedQueue {
 public:
  PackedQueue() = default;
  PackedQueue(const pb::SavedQueue& saved, const Blobs& blobs)
      : tail_(saved.tail().begin(), saved.tail().end()), popped_(saved.popped()) {
    for (const uint32_t chunk : saved.chunks()) bytes_ += chunks_.emplace_back(blobs.at(chunk))->size();
  }

  void Save(pb::SavedQueue& saved, BlobNumbers& blobs) const {
    for (const Blob& chunk : chunks_) saved.add_chunks(blobs.Of(chunk));
    saved.mutable_tail()->Assign(tail_.begin(), tail_.end());
    saved.set_popped(popped_);
  }

  size_t size() const { return chunks_.size() * kChunk + tail_.size() - popped_; }
  // Of its full chunks.
  size_t bytes() const { return bytes_; }

  Message operator[](size_t index) const {
    const size_t chunk = (index + popped_) / kChunk;
    const size_t place = (index + popped_) % kChunk;
    Message item;
    VARVE_CHECK(item.ParseFromString(chunk < chunks_.size() ? ItemOf(*chunks_[chunk], place) : tail_[place]));
    return item;
  }

  auto items() const {
    return std::views::iota(size_t{0}, size()) | std::views::transform([this](size_t index) { return (*this)[index]; });
  }

  // How many items at the front satisfy `leads`, which must be true up to some item and false from there on.
  template <typename Leads>
  size_t CountLeading(Leads leads) const {
    const auto all = items();
    return std::ranges::partition_point(all, leads) - all.begin();
  }

  void Push(const Message& item) {
    tail_.push_back(item.SerializeAsString());
    if (tail_.size() < kChunk) return;
    bytes_ += chunks_.emplace_back(Packed(tail_))->size();
    tail_.clear();
  }

  // Call it after each Push, and it changes every item once, when over `newer_bytes` have come after its chunk.
  template <typename Change>
  void ChangeOnceBehind(size_t newer_bytes, Change change) {
    if (!tail_.empty() || bytes_ <= newer_bytes) return;
    const size_t last = chunks_.back()->size();
    size_t after = 0;
    for (Blob& chunk : chunks_ | std::views::reverse) {
      if (after > newer_bytes + last) return;
      if (std::exchange(after, after + chunk->size()) <= newer_bytes) continue;
      std::vector<std::string> changed;
      for (size_t place = 0; place < kChunk; ++place) {
        Message item;
        VARVE_CHECK(item.ParseFromString(ItemOf(*chunk, place)));
        change(item);
        changed.push_back(item.SerializeAsString());
      }
      bytes_ -= chunk->size();
      bytes_ += (chunk = Packed(changed))->size();
    }
  }

  void Pop(size_t count) {
    popped_ += count;
    for (const Blob& chunk : chunks_ | std::views::take(popped_ / kChunk)) bytes_ -= chunk->size();
    chunks_.erase(chunks_.begin(), chunks_.begin() + popped_ / kChunk);
    popped_ %= kChunk;
  }

 private:
  static constexpr size_t kChunk = 256;
  // A chunk begins with where each item does, and where the last one ends.
  using Offsets = std::array<uint32_t, kChunk + 1>;

  static Blob Packed(const std::vector<std::string>& items) {
    std::string chunk(sizeof(Offsets), '\0');
    Offsets offsets{sizeof(Offsets)};
    for (size_t i = 0; i < kChunk; ++i) offsets[i + 1] = chunk.append(items[i]).size();
    std::memcpy(chunk.data(), offsets.data(), sizeof offsets);
    return MakeBlob(chunk);
  }

  static std::string_view ItemOf(std::string_view chunk, size_t place) {
    std::array<uint32_t, 2> ends{};
    std::memcpy(ends.data(), chunk.data() + place * sizeof(uint32_t), sizeof ends);
    return chunk.substr(ends[0], ends[1] - ends[0]);
  }

  Blobs chunks_;
  size_t bytes_ = 0;
  std::vector<std::string> tail_;
  size_t popped_ = 0;  // From the first chunk, or from the tail if there is none.
};

}  // namespace varve::catalog
