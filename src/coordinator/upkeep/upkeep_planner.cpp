#include "coordinator/upkeep/upkeep_planner.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace varve::coordinator {
namespace {

using catalog::DefinitionId;
using catalog::TableId;

// A table rests after a visit that built nothing, for at least a second and for this multiple of its CPU time.
constexpr Duration kShortestRest = 1s;
constexpr int kRestForEachVisit = 30;
// Some work arises without a commit, as when a hurry ends or a table's queries cease.
constexpr Duration kLongestRest = 10s;

// No job starts later in a visit, since its plan has aged and other tables wait.
constexpr Duration kLongestVisit = 5s;
constexpr Duration kLongestHurriedVisit = 20s;
constexpr size_t kThreadsForEachJob = 4;
// Each job of a summary uses all workers, and may bring some hundred thousand cells to the coordinator. A larger
// warehouse has larger jobs, which leave it idle for less of their time.
constexpr size_t kFewSummaryJobs = 8;
constexpr size_t kThreadsForFurtherSummaryJob = 24;
constexpr double kShareOfCores = 0.1;
constexpr Duration kMostCredit = 30s;

// Upkeep hurries for a choice that spares so much of queries that want so many of the cores.
constexpr double kGainToHurry = 0.6;
constexpr double kBusyShareOfCores = 0.1;
// Queries that want fewer cores leave enough of them to upkeep anyway.
constexpr double kShareOfCoresToGoFirst = 0.5;
constexpr double kGainToGoFirst = 0.3;
// With less to gain, a hurry soon ends, and new files are then not urgent.
constexpr double kMajorGain = 0.08;
constexpr Duration kHurry = 5min;
constexpr Duration kEndOfHurry = 45s;
constexpr double kCoveredEnough = 0.95;
constexpr Duration kLongestRetirement = 10min;
// These take a thread over a minute. Beside a shorter sort, summaries fill the time that it leaves.
constexpr uint64_t kRowsOfLongSortForEachThread = 40'000'000;
constexpr Duration kLongestStallOfSort = 5min;

constexpr Duration kLongBuild = 1min;
constexpr int kLongestPauseForEachBuild = 7;
// A state whose steps fail is given up once the changes since have left retention.
constexpr Duration kTimeToFail = 10min;

double CoveredBy(const UpkeepPlanner::Verdict& verdict, DefinitionId definition) {
  const auto found = verdict.covered.find(definition);
  return found == verdict.covered.end() ? 0 : found->second;
}

std::set<DefinitionId> Unbuilt(const UpkeepPlanner::Verdict& verdict) {
  auto unbuilt = verdict.wanted;
  std::erase_if(unbuilt, [&](DefinitionId id) { return CoveredBy(verdict, id) >= kCoveredEnough; });
  return unbuilt;
}

}  // namespace

bool UpkeepPlanner::IsDue(TableId table, const Basis& basis, Instant now) const {
  const std::lock_guard lock(mutex_);
  const auto last = visits_.find(table);
  if (last == visits_.end()) return true;
  return now >= last->second.rested && (basis != last->second.basis || now >= last->second.due_again);
}

void UpkeepPlanner::NoteVisit(TableId table, Basis basis, Outcome outcome, Duration planning, Instant now) {
  const std::lock_guard lock(mutex_);
  // All tables share one thread, so each rests the longer the more of them there are.
  const auto tables = static_cast<int>(std::max<size_t>(visits_.size(), 1));
  const Duration rest = std::max(kShortestRest, kRestForEachVisit * tables * planning);
  visits_[table] = {.basis = std::move(basis),
                    .rested = outcome == Outcome::kBuilt ? now : now + rest,
                    .due_again = outcome == Outcome::kNothingToDo ? now + kLongestRest : now};
}

void UpkeepPlanner::KeepVisitsOf(const std::vector<TableId>& tables) {
  const std::set kept(std::from_range, tables);
  const std::lock_guard lock(mutex_);
  std::erase_if(visits_, [&](const auto& visit) { return !kept.contains(visit.first); });
  std::erase_if(long_sorts_, [&](const auto& sort) { return !kept.contains(sort.first); });
}

UpkeepPlanner::Allowance UpkeepPlanner::AllowanceFor(TableId table, bool is_complete, bool is_urgent, size_t threads,
                                                     Instant now) const {
  const bool is_hurried = is_urgent && IsHurried(table, now);
  const size_t jobs = is_complete || is_hurried ? (threads + 1) / 2 : is_urgent ? threads / kThreadsForEachJob : 1;
  // A job also waits for its rows and for the store, so a hurry runs twice as many. And one worker does all of a part
  // of a copy, so any urgent ones are enough for all workers.
  return {.summary_jobs = std::clamp<size_t>(is_hurried ? 2 * jobs : jobs, 1,
                                             kFewSummaryJobs + (threads / kThreadsForFurtherSummaryJob)),
          .copy_jobs = std::min(is_hurried  ? threads
                                : is_urgent ? (threads + 1) / 2
                                            : jobs,
                                kMostCopyJobs),
          .deadline = is_complete ? Instant::max() : now + (is_hurried ? kLongestHurriedVisit : kLongestVisit)};
}

bool UpkeepPlanner::HasCredit(Instant now) const {
  const std::lock_guard lock(mutex_);
  return now >= paid_until_;
}

void UpkeepPlanner::Charge(Instant began, Duration work, size_t threads) {
  const double cores = kShareOfCores * static_cast<double>(threads);
  const std::lock_guard lock(mutex_);
  paid_until_ = std::max(paid_until_, began - kMostCredit) + std::chrono::duration_cast<Duration>(work / cores);
}

