#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "coordinator/transaction/request.h"
#include "coordinator/transaction/transaction.h"

namespace varve::coordinator {

// The SQLSTATE of a repeat that cannot go on. It is in none of the classes that drivers take for a reason to try again.
inline constexpr std::string_view kAlreadyCommitted = "25V01";

// A session's request_id, and the one rule for repeats: a repeat is never executed. Its writes are compared and
// skipped. What would need their effects, a later query or the commit of a change to a temporary table, is refused:
// with kAlreadyCommitted if the user and the writes so far are known to be the first commit's, and otherwise with
// 22023. No write gets the former, since its rows may be new. Refusals are thrown. It does no I/O.
//
// Invariants:
// - A transaction's writes are all under the ID that was set at the first of them, and all run or are all skipped.
// - Only a commit uses the setting up, so that every try after an error is still covered. The exception is an ID that
//   a rolled-back transaction left behind, perhaps in a pool: it goes with the first 22023 that it causes.
// - Once must_disconnect(), always so.
//
// The caller asks before each write and query, and reports each commit's outcome and each transaction's end. `found` is
// always what the statement's snapshot knows of id_of_writes().
class RequestGuard {
 public:
  using Found = std::optional<catalog::KnownRequest>;
  using Types = std::vector<pgtypes::TypeOid>;
  enum class Verdict { kRun, kSkip };

  // What ROLLBACK TO puts back.
  struct Mark {
    std::optional<std::string> local_id;
    std::optional<Request> request;  // It begins with the first write.
    Found first;                     // It is kept, since the catalog may forget it while the repeat is under way.
    bool targets_temporary = false;
  };

  RequestGuard(catalog::Principal user, const std::string& initial_id);

  // The setting, which a transaction that has written no longer follows.
  const std::string& id() const { return try_.now.local_id ? *try_.now.local_id : id_; }
  const std::string& id_of_writes() const { return has_written() ? try_.now.request->id() : id(); }
  bool has_written() const { return try_.now.request.has_value(); }
  bool is_repeat() const { return try_.now.first.has_value(); }
  // Whether the client can no longer know what the session's temporary tables hold.
  bool must_disconnect() const { return must_disconnect_; }

  // No value means RESET. Throws 25001 for another ID after the first write.
  void SetId(const std::optional<std::string>& value, bool local);
  // It is empty while the session has none.
  void set_temporary_schema(std::string name) { temporary_schema_ = std::move(name); }

  Verdict AdmitWrite(const Request::Write& write, bool changes_temporary, Found found);
  // The transaction's only write has lost a race, and starts again from a newer snapshot.
  Verdict AdmitAgain(Found found);
  // Forgets that write instead, so that it can be admitted anew.
  void StartOver() { try_.now.request.reset(); }
  void AdmitQuery();
  // Call this for any statement that is no write.
  void EndBatch() { follows_repeated_batch_ = false; }
  // What the first try was told of this write's parameters. A repeat may lack the tables that they came from.
  std::optional<Types> FirstTypesOf(const Request::Write& write, const catalog::KnownRequest& first) const;
  void NoteQueryDescribed();
  // A statement could not be described for lack of its tables. Throws if the first commit may be the reason.
  void RefuseUndescribed(bool is_write, const Found& found);

  const Mark& mark() const { return try_.now; }
  void RollBackTo(const Mark& mark);

  // Whether there is a request to commit. Writes that ROLLBACK TO has taken back still use their ID up.
  bool BeginCommit();
  // If is_repeat(), this is all of the commit. It gives the first one's version.
  catalog::Version CommitRepeat();
  // Otherwise the caller commits with this, and then calls one of the next two unless the commit was refused.
  Transaction::Receipt Receipt(TemporaryChanges temporary, std::optional<Timestamp> began_at);
  // A try that overlapped the first one is refused here if a repeat would have been.
  void NoteCommitted(const meta::Committed& committed);
  void NoteUnknownOutcome();
  // `seen` is the newest version that the session has read.
  void EndTransaction(bool committed, catalog::Version seen);

 private:
  // All that ends with the transaction.
  struct Try {
    Mark now;
    std::string id_of_undone_writes;
    std::map<uint64_t, Types> described_types;  // By KeyOf.
    size_t described_size = 0;
    bool has_set_id = false;
    bool has_read_its_writes = false;
    bool commits_temporary = false;
    catalog::Version told_version = 0;  // The first commit's, if the client was refused with it.
    Timestamp began_at;                 // It is the epoch for a single statement.
  };

  void RefuseIfIdWasUsedElsewhere(const catalog::KnownRequest& first);
  uint64_t KeyOf(const Request::Write& write) const;
  void NoteTypes(const Request::Write& write);
  [[noreturn]] void StopRepeat();
  [[noreturn]] void RefuseAsCommitted(catalog::Version version, bool is_whole, bool involves_temporary);
  [[noreturn]] void RefuseAsAnother(const Request& request, const catalog::KnownRequest& first, std::string_view why);
  void UseUp(bool repeated);
  void Forget(const std::string& id);

  const catalog::Principal user_;
  std::string id_;
  std::string initial_id_;  // The connection string's, until it is used up. A RESET goes back to it.
  std::string temporary_schema_;
  // The version at which the transaction that set id_ was rolled back. A pool may since have lent the connection on.
  std::optional<catalog::Version> abandoned_at_;
  std::set<Timestamp> open_tries_;  // When those under id_ began whose outcome is unknown.
  bool follows_repeated_batch_ = false;
  bool must_disconnect_ = false;
  Try try_;
};

}  // namespace varve::coordinator
