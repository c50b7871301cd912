#pragma once

#include <duckdb.hpp>
#include <duckdb/main/prepared_statement_data.hpp>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "exec/fragment/table_reader.h"
#include "sql/split/fragment_plan.pb.h"
#include "sql/split/operators.h"

namespace varve::exec {

// A fragment's physical plan with a connection of its own, on which one thread at a time runs it again and again. The
// first runner of a fragment builds the joins' tables, and all of them probe those.
class Runner {
 public:
  struct Limits {
    uint64_t rows = 0;  // That the driving scan produces.
    size_t bytes = 0;   // Of output, as far as that grows during the scan.
  };
  struct Result {
    std::string batch;
    uint64_t rows = 0;
  };

  // `builder` is null for the first runner. Otherwise it is that one, and has built its joins.
  Runner(duckdb::DatabaseInstance& database, FileScanner& scanner, const sql::pb::FragmentPlan& plan,
         std::shared_ptr<cache::ReadContext> reads, std::shared_ptr<Runner> builder);

  // For the first runner: starts fetching the tables that its joins read.
  void PrefetchJoins() const;
  // For the first runner, once, before it runs.
  void BuildJoins();
  // Takes no further unit once it has passed a limit. After it has thrown, the runner cannot run again.
  Result Run(UnitSource& units, const Limits& limits);

  const duckdb::PhysicalTableScan& driving_scan() const { return *driving_scan_; }

 private:
  void Execute(duckdb::PhysicalOperator& root);
  void ShareJoins(duckdb::PhysicalOperator& parent);
  bool JoinsMatchNothing() const;

  // In the order of their lifetimes: a hash table refers to its connection, and operators to the builder's joins.
  std::shared_ptr<Runner> builder_;
  duckdb::Connection connection_;
  duckdb::shared_ptr<ScanEnvironment> environment_;
  duckdb::shared_ptr<duckdb::PreparedStatementData> statement_;

  sql::BatchSink* output_ = nullptr;
  duckdb::PhysicalOperator* root_ = nullptr;
  duckdb::PhysicalTableScan* driving_scan_ = nullptr;
  std::vector<duckdb::PhysicalOperator*> joins_;  // The builder's, from the top down.
};

}  // namespace varve::exec