bool UpkeepPlanner::IsLongSort(uint64_t rows, size_t threads) { return rows > kRowsOfLongSortForEachThread * threads; }

bool UpkeepPlanner::DoSummariesAwaitSort(TableId table, uint64_t sorting_left, Instant now) {
  const std::lock_guard lock(mutex_);
  if (sorting_left == 0) {
    long_sorts_.erase(table);
    return false;
  }
  Sort& sort = long_sorts_.try_emplace(table, sorting_left, now).first->second;
  if (sorting_left < std::exchange(sort.left, sorting_left)) sort.advanced = now;
  return now < sort.advanced + kLongestStallOfSort;
}

void UpkeepPlanner::NoteBuild(TableId table, DefinitionId summary, Instant began, Instant ended) {
  const std::lock_guard lock(mutex_);
  std::erase_if(long_builds_, [&](const auto& entry) {
    return began > entry.second.ended + (kLongestPauseForEachBuild + 1) * entry.second.time + kTimeToFail;
  });
  if (ended - began < kLongBuild) return;
  const auto [last, is_first] = long_builds_.try_emplace({table, summary});
  last->second = {ended, ended - began, is_first ? 0 : std::min(2 * last->second.pause + 1, kLongestPauseForEachBuild)};
}

bool UpkeepPlanner::MayBuild(TableId table, DefinitionId summary, Instant now) const {
  const std::lock_guard lock(mutex_);
  const auto last = long_builds_.find({table, summary});
  return last == long_builds_.end() || now >= last->second.ended + last->second.pause * last->second.time;
}

Hurry UpkeepPlanner::HurryOf(TableId table, Instant now) const {
  const std::lock_guard lock(mutex_);
  const auto transition = transitions_.find(table);
  if (transition == transitions_.end() || now >= transition->second.hurry_until) return Hurry::kNone;
  return transition->second.goes_first ? Hurry::kBeforeQueries : Hurry::kBesideQueries;
}

bool UpkeepPlanner::ConsiderHurry(TableId table, double gain, double busy_share, uint64_t unsorted_rows, Instant now) {
  const std::lock_guard lock(mutex_);
  Transition& transition = transitions_[table];
  const bool was_hurried = now < transition.hurry_until;
  const bool pays = was_hurried ? gain >= kMajorGain : gain >= kGainToHurry && busy_share >= kBusyShareOfCores;
  transition.goes_first = gain >= kGainToGoFirst && busy_share >= kShareOfCoresToGoFirst;
  // Queries get few cores during a hurry. One that waits for a sort must end if that makes no progress.
  const bool is_stuck = transition.unsorted_rows != 0 && unsorted_rows >= transition.unsorted_rows;
  if (!pays || is_stuck) return false;
  transition.hurry_until = now + kHurry;
  transition.unsorted_rows = unsorted_rows;
  return !was_hurried;
}

std::set<DefinitionId> UpkeepPlanner::Retiring(const Verdict& verdict) {
  if (Unbuilt(verdict).empty()) return {};
  const auto retires = [&](DefinitionId id) { return !verdict.wanted.contains(id) && CoveredBy(verdict, id) > 0; };
  return {std::from_range, verdict.chosen_before | std::views::filter(retires)};
}

void UpkeepPlanner::Adopt(TableId table, Verdict verdict, Instant now) {
  const std::lock_guard lock(mutex_);
  Transition& transition = transitions_[table];
  if (verdict.gain < kMajorGain) transition.hurry_until = std::min(transition.hurry_until, now + kEndOfHurry);
  const bool are_urgent = verdict.gain >= kMajorGain || now < transition.hurry_until;
  std::set<DefinitionId> minor = Unbuilt(verdict);
  std::erase_if(minor, [&](DefinitionId id) {
    return are_urgent || (CoveredBy(verdict, id) > 0 && !transition.minor.contains(id));
  });
  transition.minor = std::move(minor);
  if (transition.retiring.empty()) transition.retire_by = now + kLongestRetirement;
  transition.retiring = Retiring(verdict);
  transition.gains = std::move(verdict.gains);
}

bool UpkeepPlanner::CanEnd(const Transition& transition, const std::vector<double>& shares_covered, Instant now) {
  return now >= transition.retire_by ||
         std::ranges::all_of(shares_covered, [](double share) { return share >= kCoveredEnough; });
}

std::set<DefinitionId> UpkeepPlanner::ToEvict(const Transition& transition, const std::map<DefinitionId, double>& sizes,
                                              double budget) {
  std::vector<std::pair<double, DefinitionId>> retiring;
  for (const auto& [id, size] : sizes) {
    budget -= size;
    if (transition.retiring.contains(id)) retiring.emplace_back(size, id);
  }
  std::ranges::sort(retiring, std::greater());
  std::set<DefinitionId> evicted;
  for (const auto& [size, id] : retiring) {
    if (std::exchange(budget, budget + size) < 0) evicted.insert(id);
  }
  return evicted;
}

void UpkeepPlanner::EndTransition(TableId table) {
  const std::lock_guard lock(mutex_);
  transitions_[table].retiring.clear();
  transitions_[table].minor.clear();
}

Transition UpkeepPlanner::TransitionOf(TableId table) const {
  const std::lock_guard lock(mutex_);
  const auto transition = transitions_.find(table);
  return transition == transitions_.end() ? Transition() : transition->second;
}

std::map<TableId, Transition> UpkeepPlanner::OpenTransitions() const {
  const auto is_open = [](const auto& entry) { return !entry.second.retiring.empty() || !entry.second.minor.empty(); };
  const std::lock_guard lock(mutex_);
  return {std::from_range, transitions_ | std::views::filter(is_open)};
}

}  // namespace varve::coordinator
