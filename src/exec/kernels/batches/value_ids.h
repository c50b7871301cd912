#pragma once

#include <duckdb/storage/arena_allocator.hpp>

#include <string_view>
#include <vector>

#include "exec/kernels/batches/batch.h"
#include "exec/kernels/batches/wide_ids.h"

namespace varve::exec::kernels {

// Numbers distinct values from 0, in the order in which they come. Values are equal if their bytes are.
class ValueIds {
 public:
  // Makes room for `more` values.
  void Reserve(size_t more);
  // NULL gets an ID too. It makes room for the values that are `expected` in the end.
  void Assign(const Keys& keys, size_t count, int64_t* ids, size_t expected = 0);
  // Gives -1 for NULL and for an unknown value. Several threads may call it at once.
  void Find(const Keys& keys, size_t count, int64_t* ids) const;

  // These two give the values of `ids`; the first only if the keys were integers. Strings point into this object.
  Integers IntegersOf(const int64_t* ids, size_t count, Buffer& values, Buffer& nulls) const;
  void Decode(const int64_t* ids, size_t count, duckdb::Vector& out) const;

  size_t size() const { return size_ + wide_.size(); }
  size_t bytes() const;

 private:
  static constexpr size_t kFirstSlotBits = 6;

  struct Slot {
    int64_t value = 0;  // Or the hash of its bytes.
    int64_t id = -1;
  };

  size_t HomeOf(int64_t value) const;
  // The first slot that is empty or has `value`, and whose ID `is_same` accepts.
  template <typename IsSame>
  size_t SlotOf(int64_t value, const IsSame& is_same) const;
  // Calls `visit` with each row's position, and unless it is NULL, its bytes and their hash and slot.
  template <typename Visit>
  void ProbeBytes(duckdb::Vector& keys, size_t count, int64_t* scratch, const Visit& visit) const;
  void PrefetchAhead(const int64_t* values, size_t row, size_t count) const;
  void AssignIntegers(const Integers& keys, size_t count, int64_t* ids);
  void AssignBytes(duckdb::Vector& keys, size_t count, int64_t* ids);
  void ReserveIntegers(size_t more);
  void WidenBounds(size_t first_new);
  int64_t AddBytes(std::string_view value);

  size_t size_ = 0;
  int64_t null_id_ = -1;

  std::vector<Slot> slots_ = std::vector<Slot>(size_t{1} << kFirstSlotBits);  // Linear probing.
  int slot_bits_ = kFirstSlotBits;
  std::vector<int64_t> integers_;  // By ID, and padded.
  simd::Bounds bounds_;

  std::vector<std::string_view> bytes_;  // By ID.
  duckdb::ArenaAllocator arena_{duckdb::Allocator::DefaultAllocator()};

  WideIds wide_;  // It has all the values, if they suit it.
};

}  // namespace varve::exec::kernels
