#include "pgwire/waiting_room.h"

#include <algorithm>
#include <ranges>

#include "schedule/queue_limits.h"

namespace varve::pgwire {
namespace {

using schedule::kLongestRush;
using schedule::kLongestWait;

// A line that ends a rush at least this much shorter than it was is draining, and gets another rush to do so.
constexpr double kLeastDrainedPart = 0.1;

Error Overloaded(const Gate* gate) {
  if (gate && gate->state != Gate::State::kOpen) return schedule::WarehouseOverloaded(gate->warehouse);
  return {sqlstate::kOverloaded, "this coordinator is overloaded and its queue is full; try again, or add another"};
}

}  // namespace

WaitingRoom::Id WaitingRoom::Add(const Claim& claim, Instant now) {
  const Id id = ++last_id_;
  Line& line = lines_[claim.gate.get()];
  line.gate = claim.gate;
  const bool is_query = claim.kind != Claim::Kind::kOther;
  const bool has_own_timeout = claim.timeout > 0s && (claim.timeout <= kLongestWait || !is_query);
  const Instant deadline = now + (has_own_timeout ? claim.timeout : kLongestWait);
  requests_[id] = {.deadline = deadline, .has_own_timeout = has_own_timeout};
  if (is_query || has_own_timeout) deadlines_.emplace(deadline, id);
  if (line.waiting == 0) {
    line.rush_began = now;
    line.longest_in_rush = 0;
    line.stands = false;
  }
  const bool joins_longest = line.stands && claim.kind == Claim::Kind::kQuery;
  Enlist(id, line, {claim.user, joins_longest ? LongestLaneOf(claim.user, line) : claim.kind});
  return id;
}

// In a lane of its own, a rare dear query would never be refused, however many of its user's cheap ones are.
Claim::Kind WaitingRoom::LongestLaneOf(uint64_t user, const Line& line) {
  using enum Claim::Kind;
  return std::ranges::max({kQuery, kLightQuery, kSeenQuery}, {}, [&](Claim::Kind kind) {
    const auto lane = line.lanes.find({user, kind});
    return lane == line.lanes.end() ? 0 : lane->second.waiting.size();
  });
}

bool WaitingRoom::Withdraw(Id id) {
  const auto request = requests_.find(id);
  if (request == requests_.end() || !request->second.lane->waiting.contains(id)) return false;
  Delist(id);
  DropIfUnused(*requests_.extract(id).mapped().lane);
  return true;
}

// A lane that is passed over has a request running, so there are few to pass.
WaitingRoom::Lane* WaitingRoom::FindNext() {
  Lane* next = others_.empty() ? nullptr : others_.begin()->second;
  for (const Line& line : lines_ | std::views::values) {
    const size_t held_from = line.turns.empty() || !line.has_free_pass() ? 0 : line.HeldFrom();
    if (held_from == 0) continue;
    const auto free = std::ranges::find_if(line.turns, [&](auto turn) { return turn.second->running < held_from; });
    if (free != line.turns.end() && (!next || free->first < next->turn)) next = free->second;
  }
  return next;
}

std::optional<WaitingRoom::Start> WaitingRoom::TakeNext(Instant now) {
  Lane* lane = FindNext();
  if (!lane) return std::nullopt;
  const Id id = *lane->waiting.begin();
  Delist(id);
  Unindex(*lane);
  lane->turn = ++last_turn_;
  Index(*lane);
  ++lane->running;
  ++lane->line->running;
  if (!lane->has_queries()) return Start{id};
  lane->line->recent_starts.push_back(now);
  return Start{id, Pass(lane->line->gate)};
}

void WaitingRoom::Leave(Id id) {
  Lane& lane = *requests_.extract(id).mapped().lane;
  --lane.running;
  --lane.line->running;
  DropIfUnused(lane);
}

std::vector<WaitingRoom::Refusal> WaitingRoom::Shed(Instant now) {
  std::vector<Refusal> refusals;
  while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
    const Id id = deadlines_.begin()->second;
    const Request& request = requests_.at(id);
    const Gate* gate = request.lane->line->gate.get();
    Refuse(id, request.has_own_timeout ? schedule::StatementTimedOut() : Overloaded(gate), refusals);
  }
  for (Line& line : lines_ | std::views::values) {
    const auto refuse_newest = [&](const Lane& lane) {
      Refuse(*lane.waiting.rbegin(), Overloaded(line.gate.get()), refusals);
    };
    if (line.waiting > 0 && line.state() == Gate::State::kFull) {
      const size_t held_from = line.HeldFrom();
      for (const Lane* lane : line.turns | std::views::values | std::ranges::to<std::vector>()) {
        for (size_t left = lane->running >= held_from ? lane->waiting.size() : 0; left > 0; --left)
          refuse_newest(*lane);
      }
    }
    for (const size_t room = RoomIn(line, now); line.waiting > room;)
      refuse_newest(*std::get<Lane*>(*line.by_length.rbegin()));
    if (line.gate) line.gate->stands = line.stands && line.waiting > 0;
  }
  std::erase_if(lines_, [](auto& line) { return line.second.lanes.empty() && line.second.recent_starts.empty(); });
  return refusals;
}

