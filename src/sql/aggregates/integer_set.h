#pragma once

#include <duckdb/storage/arena_allocator.hpp>

#include <cstdint>
#include <string_view>

#include "sql/wire/set_encoding.h"

namespace varve::sql {

// A set of integers below `limit`: a list that may have repeats, and then a bitmap once that is as small. Most values
// that one worker sees are new to it, so looking for repeats is put off for as long as it finds few. It is an
// aggregate's state, so it starts as zeros, is moved as bytes, and takes its memory from an arena.
class IntegerSet {
 public:
  struct Space {
    uint32_t limit = 0;
    duckdb::ArenaAllocator& arena;
  };

  // `value` must be below the limit.
  void Insert(uint32_t value, const Space& space) {
    if (size_ >= capacity_ && bitmap_ == nullptr) MakeRoom(1, space);
    if (bitmap_ != nullptr) {
      SetBit(value);
    } else {
      list_[size_++] = value;
    }
  }
  void InsertAll(const IntegerSet& other, const Space& space);
  void InsertPiece(std::string_view piece, const Space& space);

  uint64_t Count(const Space& space);
  std::string_view Encode(const Space& space, SetWriter& writer);

 private:
  void SetBit(uint32_t value) { bitmap_[value / 64] |= uint64_t{1} << (value % 64); }
  void MakeRoom(size_t more, const Space& space);
  void MakeBitmap(const Space& space);
  // It sorts the list.
  void RemoveRepeats();

  uint64_t* bitmap_ = nullptr;
  uint32_t* list_ = nullptr;
  uint32_t size_ = 0;  // Of the list.
  uint32_t capacity_ = 0;
  uint32_t next_search_ = 0;  // The size at which to look for repeats again.
};

}  // namespace varve::sql
