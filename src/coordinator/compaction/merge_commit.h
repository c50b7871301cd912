#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/compaction/compaction_plan.h"
#include "coordinator/services/services.h"
#include "load/row_origins.h"

namespace varve::coordinator {

class Transaction;

// The positions of a file from `begin` up to `end`.
struct Piece {
  uint32_t begin = 0;
  uint32_t end = 0;
};

// What workers have made of some files.
struct MergedFiles {
  std::vector<catalog::LiveFile> inputs;
  // If it is set, the outputs have only these rows of the one input. The input then stays, with those rows masked.
  std::optional<Piece> piece;
  std::vector<catalog::pb::NewFile> outputs;
  std::vector<load::Origins> origins;  // There is one for each slice of the keys.
};

// Commits merges as versions that change no row. If users have deleted rows from the inputs since the transaction's
// snapshot, it masks those in the outputs, where it can.
struct MergeCommitter {
  // Gives the new version, or nothing if the merge has lost a race.
  std::optional<catalog::Version> Commit(Transaction& transaction, const catalog::TableDefinition& table,
                                         const MergedFiles& merged) const;

  const Services& services;
  const Cancellation& cancel;
  const Effort effort;
  const std::string user;
};

}  // namespace varve::coordinator
