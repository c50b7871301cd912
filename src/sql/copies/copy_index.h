#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "catalog/derived/derived_files.h"
#include "catalog/predicate.h"
#include "sql/copies/copy.pb.h"

// The index from a sorted copy's leading column to its rows. It is small enough for the catalog, so it costs no read.
namespace varve::sql {

struct CopyRows {
  uint64_t first = 0;
  uint64_t end = 0;
  bool operator==(const CopyRows&) const = default;
};

// Makes the marks from the runs of equal values, in their order. A search then reads fewer than `step` rows in vain on
// each side.
class CopyMarker {
 public:
  CopyMarker(pb::CopyFacts& facts, uint64_t step) : facts_(facts) { facts.set_step(step); }

  // Whether the run that ends at this row needs a mark.
  bool Wants(uint64_t end) const {
    return facts_.mark_rows().empty() || end - *facts_.mark_rows().rbegin() > facts_.step();
  }
  // For each run that is not of NULLs. `key` is its order key if it is wanted.
  void AddRun(uint64_t end, const std::optional<std::string>& key);

 private:
  pb::CopyFacts& facts_;
};

const pb::CopyFacts& FactsOfCopy(const catalog::DerivedPart& part);
double ShareOfNulls(const pb::CopyFacts& facts);

// The rows that may meet the condition, where `column` is the leading one. Ascending, with gaps between them.
std::vector<CopyRows> FindCopyRows(const pb::CopyFacts& facts, catalog::ColumnId column,
                                   const catalog::Predicate& condition);

// One for each of the part's files that has some of those rows, still without what it must know of the sources.
std::vector<pb::CopyReading> ReadingsOf(const catalog::pb::DerivedPart& part, const pb::CopyFacts& facts,
                                        const std::vector<CopyRows>& rows);
uint64_t RowsOf(const pb::CopyReading& reading);
// As a scan lists it.
catalog::pb::DataFile EntryOf(const pb::CopyReading& reading);

}  // namespace varve::sql
