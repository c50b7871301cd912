#include "schedule/admission_queue.h"

#include <algorithm>
#include <ranges>

namespace varve::schedule {
namespace {

constexpr double kWidthForWrites = 4;

// A statement waits for its slowest worker while the others idle, so many workers need more statements to stay busy.
// Past a few dozen, more workers no longer make a statement quicker, so their number alone must raise the rate.
double DepthFor(const AdmissionQueue::Capacity& capacity) {
  constexpr double kThreadsForOneDepth = 16;
  constexpr double kMostDepthByThreads = 3;
  constexpr double kWorkersForThatDepth = 32;
  constexpr double kMostDepth = 12;  // Leaves most of kMostStatements to the queue.
  const double by_threads = std::min(static_cast<double>(capacity.threads) / kThreadsForOneDepth, kMostDepthByThreads);
  const double by_workers = kMostDepthByThreads * static_cast<double>(capacity.workers) / kWorkersForThatDepth;
  return std::clamp(std::max(by_threads, by_workers), 1.0, kMostDepth);
}

// Of the claimant with the fewest running, the one that is due first. It then counts as running.
auto TakeNext(auto& waiting, auto& running, const auto& due) {
  const auto next = std::ranges::min_element(
      waiting, {}, [&](auto entry) { return std::pair(running[entry->second.claimant()], due(entry)); });
  const auto entry = *next;
  waiting.erase(next);
  ++running[entry->second.claimant()];
  return entry;
}

// `users` has each statement's user.
bool AnotherHasMore(AdmissionQueue::User user, std::vector<AdmissionQueue::User> users) {
  const size_t own = std::erase(users, user);
  std::ranges::sort(users);
  const auto has_more = [&](const auto& of_one_user) { return of_one_user.size() > own + 1; };
  return std::ranges::any_of(users | std::views::chunk_by(std::equal_to()), has_more);
}

constexpr auto kByArrival = [](auto entry) { return entry->first; };
constexpr auto kByTimeAndSize = [](auto entry) { return entry->second.since + entry->second.setback; };

}  // namespace

bool AdmissionQueue::HasRoomFor(User user, bool is_light, Instant now) {
  NoteLength(now);
  std::vector<User> backlog;
  backlog.reserve(entries_.size());
  for (const Entry& entry : entries_ | std::views::values) {
    if (entry.stage != Stage::kPlanning && entry.stage != Stage::kShortWaiting) continue;
    if (!is_light || entry.is_light) backlog.push_back(entry.user);  // Others may be waiting for runaways to end.
  }
  if (backlog.size() < Room(now)) return HasPlaceFor(user, /*is_write=*/false);
  return entries_.size() < capacity_.statements + kSpareForFairness && AnotherHasMore(user, std::move(backlog));
}

// Statements that run cannot be shed, so the user with the most never gets the last spare places.
bool AdmissionQueue::HasPlaceFor(User user, bool is_write) const {
  if (entries_.size() < capacity_.statements + (is_write ? kSpareForWrites : 0)) return true;
  const auto users = entries_ | std::views::values | std::views::transform(&Entry::user);
  return entries_.size() < capacity_.statements + kSpareForFairness && AnotherHasMore(user, {std::from_range, users});
}

bool AdmissionQueue::Approach(Id id, User user, Instant now, bool is_light) {
  if (!HasRoomFor(user, is_light, now)) return false;
  entries_[id] = {.stage = Stage::kPlanning, .user = user, .is_light = is_light, .since = now};
  return true;
}

void AdmissionQueue::Arrive(Id id, ScanSize size, Instant now, User user) {
  NoteLength(now);
  if (entries_.erase(id) == 0 && !HasPlaceFor(user, size.is_write)) return verdicts_.push_back({id, false});
  const auto [entry, is_new] = entries_.emplace(
      id,
      Entry{.stage = Stage::kAwaitingWorkers, .user = user, .width = 1, .since = now, .size = size, .arrived = now});
  if (capacity_.phase != Phase::kResuming) Enqueue(entry, now);
  Decide(now);
}

void AdmissionQueue::Enqueue(Entries::iterator entry, Instant now) {
  const ScanSize size = entry->second.size;
  constexpr double kLongestRanked = 30;  // Times a short one. It bounds how long a huge statement is overtaken.
  const double length = static_cast<double>(size.rows) / static_cast<double>(MostShortRows());
  entry->second = {
      .stage = IsLong(size) ? Stage::kLongWaiting : Stage::kShortWaiting,
      .user = entry->second.user,
      .is_light = size.is_light,
      .width = WidthOf(size),
      .since = now,
      .setback = std::chrono::duration_cast<Duration>(kLongestOvertaking * std::min(length, kLongestRanked)),
      .size = size,
      .arrived = entry->second.arrived};
}

void AdmissionQueue::Continue(Id id, ScanSize size, Instant now, User user) {
  Entry& entry = entries_.try_emplace(id, Entry{.stage = Stage::kOverdue, .user = user, .since = now}).first->second;
  entry.width = std::max(entry.width, WidthOf(size));
}

void AdmissionQueue::NoteCold(Id id, Instant now) {
  if (const auto entry = entries_.find(id); entry != entries_.end()) entry->second.cold_until = now + kColdFor;
  if (capacity_.phase == Phase::kNew) last_empty_ = last_excused_ = now;
}

void AdmissionQueue::Leave(Id id, Instant now) {
  const auto left = entries_.extract(id);
  if (left.empty()) return;
  if (left.mapped().stage == Stage::kPlanning) recent_starts_.push_back(now);  // It needed no scan.
  Decide(now);
}

double AdmissionQueue::demand(size_t outside) const {
  double width = 0;
  size_t count = 0;
  for (const Entry& entry : entries_ | std::views::values) {
    width += entry.width;
    count += entry.stage == Stage::kShortWaiting ? 1 : 0;
  }
  if (count == 0) return width;
  return width + Width(Stage::kShortWaiting) * static_cast<double>(outside) / static_cast<double>(count);
}

AdmissionQueue::Appetite AdmissionQueue::AppetiteAt(Instant now) const {
  size_t planning = 0;
  size_t waiting = 0;
  for (const Entry& entry : entries_ | std::views::values) {
    planning += entry.stage == Stage::kPlanning ? 1 : 0;
    waiting += entry.stage == Stage::kShortWaiting && !entry.size.is_write ? 1 : 0;
  }
  if (waiting >= Room(now)) return Appetite::kRefuses;
  const bool has_enough = waiting >= kEnoughWaiting || planning >= kMostOnTheirWay ||
                          entries_.size() + places_on_the_way() >= capacity_.statements;
  return has_enough ? Appetite::kHasEnough : Appetite::kWantsMore;
}

// Boyer and Moore's vote finds the only user who can have a majority.
bool AdmissionQueue::IsFloodedByOne() const {
  const auto users = entries_ | std::views::values | std::views::transform(&Entry::user);
  User leader = 0;
  size_t lead = 0;
  for (const User user : users) {
    if (lead == 0) leader = user;
    user == leader ? ++lead : --lead;
  }
  return 2 * static_cast<size_t>(std::ranges::count(users, leader)) > entries_.size();
}

void AdmissionQueue::Decide(Instant now) {
  if (capacity_.phase == Phase::kResuming) last_excused_ = now;
  if (capacity_.phase == Phase::kFilling) last_empty_ = last_excused_ = now;
  for (const auto entry : In(Stage::kAwaitingWorkers)) {
    if (capacity_.phase == Phase::kResuming && now - entry->second.since < kWaitForWorkers) continue;
    last_empty_ = now;
    Enqueue(entry, now);
  }
  MoveOverdueAside(now);
  StartWrites(now);
  StartShort(now);
  StartLong(now);
  Shed(now);
}

void AdmissionQueue::NoteLength(Instant now) {
  size_t planning = 0;
  size_t waiting = 0;
  for (const Entry& entry : entries_ | std::views::values) {
    planning += entry.stage == Stage::kPlanning ? 1 : 0;
    waiting += entry.stage == Stage::kShortWaiting ? 1 : 0;
  }
  if (waiting == 0 && planning < kAlwaysQueued) last_empty_ = now;
  if (!Stands(now) && planning + waiting < RoomInStandingQueue(recent_starts_.size())) last_timely_ = now;
}

void AdmissionQueue::MoveOverdueAside(Instant now) {
  // One that is slow while few are planned is slow by itself. Among many, the coordinator is what is slow.
  const auto planning = In(Stage::kPlanning);
  const Duration patience = planning.size() < kAlwaysQueued ? kOverdueAfter : kLongPatience;
  for (const auto entry : planning) {
    if (now - entry->second.since >= patience) entries_.erase(entry);
  }
  double width = Width(Stage::kOverdue);
  for (auto& [id, entry] : entries_) {
    const bool runs = entry.stage == Stage::kShortRunning || entry.stage == Stage::kOverdue;
    if (runs && now - entry.since >= kLongHold) entry.is_light = false;
    if (width >= kOverdueWidth * capacity_.share) continue;
    if (entry.stage != Stage::kShortRunning || now - entry.since < kOverdueAfter) continue;
    entry.stage = Stage::kOverdue;
    width += entry.width;
  }
}

// A refused tile is asked for again, but a refused load or repair may be lost. So writes have places that queries
// cannot take, besides those that they wait for like any statement, and no queue of queries refuses them.
void AdmissionQueue::StartWrites(Instant now) {
  double width = 0;
  std::map<Claimant, size_t> running;
  std::vector<Entries::iterator> waiting;
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    const Stage stage = entry->second.stage;
    if (!entry->second.size.is_write || stage == Stage::kAwaitingWorkers) continue;
    if (stage == Stage::kShortWaiting || stage == Stage::kLongWaiting) {
      waiting.push_back(entry);
    } else {
      width += entry->second.width;
      ++running[entry->second.claimant()];
    }
  }
  while (!waiting.empty() && width < kWidthForWrites * capacity_.share) {
    const auto next = TakeNext(waiting, running, kByArrival);
    width += next->second.width;
    Start(next, next->second.stage == Stage::kLongWaiting ? Stage::kLongRunning : Stage::kShortRunning, now);
  }
}

