#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/session/current_run.h"
#include "coordinator/session/session_state.h"
#include "coordinator/session/write_runner.h"
#include "pgwire/backend.h"

namespace varve::coordinator {

// One client's connection. It gives each statement a run that can be canceled and timed, starts queries itself, and
// passes settings to its SessionState and writes to its WriteRunner.
//
// Invariants: a query by itself passes Execute, Run and StartQuery once, and takes one snapshot and one context. A
// failed transaction runs nothing but what ends it or rolls it back.
//
// The protocol owes it a Fail for every error that the client is sent, since only that rolls the statement back.
class Session : public pgwire::Session {
 public:
  Session(const Services& services, const pgwire::Login& login)
      : services_(services), client_address_(login.client_address), state_(services, login) {}

  pgtypes::Description Describe(const sql::Statement& statement,
                                std::span<const pgtypes::TypeOid> parameter_types) override;
  pgwire::Check CheckStatement(const sql::Statement& statement,
                               std::span<const pgtypes::TypeOid> parameter_types) override;
  pgwire::Outcome Execute(const sql::Statement& statement, std::span<const pgtypes::Parameter> parameters,
                          const pgwire::CopySource& copy, bool last) override;
  pgwire::Outcome Plan(const sql::Statement& query, std::span<const pgtypes::Parameter> parameters) override;
  bool TakeSnapshot() override;
  sql::SettingValues CopySettings() const override { return settings().all(); }
  std::unique_ptr<pgwire::OwnStatement> RecordOwn(const sql::Statement& statement) override;
  pgwire::Claim ClaimFor(std::string_view text) override;
  void NoteWaitForThread(Duration wait, pgwire::Pass pass) override;
  void EndBlock() override { transaction().set_status(pgwire::TransactionStatus::kIdle); }
  void NoteRefusal(std::string_view text, const Error& reason) override;
  size_t CountColumns(const sql::CopyIn& copy) override;
  void Sync(std::string* unsent_tag) override;
  void Fail(const Error& error) override;
  uint64_t user_id() const override { return state_.user().id; }
  pgwire::TransactionStatus status() const override { return state_.transaction().status(); }
  bool has_writes() const override { return state_.transaction().writes().has_begun || state_.guard().has_written(); }
  sql::Dialect dialect() const override { return settings().dialect(); }
  std::string_view client_encoding() const override { return settings().all().at(kClientEncodingSetting); }
  std::optional<Duration> idle_limit() const override;
  uint64_t savepoint() const override { return state_.transaction().savepoint(); }
  std::map<std::string, std::string> TakeChangedSettings() override { return state_.TakeChangedSettings(); }
  void Cancel(Error reason) override { current_run_.Cancel(std::move(reason)); }

 private:
  pgtypes::Description DescribeQuery(const sql::Statement& statement, const sql::Query& query,
                                     std::span<const pgtypes::TypeOid> declared, const std::shared_ptr<QueryRun>& run);
  pgwire::Outcome Execute(Call call);
  pgwire::Outcome ExecuteWithinLimits(Call call);
  pgwire::Outcome Dispatch(const Call& call);
  pgwire::Outcome DispatchUnderSavepoint(const Call& call);
  pgwire::Outcome Run(const sql::Query& query, const Call& call);
  pgwire::Outcome Run(const sql::CopyOut& copy, const Call& call);
  pgwire::Outcome Run(const sql::DeclareCursor& declare, const Call& call);
  pgwire::Outcome Run(const sql::Explain& explain, const Call& call);
  pgwire::Outcome Run(const sql::Set& set, const Call& call);
  pgwire::Outcome Run(const sql::SetTransaction& set, const Call& call);
  pgwire::Outcome Run(const sql::Show& show, const Call& call);
  pgwire::Outcome Run(const sql::Begin& begin, const Call& call);
  pgwire::Outcome Run(const sql::Commit& commit, const Call& call);
  pgwire::Outcome Run(const sql::Rollback& rollback, const Call& call);
  pgwire::Outcome Run(const sql::Savepoint& command, const Call& call);
  static pgwire::Outcome Run(const sql::Unlisten& /*unlisten*/, const Call& /*call*/) { return {"UNLISTEN"}; }
  pgwire::Outcome Run(const sql::DiscardAll& discard, const Call& call);
  pgwire::Outcome Run(const sql::DiscardPart& discard, const Call& call);
  pgwire::Outcome Run(const sql::Optimize& optimize, const Call& call);
  pgwire::Outcome Run(const sql::Vacuum& vacuum, const Call& call);
  pgwire::Outcome Run(const sql::DeleteHistory& removal, const Call& call);

  // Every statement that gives the client rows of tables gets its context here.
  sql::StatementContext ContextOfQuery(const Call& call);
  std::unique_ptr<sql::Cursor> StartQuery(const sql::Query& query, const Call& call);
  Error Explain(Error error);
  std::shared_ptr<QueryRun> NewRun(std::string_view sql) const;
  // Gives the statement timeout, less the wait for a thread.
  TimeBudget BudgetAfter(Duration wait) const;
  // Does all of a run's work, within the statement timeout.
  void Complete(const std::shared_ptr<QueryRun>& run, const std::function<void()>& work);
  const Settings& settings() const { return state_.settings(); }
  SessionTransaction& transaction() { return state_.transaction(); }

  const Services& services_;
  const std::string client_address_;
  SessionState state_;
  std::vector<std::string> notices_;  // These belong to the running statement.
  WriteRunner writes_{services_, state_, notices_};
  CurrentRun current_run_{[this](Error error) { return Explain(std::move(error)); }};
  uint64_t savepoints_made_ = 0;
  Duration wait_for_thread_{};  // The next statement that does work takes this as its own.
  pgwire::Pass pass_;
};

}  // namespace varve::coordinator
