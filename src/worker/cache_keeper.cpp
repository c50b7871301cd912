#include "worker/cache_keeper.h"

#include <condition_variable>

#include "base/error.h"
#include "base/memory/host.h"
#include "cache/entry_name.h"
#include "worker/protocol/handover.pb.h"

namespace varve::worker {
namespace {

constexpr Duration kChoresPeriod = 1s;
// An entry may have been on its way from a peer or the store when its file was deleted, and erased rows must not stay.
// So each deleted file is dropped once more, after one to two of these periods.
constexpr int kChoresPerSecondLook = 10;
constexpr int kChoresPerFitting = 5;
constexpr int kChoresPerCooling = 10min / kChoresPeriod;
// Past this, as while the disk hangs, deleted files are left to the CacheAudit.
constexpr size_t kMostDeletedFiles = 1 << 20;

}  // namespace

CacheKeeper::CacheKeeper(cache::DiskCache& cache, CacheAudit& audit, uint64_t worker_memory_bytes)
    : cache_(cache),
      audit_(audit),
      worker_memory_bytes_(worker_memory_bytes),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

std::string CacheKeeper::OnDeletedFiles(const std::string& request) {
  pb::DeletedFiles files;
  if (!files.ParseFromString(request)) throw Error(sqlstate::kProtocolViolation, "malformed list of deleted files");
  const std::lock_guard lock(mutex_);
  const bool is_full = deleted_.size() >= kMostDeletedFiles;
  if (is_full || files.may_have_missed_some()) audit_.Request();
  if (is_full) return {};
  for (catalog::FileId file = 0; const uint64_t step : files.steps()) deleted_.insert(file += step);
  return {};
}

void CacheKeeper::Run(const std::stop_token& stop) {
  using Files = absl::flat_hash_set<catalog::FileId>;
  const auto drop = [this](const Files& files) {
    if (files.empty()) return;
    cache_.EraseIf([&](std::string_view name) { return files.contains(cache::FileOfEntry(name).value_or(0)); });
  };
  Files of_this_period;
  Files of_last_period;
  std::condition_variable_any never;
  for (uint64_t round = 1; !stop.stop_requested(); ++round) {
    std::unique_lock lock(mutex_);
    never.wait_for(lock, stop, kChoresPeriod, [] { return false; });
    const Files deleted = std::exchange(deleted_, {});
    lock.unlock();
    drop(deleted);
    of_this_period.insert(deleted.begin(), deleted.end());
    if (round % kChoresPerSecondLook == 0) drop(std::exchange(of_last_period, std::exchange(of_this_period, {})));
    cache_.DropSecondCopies(Now());
    if (round % kChoresPerFitting == 1) cache_.FitPageCache(memory::PageCacheRoom(worker_memory_bytes_));
    if (round % kChoresPerCooling == 0) cache_.Cool();
  }
}

}  // namespace varve::worker
