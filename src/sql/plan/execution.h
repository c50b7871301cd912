#pragma once

#include <duckdb.hpp>

#include <memory>
#include <string>
#include <vector>

#include "sql/plan/bound_query.h"
#include "sql/plan/workspace.h"
#include "sql/split/splitter.h"

namespace varve::sql {

// One query from its bound plan to its last row. A workspace runs one at a time, and must outlive it.
class Execution {
 public:
  // Optimises, prunes and splits.
  Execution(Workspace& workspace, BoundQuery query);
  ~Execution();
  Execution(const Execution&) = delete;
  Execution& operator=(const Execution&) = delete;

  const duckdb::vector<std::string>& names() const { return query_.names; }
  const duckdb::vector<duckdb::LogicalType>& types() const { return query_.types; }

  // Before Start.
  std::vector<std::string> DescribeCoordinatorPlan() const;
  std::vector<std::string> DescribeFragments() const { return fragments_->Describe(); }

  // Sends the fragments off.
  void Start();
  // Runs the coordinator's part, on this thread, up to its next rows. Null at the end.
  duckdb::unique_ptr<duckdb::DataChunk> Next();

 private:
  Workspace& workspace_;
  BoundQuery query_;
  std::unique_ptr<Fragments> fragments_;
  duckdb::unique_ptr<duckdb::PendingQueryResult> pending_;
  duckdb::unique_ptr<duckdb::QueryResult> result_;
  bool finished_ = false;
};

}  // namespace varve::sql
