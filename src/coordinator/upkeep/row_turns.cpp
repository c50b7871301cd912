#include "coordinator/upkeep/row_turns.h"

#include <algorithm>

namespace varve::coordinator {
namespace {

// A tile takes about so long for each row that it joins and groups.
constexpr std::chrono::duration<double> kTimeOfRow = 20ns;
constexpr double kShareOfThreads = 0.25;
constexpr Duration kMemoryOfLag = 1h;

}  // namespace

bool RowTurns::IsExpected(catalog::DefinitionId summary, catalog::TableId table, catalog::PartId latest, Instant now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(lags_, [&](const auto& entry) { return now > entry.second.last_asked + kMemoryOfLag; });
  Lag& lag = lags_[{summary, table}];
  if (lag.latest != latest) lag = {.latest = latest, .since = now};
  lag.last_asked = now;
  return now < lag.since + kLongestLag;
}

bool RowTurns::TryToTake(const std::string& warehouse, double rows, double threads, Instant now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(taken_until_, [&](const auto& entry) { return now >= entry.second; });
  const auto time = std::chrono::duration_cast<Duration>(rows * kTimeOfRow / (kShareOfThreads * threads));
  return taken_until_.try_emplace(warehouse, now + std::min(time, kLongestLag)).second;
}

}  // namespace varve::coordinator
