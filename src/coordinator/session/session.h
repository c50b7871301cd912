#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/services/services.h"
#include "coordinator/session/current_run.h"
#include "coordinator/session/repeated_changes.h"
#include "coordinator/session/request.h"
#include "coordinator/session/request_trace.h"
#include "coordinator/session/temporary_lineage.h"
#include "coordinator/session/temporary_past.h"
#include "coordinator/settings/session_settings.h"
#include "coordinator/write/writes.h"
#include "pgwire/backend.h"

namespace varve::coordinator {

// One client's connection: its settings and transaction, and what each statement does to them.
class Session : public pgwire::Session {
 public:
  Session(const Services& services, const pgwire::Login& login);

  pgtypes::Description Describe(const sql::Statement& statement,
                                std::span<const pgtypes::TypeOid> parameter_types) override;
  pgwire::Outcome Execute(const sql::Statement& statement, std::span<const pgtypes::Parameter> parameters,
                          const pgwire::CopySource& copy, bool last) override;
  void TakeSnapshot() override;
  std::optional<Error> RefuseAtOnce(std::string_view text) override;
  size_t CountColumns(const sql::CopyIn& copy) override;
  void Sync() override;
  void Fail(const Error& error) override;
  pgwire::TransactionStatus status() const override { return status_; }
  sql::Dialect dialect() const override { return settings().dialect(); }
  std::string_view client_encoding() const override { return settings().all().at(kClientEncodingSetting); }
  uint64_t savepoint() const override { return savepoints_.empty() ? 0 : savepoints_.back().number; }
  std::map<std::string, std::string> TakeChangedSettings() override;
  void Cancel(Error reason) override { current_run_.Cancel(std::move(reason)); }

 private:
  // One statement on its way through the session.
  struct Call {
    const sql::Statement& statement;
    std::span<const pgtypes::Parameter> parameters;
    const pgwire::CopySource* copy = nullptr;
    bool last = false;
    std::shared_ptr<QueryRun> run;
    const std::string* reported_tag = nullptr;  // If it runs again after its client was answered.
    std::shared_ptr<catalog::Snapshot> side;    // What a repeat's query must read, if that is known.
  };

  // A write that began its transaction, and is all of it so far.
  struct LoneWrite {
    sql::Statement statement;
    std::vector<pgtypes::Parameter> parameters;
    std::string tag;
  };

  using Stager = std::function<uint64_t(StatementWriter&)>;
  using Reader = std::function<void(sql::StatementContext)>;

  struct Savepoint {
    std::string name;
    uint64_t number = 0;
    Transaction::Mark staged;
    SessionSettings::Mark settings;
    std::optional<Request> request;
    std::optional<std::string> local_request_id;
    TemporaryLineage::Staged lineage;
  };

