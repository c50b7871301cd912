#include "coordinator/services/export_sweeper.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <vector>

#include "base/crypto.h"
#include "base/error.h"
#include "store/keys_left.h"

namespace varve::coordinator {
namespace {

constexpr Duration kPause = 1s;
// A store that comes back first serves the requests that were waiting for it.
constexpr Duration kTimeForLatePuts = 3s;
// An outage ends, but keys that may not delete stay so. The pause doubles with each.
constexpr int kMostRefusals = 12;

constexpr std::chrono::seconds kSignatureLife = 15min;

int64_t SecondsNow() { return std::chrono::system_clock::now().time_since_epoch() / 1s; }

// A store also refuses to delete a name that it could never hold, which is no reason to leave the rest.
void DeleteIfThere(ExportRemains& remains, const std::vector<std::string>& keys) try {
  remains.bucket->DeleteReusable(keys, remains.needs_rest);
} catch (const store::KeysLeft&) {
  const std::set<std::string> wanted(keys.begin(), keys.end());
  const std::string folder = remains.claim_key.substr(0, remains.claim_key.rfind('/') + 1);
  for (const store::ObjectInfo& object : remains.bucket->List(folder, "", SIZE_MAX)) {
    if (wanted.contains(object.key)) throw;
  }
}

}  // namespace

FolderRest::FolderRest(const CopyLocations& locations, const Location& folder)
    : store_(locations.database_store), folder_(folder.ToString()), key_("meta/exports/" + Hex(Sha256(folder_))) {}

void FolderRest::Begin() const { store_->Put(key_, std::to_string(SecondsNow() + kSignatureLife.count())); }

void FolderRest::RequireOver() const {
  int64_t end = 0;
  if (!absl::SimpleAtoi(store_->Get(key_).value_or(""), &end) || end <= SecondsNow()) return;
  throw Error("58P02",
              "{} is in use for {} s more, since a failed export's delete may still reach it; choose a new name",
              folder_, end - SecondsNow());
}

void ExportRemains::Remove() {
  const auto rest_if_needed = [this] {
    if (needs_rest) rest.Begin();
    needs_rest = false;
  };
  if (bucket->Get(claim_key) != claim) return rest_if_needed();
  std::vector<std::string> keys;
  for (const Object& object : objects) {
    if (object.is_stored || object.open.has_put || !object.open.uploads.empty()) keys.push_back(object.key);
    if (object.is_stored) continue;
    for (const std::string& upload : object.open.uploads) bucket->Abort(object.key, upload);
  }
  // The marker of success goes first, and the claim last.
  if (keys.size() > 1) DeleteIfThere(*this, {keys.back()});
  DeleteIfThere(*this, keys);
  rest_if_needed();
  bucket->DeleteReusable({claim_key}, needs_rest);
  rest_if_needed();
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
