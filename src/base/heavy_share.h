#pragma once

#include "base/time.h"

namespace varve {

// How much CPU a node's heavy statements may use. That is all they can get, unless light ones are kept waiting for a
// core meanwhile. Priorities cannot see to that: they do not reach across processes or containers that share a host,
// and a lowered one cannot be raised again. No I/O and no lock. See journal/pacing.md.
class HeavyShare {
 public:
  // The share of the cores that heavy work keeps, whatever happens.
  static constexpr double kLeastShare = 1.0 / 32;

  explicit HeavyShare(double cores) : cores_(cores) {}

  // Light work has taken `time` of the whole node.
  void NoteLightWork(Duration time, Instant now);
  // Some light work computed for `ran`, and waited for a core for `waited`.
  void NoteWait(Duration ran, Duration waited, Instant now);
  // Gives the ticket of a thread that has just used `cpu`. It should rest until MayGoOn.
  Duration NoteHeavyWork(Duration cpu, Instant now);
  bool MayGoOn(Duration ticket, Instant now);

  bool has_heavy_work(Instant now) const;

 private:
  double LeastShare() const;
  void Advance(Instant now);

  const double cores_;
  double share_ = 1;  // At 1 there is no limit.
  double light_load_ = 0;
  Duration used_{};
  Duration allowed_{};
  Duration harm_{};  // Since last_judged_, and less what is harmless.
  Instant last_judged_;
  Instant advanced_;
  Instant last_heavy_work_;
  Instant last_light_work_;
  bool has_met_light_work_ = false;
};

}  // namespace varve
