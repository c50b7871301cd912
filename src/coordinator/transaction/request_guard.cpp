#include "coordinator/transaction/request_guard.h"

#include "base/crypto.h"
#include "base/error.h"
#include "base/hash.h"
#include "pgtypes/oids.h"

namespace varve::coordinator {
namespace {

// Outside BEGIN, so many writes may be only a part of a batch: JDBC sends a Sync of its own after about 255.
constexpr size_t kWritesOfSplitBatch = 100;
// Tries of a batch are known by one of so many writes. Every replica keeps their hashes for a week.
constexpr int kMostNextWrites = 8;
// A commit records the types of so many parameters at most, where each statement counts as some more.
constexpr size_t kMostDescribedSize = 64 << 10;
constexpr size_t kSizeOfStatement = 8;
// Like kAlreadyCommitted, it is in no class that drivers try again by themselves. They would do so without the ID.
constexpr std::string_view kAbandonedId = "25000";

constexpr std::string_view kAllWrites = "the writes so far and no others";

// The text of such a write is the same for any rows.
bool TakesClientsData(const Request::Write& write) {
  const auto* copy = std::get_if<sql::CopyIn>(&write.statement.body);
  return copy && !copy->location;
}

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
  EndBatch();
  try_.now.local_id = local ? std::optional(id) : std::nullopt;
  if (local) return;
  if (id != id_) {
    try_.has_used_id = false;
    first_write_.reset();
    open_tries_.clear();
  }
  id_ = std::move(id);
  is_abandoned_ = false;
  try_.now.set_of_id = names_one ? ++try_.ids_set : 0;
}

std::string RequestGuard::id_of_writes() const {
  if (has_written()) return try_.now.request->id();
  return has_only_abandoned_id() && open_tries_.empty() ? "" : id();
}

TryRecord& RequestGuard::Record() {
  if (std::string id = id_of_writes(); try_.record.id() != id) try_.record = TryRecord(std::move(id));
  return try_.record;
}

void RequestGuard::NameBatchBy(const Request::Write& write) {
  if (!batch_ || batch_->name.next_writes_size() == kMostNextWrites) return;
  Request next(std::to_string(batch_->name.request_version()), user_);
  next.Add(write);
  const uint64_t hash = next.place().milestone;
  if (!std::ranges::contains(batch_->name.next_writes(), hash)) batch_->name.add_next_writes(hash);
}

void RequestGuard::NoteWriteSent(const Request::Write& write) {
  try_.has_write = try_.awaits_admission = true;
  if (!TakesClientsData(write)) NameBatchBy(write);
}

RequestGuard::Verdict RequestGuard::AdmitWrite(const Request::Write& write, bool changes_temporary, Found found) {
  try_.awaits_admission = false;
  // Releases up to 0.3.0 did not record whether the first try went on.
  if (batch_ && batch_->follows_long_repeat) {
    throw Error(sqlstate::kNoTransaction,
                "the batch before was a repeat, and this write may be the rest of it, which its request_id did not "
                "cover; send such batches inside BEGIN, or RESET request_id if this write is new");
  }
  if (TakesClientsData(write)) NameBatchBy(write);
  // A repeat of an open try that has been admitted may take its first write back, as that try did.
  const bool is_admitted = try_.has_used_id && !open_tries_.empty();
  if (has_only_abandoned_id() && !is_admitted) AdmitUnderAbandonedId(write, found);
  // A driver that has kept the statement does not have it described again.
  AdmitDescription(write, found);
  Mark& now = try_.now;
  if (!now.request) {
    now.request.emplace(id(), user_);
    now.first = std::move(found);
  }
  now.targets_temporary |= changes_temporary;
  if (now.request->id().empty()) return Verdict::kRun;
  now.request->Add(write);
  if (now.request->id() == id_ && !std::exchange(try_.has_used_id, true)) first_write_ = now.request->place().milestone;
  Record().NoteWrite(now.request->place());
  NoteTypes(write);
  if (!now.first) return Verdict::kRun;
  RepeatFailure(now.request->place().milestone, *now.first);
  return Verdict::kSkip;
}

void RequestGuard::StartOver() {
  try_.now.request.reset();
  try_.record = TryRecord();
}

void RequestGuard::NoteFailure(const Error& error) {
  if (!id_of_writes().empty()) Record().NoteFailure(try_.now.request->place().milestone, error.code());
}

void RequestGuard::RepeatFailure(uint64_t attempt, const catalog::KnownRequest& first) {
  if (!try_.has_savepoint) return;
  if (const auto code = Record().RepeatFailure(attempt, *first.trace)) {
    throw Error(*code, "this write failed when request_id \"{}\" was committed, in version {}, and so does its repeat",
                id_of_writes(), first.version);
  }
}

RequestGuard::Verdict RequestGuard::AdmitAgain(Found found) {
  try_.now.first = std::move(found);
  return is_repeat() ? Verdict::kSkip : Verdict::kRun;
}

void RequestGuard::AdmitQuery(bool may_scan) {
  if (!has_written()) return;
  const Request& request = *try_.now.request;
  if (is_repeat()) {
    // Where the first try need not have left a milestone, a driver's look at the catalogs is left to the commit to
    // judge.
    const bool is_open = (request.writes() > TryRecord::kFirstWrites || try_.has_savepoint) &&
                         !request.BeginsToRepeat(*try_.now.first, temporary_schema_) && !BeginsAsUndone();
    if (is_open && !may_scan) return;
    StopRepeat();
  }
  Record().NoteQuery(request.place());
  try_.has_read_its_writes = true;
}

uint64_t RequestGuard::KeyOf(const Request::Write& write) const {
  return HashBytes(fmt::format("{}:{}:{:?}:{}", user_.id, sql::NameOf(write.statement.dialect), write.SearchPath(),
                               write.statement.text));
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
  if (has_written()) Record().NoteQuery(try_.now.request->place());
}

uint64_t RequestGuard::AttemptToDescribe(const Request::Write& write) const {
  return HashBytes(fmt::format("{} after {}", KeyOf(write), has_written() ? try_.now.request->place().milestone : 0));
}

void RequestGuard::AdmitDescription(const Request::Write& write, const Found& found) {
  if (found) RepeatFailure(AttemptToDescribe(write), *found);
}

void RequestGuard::NoteUndescribed(const Request::Write& write, const Error& error) {
  if (!id_of_writes().empty()) Record().NoteFailure(AttemptToDescribe(write), error.code());
}

void RequestGuard::NoteEarlyFailure(const Request::Write& write, const Error& error) {
  if (std::exchange(try_.awaits_admission, false)) NoteUndescribed(write, error);
}

void RequestGuard::NoteBeginOrCommit() {
  if (batch_) batch_->follows_long_repeat = false;
}

void RequestGuard::RefuseUndescribed(bool is_write, const Found& found) {
  if (is_write && found) {
    RefuseAsAnother(Request(id_of_writes(), user_), *found, "for writes that are not known to include this one");
  }
  if (is_repeat() && !is_write) StopRepeat();
}

void RequestGuard::RollBackTo(const Mark& mark) {
  if (has_written() && !mark.request) try_.id_of_undone_writes = id_of_writes();
  is_abandoned_ |= try_.now.set_of_id > mark.set_of_id && !id_.empty();
  try_.record.RollBackTo(mark.request ? mark.request->writes() : 0);
  try_.now = mark;
}

bool RequestGuard::BeginCommit() {
  if (const std::string id = id_of_writes(); !has_written() && !id.empty() && id == try_.id_of_undone_writes)
    try_.now.request.emplace(id, user_);
  return has_written();
}

catalog::Version RequestGuard::CommitRepeat() {
  const Request& request = *try_.now.request;
  const catalog::KnownRequest& first = *try_.now.first;
  if (!request.Repeats(first, temporary_schema_)) RefuseAsAnother(request, first, "for other content");
  // The writes' names do not show it if this session lacks the tables.
  if (try_.now.targets_temporary || first.trace->changed_temporary()) StopRepeat();
  UseUp({first.version, /*repeated=*/true});
  return first.version;
}

Transaction::Receipt RequestGuard::Receipt(TemporaryChanges temporary, std::optional<Timestamp> began_at) {
  try_.began_at = began_at.value_or(Timestamp());
  try_.commits_temporary = temporary != TemporaryChanges::kNone;
  const Request& request = *try_.now.request;
  // No other try shares a session's temporary tables, so none can double their rows.
  if (request.id().empty() && temporary == TemporaryChanges::kAll) return {};
  if (request.id().empty()) return {.batch = batch_.transform([](const Batch& batch) { return batch.name; })};
  Transaction::Receipt receipt{request.id(),
                               request.Digest(temporary == TemporaryChanges::kAll ? temporary_schema_ : "")};
  receipt.trace.set_began_at_us(try_.began_at.time_since_epoch().count());
  // A repeat cannot tell that a write to a temporary table changed nothing.
  receipt.trace.set_changed_temporary(try_.commits_temporary || try_.now.targets_temporary);
  Record().StoreIn(receipt.trace, request.place().milestone);
  receipt.later_milestones = Record().LaterMilestones();
  for (const auto& [key, oids] : try_.described_types) {
    auto& types = *receipt.trace.add_types();
    types.set_statement(key);
    types.mutable_oids()->Assign(oids.begin(), oids.end());
  }
  return receipt;
}

void RequestGuard::NoteCommitted(const meta::Committed& committed) {
  if (committed.repeated && (try_.has_read_its_writes || try_.commits_temporary)) {
    RefuseAsCommitted(committed.version, kAllWrites, try_.commits_temporary);
  }
  UseUp(committed);
}

void RequestGuard::NoteUnknownOutcome() {
  must_disconnect_ |= try_.commits_temporary;
  if (!id_.empty() && id_of_writes() == id_) open_tries_.insert(try_.began_at);
}

// After an error under a savepoint, the tries may have gone different ways. The next will be led the first one's.
void RequestGuard::NoteOvertaken() const {
  if (!try_.had_savepoint || id_of_writes().empty()) return;
  throw Error(sqlstate::kWriteConflict,
              "request_id \"{}\" was committed meanwhile, with other writes; run this again with the same request_id "
              "to learn whether it is a repeat",
              id_of_writes());
}

void RequestGuard::EndTransaction(bool committed) {
  if (!committed) RollBackTo({});
  if (committed && try_.has_other_statement && !try_.has_write) EndBatch();
  try_ = {};
}

void RequestGuard::AdmitUnderAbandonedId(const Request::Write& write, const Found& found) {
  Request request(id_, user_);
  request.Add(write);
  if (request.place().milestone != first_write_) {
    Forget(request.id());
    throw Error(kAbandonedId,
                "the SET of request_id \"{}\" was rolled back, so it is now reset and this write was not run; set it "
                "again to repeat that request, or send this write again if it is a new one",
                request.id());
  }
  const Timestamp began_at{Duration(found ? found->trace->began_at_us() : 0)};
  // A commit that began at another time is another connection's.
  if (!open_tries_.empty() && (began_at == Timestamp() || open_tries_.contains(began_at))) return;
  throw Error(kAbandonedId,
              "the SET of request_id \"{}\" was rolled back, so this write was not run; set it again to repeat that "
              "request, or RESET request_id if this write is a new one",
              id_);
}

// Only a try that can still take its writes back may be such a repeat.
bool RequestGuard::BeginsAsUndone() const {
  return try_.has_savepoint && try_.now.request->BeginsAsUndone(*try_.now.first, temporary_schema_);
}

void RequestGuard::StopRepeat() {
  const Request& request = *try_.now.request;
  const catalog::KnownRequest& first = *try_.now.first;
  const bool targets_temporary = try_.now.targets_temporary;
  // Earlier releases did not record it, so any table that the session has may be meant.
  const bool first_changed_temporary = first.trace->has_changed_temporary()
                                           ? first.trace->changed_temporary()
                                           : targets_temporary || !temporary_schema_.empty();
  if (request.BeginsToRepeat(first, temporary_schema_) && (!targets_temporary || first_changed_temporary)) {
    const bool is_whole = request.Repeats(first, temporary_schema_);
    RefuseAsCommitted(first.version, is_whole ? kAllWrites : "the writes so far and later ones that were not compared",
                      first_changed_temporary);
  }
  if (!BeginsAsUndone()) RefuseAsAnother(request, first, "for writes that are not known to begin as these do");
  RefuseAsCommitted(first.version, "a ROLLBACK TO that took writes so far back, and later ones that were not compared",
                    first_changed_temporary);
}

void RequestGuard::RefuseAsCommitted(catalog::Version version, std::string_view writes, bool involves_temporary) {
  must_disconnect_ |= involves_temporary;
  throw Error(kAlreadyCommitted,
              "request_id \"{}\" was already committed in version {}, with {}; a repeat is not executed, so {}",
              id_of_writes(), version, writes,
              involves_temporary ? "it cannot change temporary tables; go on with a new connection"
                                 : "nothing can read its writes; end the transaction and RESET request_id");
}

void RequestGuard::RefuseAsAnother(const Request& request, const catalog::KnownRequest& first, std::string_view why) {
  // The client has gone another way after that error, so this may well be the same request.
  if (const auto code = try_.record.FailureUnlike(*first.trace)) {
    throw Error(
        *code,
        "request_id \"{}\" was used in version {}, but this try cannot be compared with that one, since a write "
        "failed only here; send it again with the same request_id",
        request.id(), first.version);
  }
  if (is_abandoned_) Forget(request.id());
  if (request.HasContentOf(first)) {
    why = "perhaps with another user, search_path, time zone, dialect, password, parameter type or temporary table";
  }
  throw Error(sqlstate::kInvalidParameter, "request_id \"{}\" was already used, {}, in version {}", request.id(), why,
              first.version);
}

void RequestGuard::UseUp(const meta::Committed& committed) {
  const bool is_long = try_.now.request->writes() >= kWritesOfSplitBatch;
  // SET LOCAL says that the ID is meant for no more, unless the driver has ended the transaction by itself.
  if (const std::string id = id_of_writes(); !id.empty() && (id == id_ || is_long)) {
    batch_ = Batch{.follows_long_repeat = committed.repeated && is_long};
    batch_->name.set_request_version(committed.version);
    batch_->name.set_try_id(RandomId());
  }
  Forget(id_of_writes());
}

void RequestGuard::Forget(const std::string& id) {
  if (initial_id_ == id) initial_id_.clear();
  if (id_ != id) return;
  id_.clear();
  is_abandoned_ = false;
  first_write_.reset();
  open_tries_.clear();
}

}  // namespace varve::coordinator
