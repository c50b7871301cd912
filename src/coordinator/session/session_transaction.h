#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/services/table_holds.h"
#include "coordinator/settings/session_settings.h"
#include "coordinator/transaction/request_guard.h"
#include "coordinator/transaction/transaction.h"
#include "pgwire/backend.h"

namespace varve::coordinator {

class CopySpool;

// All that lasts as long as a session's transaction, whether BEGIN opened that or it only runs until the next Sync.
// Nothing in it is ever reset: the session destroys it, which rolls it back, and makes the next one. That allocates
// nothing, since a query by itself pays for it too.
//
// Invariants: there are savepoints only after BEGIN, and work() exists from the first write on. Under READ COMMITTED
// it exists no earlier, so until then each statement takes a snapshot of its own.
class SessionTransaction {
 public:
  // A write that began its transaction, and is all of it so far.
  struct LoneWrite {
    sql::Statement statement;
    std::vector<pgtypes::Parameter> parameters;
    std::string tag;
    std::shared_ptr<CopySpool> files;  // A COPY cannot ask its client for them again.
  };

  // What WriteRunner keeps from one statement to the next.
  struct WriteState {
    bool has_begun = false;  // A write has used work(), if only one that failed or was taken back.
    std::optional<LoneWrite> lone;
    std::optional<std::vector<std::string>> copy_fields;  // FieldsOf the running COPY, when its data was asked for.
    std::map<catalog::TableId, TableHolds::Hold> holds;
    std::map<catalog::TableId, catalog::TableName> optimized;  // OPTIMIZE merged these after the snapshot was taken.
  };

  // Savepoints cover these two as well. They must outlive it, and its owner tells them of its end.
  SessionTransaction(SessionSettings& settings, RequestGuard& guard) : settings_(settings), guard_(guard) {}

  pgwire::TransactionStatus status() const { return status_; }
  void set_status(pgwire::TransactionStatus status) { status_ = status; }
  bool is_implicit() const { return status_ == pgwire::TransactionStatus::kIdle; }

  // What now() gives. It is empty for a statement by itself.
  std::optional<Timestamp> began_at() const { return began_at_; }
  void StartClock() { began_at_ = began_at_.value_or(WallNow()); }

  // Once a statement has read or written, it is too late for stricter modes.
  bool has_queried() const { return has_queried_; }
  void NoteQuery() { has_queried_ = true; }

  // The snapshot with the staged changes, or null until a statement has needed one that lasts.
  Transaction* work() { return work_ ? &*work_ : nullptr; }
  void Open(meta::Client& meta, std::shared_ptr<catalog::Snapshot> snapshot, const catalog::Principal& user) {
    work_.emplace(meta, std::move(snapshot), user);
    NoteQuery();
  }
  // Lets go of work(). Nothing that the client has read from it counts for conflicts any more.
  void Close() { work_.reset(); }
  WriteState& writes() { return writes_; }
  const WriteState& writes() const { return writes_; }

  // The innermost one's number, or 0.
  uint64_t savepoint() const { return savepoints_.empty() ? 0 : savepoints_.back().number; }
  void MakeSavepoint(const std::string& name, uint64_t number);
  // Both throw 3B001 for an unknown name.
  void Release(const std::string& name);
  void RollBackTo(const std::string& name);

 private:
  struct Savepoint {
    std::string name;
    uint64_t number = 0;
    Transaction::Mark work;
    SessionSettings::Mark settings;
    RequestGuard::Mark request;
  };

  std::vector<Savepoint>::iterator Find(const std::string& name);
  void ForgetFrom(std::vector<Savepoint>::iterator first);

  SessionSettings& settings_;
  RequestGuard& guard_;
  pgwire::TransactionStatus status_ = pgwire::TransactionStatus::kIdle;
  std::optional<Timestamp> began_at_;
  bool has_queried_ = false;
  std::optional<Transaction> work_;
  WriteState writes_;
  std::vector<Savepoint> savepoints_;
};

}  // namespace varve::coordinator
