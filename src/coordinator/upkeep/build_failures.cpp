#include "coordinator/upkeep/build_failures.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <ranges>

#include "base/cancel_scope.h"
#include "base/take_reply.h"
#include "coordinator/system/cluster_view.h"

namespace varve::coordinator {
namespace {

constexpr const char* kService = "build-error";
constexpr Duration kFirstPause = 1s;
constexpr Duration kLongestPause = 10min;
constexpr Duration kLookForCancel = 10ms;
constexpr Duration kPauseAfterSilence = 10s;

bool IsFor(const BuildFailures::Job& job, catalog::DefinitionId set, catalog::TableId table) {
  return job.set == set && job.table == table;
}

}  // namespace

catalog::PartId LastPartOf(const catalog::DerivedSet& set, catalog::TableId table) {
  for (const auto& [id, part] : set.parts | std::views::reverse) {
    if (!part->stored.has_state() || part->stored.state().table_id() == table) return id;
  }
  return 0;
}

// Nobody has tried it again, so the job is gone.
bool BuildFailures::Failure::is_stale() const { return !is_obstacle && Now() > next_try + kLongestPause; }

void BuildFailures::Serve(net::Server& server) const {
  server.ServeCalls(kService, [this](const std::string& request) {
    const std::pair<std::string, std::string> ids = absl::StrSplit(request, ' ');
    Job job;
    return absl::SimpleAtoi(ids.first, &job.set) && absl::SimpleAtoi(ids.second, &job.table)
               ? ErrorOf(job.set, job.table)
               : "";
  });
}

bool BuildFailures::Note(const Job& job, catalog::PartId part, const Error& error) {
  const std::lock_guard lock(mutex_);
  std::erase_if(failures_, [](const auto& entry) { return entry.second.is_stale(); });
  Failure& failure = failures_[job];
  failure.pause = std::clamp(2 * failure.pause, kFirstPause, kLongestPause);
  failure.part = part;
  failure.is_obstacle = false;
  failure.next_try = Now() + failure.pause;
  return std::exchange(failure.message, error.what()) != error.what();
}

void BuildFailures::NoteObstacle(const Job& job, catalog::PartId part, std::string reason) {
  const std::lock_guard lock(mutex_);
  failures_[job] = {.message = std::move(reason), .part = part, .is_obstacle = true};
}

void BuildFailures::KeepOnly(const std::function<bool(const Job&, catalog::PartId part)>& is_due) {
  std::unique_lock lock(mutex_);
  const auto failures = failures_;
  lock.unlock();
  for (const auto& [job, failure] : failures) {
    if (!is_due(job, failure.part)) Forget(job);
  }
}

void BuildFailures::Forget(const Job& job) {
  const std::lock_guard lock(mutex_);
  failures_.erase(job);
}

void BuildFailures::ForgetSet(catalog::DefinitionId set, catalog::TableId table) {
  const std::lock_guard lock(mutex_);
  std::erase_if(failures_, [&](const auto& entry) { return IsFor(entry.first, set, table); });
}

void BuildFailures::NoteSuccess(const Job& job) {
  const std::lock_guard lock(mutex_);
  std::erase_if(failures_, [&](const auto& entry) {
    return entry.first == job || (IsFor(entry.first, job.set, job.table) && entry.second.pause == kFirstPause);
  });
}

bool BuildFailures::IsPaused(const Job& job) const {
  const std::lock_guard lock(mutex_);
  return failures_.contains(job) && Now() < failures_.at(job).next_try;
}

std::string BuildFailures::ErrorOf(catalog::DefinitionId set, catalog::TableId table) const {
  const std::lock_guard lock(mutex_);
  for (auto entry = failures_.lower_bound({set, table}); entry != failures_.end() && IsFor(entry->first, set, table);
       ++entry) {
    if (!entry->second.is_stale()) return entry->second.message;
  }
  return "";
}

std::string BuildFailures::AnyErrorOf(catalog::DefinitionId set, catalog::TableId table, ClusterView& cluster) const {
  if (std::string own = ErrorOf(set, table); !own.empty()) return own;
  if (Now() < next_call_.load()) return "";
  for (auto& call : cluster.CallCoordinators(kService, fmt::format("{} {}", set, table))) {
    while (call.wait_for(kLookForCancel) != std::future_status::ready) CancelScope::ThrowIfCanceled();
    try {
      if (std::string error = TakeReply(std::move(call)); !error.empty()) return error;
    } catch (const Error&) {
      next_call_ = Now() + kPauseAfterSilence;  // Or a statement would wait for that coordinator once for each set.
    }
  }
  return "";
}

}  // namespace varve::coordinator
