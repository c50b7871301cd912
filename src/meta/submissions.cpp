#include "meta/submissions.h"

#include "base/hash.h"
#include "meta/bounds.h"

namespace varve::meta {
namespace {

constexpr Duration kFirstResendDelay = 500ms;
constexpr int kMaxResendDoublings = 2;

}  // namespace

Error OutcomeUnknown(std::string_view cause) {
  return Error(sqlstate::kOutcomeUnknown,
               "the commit's outcome is unknown, because {}; repeat it with the same request_id", cause);
}

// IDs count up from a random place, with room above it.
Submissions::Submissions(uint64_t seed) : last_id_(MixBits(seed) >> 1) {}

bool Submissions::HasRoomFor(size_t bytes) const {
  return waiting_.size() < kMaxWaitingCommands && bytes_ + bytes <= kMaxWaitingBytes;
}

void Submissions::Add(Instant send_at, Instant deadline, catalog::pb::Command command,
                      Callback<catalog::pb::Outcome> done, std::string rest) {
  const size_t bytes = command.ByteSizeLong() + rest.size();
  bytes_ += bytes;
  waiting_[++last_id_] = {std::move(command), std::move(rest), std::move(done), bytes, deadline, send_at};
  next_due_ = std::min(next_due_, send_at);
}

void Submissions::CopyDue(Instant now, uint64_t lease, pb::Message& message) {
  next_due_ = Instant::max();
  for (auto& [id, entry] : waiting_) {
    if (entry.command.has_commit() && lease == 0) continue;
    if (now >= entry.send_at) {
      if (entry.command.has_commit() && entry.command.lease() == 0) AssignSequence(lease, entry.command);
      entry.send_at = now + kFirstResendDelay * (1 << std::min(entry.sends++, kMaxResendDoublings));
      pb::Submission& submission = *message.add_submissions();
      submission.set_id(id);
      submission.set_command(entry.command.SerializeAsString() + entry.rest);
    }
    next_due_ = std::min(next_due_, entry.send_at);
  }
}

void Submissions::AssignSequence(uint64_t lease, catalog::pb::Command& command) {
  awaited_sequences_.insert(++last_sequence_);
  command.set_lease(lease);
  command.mutable_commit()->set_sequence(last_sequence_);
  command.mutable_commit()->set_oldest_awaited(*awaited_sequences_.begin());
}

void Submissions::SendAgainSoon() {
  for (auto& [id, entry] : waiting_) {
    if (entry.sends > 0) entry.send_at = Instant();
  }
  next_due_ = Instant();
}

void Submissions::Logged(uint64_t id, const catalog::pb::Outcome& outcome) {
  const auto found = waiting_.find(id);
  if (found == waiting_.end()) return;
  // LeaseClosed deals with such a commit.
  if (outcome.lease_closed() && found->second.command.has_commit()) return;
  Finish(id, outcome);
}

void Submissions::SkippedSlots() {
  for (auto& [id, entry] : waiting_) entry.maybe_skipped = entry.sends > 0;
  // Logged once more under the same sequence number, a commit gets the outcome of its first copy.
  Renumber();
}

void Submissions::LeaseClosed() {
  std::vector<uint64_t> unknown;
  for (auto& [id, entry] : waiting_) {
    if (!entry.command.has_commit()) continue;
    if (entry.maybe_skipped) unknown.push_back(id);
    // The others were in no slot before the lease closed, so they can go under the next one.
    entry.command.clear_lease();
    entry.sends = 0;
  }
  for (const uint64_t id : unknown) Finish(id, std::unexpected(OutcomeUnknown("the coordinator lost its lease")));
  awaited_sequences_.clear();
  last_sequence_ = 0;
  Renumber();
}

// Replicas drop a command whose ID they have seen in the log.
void Submissions::Renumber() {
  for (auto& [id, entry] : std::exchange(waiting_, {})) {
    entry.send_at = Instant();
    waiting_[++last_id_] = std::move(entry);
  }
  next_due_ = Instant();
}

void Submissions::Expire(Instant now) {
  std::vector<uint64_t> expired;
  for (const auto& [id, entry] : waiting_) {
    if (now >= entry.deadline) expired.push_back(id);
  }
  constexpr std::string_view kCause = "the store or a majority of the metadata replicas did not answer in time";
  for (const uint64_t id : expired) {
    const Entry& entry = waiting_.at(id);
    const bool may_commit = entry.command.has_commit() && entry.sends > 0;
    Finish(id, std::unexpected(may_commit ? OutcomeUnknown(kCause) : Error(sqlstate::kUnavailable, "{}", kCause)));
  }
}

void Submissions::Finish(uint64_t id, std::expected<catalog::pb::Outcome, Error> result) {
  Entry entry = std::move(waiting_.extract(id).mapped());
  bytes_ -= entry.bytes;
  if (entry.command.lease() != 0) awaited_sequences_.erase(entry.command.commit().sequence());
  entry.done(std::move(result));
}

}  // namespace varve::meta
