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
// 22023. No write gets the former, since its rows may be new. A write that failed in the first try fails alike, so that
// the client goes the same way. Refusals are thrown. It does no I/O.
//
// Invariants:
// - A transaction's writes are all under the ID that was set at the first of them, and all run or are all skipped.
// - Only a commit uses the setting up, so that every try after an error is still covered. But an ID whose SET was
//   rolled back covers no write: the next may be a pool's next client's, or else the job's next try, so it is refused.
//   Only after an unknown outcome is the same write taken for the repeat that the manual asks for.
// - The write that an ID was set for never loses it by a refusal, however often it is sent.
// - Writes that follow an ID's transaction in its batch name this try, so the catalog takes them from one try only.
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
    size_t set_of_id = 0;  // Which SET of this transaction gave id_, from 1.
  };

  RequestGuard(catalog::Principal user, const std::string& initial_id);

  // The setting, which a transaction that has written no longer follows.
  const std::string& id() const { return try_.now.local_id ? *try_.now.local_id : id_; }
  std::string id_of_writes() const;
  bool has_written() const { return try_.now.request.has_value(); }
  bool is_repeat() const { return try_.now.first.has_value(); }
  // Whether the client can no longer know what the session's temporary tables hold.
  bool must_disconnect() const { return must_disconnect_; }

  // No value means RESET. Throws 25001 for another ID after the first write.
  void SetId(const std::optional<std::string>& value, bool local);
  // It is empty while the session has none.
  void set_temporary_schema(std::string name) { temporary_schema_ = std::move(name); }
  // Without a savepoint, an error ends the try.
  void set_has_savepoint(bool has_one) {
    try_.has_savepoint = has_one;
    try_.had_savepoint |= has_one;
  }

  // Before anything can fail.
  void NoteWriteSent(const Request::Write& write);
  // That write has failed under a savepoint. If it had not been admitted, a repeat knows it by its text.
  void NoteEarlyFailure(const Request::Write& write, const Error& error);
  Verdict AdmitWrite(const Request::Write& write, bool changes_temporary, Found found);
  // The transaction's only write has lost a race, and starts again from a newer snapshot.
  Verdict AdmitAgain(Found found);
  // Forgets that write instead, so that it can be admitted anew.
  void StartOver();
  // The write that was admitted last has failed.
  void NoteFailure(const Error& error);
  // A query that scans no table may be a driver's own.
  void AdmitQuery(bool may_scan);
  // A batch ends when a transaction of only such statements succeeds, and when the ID is set or reset.
  void NoteStatementThatIsNoWrite() { try_.has_other_statement = true; }
  void EndBatch() { batch_.reset(); }
  // No driver has divided a batch there.
  void NoteBeginOrCommit();
  // What the first try was told of this write's parameters. A repeat may lack the tables that they came from.
  std::optional<Types> FirstTypesOf(const Request::Write& write, const catalog::KnownRequest& first) const;
  void NoteQueryDescribed();
  // Throws if the first try's description of this write failed.
  void AdmitDescription(const Request::Write& write, const Found& found);
  void NoteUndescribed(const Request::Write& write, const Error& error);
  // A statement could not be described for lack of its tables. Throws if the first commit may be the reason.
  void RefuseUndescribed(bool is_write, const Found& found);

  const Mark& mark() const { return try_.now; }
  void RollBackTo(const Mark& mark);

  // Whether there is a request to commit. Writes that ROLLBACK TO has taken back still use their ID up.
  bool BeginCommit();
  // If is_repeat(), this is all of the commit. It gives the first one's version.
  catalog::Version CommitRepeat();
  // Otherwise the caller commits with this, and then calls one of the next three if that was the outcome.
  Transaction::Receipt Receipt(TemporaryChanges temporary, std::optional<Timestamp> began_at);
  // A try that overlapped the first one is refused here if a repeat would have been.
  void NoteCommitted(const meta::Committed& committed);
  void NoteUnknownOutcome();
  // The ID has been committed meanwhile, with other writes. Throws 40001 if this may still be the same request.
  void NoteOvertaken() const;
  void EndTransaction(bool committed);

 private:
  // All that ends with the transaction.
  struct Try {
    Mark now;
    std::string id_of_undone_writes;
    std::map<uint64_t, Types> described_types;  // By KeyOf.
    size_t described_size = 0;
    TryRecord record;
    size_t ids_set = 0;
    bool has_used_id = false;  // It has had a write under id_, if only one that it took back.
    Timestamp began_at;        // It is the epoch for a single statement.
    bool has_savepoint = false;
    bool had_savepoint = false;
    bool has_write = false;  // If only one that was refused.
    bool awaits_admission = false;
    bool has_other_statement = false;
    bool has_read_its_writes = false;
    bool commits_temporary = false;
  };

  struct Batch {
    catalog::pb::RequestBatch name;
    bool follows_long_repeat = false;
  };

  bool has_only_abandoned_id() const { return is_abandoned_ && !try_.now.local_id && !has_written(); }
  void AdmitUnderAbandonedId(const Request::Write& write, const Found& found);
  void NameBatchBy(const Request::Write& write);
  TryRecord& Record();
  uint64_t AttemptToDescribe(const Request::Write& write) const;
  void RepeatFailure(uint64_t attempt, const catalog::KnownRequest& first);
  bool BeginsAsUndone() const;
  uint64_t KeyOf(const Request::Write& write) const;
  void NoteTypes(const Request::Write& write);
  [[noreturn]] void StopRepeat();
  [[noreturn]] void RefuseAsCommitted(catalog::Version version, std::string_view writes, bool involves_temporary);
  [[noreturn]] void RefuseAsAnother(const Request& request, const catalog::KnownRequest& first, std::string_view why);
  void UseUp(const meta::Committed& committed);
  void Forget(const std::string& id);

  const catalog::Principal user_;
  std::string id_;
  std::string initial_id_;  // The connection string's, until it is used up. A RESET goes back to it.
  std::string temporary_schema_;
  bool is_abandoned_ = false;            // The SET of id_ was rolled back.
  std::optional<uint64_t> first_write_;  // The milestone with which the last try under id_ began.
  std::set<Timestamp> open_tries_;       // When those under id_ began whose outcome is unknown.
  std::optional<Batch> batch_;
  bool must_disconnect_ = false;
  Try try_;
};

}  // namespace varve::coordinator
