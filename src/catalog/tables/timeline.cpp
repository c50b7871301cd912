#include "catalog/tables/timeline.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "base/error.h"

namespace varve::catalog {
namespace {

// More than rounds are apart by default, and than clocks that are kept right differ.
constexpr Duration kLeastJump = 2min;
constexpr size_t kMaxJumps = 32;
// A gap that has not ended is saved as a doubt with this end.
constexpr int64_t kNoEnd = INT64_MAX;

}  // namespace

Timeline::Timeline(const pb::SavedTimeline& saved)
    : version_(saved.version()), time_(Duration(saved.time_us())), clock_(saved.clock_us()), rounds_(saved.rounds()) {
  for (const int64_t time : saved.commit_times_us()) commit_times_.Push(Timestamp(Duration(time)));
  for (const auto& stamp : saved.stamps()) stamps_.Push({stamp.version(), Duration(stamp.clock_us())});
  for (const auto& one : saved.jumps())
    jumps_.push_back({Timestamp(Duration(one.from_us())), Timestamp(Duration(one.to_us()))});
  is_ahead_ = saved.is_ahead();
  for (const auto& one : saved.misdated()) misdated_.push_back({Timestamp(Duration(one.since_us())), one.last()});
  for (const auto& one : saved.doubts()) {
    const Timestamp since{Duration(one.since_us())};
    if (one.until_us() == kNoEnd) {
      gap_since_ = since;
    } else {
      doubts_.Push({since, Timestamp(Duration(one.until_us()))});
    }
  }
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
  for (const Jump& one : jumps_) {
    auto& out = *saved.add_jumps();
    out.set_from_us(one.from.time_since_epoch().count());
    out.set_to_us(one.to.time_since_epoch().count());
  }
  saved.set_is_ahead(is_ahead_);
  for (const Misdated& one : misdated_) {
    auto& out = *saved.add_misdated();
    out.set_since_us(one.since.time_since_epoch().count());
    out.set_last(one.last);
  }
  for (const Doubt& one : doubts_.items()) {
    auto& out = *saved.add_doubts();
    out.set_since_us(one.since.time_since_epoch().count());
    out.set_until_us(one.until.time_since_epoch().count());
  }
  if (gap_since_) {
    auto& out = *saved.add_doubts();
    out.set_since_us(gap_since_->time_since_epoch().count());
    out.set_until_us(kNoEnd);
  }
}

void Timeline::NoteShownBy(Timestamp time) {
  const bool ends_with_commit = !commit_times_.empty() && commit_times_.back() == time_;
  if (!ends_with_commit || time <= time_) return;
  if (doubts_.empty() || doubts_.back().until < time) doubts_.Push({time_, time});
}

void Timeline::BeginGap() { gap_since_ = gap_since_.value_or(time_); }

void Timeline::NoteWallClock(Timestamp reading) {
  if (gap_since_ && reading != Timestamp()) {
    doubts_.Push({*gap_since_, doubts_.empty() ? reading : std::max(reading, doubts_.back().until)});
    gap_since_.reset();
  }
  if (reading > time_) {
    is_ahead_ = false;
    if (reading <= time_ + kLeastJump || time_ == Timestamp()) return;
    // The shortest of the older half gives way, or rounds that are far apart would soon push out any.
    const auto length = [](const Jump& jump) { return jump.to - jump.from; };
    if (jumps_.size() == kMaxJumps)
      jumps_.erase(std::ranges::min_element(jumps_.begin(), jumps_.begin() + kMaxJumps / 2, {}, length));
    jumps_.push_back({time_, reading});
  } else if (reading != Timestamp() && reading + kClockTolerance < time_) {
    // Nothing tells whether the clock is wrong now or was before.
    Timestamp since = reading - kClockTolerance;
    for (const Jump& jump : jumps_) {
      if (reading + kLeastJump < time_ && jump.from <= reading && reading < jump.to) since = jump.from;
    }
    if (misdated_.empty() || misdated_.back().last < version_) misdated_.push_back({since, version_});
    is_ahead_ = true;
    misdated_.back().since = std::min(misdated_.back().since, since);  // It may come back in several steps.
  }
}

Version Timeline::Commit(Timestamp proposed) {
  time_ = std::max(proposed, time_ + 1us);
  commit_times_.Push(time_);
  if (is_ahead_) misdated_.back().last = version_ + 1;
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
  // A reader first waits for a slot at or past its time, and that slot ends the gap.
  VARVE_CHECK(!gap_since_ || time <= *gap_since_);
  const size_t count = commit_times_.CountLeading([&](Timestamp committed) { return committed <= time; });
  if (count == 0 && first_timed() > 1) {
    throw Error(sqlstate::kVersionExpired,
                "that time has left retention; the oldest version that can be found by its time is {}", first_timed());
  }
  const Version version = first_timed() + count - 1;
  // A time that was taken from sys.history means its version all the same.
  if (count > 0 && commit_times_[count - 1] == time) return version;
  for (const Misdated& one : misdated_) {
    if (time <= one.since || version >= one.last) continue;
    throw Error(sqlstate::kInvalidParameter,
                "that time is ambiguous, since the clock was set back and versions {} to {} may be dated too late; "
                "name a version",
                version + 1, one.last);
  }
  const size_t begun = doubts_.CountLeading([&](const Doubt& one) { return one.since < time; });
  if (begun > 0 && time < doubts_[begun - 1].until) {
    const Doubt& doubt = doubts_[begun - 1];
    // Only a gap can begin at a time that has no commit.
    if (count == 0 || commit_times_[count - 1] < doubt.since) {
      throw Error(sqlstate::kInvalidParameter,
                  "that time is ambiguous, since this database was restored from a backup of {:%F %T} UTC and began to "
                  "serve at {:%F %T} UTC; name a time after that, or a version",
                  doubt.since, doubt.until);
    }
    throw Error(sqlstate::kInvalidParameter,
                "that time is ambiguous, since reads may have missed the commit of {:%F %T} UTC until {:%F %T} UTC, "
                "as in an outage, a crash or a restore; name a time outside those two, or a version from sys.history",
                doubt.since, doubt.until);
  }
  return version;
}

void Timeline::ForgetAgesOver(Duration age) { stamps_.Pop(std::max<size_t>(CountStampsAged(age), 1) - 1); }

void Timeline::ForgetTimesBefore(Version version) {
  if (version > first_timed()) commit_times_.Pop(version - first_timed());
  if (!commit_times_.empty()) {
    doubts_.Pop(doubts_.CountLeading([&](const Doubt& one) { return one.until <= commit_times_.front(); }));
  }
  if (!is_ahead_) std::erase_if(misdated_, [&](const Misdated& one) { return one.last < version; });
}

}  // namespace varve::catalog
