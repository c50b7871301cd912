// How a scan uses idle workers: by stealing unstarted units, and by hedging those of a worker that is stuck.

#include <algorithm>
#include <ranges>

#include "schedule/scan.h"
#include "schedule/thresholds.h"

namespace varve::schedule {
namespace {

using Request = pb::ToWorker::Steal;

// Weighing a theft takes this thread about 20 us, and it also reads the heartbeats: late ones look like stuck workers.
constexpr Duration kHelpPausePerWorker = 200us;

}  // namespace

std::vector<Scan::Backlog> Scan::Backlogs(Instant now) const {
  std::vector<Backlog> backlogs;
  if (!stealing_) return backlogs;
  for (const auto& [worker, attempt] : attempts_) {
    if (Throttled(attempt) || attempt.thief != kNobody || now < attempt.help_after) continue;
    if ((MayYield(attempt) || Stuck(worker, attempt, now)) && ledger_.HoldsAny(worker))
      backlogs.push_back({worker, Duration(attempt.progress.wait_us())});
  }
  return backlogs;
}

// To the best thief that there could be.
bool Scan::MayYield(const Attempt& attempt) const {
  const Progress& progress = attempt.progress;
  if (Duration(progress.wait_us()) < kWorthStealing) return false;
  if (is_gathered_) return !choices_.empty() && !progress.has_begun();
  if ((by_partition() || !choices_.empty()) && UnitsWorthTaking(progress, pace_) > 0) return true;
  constexpr Route kFreeLink{.bytes_per_second = INT64_MAX, .thief_threads = 1024};
  return UnitsWorthReadingCold(progress, pace_) > 0 || UnitsWorthFetching(progress, pace_, kFreeLink) > 0;
}

bool Scan::Stuck(WorkerId id, const Attempt& attempt, Instant now) const {
  // A unit that is slow everywhere must not occupy every worker.
  if (attempt.hedges_before >= kMostHedgesInARow || (hedges_ > 0 && !pace_.known())) return false;
  const Duration delay = std::max(kShortestHedgeDelay, 2 * longest_batch_);
  if (now - attempt.last_progress <= delay) return false;
  const Worker& worker = workers_.at(id);
  if (now < worker.hedge_after) return false;
  // A worker that delivers for other scans is only busy, and so will a hedge make others.
  if (attempt.progress.unstarted_units() > 0) return now - worker.last_batch > delay;
  return attempt.progress.open_units() > 0;
}

std::vector<WorkerId> Scan::WhoCanTake(std::span<const WorkerId> thieves) const {
  std::set<WorkerId> occupied = failed_;
  if (stage_) occupied.insert_range(stage_->avoided);
  for (const auto& [worker, attempt] : attempts_) {
    if (attempt.thief != kNobody) occupied.insert(attempt.thief);
    if (Throttled(attempt)) occupied.insert(worker);
  }
  const auto can_take = [&](WorkerId thief) {
    if (occupied.contains(thief) || ledger_.HoldsAny(thief)) return false;
    const Worker& worker = workers_.at(thief);
    return worker.warehouse == warehouse_ && !(is_long_ && worker.has_long_work);
  };
  return thieves | std::views::filter(can_take) | std::ranges::to<std::vector>();
}

WorkerId Scan::Help(WorkerId victim, std::span<const WorkerId> thieves, Instant now) {
  Attempt& attempt = attempts_.at(victim);
  // A gathered scan is not shared, so only a hedge can help it further.
  const Progress& progress = is_gathered_ ? Progress::default_instance() : attempt.progress;
  std::vector<UnitId> units = ledger_.HeldBy(victim);
  if (const WorkerId holder = StealCopied(victim, units, thieves)) return holder;
  // The runner-up for the victim's last file is the likeliest to have it.
  const placement::Key last_key = KeyOf(units.back());
  const WorkerId thief =
      std::ranges::max(thieves, {}, [&](WorkerId id) { return placement::Score(last_key, workers_.at(id).seed); });

  const Route route = RouteOf(victim, thief, now);
  if (const size_t most = by_partition() ? UnitsWorthTaking(progress, pace_) : 0) {
    Steal(victim, thief, units, most);
  } else if (const size_t most = UnitsWorthReadingCold(progress, pace_)) {
    units.erase(units.begin(), units.end() - std::min<ptrdiff_t>(most, std::ssize(units)));
    Steal(victim, thief, units, most);
    attempt.thief_reads_cold = true;
  } else if (const size_t most = UnitsWorthFetching(progress, pace_, route)) {
    Steal(victim, thief, units, most, route.TimeFor(pace_.unit_bytes()));
  } else if (!Stuck(victim, attempt, now) || !Hedge(victim, thief, now)) {
    attempt.help_after = now + kHelpPausePerWorker * std::ssize(attempts_);
    return kNobody;
  }
  return thief;
}

WorkerId Scan::StealCopied(WorkerId victim, const std::vector<UnitId>& units, std::span<const WorkerId> thieves) {
  const Progress& progress = attempts_.at(victim).progress;
  const size_t most = choices_.empty() ? 0 : UnitsWorthTaking(progress, pace_);
  if (most == 0 || (is_gathered_ && progress.has_begun())) return kNobody;
  WorkerId thief = kNobody;
  std::vector<UnitId> copied;
  for (const UnitId unit : units | std::views::reverse | std::views::take(progress.unstarted_units())) {
    const auto holders = choices_.find(KeyOf(unit));
    if (holders == choices_.end()) continue;
    const auto idle = std::ranges::find_first_of(holders->second, thieves);
    if (thief == kNobody && idle != holders->second.end()) thief = *idle;
    if (std::ranges::contains(holders->second, thief)) copied.push_back(unit);
  }
  if (thief != kNobody) Steal(victim, thief, copied, most, {}, is_gathered_ ? Request::WHOLE : Request::FAIR);
  return thief;
}

// The planner only guesses that a group's scan is small: one key may have half of a table's rows.
void Scan::ScatterIfLarge(Instant now) {
  const auto is_large = [&](const auto& entry) {
    const Attempt& attempt = entry.second;
    const Duration limit = attempt.progress.is_cold() ? kLongestGatheredCold : kLongestGathered;
    // The first few units of a tile can make it seem long, if its thread had to wait for a core.
    return attempt.progress.has_begun() && attempt.thief == kNobody && !Throttled(attempt) &&
           std::min(now - attempt.opened, Duration(attempt.progress.wait_us())) >= limit;
  };
  const auto large = std::ranges::find_if(attempts_, is_large);
  if (large == attempts_.end() || OwnersWithout(large->first).size() == 0) return;
  is_gathered_ = false;
  pb::ToWorker message = NewMessage();
  Request& steal = *message.mutable_steal();
  for (const UnitId unit : ledger_.HeldBy(large->first)) steal.add_units(unit);
  steal.set_most(steal.units_size());
  steal.set_share(Request::REST);
  large->second.progress.clear_wait_us();
  effects_.Send(large->first, message);
}

Route Scan::RouteOf(WorkerId victim, WorkerId thief, Instant now) const {
  const Worker& from = workers_.at(victim);
  const Worker& to = workers_.at(thief);
  return {to.fetch_bytes_per_second, std::max(from.link_free_at - now, 0us), from.threads, to.threads};
}

void Scan::Steal(WorkerId victim, WorkerId thief, std::span<const UnitId> units, size_t most, Duration unit_link_time,
                 Request::Share share) {
  // The files that rank the thief highest come first, so it steals the same ones each time and finds them cached.
  // Within a file it takes the last row groups, which the victim would reach last.
  const placement::WorkerSeed seed = workers_.at(thief).seed;
  const auto with_score = [&](UnitId unit) { return std::pair(placement::Score(KeyOf(unit), seed), unit); };
  auto ranked = units | std::views::transform(with_score) | std::ranges::to<std::vector>();
  std::ranges::sort(ranked, std::greater());
  pb::ToWorker message = NewMessage();
  pb::ToWorker::Steal& steal = *message.mutable_steal();
  for (const auto& [score, unit] : ranked | std::views::take(kMostUnitsInOneSteal)) steal.add_units(unit);
  steal.set_most(most);
  steal.set_share(share);
  steal.set_unit_link_us(unit_link_time.count());
  Attempt& attempt = attempts_.at(victim);
  attempt.thief = thief;
  attempt.thief_reads_cold = false;
  effects_.Send(victim, message);
}

// Only once the wait so far has cost as much as the fetch will, so that a wrong guess at most doubles the time.
bool Scan::Hedge(WorkerId victim, WorkerId thief, Instant now) {
  const std::vector<UnitId> units = ledger_.HeldBy(victim);
  const uint64_t bytes = pace_.known() ? pace_.unit_bytes() * units.size() : StoredBytes(units);
  const Duration fetch = RouteOf(victim, thief, now).TimeFor(bytes);
  if (now - attempts_.at(victim).last_progress < fetch) return false;
  workers_.at(victim).hedge_after = now + kHedgeLinkDivisor * fetch;
  ++hedges_;
  Revoke(victim, units);
  // Dashboards' files have standbys and copies, so those who have them fetch nothing from a worker that is slow
  // already.
  Reissue(units, victim, now, is_light_ && uses_copies() ? kNobody : thief);
  for (const UnitId unit : units) {
    attempts_.at(ledger_.holder(unit)).hedges_before = attempts_.at(victim).hedges_before + 1;
  }
  return true;
}

}  // namespace varve::schedule