size_t WaitingRoom::RoomIn(Line& line, Instant now) {
  auto& starts = line.recent_starts;
  while (!starts.empty() && now - starts.front() > kLongestRush) starts.pop_front();
  if (const Instant excused = line.gate ? line.gate->last_excused.load() : Instant(); excused > line.rush_began) {
    line.rush_began = excused;
    line.stands = false;
  }
  const size_t timely = schedule::RoomInStandingQueue(starts.size());
  if (!line.stands && line.waiting <= timely) {
    line.rush_began = now;
    line.longest_in_rush = 0;
  }
  line.longest_in_rush = std::max(line.longest_in_rush, line.waiting);
  if (!line.stands && now - line.rush_began >= kLongestRush) {
    const auto longest = static_cast<double>(std::exchange(line.longest_in_rush, line.waiting));
    line.stands = static_cast<double>(line.waiting) > longest * (1 - kLeastDrainedPart);
    line.rush_began = now;
  }
  return line.stands ? timely : SIZE_MAX;
}

void WaitingRoom::Refuse(Id id, Error reason, std::vector<Refusal>& refusals) {
  Withdraw(id);
  refusals.push_back({id, std::move(reason)});
}

void WaitingRoom::Enlist(Id id, Line& line, LaneKey key) {
  Lane& lane = line.lanes.try_emplace(key, &line, key).first->second;
  requests_.at(id).lane = &lane;
  Unindex(lane);
  if (lane.waiting.empty()) lane.turn = ++last_turn_;
  lane.waiting.insert(id);
  Index(lane);
}

void WaitingRoom::Delist(Id id) {
  const Request& request = requests_.at(id);
  deadlines_.erase({request.deadline, id});
  Unindex(*request.lane);
  request.lane->waiting.erase(id);
  Index(*request.lane);
}

// A lane's turn and its waiting requests change only between Unindex and Index.
void WaitingRoom::Index(Lane& lane) {
  Line& line = *lane.line;
  if (!lane.waiting.empty()) {
    waiting_ += lane.waiting.size();
    (lane.has_queries() ? line.turns : others_).emplace(lane.turn, &lane);
    if (!lane.has_queries()) return;
    line.waiting += lane.waiting.size();
    line.by_length.emplace(lane.waiting.size(), *lane.waiting.rbegin(), &lane);
  }
  if (line.gate) line.gate->waiting = line.waiting;
}

void WaitingRoom::Unindex(Lane& lane) {
  if (lane.waiting.empty()) return;
  Line& line = *lane.line;
  waiting_ -= lane.waiting.size();
  (lane.has_queries() ? line.turns : others_).erase(lane.turn);
  if (!lane.has_queries()) return;
  line.waiting -= lane.waiting.size();
  line.by_length.erase({lane.waiting.size(), *lane.waiting.rbegin(), &lane});
}

void WaitingRoom::DropIfUnused(Lane& lane) {
  if (lane.waiting.empty() && lane.running == 0) lane.line->lanes.erase(LaneKey(lane.key));
}

}  // namespace varve::pgwire
