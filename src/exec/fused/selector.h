#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/cancel.h"
#include "exec/fused/terms.h"

namespace varve::exec::fused {

class Sieve;

// Runs a relation's steps over its current unit. Steps that look at one column go first, on its codes, and clear bits
// of a mask. The others run in the plan's order, on batches of the rows that are left.
class Selector {
 public:
  using Consume = std::function<void(const Batch&)>;

  Selector(Terms& terms, const Cancellation& cancel);
  ~Selector();

  void ForEachBatch(const Consume& consume);
  // For steps that repeat no row.
  RowMask Passing();

 private:
  // Says whether any row is left.
  bool Sift();
  void Finish(const Consume& consume);
  void RunSteps(size_t first, Batch& batch, const Consume& consume);
  void Expand(size_t step, const Batch& batch, const Consume& consume);

  Terms& terms_;
  const Cancellation& cancel_;
  std::vector<const sql::fused::Step*> steps_;
  std::vector<std::unique_ptr<Sieve>> sieves_;
  std::vector<const sql::fused::Step*> left_;  // Those that the current unit still needs.
  RowMask mask_;
  Batch batch_;
  Buffer positions_;
  std::vector<std::pair<Batch, Batch>> rounds_;  // By step.
};

}  // namespace varve::exec::fused
