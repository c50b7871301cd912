#include "worker/turn_pool.h"

#include <algorithm>

namespace varve::worker {
namespace {

using Hold = exec::Tally::Hold;

// These bound the work that is lost with the worker. Each batch repeats most groups, so with less, a busy worker would
// send many times as much as an idle one. Meanwhile its growing count of open units keeps coordinators from hedging.
constexpr Duration kOldestLeft = 1s;
constexpr Duration kOldestLeftForWholeScan = 10s;

}  // namespace

TurnPool::Work TurnPool::Begin(Turn& turn) {
  running_.push_back(&turn);
  if (left_.empty()) return {.since = turn.began};
  Estate estate = std::move(left_.front());
  left_.pop_front();
  turn.units = std::move(estate.units);
  turn.group = estate.group;
  return std::move(estate.work);
}

void TurnPool::Drop(const Turn& turn) { std::erase(running_, &turn); }

std::unique_ptr<exec::Tally> TurnPool::End(Turn& turn, Work& work, bool goes_on, Instant now) {
  const Hold hold = turn.units.empty() ? Hold::kNever : work.tally->hold();
  const bool may_leave =
      hold != Hold::kNever && now - work.since < (hold == Hold::kBriefly ? kOldestLeft : kOldestLeftForWholeScan);
  // Uniting is put off while there are units to add, since the next turns would only start afresh.
  const auto estate = std::ranges::find(left_, turn.group, &Estate::group);
  if (hold != Hold::kNever && estate != left_.end() && !(may_leave && goes_on)) {
    turn.units.append_range(estate->units);
    work.since = std::min(work.since, estate->work.since);
    work.cpu += estate->work.cpu;
    work.earlier_time += estate->work.earlier_time;
    std::unique_ptr<exec::Tally> tally = std::move(estate->work.tally);
    left_.erase(estate);
    return tally;
  }
  Drop(turn);
  const auto is_heir = [&](const Turn* other) { return other->has_units() && other->group == turn.group; };
  if (may_leave && (goes_on || std::ranges::any_of(running_, is_heir))) {
    Estate& left = left_.emplace_back();
    work.earlier_time += now - turn.began;
    left = {std::move(work), std::exchange(turn.units, {}), turn.group};
  }
  return nullptr;
}

}  // namespace varve::worker
