#include "sql/split/integer_set.h"

#include <duckdb/common/exception.hpp>

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <cstring>
#include <vector>

namespace varve::sql {
namespace {

constexpr uint32_t kFirstSlots = 4;
// Setting a bit is so much faster than probing that the bitmap may be this many times larger than the table.
constexpr uint64_t kBitmapSlack = 8;
constexpr size_t kMaxVarintBytes = 5;
constexpr uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;

template <typename T>
T* AllocateZeros(duckdb::ArenaAllocator& arena, size_t count) {
  return static_cast<T*>(std::memset(arena.AllocateAligned(count * sizeof(T)), 0, count * sizeof(T)));
}

}  // namespace

void IntegerSet::InsertSparse(uint32_t value, const Space& space) {
  if (used_slots_ * 2 >= capacity_) {
    Grow(space);
    Insert(value, space);
    return;
  }
  const uint32_t mask = capacity_ - 1;
  uint32_t slot = static_cast<uint32_t>(value * kFibonacciMultiplier >> 32) & mask;
  while (slots_[slot] != 0 && slots_[slot] != value + 1) slot = (slot + 1) & mask;
  used_slots_ += slots_[slot] == 0;
  slots_[slot] = value + 1;
}

void IntegerSet::Grow(const Space& space) {
  const uint32_t slots = std::max(kFirstSlots, capacity_ * 2);
  const uint32_t words = space.limit / kWordBits + 1;
  IntegerSet larger;
  if (words * sizeof(uint64_t) <= kBitmapSlack * slots * sizeof(uint32_t)) {
    larger.bitmap_ = AllocateZeros<uint64_t>(space.arena, words);
    larger.capacity_ = words;
  } else {
    larger.slots_ = AllocateZeros<uint32_t>(space.arena, slots);
    larger.capacity_ = slots;
  }
  ForEach([&](uint32_t value) { larger.Insert(value, space); });
  *this = larger;
}

uint64_t IntegerSet::Count() const {
  if (!bitmap_) return used_slots_;
  uint64_t count = 0;
  for (uint32_t word = 0; word < capacity_; ++word) count += std::popcount(bitmap_[word]);
  return count;
}

std::string IntegerSet::Encode() const {
  std::string bytes;
  bytes.resize_and_overwrite(Count() * kMaxVarintBytes, [&](char* begin, size_t) {
    auto* out = reinterpret_cast<uint8_t*>(begin);
    uint32_t previous = 0;
    const auto write = [&](uint32_t value) {
      out = google::protobuf::io::CodedOutputStream::WriteVarint32ToArray(value - std::exchange(previous, value), out);
    };
    if (bitmap_) {
      ForEach(write);
    } else {
      std::vector<uint32_t> values;
      values.reserve(used_slots_);
      ForEach([&](uint32_t value) { values.push_back(value); });
      std::ranges::sort(values);
      std::ranges::for_each(values, write);
    }
    return reinterpret_cast<char*>(out) - begin;
  });
  return bytes;
}

void IntegerSet::InsertEncoded(std::string_view bytes, const Space& space) {
  google::protobuf::io::CodedInputStream in(reinterpret_cast<const uint8_t*>(bytes.data()),
                                            static_cast<int>(bytes.size()));
  uint64_t value = 0;
  for (uint32_t gap = 0; in.ReadVarint32(&gap);) {
    value += gap;
    if (value >= space.limit) throw duckdb::SerializationException("a set of distinct values is damaged");
    Insert(static_cast<uint32_t>(value), space);
  }
}

}  // namespace varve::sql
