#include "meta/command_queue.h"

#include "meta/bounds.h"

namespace varve::meta {
namespace {

constexpr size_t kRememberedCommands = 65536;

// A command from a newer release, once logged, would stop every node that cannot apply it.
bool IsUnderstood(const std::string& bytes) {
  google::protobuf::Arena arena;
  auto& command = *google::protobuf::Arena::Create<catalog::pb::Command>(&arena);
  if (!command.ParseFromString(bytes)) return false;
  const size_t parsed = command.ByteSizeLong();
  command.DiscardUnknownFields();
  return command.ByteSizeLong() == parsed;
}

}  // namespace

void CommandQueue::Add(Instant now, const pb::Submission& submission) {
  if (Contains(submission.id()) || logged_.contains(submission.id())) return;
  const size_t bytes = submission.ByteSizeLong();
  if (entries_.size() >= kMaxWaitingCommands || bytes_ + bytes > kMaxWaitingBytes) return;

  if (!IsUnderstood(submission.command())) return;
  bytes_ += bytes;
  positions_[submission.id()] = entries_.insert(entries_.end(), {submission, bytes, now});
}

void CommandQueue::MarkLogged(uint64_t id) {
  Remove(id);
  if (!logged_.insert(id).second) return;
  logged_order_.push_back(id);
  if (logged_order_.size() > kRememberedCommands) {
    logged_.erase(logged_order_.front());
    logged_order_.pop_front();
  }
}

void CommandQueue::DropOlderThan(Instant limit) {
  while (!entries_.empty() && entries_.front().arrival < limit) Remove(entries_.front().submission.id());
}

void CommandQueue::Remove(uint64_t id) {
  const auto position = positions_.find(id);
  if (position == positions_.end()) return;
  bytes_ -= position->second->bytes;
  entries_.erase(position->second);
  positions_.erase(position);
}

std::optional<Instant> CommandQueue::oldest_arrival() const {
  return entries_.empty() ? std::nullopt : std::optional(entries_.front().arrival);
}

std::vector<const pb::Submission*> CommandQueue::Oldest() const {
  std::vector<const pb::Submission*> oldest;
  size_t bytes = 0;
  for (auto entry = entries_.begin(); entry != entries_.end() && bytes < kBatchBytes; ++entry) {
    oldest.push_back(&entry->submission);
    bytes += entry->bytes;
  }
  return oldest;
}

}  // namespace varve::meta
