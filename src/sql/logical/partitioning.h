#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sql/logical/plan_tree.h"

namespace varve::sql {

using Keys = std::vector<const duckdb::Expression*>;

// What is known about which rows of a subplan meet in one of its parts: those with equal keys, whose hash is their
// route.
class Partitioning {
 public:
  Partitioning() = default;  // Nothing is known.
  explicit Partitioning(const Keys& keys);

  // For each key in turn, the index of a candidate that is that key. Nothing unless all are found. Rows that agree in
  // all the candidates then meet.
  std::optional<std::vector<size_t>> FindIn(const Keys& candidates) const;
  bool IsBy(const Keys& keys) const;

  // After an operator whose column `i` of `table_index` is `expressions[i]`, and which drops all other columns.
  // Of a column whose entry is null, nothing is known.
  Partitioning Renamed(const Keys& expressions, duckdb::idx_t table_index) const;
  // For an inner join with rows that are partitioned by the matching keys.
  void AddAliases(const Partitioning& other);

 private:
  using Aliases = std::vector<std::shared_ptr<const duckdb::Expression>>;  // Equal in every row.
  std::vector<Aliases> keys_;
};

// Where a subplan runs: on workers, in parts whose union is its result, or, if empty, whole on the coordinator.
using Distribution = std::optional<Partitioning>;

Keys KeysOf(const Expressions& expressions);
Keys Pick(const Keys& keys, const std::vector<size_t>& indexes);

}  // namespace varve::sql
