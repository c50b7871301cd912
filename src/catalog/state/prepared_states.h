#pragma once

#include <vector>

#include "catalog/tables/tables.h"

namespace varve::catalog {

// The states of summaries that a write brings with it, so that they serve from the write's own version on. The writer
// could not know that version, and has put kStaged in its place for each table that the write changes.
//
// Such a state is true only if those tables are, at the commit, as the writer saw them at `prepared_at`. Later loads
// into the summarised table do no harm, since they are the state's tail. Any other state is left out.
class PreparedStates {
 public:
  // `before` and `newest` are from just before the commit.
  PreparedStates(const Tables& before, const pb::Write& write, Version newest);

  // Returns a change that adds each true state, with its name completed. `after` has the commit, which made `version`.
  std::vector<pb::DerivedChange> Named(const Tables& after, Version version) &&;

 private:
  struct Candidate {
    pb::DerivedPart state;
    bool has_tail = false;  // A load has come since it was prepared.
  };

  std::vector<Candidate> candidates_;
};

}  // namespace varve::catalog
