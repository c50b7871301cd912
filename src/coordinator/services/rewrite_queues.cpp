#include "coordinator/services/rewrite_queues.h"

namespace varve::coordinator {
namespace {

// A queue that never empties forgets its oldest files, which were replaced long ago.
constexpr size_t kMostFilesOfLine = 4096;

}  // namespace

RewriteQueues::Place::~Place() {
  if (!queue_) return;
  const std::lock_guard lock(queues_.mutex_);
  if (!queue_->places.empty() && queue_->places.front() == this) queue_->turn_began = Now();
  queue_->places.remove(this);
  queue_->moved.notify_all();
  if (!queue_->places.empty()) return;
  for (const catalog::FileId file : std::exchange(queue_->files, {})) queues_.by_file_.erase(file);
}

bool RewriteQueues::Place::Claim(catalog::FileId file) {
  const std::lock_guard lock(queues_.mutex_);
  const auto known = queues_.by_file_.find(file);
  const bool joins = !queue_;
  if (joins) {
    queue_ = known == queues_.by_file_.end() ? std::make_shared<Queue>() : known->second;
    queue_->places.push_back(this);
  }
  if (known == queues_.by_file_.end() && !queue_->places.empty()) {
    queues_.by_file_[file] = queue_;
    queue_->files.push_back(file);
    if (queue_->files.size() > kMostFilesOfLine) {
      queues_.by_file_.erase(queue_->files.front());
      queue_->files.pop_front();
    }
  }
  return !joins || queue_->places.front() == this;
}

void RewriteQueues::Place::AwaitTurn(const Cancellation& cancel) {
  std::unique_lock lock(queues_.mutex_);
  const auto is_ahead = [this] {
    return queue_->places.front() != this && std::ranges::contains(queue_->places, this);
  };
  while (is_ahead()) {
    cancel.ThrowIfCanceled();
    const Instant limit = queue_->turn_began + kLongestTurn;
    if (Now() < limit) {
      queue_->moved.wait_until(lock, cancel.token(), limit, [&] { return !is_ahead(); });
      continue;
    }
    queue_->places.pop_front();
    queue_->turn_began = Now();
    queue_->moved.notify_all();
  }
}

}  // namespace varve::coordinator
