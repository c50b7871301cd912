#pragma once

#include <absl/container/flat_hash_set.h>

#include "sql/partners/agreements.h"

// The probes that find out whether partners agree.
namespace varve::sql {

using JoinedSides = std::array<JoinedFiles, 2>;
using DataFiles = std::vector<catalog::pb::DataFile>;

// What the partners that have been compared so far show of one pair of columns.
struct Finding {
  bool IsOf(const ColumnPair& other) const;

  ColumnPair pair;
  bool holds = true;
  std::optional<Agreement> agreement;  // It is empty until a row has had a partner.
};

// A comparison of at most so many rows takes a few milliseconds, whatever they are compared with.
inline constexpr uint64_t kFewComparedRows = 50'000;

uint64_t StoredRowsOf(std::span<const catalog::pb::DataFile> files);

// Compares the rows of `added`, which are unmasked files of `side`, with their partners in those of the other table's
// files that `others` names. It changes the findings and returns true, unless a probe gives nothing.
bool CompareWithPartners(Probes& probes, const JoinedSides& sides, size_t side, const DataFiles& added,
                         const absl::flat_hash_set<catalog::FileId>& others, std::vector<Finding>& findings);

}  // namespace varve::sql
