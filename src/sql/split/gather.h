#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/exchange.h"
#include "sql/split/fragment_plan.pb.h"
#include "sql/split/plan_tree.h"

namespace varve::sql {

// One fragment as the coordinator sees it, from planning to its last batch. For one thread at a time.
class Gather {
 public:
  // Takes the files from the driving scan, which is the leftmost leaf of `plan`.
  Gather(size_t number, duckdb::ClientContext& context, OperatorPtr plan,
         const std::vector<const duckdb::LogicalOperator*>& placeholders,
         const std::vector<pb::AggregateExport>& exports);

  size_t number() const { return number_; }
  // The workers' operators, with the types that they send.
  duckdb::LogicalOperator& plan() const { return *operators_; }

  void MarkAsResult() { fragment_.gives_result = true; }

  // The fragment starts at once, or when the last of its inputs is added.
  void Connect(Exchange& exchange);
  void AddInput(std::string batch);
  std::optional<std::string> NextBatch();
  // Stops the scan if it still runs.
  void Close();

  void Describe(std::vector<std::string>& lines) const;

 private:
  void StartIfReady();
  void DescribeTree(duckdb::LogicalOperator& op, size_t depth, std::vector<std::string>& lines) const;

  size_t number_;
  OperatorPtr operators_;
  std::vector<const duckdb::LogicalOperator*> placeholders_;
  pb::FragmentPlan encoded_;
  Fragment fragment_;
  size_t file_count_ = 0;
  Exchange* exchange_ = nullptr;
  std::unique_ptr<BatchStream> stream_;
  std::optional<ScanCounters> final_counters_;
};

// The operator that reads the fragment's batches in the coordinator's plan. It runs `inputs` first and hands their
// results to the fragment. With `rescanned` it keeps the rows, so that it can be read again.
OperatorPtr MakeGatherOperator(std::shared_ptr<Gather> gather, duckdb::vector<OperatorPtr> inputs, bool rescanned);

}  // namespace varve::sql
