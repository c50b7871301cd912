#pragma once

#include <duckdb/common/types/vector.hpp>

#include <vector>

#include "exec/kernels/batches/batch.h"

namespace varve::exec::kernels {

// What ValueIds does for values of 16 bytes, such as UUIDs. They lie in one array, and a slot takes 8 bytes.
class WideIds {
 public:
  static bool Suit(const duckdb::Vector& keys) {
    const duckdb::PhysicalType type = keys.GetType().InternalType();
    return duckdb::TypeIsConstantSize(type) && duckdb::GetTypeIdSize(type) == sizeof(Value);
  }

  void Reserve(size_t more);
  // It must have room for all the keys.
  void Assign(duckdb::Vector& keys, size_t count, int64_t* ids);
  void Find(duckdb::Vector& keys, size_t count, int64_t* ids) const;
  void Decode(const int64_t* ids, size_t count, duckdb::Vector& out) const;

  size_t size() const { return size_; }
  size_t bytes() const { return slots_.size() * sizeof(Slot) + values_.size() * sizeof(Value); }

 private:
  struct Value {
    uint64_t low;
    uint64_t high;
  };
  struct Slot {
    uint32_t tag = 0;     // Its top bits are the slot's home.
    uint32_t number = 0;  // The ID plus one.
  };

  // Calls `visit` with each row's position and, unless it is NULL, its value, tag, and slot or the empty one for it.
  void Probe(duckdb::Vector& keys, size_t count, int64_t* tags, const auto& visit) const;

  size_t size_ = 0;
  int64_t null_id_ = -1;
  int home_shift_ = 0;
  std::vector<Slot> slots_;    // Linear probing.
  std::vector<Value> values_;  // By number, with room to spare.
};

}  // namespace varve::exec::kernels
