#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/cancel.h"
#include "columns/column_source.h"
#include "exec/kernels/terms/terms.h"

namespace varve::exec::kernels {

class Sieve;

// Runs a relation's steps over its current unit. Steps that look at one column go first, on its codes, and clear bits
// of a mask. The others run in the plan's order, on batches of the rows that are left.
class Selector {
 public:
  using Consume = std::function<void(const Batch&)>;

  Selector(Terms& terms, const Cancellation& cancel);
  ~Selector();

  // Call it once the scan is at a new unit, with its source if it is a row group.
  void Start(const columns::ColumnSource* source = nullptr);
  void ReportSieves(columns::ColumnSource& source) const;
  // Runs the steps on the next rows, which gives at most one batch unless they repeat rows. False at the unit's end.
  bool Advance(const Consume& consume);
  void Finish(const Consume& consume);
  // In place of those: runs the steps on the rows of some words of the mask, if it has candidates.
  void RunWords(size_t first, size_t end, const Consume& consume);
  size_t CountCandidates() const;
  bool repeats_rows() const { return repeats_rows_; }
  // In place of those, for steps that repeat no row.
  RowMask Passing();

 private:
  // The room of a step that joins rows to their partners.
  struct Pairing {
    Batch round;
    Batch copy;
    Buffer origins;  // For each row of the round, its place in the step's input.
    Buffer chosen;   // For each row of the input, its first partner that passes the pair test.
    Buffer next;     // For each row of the round, its place in the lists of the side's bands,
    Buffer ends;     // and where its own list ends.
  };

  void RunBatch(size_t& word, size_t end, const Consume& consume);
  void RunSteps(size_t first, Batch& batch, const Consume& consume);
  void Expand(size_t step, const Batch& batch, const Consume& consume);
  void ExpandByBands(size_t step, const Batch& batch, const Consume& consume);
  // Notes each row's first partner that passes, and lists the pairs that pass beyond that.
  size_t TestPairs(const duckdb::Expression& test, Pairing& pairing);

  Terms& terms_;
  const Cancellation& cancel_;
  std::vector<const sql::kernels::Step*> steps_;
  std::vector<std::unique_ptr<Sieve>> sieves_;
  std::vector<const sql::kernels::Step*> left_;  // Those that the current unit still needs.
  bool repeats_rows_ = false;
  RowMask mask_;
  uint64_t matched_ = 0;  // By the sieves, as in Batch.
  size_t next_word_ = 0;
  Batch batch_;
  Buffer positions_, scratch_;
  std::vector<Pairing> pairings_;  // By step.
};

}  // namespace varve::exec::kernels