  pgtypes::Description DescribeQuery(const sql::Statement& statement, const sql::Query& query,
                                     std::span<const pgtypes::TypeOid> declared, const std::shared_ptr<QueryRun>& run);
  pgwire::Outcome Dispatch(const Call& call);
  pgwire::Outcome Run(const sql::Query& query, const Call& call);
  pgwire::Outcome Run(const sql::CopyOut& copy, const Call& call);
  pgwire::Outcome Run(const sql::DeclareCursor& declare, const Call& call);
  pgwire::Outcome Run(const sql::Explain& explain, const Call& call);
  pgwire::Outcome Run(const sql::Definition& definition, const Call& call);
  pgwire::Outcome Run(const sql::Set& set, const Call& call);
  pgwire::Outcome Run(const sql::Show& show, const Call& call);
  pgwire::Outcome Run(const sql::Begin& begin, const Call& call);
  pgwire::Outcome Run(const sql::Commit& commit, const Call& call);
  pgwire::Outcome Run(const sql::Rollback& rollback, const Call& call);
  pgwire::Outcome Run(const sql::Savepoint& command, const Call& call);
  static pgwire::Outcome Run(const sql::Unlisten& /*unlisten*/, const Call& /*call*/) { return {"UNLISTEN"}; }
  pgwire::Outcome Run(const sql::DiscardAll& discard, const Call& call);
  pgwire::Outcome Run(const sql::Optimize& optimize, const Call& call);
  pgwire::Outcome Write(const Call& call, const Stager& stage);
  // Stages a write of a request that has committed, only so that its later statements find what they did at first.
  uint64_t ActOut(const Call& call, const catalog::KnownRequest& first, const std::function<uint64_t()>& stage);
  TemporaryLineage::Try TryOf(const catalog::KnownRequest& first) const;
  // Whether any of `read`, or of the tables that it has changed, is a temporary one that is no longer as it was then.
  bool UsesTemporaryTableChangedSince(catalog::Version version, std::set<catalog::TableId> read);
  // Of a temporary table.
  uint64_t HashRowsOf(const std::string& name, const std::shared_ptr<QueryRun>& run);
  void NoteNewTemporaryTables(const std::shared_ptr<QueryRun>& run);
  RepeatedChange CompareWithFirst(const std::string& name, RepeatedChange expected, const catalog::KnownRequest& first,
                                  const std::shared_ptr<QueryRun>& run);
  // In a repeated request, tables that are missing on one side of its commit are looked for on the other.
  void Read(const sql::Statement& statement, const std::shared_ptr<QueryRun>& run, bool alone, const Reader& read);
  // Runs a statement, or describes it. If the client can recover from its failure, that goes into the request's trace,
  // and a repeat gets it again.
  void Traced(const sql::Statement& statement, std::span<const pgtypes::Parameter> parameters, bool only_describes,
              const std::function<void()>& work);
  // Empty if it is not traced.
  RequestTrace::Keys KeysOfAnyTurn(const sql::Statement& statement,
                                   std::span<const pgtypes::Parameter> parameters) const;
  // For a repeat's query: the tables that give its first try's answer, or null.
  std::shared_ptr<catalog::Snapshot> FindSideOfFirstAnswer(const Call& call);
  // Null unless the session still has them.
  std::shared_ptr<const catalog::NamedTables> TemporaryTablesBefore(const catalog::KnownRequest& first,
                                                                    catalog::Snapshot& present) const;
  // A DISCARD ALL within the request ends that.
  bool RepeatsFromTemporaryPast() const { return request_ && request_->has_temporary_past() && temporary_past_; }
  std::shared_ptr<catalog::Snapshot> AsFirstRead(const catalog::KnownRequest& first,
                                                 const std::shared_ptr<catalog::Snapshot>& present) const;
  std::shared_ptr<catalog::Snapshot> AsFirstCommitted(const catalog::KnownRequest& first) const;
  // Of the running statement, in the first try.
  std::optional<RequestTrace::Failure> FindFirstFailure();
  // Its SQLSTATE, unless the statement had begun to give rows.
  std::optional<std::string> FirstFailure();
  // The writes so far.
  Request CurrentRequest() const { return request_ ? *request_ : Request(request_id(), user_); }
  RequestTrace::Keys KeysOfTypes(const sql::Statement& statement) const;
  Error Explain(Error error);
  void NoteFailedReads(const Call& call, const Error& error);
  void SetRequestId(const sql::Set& set, const Call& call);
  // Takes the setting back, so that it fails no further write.
  void ForgetRequestId(const std::string& id);
  void RefuseIfIdWasUsedElsewhere();
  // The setting, which a transaction that has written no longer follows.
  const std::string& request_id() const { return local_request_id_ ? *local_request_id_ : request_id_; }
  std::optional<catalog::KnownRequest> FindFirstCommit(catalog::Snapshot& snapshot);