void AdmissionQueue::StartShort(Instant now) {
  auto waiting = In(Stage::kShortWaiting);
  if (waiting.empty()) return;
  std::map<Claimant, size_t> running;
  std::map<User, double> runaways;  // The width of those that have not moved aside.
  double width = 0;
  size_t young_and_light = 0;
  double of_cold = 0;
  double of_runaways = 0;  // Overdue, and with no room to move aside.
  for (const auto& [id, entry] : entries_) {
    const bool is_running = entry.stage == Stage::kShortRunning;
    const bool is_overdue = entry.stage == Stage::kOverdue || (is_running && now - entry.since >= kOverdueAfter);
    if (is_overdue && !entry.is_light) runaways[entry.user] += is_running ? entry.width : 0;
    if (!is_running) continue;
    ++running[entry.claimant()];
    if (now < entry.cold_until && of_cold < kColdWidth * capacity_.share) {
      of_cold += entry.width;
      continue;
    }
    width += entry.width;
    young_and_light += entry.is_light && now - entry.since < kLightYouth ? 1 : 0;
    if (is_overdue && !entry.is_light) of_runaways += entry.width;
  }
  // Runaways take no place from light shapes, and few from users who have none: one user's alone take none.
  const double limit = kShortWidth * DepthFor(capacity_) * capacity_.share;
  const double excused =
      std::ranges::fold_left(runaways | std::views::values, std::min(of_runaways, limit), std::ranges::max);
  const auto must_wait = [&](Entries::iterator entry) {
    if (entry->second.is_light) return width - of_runaways >= limit || young_and_light >= MostYoungAndLight();
    return width - (runaways.contains(entry->second.user) ? 0 : excused) >= limit;
  };
  for (std::erase_if(waiting, must_wait); !waiting.empty(); std::erase_if(waiting, must_wait)) {
    const auto next = TakeNext(waiting, running, kByTimeAndSize);
    width += next->second.width;
    young_and_light += next->second.is_light ? 1 : 0;
    Start(next, Stage::kShortRunning, now);
    recent_starts_.push_back(now);
  }
}

