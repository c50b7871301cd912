#pragma once

#include <optional>
#include <string>

#include "coordinator/services/services.h"
#include "coordinator/session/session_transaction.h"

namespace varve::coordinator {

inline constexpr const char* kRequestIdSetting = "request_id";
inline constexpr const char* kVersionParameter = "varve.version";

// One statement on its way through a session.
struct Call {
  const sql::Statement& statement;
  std::span<const pgtypes::Parameter> parameters;
  const pgwire::CopySource* copy = nullptr;
  bool last = false;  // A Sync comes next.
  std::shared_ptr<QueryRun> run;
  bool runs_later = false;  // It is a query whose rows are not wanted yet.
};

// What a session keeps between statements, and what a statement therefore sees: its snapshot and its context.
//
// Invariants: there is always a transaction(), though it may have nothing yet. Every snapshot that it gives shows only
// what the user may see, and a transaction that has work() gives no other.
//
// Callers use it from one thread at a time, and keep no reference into transaction() across EndTransaction.
class SessionState {
 public:
  // Throws if the user has changed since the login, or a setting of it is bad.
  SessionState(const Services& services, const pgwire::Login& login);
  SessionState(const SessionState&) = delete;

  const catalog::Principal& user() const { return user_; }
  int32_t process_id() const { return process_id_; }
  const Settings& settings() const { return settings_.current(); }
  RequestGuard& guard() { return guard_; }
  const RequestGuard& guard() const { return guard_; }
  SessionTransaction& transaction() { return *transaction_; }
  const SessionTransaction& transaction() const { return *transaction_; }
  Transaction* work() { return transaction_->work(); }
  // Drops whatever is still staged. Only a commit keeps the transaction's settings.
  void EndTransaction(bool committed);

  // Runs a SET or RESET.
  void Set(const sql::Set& set, const Call& call);
  void Set(const sql::SetTransaction& set, const Call& call);
  std::map<std::string, std::string> TakeChangedSettings();
  // The version that the client is yet to be told. It is told after each statement, since a pooler may have given the
  // last report to another client.
  std::optional<catalog::Version>& unreported_version() { return unreported_version_; }
  void NoteVersion(catalog::Version version, QueryRun& run);

  // Gives the newest version, whatever the transaction reads.
  std::shared_ptr<catalog::Snapshot> Pin(QueryRun& run, meta::PinScope scope);
  // Gives the transaction's snapshot, or a new one for this statement alone.
  std::shared_ptr<catalog::Snapshot> Snapshot(QueryRun& run);
  // Gives work(), for which it takes the snapshot if there is none.
  Transaction& OpenWork(QueryRun& run, meta::PinScope scope);
  // A query needs the transaction's snapshot, which this takes, unless the transaction is READ COMMITTED.
  void BeginReading(QueryRun& run);
  // The reads of one message, or up to a Sync, are one transaction.
  void JoinTransaction(const Call& call);
  // Call this before each statement. A transaction loses revoked rights at once, and its held rows become readable.
  void CatchUpBefore(const sql::Statement& statement, QueryRun& run);
  // What `snapshot` knows of the ID that a write would have now.
  RequestGuard::Found FindFirstCommit(catalog::Snapshot& snapshot) const;

  sql::StatementContext Context(const std::shared_ptr<QueryRun>& run);
  std::vector<std::string> SearchPath() const;
  // Later contexts add the tables that they read to it. It may be null.
  void set_tables_seen(std::shared_ptr<std::set<catalog::TableId>> tables) { tables_seen_ = std::move(tables); }

  void NameTemporarySchema();
  // Call this after work() has been committed, so that the schema's loss is noticed.
  void NoteTemporarySchemaCommitted();
  void DiscardAll(const Call& call);
  // They come back if the implicit transaction is rolled back.
  void DiscardTemporaryTables();

 private:
  // The schema of the session's temporary tables. It is dropped in the background once nothing holds its name.
  struct TemporarySchema {
    TemporarySchemas::Name name;  // It is null until it is needed.
    bool has_existed = false;     // It has been committed.
  };

  void Assign(const sql::Set& set, const Call& call);
  // Takes the assignments back, and throws, if they leave a pair of modes that is not supported.
  void ChangeModes(const std::function<void()>& assign);
  // After a SET, these put back a mode of the transaction that must not change. They throw 25001 if it was meant to.
  void KeepAccessMode(bool was_read_only, bool is_meant);
  void KeepIsolation(const std::string& level, bool is_meant);
  void UseTemporarySchema(TemporarySchema schema);
  std::optional<std::string> Resolve(const std::string& setting, const std::optional<std::string>& value,
                                     QueryRun& run);
  std::map<std::string, std::string> StatementSettings() const;

  const Services& services_;
  const catalog::Principal user_;
  const int32_t process_id_;
  bool is_demoted_ = false;  // The user is no administrator now, whatever the open transaction's snapshot says.
  SessionSettings settings_;
  RequestGuard guard_;
  TemporarySchema temporary_schema_;
  std::optional<TemporarySchema> discarded_schema_;  // It is kept until the transaction ends.
  std::optional<SessionTransaction> transaction_{std::in_place, settings_, guard_};
  std::shared_ptr<std::set<catalog::TableId>> tables_seen_;
  std::optional<std::string> reported_request_id_;
  std::optional<catalog::Version> unreported_version_;
};

}  // namespace varve::coordinator
