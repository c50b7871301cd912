#pragma once

#include <duckdb/storage/arena_allocator.hpp>

#include <bit>
#include <cstdint>
#include <string>
#include <string_view>

namespace varve::sql {

// A set of integers below `limit`: a hash table while it is sparse, then a bitmap. It is an aggregate's state, so it
// starts as zeros, is moved as bytes, and takes its memory from an arena.
class IntegerSet {
 public:
  struct Space {
    uint32_t limit = 0;
    duckdb::ArenaAllocator& arena;
  };

  // `value` must be below the limit.
  void Insert(uint32_t value, const Space& space) {
    if (bitmap_) {
      bitmap_[value / kWordBits] |= uint64_t{1} << (value % kWordBits);
    } else {
      InsertSparse(value, space);
    }
  }

  // In ascending order for a bitmap, and in any order before.
  template <typename Visit>
  void ForEach(const Visit& visit) const {
    if (!bitmap_) {
      for (uint32_t slot = 0; slot < capacity_; ++slot) {
        if (slots_[slot] != 0) visit(slots_[slot] - 1);
      }
      return;
    }
    for (uint32_t word = 0; word < capacity_; ++word) {
      for (uint64_t bits = bitmap_[word]; bits != 0; bits &= bits - 1) visit(word * kWordBits + std::countr_zero(bits));
    }
  }

  uint64_t Count() const;
  // The gaps between the sorted values, as varints.
  std::string Encode() const;
  void InsertEncoded(std::string_view bytes, const Space& space);

 private:
  static constexpr uint32_t kWordBits = 64;

  void InsertSparse(uint32_t value, const Space& space);
  void Grow(const Space& space);

  uint64_t* bitmap_ = nullptr;
  uint32_t* slots_ = nullptr;  // Each holds a value plus one, or 0.
  uint32_t capacity_ = 0;      // In words or in slots.
  uint32_t used_slots_ = 0;
};

}  // namespace varve::sql
