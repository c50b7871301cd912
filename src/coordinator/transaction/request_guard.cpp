#include "coordinator/transaction/request_guard.h"

#include "base/error.h"

namespace varve::coordinator {
namespace {

// Outside BEGIN, so many writes may be only a part of a batch: JDBC sends a Sync of its own after about 255.
constexpr size_t kWritesOfSplitBatch = 100;

}  // namespace

RequestGuard::RequestGuard(catalog::Principal user, const std::string& initial_id)
    : user_(std::move(user)), id_(initial_id), initial_id_(initial_id) {}

void RequestGuard::SetId(const std::optional<std::string>& value, bool local) {
  std::string id = value.value_or(initial_id_);
  const bool names_one = value && !id.empty();
  if (has_written() && names_one && id != id_of_writes()) {
    throw Error(sqlstate::kActiveTransaction,
                "a transaction has one request_id, which must be set before its first write; commit first");
  }
  try_.now.local_id = local ? std::optional(id) : std::nullopt;
  if (local) return;
  if (id != id_) open_tries_.clear();
  id_ = std::move(id);
  try_.has_set_id = names_one;
  abandoned_at_.reset();
}

RequestGuard::Verdict RequestGuard::AdmitWrite(const Request::Write& write, bool changes_temporary, Found found) {
  if (follows_repeated_batch_) {
    throw Error(sqlstate::kNoTransaction,
                "the batch before was a repeat, and this write may be the rest of it, which its request_id did not "
                "cover; send such batches inside BEGIN, or RESET request_id if this write is new");
  }
  auto& [local_id, request, first] = try_.now;
  if (!request) {
    if (found && !local_id) RefuseIfIdWasUsedElsewhere(*found);
    request.emplace(id(), user_);
    first = std::move(found);
  }
  request->Add(write);
  if (changes_temporary) {
    if (first) Stop(*request, *first, /*changes_temporary=*/true);
    request->AddMilestone();
  }
  return first ? Verdict::kSkip : Verdict::kRun;
}

RequestGuard::Verdict RequestGuard::AdmitAgain(Found found) {
  try_.now.first = std::move(found);
  return is_repeat() ? Verdict::kSkip : Verdict::kRun;
}

void RequestGuard::AdmitQuery() {
  if (!has_written()) return;
  if (is_repeat()) Stop(*try_.now.request, *try_.now.first, /*changes_temporary=*/false);
  try_.now.request->AddMilestone();
  try_.has_read_its_writes = true;
}

void RequestGuard::RefuseUndescribed(const sql::Statement* write, const std::map<std::string, std::string>& settings,
                                     const Found& found) {
  if (is_repeat()) Stop(*try_.now.request, *try_.now.first, /*changes_temporary=*/false);
  if (!found || !write) return;
  Request unbound(id(), user_);
  unbound.Add({*write, {}, settings});
  Stop(unbound, *found, /*changes_temporary=*/false);
}

void RequestGuard::RollBackTo(const Mark& mark) {
  if (has_written() && !mark.request) try_.id_of_undone_writes = id_of_writes();
  try_.now = mark;
}

bool RequestGuard::BeginCommit() {
  if (!has_written() && !id().empty() && id() == try_.id_of_undone_writes) try_.now.request.emplace(id(), user_);
  return has_written();
}

catalog::Version RequestGuard::CommitRepeat() {
  const Request& request = *try_.now.request;
  const catalog::KnownRequest& first = *try_.now.first;
  if (!request.Repeats(first, temporary_schema_)) RefuseAsAnother(request, first, "for other content");
  // The writes' names did not show it, since this session lacks the tables.
  if (first.trace->changed_temporary()) RefuseAsCommitted(request.id(), first.version, /*involves_temporary=*/true);
  UseUp(/*repeated=*/true);
  return first.version;
}

Transaction::Receipt RequestGuard::Receipt(TemporaryChanges temporary, std::optional<Timestamp> began_at) {
  try_.commits_temporary = temporary != TemporaryChanges::kNone;
  try_.began_at = began_at.value_or(Timestamp());
  const Request& request = *try_.now.request;
  if (request.id().empty()) return {};
  Transaction::Receipt receipt{request.id(),
                               request.Digest(temporary == TemporaryChanges::kAll ? temporary_schema_ : "")};
  receipt.trace.set_began_at_us(try_.began_at.time_since_epoch().count());
  receipt.trace.set_changed_temporary(try_.commits_temporary);
  for (const uint64_t milestone : request.Milestones()) receipt.trace.add_milestones(milestone);
  return receipt;
}

void RequestGuard::NoteCommitted(const meta::Committed& committed) {
  if (committed.repeated && (try_.has_read_its_writes || try_.commits_temporary)) {
    RefuseAsCommitted(id_of_writes(), committed.version, try_.commits_temporary);
  }
  UseUp(committed.repeated);
}

void RequestGuard::NoteUnknownOutcome() {
  must_disconnect_ |= try_.commits_temporary;
  if (!id_.empty() && id_of_writes() == id_) open_tries_.insert(try_.began_at);
}

void RequestGuard::EndTransaction(bool committed, catalog::Version seen) {
  if (!committed && try_.has_set_id) abandoned_at_ = seen;
  if (abandoned_at_) abandoned_at_ = std::max(*abandoned_at_, try_.told_version);
  try_ = {};
}

void RequestGuard::RefuseIfIdWasUsedElsewhere(const catalog::KnownRequest& first) {
  if (!abandoned_at_ || first.version <= *abandoned_at_) return;
  // After an unknown outcome, the commit may be this connection's own.
  const Timestamp began_at{Duration(first.trace->began_at_us())};
  if (!open_tries_.empty() && (began_at == Timestamp() || open_tries_.contains(began_at))) return;
  const std::string id = id_;
  Forget(id);
  throw Error(
      sqlstate::kInvalidParameter,
      "request_id \"{}\" was left by a transaction that was rolled back, and another connection has committed it "
      "in version {}; it is now reset, so send this write again if it is a new one",
      id, first.version);
}

void RequestGuard::Stop(const Request& request, const catalog::KnownRequest& first, bool changes_temporary) {
  // Earlier releases did not record it, so any table that the session has may be meant.
  const bool first_changed_temporary = first.trace->has_changed_temporary()
                                           ? first.trace->changed_temporary()
                                           : changes_temporary || !temporary_schema_.empty();
  if (!request.BeginsToRepeat(first, temporary_schema_) || (changes_temporary && !first_changed_temporary)) {
    RefuseAsAnother(request, first, "for writes that are not known to begin as these do");
  }
  RefuseAsCommitted(request.id(), first.version, first_changed_temporary);
}

void RequestGuard::RefuseAsCommitted(const std::string& id, catalog::Version version, bool involves_temporary) {
  must_disconnect_ |= involves_temporary;
  // Another try here repeats the same commit, so its ID is not one that was merely left behind.
  try_.told_version = version;
  throw Error(kAlreadyCommitted,
              "request_id \"{}\" was already committed in version {}; a repeat is not executed, so {}", id, version,
              involves_temporary ? "it cannot change temporary tables, and the connection is closed"
                                 : "nothing can read its writes; end the transaction and RESET request_id");
}

void RequestGuard::RefuseAsAnother(const Request& request, const catalog::KnownRequest& first, std::string_view why) {
  if (abandoned_at_) Forget(request.id());
  if (request.HasContentOf(first)) {
    why = "perhaps with another user, search_path, time zone, dialect, password, parameter type or temporary table";
  }
  throw Error(sqlstate::kInvalidParameter, "request_id \"{}\" was already used, {}, in version {}", request.id(), why,
              first.version);
}

void RequestGuard::UseUp(bool repeated) {
  follows_repeated_batch_ = repeated && try_.now.request->writes() >= kWritesOfSplitBatch;
  Forget(id_of_writes());
}

void RequestGuard::Forget(const std::string& id) {
  if (initial_id_ == id) initial_id_.clear();
  if (id_ != id) return;
  id_.clear();
  abandoned_at_.reset();
  open_tries_.clear();
}

}  // namespace varve::coordinator
