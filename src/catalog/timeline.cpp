#include "catalog/timeline.h"

#include <algorithm>

#include "base/error.h"

namespace varve::catalog {

Timeline::Timeline(const pb::SavedTimeline& saved)
    : version_(saved.version()), time_(Duration(saved.time_us())), clock_(saved.clock_us()), rounds_(saved.rounds()) {
  for (const int64_t time : saved.commit_times_us()) commit_times_.Push(Timestamp(Duration(time)));
  for (const auto& stamp : saved.stamps()) stamps_.Push({stamp.version(), Duration(stamp.clock_us())});
}

void Timeline::Save(pb::SavedTimeline& saved) const {
  saved.set_version(version_);
  saved.set_time_us(time_.time_since_epoch().count());
  saved.set_clock_us(clock_.count());
  saved.set_rounds(rounds_);
  for (const Timestamp time : commit_times_.items()) saved.add_commit_times_us(time.time_since_epoch().count());
  for (const Stamp& stamp : stamps_.items()) {
    auto& out = *saved.add_stamps();
    out.set_version(stamp.version);
    out.set_clock_us(stamp.clock.count());
  }
}

Version Timeline::Commit(Timestamp proposed) {
  time_ = std::max(proposed, time_ + 1us);
  commit_times_.Push(time_);
  return ++version_;
}

void Timeline::Pass(Timestamp time) { time_ = std::max(time_, time); }

void Timeline::CountRound(Duration elapsed) {
  ++rounds_;
  clock_ += std::max<Duration>(elapsed, 0s);
  if (stamps_.empty() || stamps_.back().version != version_) stamps_.Push({version_, clock_});
}

size_t Timeline::CountStampsAged(Duration age) const {
  return stamps_.CountLeading([&](const Stamp& stamp) { return clock_ - stamp.clock >= age; });
}

Version Timeline::AgedBy(Duration age) const {
  const size_t count = CountStampsAged(age);
  return count == 0 ? 0 : stamps_[count - 1].version;
}

Version Timeline::VersionAt(Timestamp time) const {
  const size_t count = commit_times_.CountLeading([&](Timestamp committed) { return committed <= time; });
  if (count == 0 && first_timed() > 1) {
    throw Error(sqlstate::kVersionExpired,
                "that time has left retention; the oldest version that can be found by its time is {}", first_timed());
  }
  return first_timed() + count - 1;
}

void Timeline::ForgetAgesOver(Duration age) { stamps_.Pop(std::max<size_t>(CountStampsAged(age), 1) - 1); }

void Timeline::ForgetTimesBefore(Version version) {
  if (version > first_timed()) commit_times_.Pop(version - first_timed());
}

}  // namespace varve::catalog