void AdmissionQueue::StartLong(Instant now) {
  auto waiting = In(Stage::kLongWaiting);
  if (waiting.empty()) return;
  const double usual = std::min(kLongWidth * DepthFor(capacity_), kWidestLong - kLongWidth);
  // Before short queries are refused, long ones make way for them. One at a time goes on, so they do not starve.
  const bool makes_way = now - last_empty_ >= kStandingWait && !In(Stage::kShortWaiting).empty();
  // A write's own place passes straight to the next write, so a query that waited for it would starve.
  double of_writes = 0;
  std::map<Claimant, size_t> running;
  for (const auto entry : In(Stage::kLongRunning)) {
    of_writes += entry->second.size.is_write ? entry->second.width : 0;
    ++running[entry->second.claimant()];
  }
  const double limit =
      (makes_way ? 1 : usual) * capacity_.share + std::min(of_writes, kWidthForWrites * capacity_.share);
  double width = Width(Stage::kLongRunning);
  const auto must_wait = [&](Entries::iterator entry) {
    const bool stuck = now - last_long_start_ >= kLongPatience;
    const double own_limit = entry->second.size.is_write ? usual * capacity_.share : limit;
    return width >= (stuck ? kWidestLong * capacity_.share : own_limit);
  };
  for (std::erase_if(waiting, must_wait); !waiting.empty(); std::erase_if(waiting, must_wait)) {
    const auto next = TakeNext(waiting, running, kByTimeAndSize);
    width += next->second.width;
    Start(next, Stage::kLongRunning, now);
    last_long_start_ = now;
  }
}

