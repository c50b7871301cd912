#pragma once

#include <duckdb.hpp>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "sql/bind/bound_query.h"
#include "sql/run/short_run.h"
#include "sql/run/workspace.h"

namespace varve::sql {

bool IsOptimizerOn(const std::map<std::string, std::string>& settings);

// A plan of one stage and a short last step. It can run again once its scans have files.
struct SplitPlan {
  duckdb::vector<std::string> names;
  duckdb::vector<duckdb::LogicalType> types;
  std::shared_ptr<Stage> stage;
  OperatorPtr last_step;
};

// One query from its bound plan to its last row. A workspace runs one at a time, and must outlive it.
class Execution {
 public:
  // Is given the plan after its last row, if that can run again.
  using Keep = std::function<void(SplitPlan)>;

  // Binds, optimises and prunes. It binds again if workers lose rows that the plan was built on before any row has
  // left.
  Execution(Workspace& workspace, std::function<BoundQuery()> bind, Keep keep = {});
  // If there is a `second_choice`, that is planned in case `plan` fails or its stage gives too much.
  Execution(Workspace& workspace, SplitPlan plan, Keep keep, std::function<BoundQuery()> second_choice = {});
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

  void Optimize();
  void Split(Exchange* exchange);
  void StartAttempt();
  duckdb::unique_ptr<duckdb::DataChunk> NextOfAttempt();
  template <typename Function>
  decltype(auto) WithRestarts(const Function& function);

  Workspace& workspace_;
  std::function<BoundQuery()> bind_;
  Keep keep_;
  BoundQuery query_;
  std::shared_ptr<Stage> kept_stage_;
  SplitOptions options_;
  std::unique_ptr<Attempt> attempt_;
  int restarts_ = 0;
  bool has_second_choice_ = false;
  bool gave_rows_ = false;
  bool explained_ = false;
};

}  // namespace varve::sql
