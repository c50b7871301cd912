#include "coordinator/write/file_lines.h"

namespace varve::coordinator {
namespace {

// A line that never empties forgets its oldest files, which were replaced long ago.
constexpr size_t kMostFilesOfLine = 4096;

}  // namespace

FileLines::Place::~Place() {
  if (!line_) return;
  const std::lock_guard lock(lines_.mutex_);
  if (!line_->places.empty() && line_->places.front() == this) line_->turn_began = Now();
  line_->places.remove(this);
  line_->moved.notify_all();
  if (!line_->places.empty()) return;
  for (const catalog::FileId file : std::exchange(line_->files, {})) lines_.by_file_.erase(file);
}

bool FileLines::Place::Claim(catalog::FileId file) {
  const std::lock_guard lock(lines_.mutex_);
  const auto known = lines_.by_file_.find(file);
  const bool joins = !line_;
  if (joins) {
    line_ = known == lines_.by_file_.end() ? std::make_shared<Line>() : known->second;
    line_->places.push_back(this);
  }
  if (known == lines_.by_file_.end() && !line_->places.empty()) {
    lines_.by_file_[file] = line_;
    line_->files.push_back(file);
    if (line_->files.size() > kMostFilesOfLine) {
      lines_.by_file_.erase(line_->files.front());
      line_->files.pop_front();
    }
  }
  return !joins || line_->places.front() == this;
}

void FileLines::Place::AwaitTurn(const Cancellation& cancel) {
  std::unique_lock lock(lines_.mutex_);
  const auto is_ahead = [this] { return line_->places.front() != this && std::ranges::contains(line_->places, this); };
  while (is_ahead()) {
    cancel.ThrowIfCanceled();
    const Instant limit = line_->turn_began + kLongestTurn;
    if (Now() < limit) {
      line_->moved.wait_until(lock, cancel.token(), limit, [&] { return !is_ahead(); });
      continue;
    }
    line_->places.pop_front();
    line_->turn_began = Now();
    line_->moved.notify_all();
  }
}

}  // namespace varve::coordinator
