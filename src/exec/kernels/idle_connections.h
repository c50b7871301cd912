#pragma once

#include <duckdb/main/client_context.hpp>
#include <duckdb/main/connection.hpp>

#include <memory>
#include <mutex>
#include <vector>

#include "base/memory/budget.h"

namespace varve::exec::kernels {

// Connections for fragments to take over, since making one costs as much as scanning 50,000 rows. Each is in a
// transaction, so that it has one now(). Thread-safe.
class IdleConnections {
 public:
  explicit IdleConnections(duckdb::DatabaseInstance& database) : database_(database) {}

  std::unique_ptr<duckdb::Connection> Take() {
    const memory::WorkingFor all(memory::kNobody);
    if (const std::lock_guard lock(mutex_); !idle_.empty()) {
      std::unique_ptr<duckdb::Connection> last = std::move(idle_.back());
      idle_.pop_back();
      return last;
    }
    auto made = std::make_unique<duckdb::Connection>(database_);
    made->context->transaction.SetAutoCommit(false);
    return made;
  }

  // It has only served to read a plan and to evaluate expressions, which leave no trace in it.
  void GiveBack(std::unique_ptr<duckdb::Connection> connection) {
    const memory::WorkingFor all(memory::kNobody);
    const std::lock_guard lock(mutex_);
    if (idle_.size() < kMostIdle) idle_.push_back(std::move(connection));
  }

 private:
  static constexpr size_t kMostIdle = 64;

  duckdb::DatabaseInstance& database_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<duckdb::Connection>> idle_;
};

}  // namespace varve::exec::kernels
