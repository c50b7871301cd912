#pragma once

#include <duckdb.hpp>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "sql/bind/bound_query.h"
#include "sql/run/lazy_branches.h"
#include "sql/run/short/short_run.h"
#include "sql/run/workspace.h"

namespace varve::sql {

bool IsOptimizerOn(const std::map<std::string, std::string>& settings);

// The steps that are taken once for a plan that is kept. They see open conditions in place of some constants.
void OptimizeQuery(Workspace& workspace, BoundQuery& query);

// One query from its optimised plan to its last row. A workspace runs one at a time, and must outlive it.
class Execution {
 public:
  // Calls `plan` and chooses the files. Until a row has left, it does so again if workers lose rows that the plan was
  // built on, and for LazyBranches.
  Execution(Workspace& workspace, std::function<BoundQuery()> plan);
  ~Execution();
  Execution(const Execution&) = delete;
  Execution& operator=(const Execution&) = delete;

  const duckdb::vector<std::string>& names() const { return query_.names; }
  const duckdb::vector<duckdb::LogicalType>& types() const { return query_.types; }

  // Splits the plan and sends the fragments off. It waits for those on which the rest of the plan depends.
  void Start();
  // Runs the coordinator's last step, on this thread, up to its next rows. Null at the end.
  duckdb::unique_ptr<duckdb::DataChunk> Next();

  // Instead of Start and Next. With `analyze` it runs the query; without, estimates stand in for observed sizes.
  std::vector<std::string> Explain(bool analyze);

 private:
  struct Attempt;
  enum class Numbering : uint8_t { kUnused, kUsed, kGivenUp };  // See NumberCountedValues.

  [[noreturn]] void Rethrow() const;
  void ChooseFiles();
  void Split(Exchange* exchange);
  void StartAttempt();
  duckdb::unique_ptr<duckdb::DataChunk> NextOfAttempt();
  void HoldRowsBack();
  void FindNeededSubqueries();
  template <typename Function>
  decltype(auto) WithRestarts(const Function& function);

  Workspace& workspace_;
  std::function<BoundQuery()> plan_;
  LazyBranches branches_;
  BoundQuery query_;
  SplitOptions options_;
  std::unique_ptr<Attempt> attempt_;
  int restarts_ = 0;
  std::optional<Error> failure_with_derived_files_;
  Numbering numbering_ = Numbering::kUnused;
  bool reads_derived_files_ = false;
  bool gave_rows_ = false;
  bool explained_ = false;
};

}  // namespace varve::sql
