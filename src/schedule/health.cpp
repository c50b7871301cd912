#include "schedule/health.h"

#include <algorithm>
#include <utility>

#include "schedule/thresholds.h"

namespace varve::schedule {

// Scans that were under way end together, and count once.
void Health::TimeAside::Begin(Instant now) {
  if (std::exchange(is_aside, true)) return;
  until = now + std::min(kShortestTimeAside * (1 << std::min(times++, 20)), kLongestTimeAside);
}

void Health::NoteFailure(Instant now) {
  if (++failing_.strikes >= kStrikesToSetAside) failing_.Begin(now);
}

bool Health::NoteLag(std::span<const catalog::FileId> files, bool fetched, Instant now) {
  if (now < excused_until_) return false;
  if (lagged_files_.size() >= kMostFilesWatched) lagged_files_.clear();
  const size_t known = lagged_files_.size();
  lagged_files_.insert_range(files);
  last_lag_ = now;
  if (fetched && lagged_files_.size() > known) {  // It is only cold, and gets warm by being used.
    lags_ = 0;
    slow_ = {};
    return false;
  }
  lags_ = std::min(lags_ + 1, kLagsToSetAside);
  return lags_ == kLagsToSetAside && lagged_files_.size() >= kFewestLaggedFiles;
}

void Health::NoteKeptUp() {
  lags_ -= kLagsUndoneByKeepingUp;
  if (lags_ <= 0) return ForgetLags();
  if (std::exchange(slow_.is_aside, false)) slow_.times = std::max(slow_.times - 1, 1);  // It may try again at once.
}

void Health::ForgetLags() {
  slow_ = {};
  lags_ = 0;
  lagged_files_.clear();
}

void Health::NoteNoVerdict(Instant now) {
  if (now - last_lag_ > 2 * kLongestTimeAside) ForgetLags();
}

void Health::Excuse(Instant now) {
  ForgetLags();
  excused_until_ = now + kLagsExcusedFor;
}

void Health::NoteTry(Instant now) {
  if (failing_.times > 0) failing_.Begin(now);
  if (slow_.times > 0) slow_.Begin(now);
}

void Health::Review(Instant now) {
  failing_.is_aside &= now < failing_.until;
  slow_.is_aside &= now < slow_.until;
}

}  // namespace varve::schedule
