#include "base/heavy_share.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace varve {
namespace {

// Waking takes some time on an idle host too, and threads at a lower priority get their tenth.
constexpr Duration kHarmlessWait = 1ms;
constexpr int kRunOverHarmlessWait = 4;
// The share falls within a few dashboards, and is back a third of a second after the last one waited.
constexpr double kFall = 4;
constexpr Duration kDoubling = 64ms;
// Waits are judged together, or among a thousand light statements a second, the few unlucky ones would decide.
constexpr Duration kJudgingPeriod = 16ms;
// Light work that uses less than this leaves heavy work a part of the rest, so that no mix of the two idles the cores.
constexpr double kFullLightLoad = 0.4;
constexpr Duration kLoadMemory = 500ms;
// Heavy threads report more often than this, so one client's statements, which come in turn, hardly ever meet.
constexpr Duration kHeavyWorkMemory = 12ms;
constexpr Duration kLightWorkMemory = 50ms;

double Ratio(Duration part, Duration whole) { return std::chrono::duration<double>(part) / whole; }

}  // namespace

double HeavyShare::LeastShare() const { return std::max(kLeastShare, 1 - light_load_ / kFullLightLoad); }

void HeavyShare::Advance(Instant now) {
  const Duration passed = std::max(now - advanced_, 0us);
  advanced_ += passed;
  light_load_ *= std::exp(-Ratio(passed, kLoadMemory));
  share_ = std::clamp(share_ * std::exp2(Ratio(passed, kDoubling)), LeastShare(), 1.0);
  if (now - last_light_work_ > kLightWorkMemory) share_ = 1;
  const auto earned = share_ < 1 ? std::chrono::duration_cast<Duration>(passed * share_ * cores_) : used_;
  allowed_ = std::min(allowed_ + earned, used_);
}

void HeavyShare::NoteLightWork(Duration time, Instant now) {
  Advance(now);
  light_load_ += Ratio(time, kLoadMemory);
  last_light_work_ = now;
  // It starts low, and rises soon if nobody waits.
  if (has_heavy_work(now) && !std::exchange(has_met_light_work_, true)) share_ = LeastShare();
}

void HeavyShare::NoteWait(Duration ran, Duration waited, Instant now) {
  Advance(now);
  if (!has_heavy_work(now)) return;
  harm_ += waited - (kHarmlessWait + ran / kRunOverHarmlessWait);
  if (now - last_judged_ < kJudgingPeriod) return;
  last_judged_ = now;
  if (std::exchange(harm_, 0s) > 0s) share_ = std::max(share_ / kFall, kLeastShare);
}

Duration HeavyShare::NoteHeavyWork(Duration cpu, Instant now) {
  Advance(now);
  if (!has_heavy_work(now)) has_met_light_work_ = false;
  last_heavy_work_ = now;
  return used_ += cpu;
}

bool HeavyShare::MayGoOn(Duration ticket, Instant now) {
  Advance(now);
  last_heavy_work_ = now;
  return ticket <= allowed_;
}

bool HeavyShare::has_heavy_work(Instant now) const { return now - last_heavy_work_ < kHeavyWorkMemory; }

}  // namespace varve
