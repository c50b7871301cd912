#include "coordinator/services/export_sweeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "base/error.h"

namespace varve::coordinator {
namespace {

constexpr Duration kPause = 1s;
// A store that comes back first serves the requests that were waiting for it.
constexpr Duration kTimeForLatePuts = 3s;
// An outage ends, but keys that may not delete stay so. The pause doubles with each.
constexpr int kMostRefusals = 12;

}  // namespace

void ExportRemains::Remove() const {
  if (bucket->Get(claim_key) != claim) return;
  std::vector<std::string> keys;
  for (const Object& object : objects) {
    if (object.is_stored || object.open.has_put || !object.open.uploads.empty()) keys.push_back(object.key);
    if (object.is_stored) continue;
    for (const std::string& upload : object.open.uploads) bucket->Abort(object.key, upload);
  }
  // The marker of success goes first, and the claim last.
  if (keys.size() > 1) bucket->Delete({keys.back()});
  bucket->Delete(keys);
  bucket->Delete({claim_key});
}

void ExportSweeper::Add(ExportRemains remains) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back({std::move(remains)});
  added_.notify_one();
}

// True once the job is over.
bool ExportSweeper::TryStep(Job& job) try {
  if (job.store_has_answered) {
    job.remains.Remove();
    return true;
  }
  job.remains.bucket->Get(job.remains.claim_key);
  job.store_has_answered = true;
  job.due = Now() + kTimeForLatePuts;
  return false;
} catch (const std::exception& error) {
  spdlog::warn("an unfinished export is still beside {}: {}", job.remains.claim_key, error.what());
  job.store_has_answered = false;
  const auto* known = dynamic_cast<const Error*>(&error);
  const bool is_refusal = known != nullptr && known->code() == sqlstate::kIoError;
  job.due = Now() + kPause * (is_refusal ? 1 << job.refusals++ : 1);
  return job.refusals > kMostRefusals;
}

void ExportSweeper::Run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (added_.wait(lock, stop, [this] { return !jobs_.empty(); }) && !stop.stop_requested()) {
    const auto job = std::ranges::min_element(jobs_, {}, &Job::due);
    if (Now() < job->due) {
      added_.wait_until(lock, stop, job->due, [] { return false; });
      continue;
    }
    lock.unlock();
    const bool is_done = TryStep(*job);
    lock.lock();
    if (is_done) jobs_.erase(job);
  }
}

}  // namespace varve::coordinator
