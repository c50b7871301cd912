#pragma once

#include <deque>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/exchange.h"
#include "sql/logical/plan_tree.h"
#include "sql/wire/fragment_plan.pb.h"

namespace varve::sql {

// An exchange that looks into the plans that it runs.
class InspectingExchange : public Exchange {
 public:
  // `root` is the fragment's plan.
  virtual std::unique_ptr<BatchStream> StartInspected(Fragment fragment, duckdb::LogicalOperator& root) = 0;
};

// A subplan that workers run in parts, as the coordinator sees it. It is one fragment, or one for each branch of a
// UNION ALL on its leftmost path. For one thread at a time.
class Stage {
 public:
  enum class Output {
    kGathered,
    kResult,    // Gathered, and no step is left for the coordinator.
    kOrdered,   // Gathered partition by partition.
    kRanges,    // The result, in batches that each hold one range of some keys.
    kShuffled,  // By the plan's last column.
  };

  // Starts it, unless `exchange` is null because the query is only explained.
  Stage(size_t number, duckdb::ClientContext& context, OperatorPtr plan, Output output, Exchange* exchange,
        std::optional<pb::Folding> folding = std::nullopt);

  size_t number() const { return number_; }
  // The workers' operators, with the types that they send.
  duckdb::LogicalOperator& plan() const { return *plan_; }

  // Of gathered output.
  std::optional<std::string> NextBatch();
  // Waits for the whole output, or for more than `bytes`, and returns how much came. NextBatch still gives all.
  size_t ReadAhead(size_t bytes);
  // Once NextBatch has ended, it gives this one more.
  void PutBack(std::string batch) { read_ahead_.push_back(std::move(batch)); }
  // Waits until each branch that reads a shuffle lets its output go. Throws only kRestartStatement.
  void AwaitHeldOutput();
  // Once more than `bytes` have been gathered, reading throws kRestartStatement and `proved_large` is true.
  void GiveUpAfter(size_t bytes) { most_bytes_ = bytes; }
  bool proved_large() const { return gathered_bytes_ > most_bytes_; }
  bool is_running() const { return !elapsed_ && !is_closed_; }
  // Whether it may yet read files that may be derived ones. Lost shuffled rows are computed again for any that runs.
  bool MayYetReadDerivedFiles(bool is_any_running) const {
    return has_other_files_ && !is_closed_ && (output_ == Output::kShuffled ? is_any_running : is_running());
  }
  // Of shuffled output; an estimate if it does not run.
  ShuffleSize WaitForSize();
  // Stops what still runs.
  void Close();

  void Describe(std::vector<std::string>& lines) const;

  // If the routes are the hashes of some of the output's columns, their positions.
  std::vector<uint32_t> key_positions;

 private:
  struct Branch {
    std::string source;  // For EXPLAIN.
    std::unique_ptr<BatchStream> stream;
    std::shared_ptr<Shuffle> shuffle;
    std::optional<ScanCounters> final_counters;
    bool is_held = false;                           // It reads a shuffle, and nobody has asked for its output yet.
    std::future<std::optional<std::string>> first;  // What the stream gave or threw for AwaitHeldOutput.
  };

  std::optional<std::string> NextOfStreams();
  void StartBranches(OperatorPtr& from, duckdb::ClientContext& context, Exchange* exchange);
  void StartFragment(duckdb::ClientContext& context, Exchange* exchange);
  bool GroupsWithKernels() const;

  size_t number_;
  OperatorPtr plan_;
  Output output_;
  std::optional<pb::Folding> folding_;
  bool may_fuse_;
  bool has_other_files_ = false;  // Than those that pruning left, in a scan that runs.
  std::vector<Branch> branches_;
  size_t read_branches_ = 0;
  size_t gathered_bytes_ = 0;
  size_t most_bytes_ = SIZE_MAX;
  std::deque<std::string> read_ahead_;
  std::optional<ShuffleSize> size_;
  Instant started_ = Now();
  bool is_closed_ = false;
  std::optional<Duration> elapsed_;
};

// The operator that reads the stage's batches in the coordinator's plan. With `rescanned` it keeps the rows, so that it
// can be read again.
OperatorPtr MakeGatherOperator(std::shared_ptr<Stage> stage, bool rescanned);
// Null unless `op` is such an operator that is read once.
std::shared_ptr<Stage> GatheredStage(duckdb::LogicalOperator& op);

}  // namespace varve::sql
