#pragma once

#include <cstdint>
#include <vector>

#include "exec/kernels/joins/hash_index.h"

namespace varve::exec::kernels {

// A bit for the hash of each of some UUIDs or texts. Where two facts are joined by such a key, few of the scanned rows
// have a partner, and this turns the others away for a tenth of what a look-up costs. Immutable, so threads share it.
class KeyPrints {
 public:
  static bool Suits(const duckdb::LogicalType& type);

  // Of the `chosen` rows of `keys`, whose type suits.
  KeyPrints(const KeyColumn& keys, const RowMask& chosen);

  // Keeps the rows that have one of the keys, and about one in fifty of the others. `column` has no codes, as is
  // usual for keys that rarely repeat.
  void Keep(const columns::Column& column, RowMask& mask) const;

 private:
  bool is_text_;
  int shift_;  // It leaves of a hash the number of a bit.
  std::vector<uint64_t> bits_;
};

}  // namespace varve::exec::kernels