// The newest of the user with the most go, whatever their size: they hear of it at once, and large tiles of a dashboard
// are not starved.
void AdmissionQueue::Shed(Instant now) {
  while (!recent_starts_.empty() && now - recent_starts_.front() > kLongestRush) recent_starts_.pop_front();
  std::vector<Entries::iterator> writes;
  std::vector<Entries::iterator> long_queries;
  std::vector<Entries::iterator> queries;
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    const Stage stage = entry->second.stage;
    if (entry->second.size.is_write) {
      if (stage == Stage::kShortWaiting || stage == Stage::kLongWaiting) writes.push_back(entry);
    } else if (stage == Stage::kLongWaiting) {
      long_queries.push_back(entry);
    } else if (stage == Stage::kShortWaiting) {
      now - entry->second.since >= kLongestWait ? Refuse(entry) : queries.push_back(entry);
    }
  }
  const auto greed = [](const auto& user) {
    return std::pair(user.second.size(), user.second.empty() ? 0 : user.second.back()->first);
  };
  const auto keep = [&](const std::vector<Entries::iterator>& waiting, size_t most) {
    if (waiting.size() <= most) return;
    std::map<User, std::vector<Entries::iterator>> by_user;
    for (const auto entry : waiting) by_user[entry->second.user].push_back(entry);
    for (size_t left = waiting.size(); left > most; --left) {
      auto& own = std::ranges::max_element(by_user, {}, greed)->second;
      Refuse(own.back());
      own.pop_back();
    }
  };
  keep(writes, capacity_.statements * 3 / 4);  // Or one user's writes could shut everybody out.
  keep(long_queries, kMostLongWaiting);
  const size_t others = entries_.size() - queries.size();
  const size_t places = capacity_.statements - std::min(capacity_.statements, others);
  keep(queries, std::clamp(places, kAlwaysQueued, Room(now)));
}

void AdmissionQueue::Start(Entries::iterator entry, Stage stage, Instant now) {
  entry->second.stage = stage;
  entry->second.since = now;
  const bool still_lacks_workers = capacity_.phase == Phase::kResuming;
  verdicts_.push_back({entry->first, true, still_lacks_workers ? now - entry->second.arrived : Duration()});
}

void AdmissionQueue::Refuse(Entries::iterator entry) {
  verdicts_.push_back({entry->first, false});
  entries_.erase(entry);
}

std::vector<AdmissionQueue::Entries::iterator> AdmissionQueue::In(Stage stage) {
  std::vector<Entries::iterator> found;
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    if (entry->second.stage == stage) found.push_back(entry);
  }
  return found;
}

size_t AdmissionQueue::Room(Instant now) const {
  return Stands(now) ? RoomInStandingQueue(recent_starts_.size()) : SIZE_MAX;
}

size_t AdmissionQueue::MostYoungAndLight() const {
  const auto by_threads =
      static_cast<size_t>(static_cast<double>(kLightPerThread * capacity_.threads) * capacity_.share);
  return std::max(
      {kFewestLight, by_threads, static_cast<size_t>(recent_starts_.size() * kLightLatency / kLongestRush)});
}

double AdmissionQueue::Width(Stage stage) const {
  double width = 0;
  for (const auto& [id, entry] : entries_) width += entry.stage == stage ? entry.width : 0;
  return width;
}

double AdmissionQueue::WidthOf(ScanSize size) const {
  const double width = static_cast<double>(std::min({size.units, size.most_threads, capacity_.threads})) /
                       static_cast<double>(capacity_.threads);
  if (!size.is_light || size.files == 0) return width;
  // A light scan stays with the workers that have its files.
  return std::min(width, static_cast<double>(size.files) / static_cast<double>(capacity_.workers));
}

double FairShare(std::vector<double> demands) {
  std::ranges::sort(demands);
  double left = 1;
  size_t claimants = demands.size() + 1;
  for (const double demand : demands) {
    left -= std::min(demand / kShortWidth, left / static_cast<double>(claimants--));
  }
  return left;
}

}  // namespace varve::schedule
