#pragma once

#include <memory>
#include <vector>

#include "exec/kernels/groups/accumulator.h"
#include "exec/kernels/groups/distinct_rows.h"
#include "exec/kernels/groups/grouping.h"
#include "exec/kernels/groups/sums.h"
#include "exec/kernels/terms/uniformity.h"
#include "sql/wire/fragment_plan.pb.h"

namespace varve::exec::kernels {

// A pipeline's aggregate over some rows. Each group comes out once, if its keys are equal by their bytes.
class Aggregation {
 public:
  // `input` as for AggregateStates. Either may be null.
  Aggregation(Terms& terms, const Numberings* numberings, const duckdb::DataChunk* input);

  // As for a Grouping.
  void Expect(uint64_t groups, uint64_t most_direct);
  // Before the first batch it takes the sizes from the notes, and after the last it leaves its own there.
  void TradeSizes(SizeNotes& notes);
  void Add(const Batch& batch);
  // Takes over the rows of another of the same pipeline and sides, which is of no use afterwards. If it cannot, it
  // gives false and changes neither.
  bool Absorb(Aggregation& other);

  // After the last batch. With `is_whole`, its groups have no other rows, so it leaves out most of those that the
  // pipeline's shortlist rules out.
  void Close(bool is_whole);
  // After Close, it may leave out all but the leading groups, as sql::pb::LeaderLists describes.
  void KeepLeaders(const sql::pb::LeaderLists& lists);
  // Fills `out`, which is fresh, with the next groups. False if there are none.
  bool Next(duckdb::DataChunk& out);

  size_t groups() const { return grouping_.size(); }
  // Apart from what DuckDB has counted, and with that.
  size_t bytes() const;
  size_t all_bytes() const;
  // A fresh one would be faster than going on.
  bool is_nearly_full() const { return sums_.is_nearly_full(); }

 private:
  simd::Groups Assign(const Batch& batch);
  std::vector<int64_t> GroupsWithRows() const;
  void MarkAsCut(size_t count, duckdb::DataChunk& out);

  const Scan& scan_;
  std::vector<std::unique_ptr<duckdb::ArenaAllocator>> arenas_;  // Its own, and those that it has absorbed.
  Grouping grouping_;
  const Uniformity uniformity_{scan_, scan_.pipeline.outputs};
  Batch first_row_;
  Buffer one_group_;
  int64_t repeated_group_ = -1;  // All through `one_group_`.
  Sums sums_;
  DistinctRows distinct_rows_;
  std::vector<std::unique_ptr<Accumulator>> accumulators_;

  std::vector<int64_t> chosen_;
  std::optional<simd::Bounds> left_out_;  // Of the ranks, if KeepLeaders has left groups out.
  size_t given_ = 0;
  Buffer groups_;
};

}  // namespace varve::exec::kernels