  void HeedRevocationsBefore(const sql::Statement& statement, QueryRun& run);
  void StageHeldRowsBefore(const sql::Statement& statement, QueryRun& run);
  void RefuseIfReadOnly() const;
  void RefuseIfFailed(const sql::Statement& statement) const;
  std::optional<std::string> Resolve(const std::string& setting, const std::optional<std::string>& value,
                                     QueryRun& run);
  // Of what the user may see.
  std::shared_ptr<catalog::Snapshot> Pin(QueryRun& run, meta::PinScope scope);
  // The transaction's snapshot, or a new one for this statement alone.
  std::shared_ptr<catalog::Snapshot> Snapshot(QueryRun& run);
  Transaction& OpenTransaction(QueryRun& run, meta::PinScope scope);
  // The reads of one message, or up to a Sync, share a snapshot.
  void JoinTransaction(const Call& call);
  std::map<std::string, std::string> StatementSettings() const;
  sql::StatementContext Context(const std::shared_ptr<QueryRun>& run) { return Context(run, Snapshot(*run)); }
  sql::StatementContext Context(const std::shared_ptr<QueryRun>& run,
                                const std::shared_ptr<catalog::Snapshot>& snapshot);
  std::unique_ptr<sql::Cursor> StartQuery(const sql::Query& query, const Call& call);
  void NoteVersion(catalog::Version version, QueryRun& run);
  void Commit(const std::shared_ptr<QueryRun>& run);
  void CommitWrites(const std::shared_ptr<QueryRun>& run);
  void CommitAtSync(const std::shared_ptr<QueryRun>& run);
  void RequireRepeats(const catalog::KnownRequest& first, const std::string& temporary_schema, bool only_temporary,
                      QueryRun& run);
  // Remembers that the request, which first read at that version, may have changed this session's tables.
  meta::Committed SendCommit(const Transaction::Receipt& receipt, catalog::Version read_at, const Cancellation& cancel);
  void KeepTemporaryTablesOfRepeat(const std::shared_ptr<QueryRun>& run);
  void Rollback();
  std::shared_ptr<QueryRun> NewRun(std::string_view sql) const;
  const Settings& settings() const { return settings_.current(); }

  const Services& services_;
  const catalog::Principal user_;
  bool is_demoted_ = false;  // No administrator now, whatever the open transaction's snapshot says.
  const int32_t process_id_;
  SessionSettings settings_;
  TemporarySchemas::Name temporary_schema_;  // Null until it is needed.
  bool had_temporary_schema_ = false;        // It has been committed.
  TemporaryLineage lineage_;
  std::optional<TemporaryPast> temporary_past_;  // Of the last commit to temporary tables, if it was a request's.
  std::vector<std::string> notices_;             // Of the running statement.
  // Outlives failures and rollbacks, so that a statement repeated after an unknown outcome is still covered.
  std::string request_id_;
  std::string initial_request_id_;   // Of the connection string, until it is used up. A RESET goes back to it.
  bool has_set_request_id_ = false;  // The open transaction has.
  // The version at which the transaction that set it was rolled back. A pool may since have lent the connection on.
  std::optional<catalog::Version> abandoned_at_;
  std::set<Timestamp> open_tries_;  // When those under it began whose outcome is unknown. The epoch if no trace tells.
  std::optional<std::string> local_request_id_;
  bool follows_repeated_batch_ = false;
  std::optional<std::string> reported_request_id_;
  CurrentRun current_run_{[this](Error error) { return Explain(std::move(error)); }};

  pgwire::TransactionStatus status_ = pgwire::TransactionStatus::kIdle;

  std::optional<Timestamp> transaction_start_;
  std::optional<Transaction> transaction_;
  std::optional<Request> request_;                                          // From its first write on.
  std::string id_of_undone_writes_;                                         // If ROLLBACK TO took all of them back.
  std::shared_ptr<RequestTrace> trace_ = std::make_shared<RequestTrace>();  // A cursor may outlive it.
  RequestTrace::Keys traced_as_;  // The running statement; empty if it is not traced.
  std::optional<LoneWrite> lone_write_;
  std::optional<TableHolds::Hold> hold_;
  std::shared_ptr<std::set<catalog::TableId>> tables_seen_;  // By the running statement, if that matters.
  std::vector<Savepoint> savepoints_;
  uint64_t savepoints_made_ = 0;
  std::optional<catalog::Version> version_;
  bool version_changed_ = false;
};

}  // namespace varve::coordinator
