#pragma once

#include <string>
#include <vector>

#include "coordinator/session/session_state.h"
#include "coordinator/write/copy_spool.h"

namespace varve::coordinator {

// Runs a session's writes and commits, as its RequestGuard allows. It keeps nothing of its own.
//
// Invariant: a write is run again after a lost race only if it is all of its transaction, and its client has been told
// nothing that the new run contradicts.
//
// After any call has thrown, the caller fails or ends the transaction: a statement may be half staged.
class WriteRunner {
 public:
  // `notices` gets those of the running statement.
  WriteRunner(const Services& services, SessionState& state, std::vector<std::string>& notices)
      : services_(services), state_(state), notices_(notices) {}

  // Stages a write, and commits it if it ends an implicit transaction. Gives the command tag.
  std::string Write(const Call& call);
  void Optimize(const sql::Optimize& optimize, const Call& call);
  // Gives the rows of its report.
  std::vector<std::vector<std::string>> Vacuum(const sql::Vacuum& vacuum, const Call& call);
  // Gives the number of statements that it has deleted.
  uint64_t DeleteHistory(const sql::DeleteHistory& removal, const Call& call);
  // Gives the store's folders as the user may use them now, also if the transaction has begun before a REVOKE.
  CopyLocations LocationsOfUser(QueryRun& run);
  // Both end the transaction if they succeed. The second is for an implicit one, and may amend its last write's tag
  // if the client has not been sent that.
  void Commit(const std::shared_ptr<QueryRun>& run) { Commit(run, /*catches_up=*/false); }
  void CommitAtSync(const std::shared_ptr<QueryRun>& run, std::string* unsent_tag);

 private:
  // `spool` has the files of a COPY. `reported_tag` is set if the client has had its answer already.
  std::string Write(const Call& sent, const std::shared_ptr<CopySpool>& spool, const std::string* reported_tag);
  void Receive(const sql::CopyIn& copy, const Call& call, CopySpool& spool);
  void RefuseIfColumnsChanged(const sql::Statement& statement, const Transaction& work) const;
  RequestGuard::Verdict Admit(const Call& call, const Transaction& work, const CopySpool* spool);
  void HoldTables(const Transaction& work, Duration last_try, const Cancellation& cancel);
  // If the caller `catches_up` after a conflict, that is cheaper than a look at the rows which have caused it.
  void Commit(const std::shared_ptr<QueryRun>& run, bool catches_up);
  catalog::Version SendCommit(const std::shared_ptr<QueryRun>& run, bool catches_up);
  meta::Committed CommitPastOtherRows(const Transaction::Receipt& receipt, const std::shared_ptr<QueryRun>& run);
  catalog::Version Merge(const catalog::TableName& table, sql::Exchange& exchange, QueryRun& run);
  void MergeAgain(const std::shared_ptr<QueryRun>& run);
  void RefuseIfReadOnly() const;
  void RefuseInsideTransaction(std::string_view statement) const;

  const Services& services_;
  SessionState& state_;
  std::vector<std::string>& notices_;
};

}  // namespace varve::coordinator
