#pragma once

#include <map>
#include <memory>
#include <vector>

#include "exec/shuffle/shuffle.pb.h"
#include "sim/world.h"

namespace varve::sim {

class ScanWorker;

// What a simulated run of a stage gives. Every attempt differs: it sends each row to a random bucket, and has its own
// number.
struct ShuffleRows {
  using Row = std::pair<uint64_t, uint32_t>;   // The file and row group that it came from.
  using Unit = std::pair<uint64_t, uint32_t>;  // A stage, and one of its units.

  // Two attempts at one unit must never both have a part in a result.
  void AddLineage(const std::map<Unit, uint64_t>& more) {
    for (const auto& [unit, attempt] : more) {
      mixed |= lineage.try_emplace(unit, attempt).first->second != attempt;
    }
  }

  std::multimap<uint32_t, Row> rows;  // By bucket.
  std::map<Unit, uint64_t> lineage;   // The attempts that it depends on.
  bool mixed = false;
};

// A stage's "plan". It passes on the rows of its files or its first input, and only reads the other inputs.
struct ShufflePlan {
  uint64_t stage = 0;
  std::vector<size_t> whole_rows;  // For each input, how many it must have; SIZE_MAX if it is read by partition.
  uint64_t row_bytes = 0;
  double skew = 0;  // The share of rows in one bucket.
};

// What the simulated workers and clients of a world hand each other by number.
struct ShuffleBoard {
  std::vector<ShufflePlan> plans;
  std::vector<std::shared_ptr<const ShuffleRows>> results;
  std::map<std::string, ScanWorker*> workers;  // By address.
  uint64_t last_number = 0;
};

}  // namespace varve::sim
