#pragma once

#include <duckdb/planner/binder.hpp>

#include <functional>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "sql/exchange.h"
#include "sql/split/leaves.h"
#include "sql/split/stage.h"

namespace varve::sql {

// The steps that one query takes before the coordinator's last: stages on workers, and subplans that the coordinator
// computes early. Each call starts one, and puts the leaf that reads its rows in the place of the subplan. Whoever runs
// the coordinator's plan keeps this until that has ended.
class Steps {
 public:
  using RunOnCoordinator = std::function<void(OperatorPtr plan, duckdb::ColumnDataCollection& rows)>;

  // Without an exchange nothing runs, and estimates stand in for sizes.
  Steps(duckdb::Binder& binder, Exchange* exchange, RunOnCoordinator run, bool described);
  // Stops the stages that still run.
  ~Steps();
  Steps(const Steps&) = delete;
  Steps& operator=(const Steps&) = delete;

  bool runs() const { return exchange_ != nullptr; }

  void Gather(OperatorPtr& op, Stage::Output output = Stage::Output::kGathered, bool rescanned = false);
  // These wait for the rows. The leaf has the first `width` columns of `op`, or all.
  void ShuffleByRoute(OperatorPtr& op, ExpressionPtr route, size_t width,
                      const std::optional<pb::Folding>& folding = {});
  void ShuffleByHash(OperatorPtr& op, const std::vector<const duckdb::Expression*>& keys,
                     const std::optional<pb::Folding>& folding = {});
  void Compute(OperatorPtr& op);

  // Call it before the first row leaves: from then on the statement cannot start again, so all that a lost worker
  // could take back must be complete.
  void AwaitHeldOutputs();
  bool MayYetReadDerivedFiles() const;
  // Whether a stage gave up because of its size. None does after AwaitHeldOutputs.
  bool HasProvedLarge() const;

  // For EXPLAIN, if `described`. It also shows what each stage has done so far.
  std::vector<std::string> Describe() const;

 private:
  struct EarlyStep {
    std::shared_ptr<const ComputedRows> result;
    std::vector<std::string> lines;
  };

  std::shared_ptr<Stage> StartStage(OperatorPtr plan, Stage::Output output,
                                    const std::optional<pb::Folding>& folding = {});

  duckdb::Binder& binder_;
  Exchange* exchange_;
  RunOnCoordinator run_;
  bool described_;
  std::vector<std::variant<std::shared_ptr<Stage>, EarlyStep>> steps_;
};

}  // namespace varve::sql
