#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "catalog/derived/derived_files.h"

namespace varve::coordinator {

struct BuildRules {
  uint64_t full_part_rows = 0;
  uint64_t most_source_rows = 0;
  bool is_complete = false;  // Also what does not pay for itself is built.
  // As Builder::Decay.
  std::function<double(const catalog::DerivedPart&, const std::vector<catalog::pb::DataFile>&)> decay;
  // Whether the part has rows of a file that no retained version of its tables has.
  std::function<bool(const catalog::DerivedPart&)> outlives_source;
};

struct PlannedBuild {
  std::vector<catalog::pb::DataFile> sources;
  uint64_t rows = 0;
  double unserved_rows = 0;  // Of those, how many queries now read from the table.
};

// Parts take neighbours in this order, so that a window of time meets few of them.
std::vector<catalog::pb::DataFile> FilesByTime(const catalog::Table& table);

// Returns the data files, by their DataIds, each with the share of the table's rows that lie in files which end later.
std::map<catalog::FileId, double> AgesOfFiles(const catalog::Table& table);

// Chooses the parts to build over `files`, which are in the order of time. Building them and asking again comes to an
// end.
std::vector<PlannedBuild> PlanBuilds(const catalog::DerivedSet& set, const std::vector<catalog::pb::DataFile>& files,
                                     const BuildRules& rules);

// Of the parts that serve none of the `live` files: those that serve no retained version, and the oldest of the others
// while they take too much room.
std::vector<catalog::PartId> PlanDrops(const catalog::DerivedSet& set, const std::vector<catalog::pb::DataFile>& live,
                                       const BuildRules& rules);

// How many rows and bytes the set has for each row of its sources.
struct Density {
  double rows = 1;
  double bytes = 0;
};
Density DensityOf(const catalog::DerivedSet& set);

}  // namespace varve::coordinator
