#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/summary/probes.h"

namespace varve::sql {

// Which of some data files store a value of a column that another of them stores too. Masks are ignored. Any two files
// in it have been compared.
struct SharedValues {
  struct OfFile {
    std::vector<catalog::FileId> others;
    // Too much was shared to list. It may also share values with any other file for which this is set.
    bool is_crowded = false;
  };

  absl::flat_hash_map<catalog::FileId, OfFile> files;
  // From then on the crowded files are compared again, since the cause may have gone.
  Instant expiry = Instant::max();
};

// Has at least these files, which are entries of the table. It compares only what the set's parts do not record. Files
// whose probe gives nothing count as crowded.
std::shared_ptr<const SharedValues> FindSharedValues(Probes& probes, const catalog::Table& table,
                                                     const catalog::DerivedSet& set, const catalog::pb::Column& column,
                                                     const std::vector<const catalog::pb::DataFile*>& files);

// What a new part of the set records, if it has these sources.
pb::SummaryFacts::Comparison CompareWithOthers(Probes& probes, const catalog::Table& table,
                                               const catalog::DerivedSet& set, const catalog::pb::Column& column,
                                               const std::vector<const catalog::pb::DataFile*>& sources);

}  // namespace varve::sql
