#pragma once

#include <duckdb/execution/expression_executor.hpp>

#include <memory>
#include <optional>
#include <vector>

#include "exec/kernels/batches/values.h"

namespace varve::exec::kernels {

class Terms;

// An expression at work on one thread. Subclasses have kernels; whatever those cannot do, DuckDB does on the batch.
// Results are valid until the term sees another batch, and asking again for the same batch costs nothing.
class Term {
 public:
  Term(Terms& terms, const duckdb::Expression& expression);
  Term(const Term&) = delete;
  virtual ~Term();

  // For a type that may fit. Null if a value does not.
  const Integers* AsIntegers(const Batch& batch);
  duckdb::Vector& AsVector(const Batch& batch);
  Keys AsKeys(const Batch& batch);
  // For a condition: flags for the rows where it is true.
  const int64_t* Truth(const Batch& batch);
  // Null if there are none.
  virtual const int64_t* Nulls(const Batch& batch);

 protected:
  // These may decline any batch.
  virtual std::optional<Integers> ComputeIntegers(const Batch&) { return std::nullopt; }
  virtual duckdb::Vector* ComputeVector(const Batch&) { return nullptr; }

  const duckdb::LogicalType& type() const { return expression_.return_type; }

  Terms& terms_;
  const duckdb::Expression& expression_;
  IntegerRoom room_;
  VectorRoom vector_room_;

 private:
  class Executor;

  // Runs `attempt`, which evaluates operands for all rows, even those that a CASE or the like would spare them. So an
  // error proves nothing, and from then on DuckDB evaluates the whole expression.
  template <typename Attempt>
  void Speculate(const Attempt& attempt);
  void TryKernel(const Batch& batch);
  Executor& Whole();

  bool speculates_ = true;
  std::unique_ptr<Executor> root_only_;
  std::unique_ptr<Executor> whole_;
  Buffer flags_;

  uint64_t kernel_stamp_ = 0;
  uint64_t integers_stamp_ = 0;
  uint64_t vector_stamp_ = 0;
  std::optional<Integers> integers_;
  duckdb::Vector* vector_ = nullptr;
};

}  // namespace varve::exec::kernels
