#include "sql/aggregates/integer_set.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <cstring>

namespace varve::sql {
namespace {

constexpr size_t kFirstCapacity = 8;
constexpr uint64_t kFirstSearch = 64;
constexpr uint64_t kMaxSearchGap = 1 << 18;

size_t WordsOf(const IntegerSet::Space& space) { return (size_t{space.limit} + 63) / 64; }
size_t BitmapBytes(const IntegerSet::Space& space) { return WordsOf(space) * sizeof(uint64_t); }

}  // namespace

void IntegerSet::MakeBitmap(const Space& space) {
  bitmap_ = static_cast<uint64_t*>(std::memset(space.arena.AllocateAligned(BitmapBytes(space)), 0, BitmapBytes(space)));
  for (uint32_t i = 0; i < size_; ++i) SetBit(list_[i]);
}

void IntegerSet::MakeRoom(size_t more, const Space& space) {
  const auto grown = [&] { return std::max(kFirstCapacity, 2 * (size_ + more)); };
  if (grown() * sizeof(uint32_t) * 2 >= BitmapBytes(space)) return MakeBitmap(space);
  if (size_ >= std::max<uint64_t>(next_search_, kFirstSearch)) {
    const uint64_t before = size_;
    RemoveRepeats();
    const uint64_t later =
        size_ * 4 < before * 3 ? 0 : std::min(before * before / 4, std::max(kMaxSearchGap, 4 * before));
    next_search_ = static_cast<uint32_t>(later);
  }
  if (grown() <= capacity_) return;
  capacity_ = grown();
  auto* larger = reinterpret_cast<uint32_t*>(space.arena.AllocateAligned(capacity_ * sizeof(uint32_t)));
  std::copy_n(list_, size_, larger);
  list_ = larger;
}

void IntegerSet::RemoveRepeats() {
  if (size_ < 2) return;
  size_ <= kFirstCapacity ? std::sort(list_, list_ + size_) : hwy::VQSort(list_, size_, hwy::SortAscending());
  size_ = std::unique(list_, list_ + size_) - list_;
}

void IntegerSet::InsertAll(const IntegerSet& other, const Space& space) {
  if (other.bitmap_ == nullptr) {
    for (uint32_t i = 0; i < other.size_; ++i) Insert(other.list_[i], space);
    return;
  }
  if (bitmap_ == nullptr) MakeBitmap(space);
  for (size_t word = 0; word < WordsOf(space); ++word) bitmap_[word] |= other.bitmap_[word];
}

void IntegerSet::InsertPiece(std::string_view piece, const Space& space) {
  if (bitmap_ == nullptr && static_cast<PieceTag>(piece[0]) == PieceTag::kBitmap) MakeBitmap(space);
  const size_t count = bitmap_ == nullptr ? CountOffsets(piece) : 0;
  if (bitmap_ == nullptr && size_ + count > capacity_) MakeRoom(count, space);
  if (bitmap_ != nullptr) return AddToBitmap(piece, space.limit, bitmap_);
  ListOffsets(piece, space.limit, list_ + size_);
  size_ += count;
}

uint64_t IntegerSet::Count(const Space& space) {
  if (bitmap_ != nullptr) return CountBits({bitmap_, WordsOf(space)});
  RemoveRepeats();
  return size_;
}

std::string_view IntegerSet::Encode(const Space& space, SetWriter& writer) {
  if (bitmap_ != nullptr) return writer.OfBitmap({bitmap_, WordsOf(space)});
  RemoveRepeats();
  return writer.OfAscending({list_, size_});
}

}  // namespace varve::sql
