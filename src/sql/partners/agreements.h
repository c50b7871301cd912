#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "catalog/snapshot.h"
#include "sql/summary/probes.h"

// Rows of two tables that have equal keys are *partners*. An order and its lines mostly have the same shop, and a
// refund comes within days of its order. No schema declares such an *agreement*, so a coordinator proves it from the
// data.
//
// A proof is about two sets of data files, and speaks of every pair of their stored rows, dead ones included. Files
// never change, so it stays true whatever is written, restored or masked. It serves a query whose files are all in
// those sets, and grows by the files that queries lack.
namespace varve::sql {

// What a query reads of one of the two tables.
struct JoinedFiles {
  std::shared_ptr<const catalog::Table> table;
  std::vector<catalog::pb::Column> keys;
  std::vector<catalog::LiveFile> files;
};

// It has a column of each table, and both have one type.
using ColumnPair = std::array<catalog::pb::Column, 2>;

// For dates and timestamps, a partner's second value less the first lies between these, in days or microseconds. Values
// of other types are not distinct, and both numbers are 0.
struct Agreement {
  int64_t least = 0;
  int64_t most = 0;
  // It says nothing of the rows that have one of these values, since some of their partners have another.
  std::vector<duckdb::Value> strays;
};

bool AgreesByDistance(const duckdb::LogicalType& type);

enum class Proving : uint8_t { kOnceItPays, kAtOnce };

// Returns what is proven of each pair for those files. It may first run short probes, and leave long ones to an errand.
std::vector<std::optional<Agreement>> ProveAgreements(Probes& probes, catalog::Snapshot& snapshot,
                                                      std::array<JoinedFiles, 2> sides, std::vector<ColumnPair> pairs,
                                                      Proving proving);

}  // namespace varve::sql
