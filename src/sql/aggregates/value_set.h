#pragma once

#include <duckdb/storage/arena_allocator.hpp>

#include <cstdint>
#include <string_view>

#include "base/hash.h"
#include "sql/wire/set_encoding.h"

namespace varve::sql {

// A hash set of 64-bit integers or of byte strings. It is an aggregate's state, so it starts as zeros, is moved as
// bytes, and takes its memory from an arena.
template <typename Value>
class ValueSet {
 public:
  // For an integer, no other has the same.
  static uint64_t HashOf(Value value) {
    if constexpr (kHoldsBytes) {
      return HashBytes(value);
    } else {
      return MixBits(value);
    }
  }

  // Adds `value` to a set that is being written, just as Encode would.
  static void Write(Value value, SetWriter& writer) {
    if constexpr (kHoldsBytes) {
      writer.AddBytes(value, HashOf(value));
    } else {
      writer.AddHash(HashOf(value));
    }
  }

  void Prefetch(uint64_t hash) const { __builtin_prefetch(slots_ + (hash >> 32 >> (32 - bits_))); }
  void Insert(Value value, uint64_t hash, duckdb::ArenaAllocator& arena);
  void InsertAll(const ValueSet& other, duckdb::ArenaAllocator& arena);

  std::string_view Encode(SetWriter& writer) const;

 private:
  static constexpr bool kHoldsBytes = std::is_same_v<Value, std::string_view>;

  struct Nothing {};
  // Empty while it is all zeros. An integer is known by its hash, and 0 by `has_zero_`.
  struct Slot {
    bool is_empty() const;

    uint64_t hash;
    [[no_unique_address]] std::conditional_t<kHoldsBytes, const char*, Nothing> sized_bytes;
  };

  void Reserve(uint64_t more, duckdb::ArenaAllocator& arena);
  // There is room for it.
  void Add(std::string_view bytes, uint64_t hash, duckdb::ArenaAllocator& arena);

  Slot* slots_ = nullptr;
  uint64_t size_ = 0;
  uint8_t bits_ = 0;
  bool has_zero_ = false;
};

extern template class ValueSet<uint64_t>;
extern template class ValueSet<std::string_view>;

}  // namespace varve::sql
