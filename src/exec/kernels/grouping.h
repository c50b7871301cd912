#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "exec/kernels/terms.h"

namespace varve::exec::kernels {

// Numbers the groups from 0. Each key's values are numbered, then pairs of those numbers, each through an array while
// the numbers are few and otherwise through a hash table. Keys are decoded only at the end. Equal keys may
// come out as several groups, which the merge unites like those of different runs.
class Grouping {
 public:
  Grouping(Terms& terms, const std::vector<sql::ExpressionPtr>& keys);
  ~Grouping();

  // Each row's group.
  const int64_t* Assign(const Batch& batch);
  // Writes the keys of `count` groups to the first columns of `out`, which are fresh.
  void Decode(size_t first, size_t count, duckdb::DataChunk& out) const;

  // Without keys there is always one.
  size_t size() const;
  size_t bytes() const;

 private:
  class Key;
  class Pairs;

  std::vector<std::unique_ptr<Key>> keys_;
  std::vector<std::unique_ptr<Pairs>> pairs_;  // Of the keys before, and the next.
};

}  // namespace varve::exec::kernels
