#pragma once

#include <cstdint>
#include <vector>

#include "exec/kernels/joins/hash_index.h"

namespace varve::exec::kernels {

// A Bloom filter of some keys, each of which has its two bits in one word. Where two facts are joined, few of the
// scanned rows have a partner, and this turns the others away for a tenth of what a look-up costs. It takes a tenth of
// an index's time to make, too. Once it is filled, threads share it.
class KeyPrints {
 public:
  // Whether a look-up by a key of this type is so dear that prints are worth making beside its index.
  static bool Suits(const duckdb::LogicalType& type);

  // The type suits, or is a narrow integer. More keys than expected only let more rows pass.
  KeyPrints(duckdb::LogicalType type, size_t expected_keys);
  // It has the `chosen` rows of `keys`.
  KeyPrints(const KeyColumn& keys, const RowMask& chosen);

  // There are at most kBatchRows. A NULL adds the print of any value.
  void Add(const Keys& keys, size_t count);

  // Keeps the rows that have one of the keys, about one in a hundred of the others, and perhaps NULLs.
  void Keep(const columns::Column& column, RowMask& mask) const;

 private:
  uint64_t& WordOf(uint64_t hash) { return words_[hash >> shift_]; }
  void Hash(const Keys& keys, size_t count, uint64_t* hashes) const;
  void KeepByBatches(const columns::Column& column, RowMask& mask) const;

  const duckdb::LogicalType type_;
  const int shift_;  // It leaves of a hash the number of a word.
  std::vector<uint64_t> words_;
};

}  // namespace varve::exec::kernels
