#pragma once

#include <duckdb.hpp>
#include <duckdb/main/prepared_statement_data.hpp>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "exec/fragment/table_reader.h"
#include "exec/shuffle/operators.h"
#include "sql/wire/fragment_plan.pb.h"
#include "sql/wire/operators.h"
#include "sql/wire/overflow.h"

namespace varve::exec {

// What all runners of a fragment have in common.
struct RunnerSetup {
  duckdb::DatabaseInstance& database;
  scan::FileScanner& scanner;
  sql::pb::FragmentPlan plan;
  std::shared_ptr<cache::ReadContext> reads;
  std::shared_ptr<ShuffleSession> shuffles;        // Null if the plan has none.
  std::function<void(sql::OperatorPtr&)> rewrite;  // If set, it changes the plan before physical planning.
};

// A fragment's physical plan with a connection of its own, on which one thread at a time runs it again and again. The
// first runner of a fragment builds the tables that are the same in every run, and all of them probe those.
class Runner {
 public:
  struct Limits {
    uint64_t rows = 0;  // That the driving scan produces.
    size_t bytes = 0;   // Of output, as far as that grows during the scan.
  };
  struct Result {
    std::string batch;
    size_t bytes = 0;  // With what has overflowed.
    uint64_t rows = 0;
  };

  // Each run builds all its tables itself, and so may spill them.
  explicit Runner(const RunnerSetup& setup) : Runner(false, setup) {}
  // `builder` is null for the first runner. Otherwise it is that one, and has built its joins.
  Runner(const RunnerSetup& setup, std::shared_ptr<Runner> builder, bool may_hold_partitions = true);

  // For the first runner: starts fetching the tables that its joins read.
  void PrefetchJoins() const;
  // For the first runner, once, before it runs. False if they do not fit in memory; it cannot run then.
  bool BuildJoins();
  // Takes one partition, or row groups until it has passed a limit. After it has thrown, the runner cannot run again.
  Result Run(columns::UnitSource& units, const Limits& limits, sql::Overflow* overflow);

  // Null if partitions drive the fragment.
  const duckdb::PhysicalTableScan* driving_scan() const { return driving_scan_; }

 private:
  Runner(bool may_hold_partitions, const RunnerSetup& setup);

  Result RunPartition(const pb::Partition& partition, sql::Overflow* overflow);
  Result RunPlan(sql::Overflow* overflow);
  void Execute(duckdb::PhysicalOperator& root);
  void ShareJoins(duckdb::PhysicalOperator& parent);
  void SharePartitionJoins(duckdb::PhysicalOperator& parent);
  void Share(std::reference_wrapper<duckdb::PhysicalOperator>& join);
  bool JoinsMatchNothing() const;

  const RunnerSetup& setup_;
  // In the order of their lifetimes: a hash table refers to its connection, and operators to the builder's joins.
  std::shared_ptr<Runner> builder_;
  duckdb::Connection connection_;
  duckdb::shared_ptr<ScanEnvironment> environment_;
  ShuffleReading shuffle_reading_;
  duckdb::shared_ptr<duckdb::PreparedStatementData> statement_;

  duckdb::PhysicalOperator* output_ = nullptr;  // A ShuffleSink if `routed_`, else a BatchSink.
  const bool routed_;
  bool joins_may_spill_ = true;
  bool holds_partitions_ = false;  // Some of its operators cannot spill.
  duckdb::PhysicalOperator* root_ = nullptr;
  duckdb::PhysicalTableScan* driving_scan_ = nullptr;
  std::vector<duckdb::PhysicalOperator*> joins_;  // The builder's, from the top down.
  std::unique_ptr<Runner> spilling_;              // Runs in its place, once a partition could not be held whole.
};

}  // namespace varve::exec
