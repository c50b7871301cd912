#include "coordinator/transaction/request_guard.h"

#include "base/error.h"
#include "base/hash.h"
#include "pgtypes/oids.h"

namespace varve::coordinator {
namespace {

// Outside BEGIN, so many writes may be only a part of a batch: JDBC sends a Sync of its own after about 255.
constexpr size_t kWritesOfSplitBatch = 100;
// A commit records the types of so many parameters at most, where each statement counts as some more.
constexpr size_t kMostDescribedSize = 64 << 10;
constexpr size_t kSizeOfStatement = 8;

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
  auto& [local_id, request, first, targets_temporary] = try_.now;
  if (!request) {
    if (found && !local_id) RefuseIfIdWasUsedElsewhere(*found);
    request.emplace(id(), user_);
    first = std::move(found);
  }
  request->Add(write);
  NoteTypes(write);
  targets_temporary |= changes_temporary;
  return first ? Verdict::kSkip : Verdict::kRun;
}

RequestGuard::Verdict RequestGuard::AdmitAgain(Found found) {
  try_.now.first = std::move(found);
  return is_repeat() ? Verdict::kSkip : Verdict::kRun;
}

void RequestGuard::AdmitQuery() {
  if (!has_written()) return;
  if (is_repeat()) StopRepeat();
  try_.now.request->AddMilestone();
  try_.has_read_its_writes = true;
}

uint64_t RequestGuard::KeyOf(const Request::Write& write) const {
  return HashBytes(fmt::format("{}:{}:{:?}:{}", user_.id, sql::NameOf(write.statement.dialect),
                               write.settings.at("search_path"), write.statement.text));
}

void RequestGuard::NoteTypes(const Request::Write& write) {
  if (id_of_writes().empty() || std::ranges::none_of(write.parameters, &pgtypes::Parameter::described)) return;
  Types types;
  for (const pgtypes::Parameter& one : write.parameters) types.push_back(one.described != 0 ? one.described : one.type);
  const size_t size = try_.described_size + kSizeOfStatement + types.size();
  if (size > kMostDescribedSize || std::ranges::any_of(types, pgtypes::oid::IsOpen)) return;
  if (try_.described_types.try_emplace(KeyOf(write), std::move(types)).second) try_.described_size = size;
}

std::optional<RequestGuard::Types> RequestGuard::FirstTypesOf(const Request::Write& write,
                                                              const catalog::KnownRequest& first) const {
  const auto& all = first.trace->types();
  const auto found = std::ranges::find(all, KeyOf(write), &catalog::pb::RequestTrace::ParameterTypes::statement);
  return found == all.end() ? std::nullopt : std::optional(Types(found->oids().begin(), found->oids().end()));
}

void RequestGuard::NoteQueryDescribed() {
  if (has_written()) try_.now.request->AddMilestone();
}

void RequestGuard::RefuseUndescribed(bool is_write, const Found& found) {
  if (is_write && found) {
    RefuseAsAnother(Request(id_of_writes(), user_), *found, "for writes that are not known to include this one");
  }
  if (is_repeat() && !is_write) StopRepeat();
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
  // The writes' names do not show it if this session lacks the tables.
  if (try_.now.targets_temporary || first.trace->changed_temporary()) StopRepeat();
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
  for (const auto& [key, oids] : try_.described_types) {
    auto& types = *receipt.trace.add_types();
    types.set_statement(key);
    types.mutable_oids()->Assign(oids.begin(), oids.end());
  }
  return receipt;
}

void RequestGuard::NoteCommitted(const meta::Committed& committed) {
  if (committed.repeated && (try_.has_read_its_writes || try_.commits_temporary)) {
    RefuseAsCommitted(committed.version, /*is_whole=*/true, try_.commits_temporary);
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

void RequestGuard::StopRepeat() {
  const auto& [local_id, request, first, targets_temporary] = try_.now;
  // Earlier releases did not record it, so any table that the session has may be meant.
  const bool first_changed_temporary = first->trace->has_changed_temporary()
                                           ? first->trace->changed_temporary()
                                           : targets_temporary || !temporary_schema_.empty();
  if (!request->BeginsToRepeat(*first, temporary_schema_) || (targets_temporary && !first_changed_temporary)) {
    RefuseAsAnother(*request, *first, "for writes that are not known to begin as these do");
  }
  RefuseAsCommitted(first->version, request->Repeats(*first, temporary_schema_), first_changed_temporary);
}

void RequestGuard::RefuseAsCommitted(catalog::Version version, bool is_whole, bool involves_temporary) {
  must_disconnect_ |= involves_temporary;
  // Another try here repeats the same commit, so its ID is not one that was merely left behind.
  try_.told_version = version;
  throw Error(kAlreadyCommitted,
              "request_id \"{}\" was already committed in version {}, with the writes so far and {}; a repeat is not "
              "executed, so {}",
              id_of_writes(), version, is_whole ? "no others" : "later ones that were not compared",
              involves_temporary ? "it cannot change temporary tables; go on with a new connection"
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
