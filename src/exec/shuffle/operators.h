#pragma once

#include <duckdb/execution/physical_operator.hpp>

#include <memory>

#include "exec/shuffle/codec.h"
#include "exec/shuffle/session.h"
#include "sql/fragment/fragment_plan.h"

// The two ends of a shuffle in a worker's plan.
namespace varve::exec {

// What the shuffle leaves of one plan read with.
struct ShuffleReading {
  std::shared_ptr<ShuffleSession> session;
  const Cancellation* cancel = nullptr;
  pb::Partition partition;  // Of the current run.
};

// `reading` must outlive the plan.
sql::OperatorPtr MakeShuffleLeaf(const ShuffleReading& reading, duckdb::LogicalOperator& placeholder,
                                 const sql::pb::ShuffleRead& read);
// Null unless `op` is such a leaf.
const sql::pb::ShuffleRead* AsShuffleLeaf(const duckdb::PhysicalOperator& op);
const sql::pb::ShuffleRead* AsShuffleLeaf(const duckdb::LogicalOperator& op);

// Keeps the rows of its child in the worker's store.
class ShuffleSink : public duckdb::PhysicalOperator {
 public:
  ShuffleSink(duckdb::PhysicalPlan& plan, duckdb::PhysicalOperator& child, const ShuffleSession& session,
              const sql::pb::FragmentPlan& fragment);

  pb::KeptOutput Finish() { return writer_.Finish(); }
  void Discard() { writer_.Discard(); }

  std::string GetName() const override { return "SHUFFLE"; }
  bool IsSink() const override { return true; }
  duckdb::SinkResultType Sink(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                              duckdb::OperatorSinkInput& input) const override;

 private:
  mutable ShuffleWriter writer_;
};

}  // namespace varve::exec
