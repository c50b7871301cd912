#pragma once

#include <duckdb.hpp>

#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "base/cancel.h"
#include "load/sort/scratch_blocks.h"

namespace varve::load {

// Consecutive rows of a sort's result.
struct SortedGroup {
  uint32_t first = 0;
  uint32_t rows = 0;
  uint64_t text_bytes = 0;  // Of all columns.
};

// All values of one scalar column, packed in the order of their arrival. They arrive in *shares*, which follow each
// other in that order, and of which each may be filled by a thread of its own. Afterwards it is for one thread.
class SpooledColumn {
 public:
  // `is_null` is empty if none of the rows is.
  using VisitWords = std::function<void(std::span<const uint64_t> words, std::span<const uint8_t> is_null)>;
  // `values` is flat, and valid during the call.
  using VisitGroup = std::function<void(duckdb::Vector& values, size_t rows)>;

  struct Options {
    ScratchSpace& space;
    const Cancellation& cancel;
    size_t shares = 1;
    size_t block_bytes = 0;
  };

  static bool CanHold(const duckdb::LogicalType& type);
  // Whether the order of the type's values is that of their words.
  static bool CanOrder(const duckdb::LogicalType& type);
  static std::unique_ptr<SpooledColumn> For(const duckdb::LogicalType& type, const Options& options);
  virtual ~SpooledColumn() = default;

  // `rows` are at most a chunk's. It adds the length of each row's text, if it has any, to `text_bytes`.
  virtual void Append(size_t share, duckdb::Vector& values, size_t rows, int32_t* text_bytes) = 0;
  virtual void EndShare(size_t share) = 0;

  // Values compare as so many unsigned words do, from word 0 on.
  virtual size_t CountWords() const = 0;
  // Shows that word of each row, in the order of arrival. The word of a NULL is unspecified.
  virtual void ReadWords(size_t word, const VisitWords& visit) const = 0;
  // Shows the groups' values in turn, where row n has gone to `places[n]`. It reads the column once for each run of
  // groups that fits `memory_bytes`.
  virtual void ReadSorted(std::span<const uint32_t> places, std::span<const SortedGroup> groups, uint64_t memory_bytes,
                          const VisitGroup& visit) const = 0;
};

}  // namespace varve::load
