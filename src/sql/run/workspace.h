#pragma once

#include <duckdb.hpp>

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <type_traits>
#include <vector>

#include "base/files.h"
#include "base/memory/budget.h"
#include "embedded/instance.h"
#include "sql/logical/statement_state.h"
#include "sql/run/engine_options.h"
#include "sql/statement_context.h"

namespace varve::sql {

class ProbeAnswers;

// The coordinator's DuckDB instance, closed to the host, and its idle connections. Thread-safe.
class PlanningDatabase {
 public:
  explicit PlanningDatabase(const EngineOptions& options);

  const SplitOptions& split() const { return split_; }
  ProbeAnswers& probe_answers() const { return *probe_answers_; }
  std::unique_ptr<duckdb::Connection> Take();
  void Return(std::unique_ptr<duckdb::Connection> connection);

 private:
  SplitOptions split_;
  std::shared_ptr<ProbeAnswers> probe_answers_;
  ScratchDir spill_dir_;
  duckdb::DuckDB database_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<duckdb::Connection>> idle_;
};

// A connection on loan to one statement: in a transaction, with its snapshot, clock, time zone, cancellation and
// account of memory. For one thread at a time.
class Workspace {
 public:
  Workspace(std::shared_ptr<PlanningDatabase> database, StatementContext context, std::string text = {});
  ~Workspace();
  Workspace(const Workspace&) = delete;
  Workspace& operator=(const Workspace&) = delete;

  duckdb::ClientContext& connection() const { return *connection_->context; }
  const SplitOptions& split() const { return database_->split(); }
  const std::shared_ptr<PlanningDatabase>& database() const { return database_; }
  StatementState& state() const { return *state_; }

  void ThrowIfCanceled() const;
  // Before the statement is bound again.
  void ForgetBinding() const;
  // In the session's time zone.
  int32_t Today() const;

  // Like IntoDuckDb. Once the statement is canceled, any failure is reported as that cancellation.
  template <typename Function>
  auto Run(Function&& function) const {
    try {
      ThrowIfCanceled();
      const memory::WorkingFor scope(account_.owner());
      if constexpr (std::is_void_v<std::invoke_result_t<Function>>) {
        std::forward<Function>(function)();
        ThrowIfCanceled();
      } else {
        auto result = std::forward<Function>(function)();
        ThrowIfCanceled();
        return result;
      }
    } catch (...) {
      ThrowIfCanceled();
      throw embedded::CurrentDuckDbError();
    }
  }

 private:
  const memory::Account account_;
  std::shared_ptr<PlanningDatabase> database_;
  std::unique_ptr<duckdb::Connection> connection_;
  duckdb::shared_ptr<StatementState> state_;
  std::optional<std::stop_callback<std::function<void()>>> on_cancel_;
};

}  // namespace varve::sql
