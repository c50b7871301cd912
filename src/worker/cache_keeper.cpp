#include "worker/cache_keeper.h"

#include <condition_variable>

#include "base/error.h"
#include "base/memory/host.h"
#include "cache/entry_name.h"
#include "worker/protocol/handover.pb.h"

namespace varve::worker {
namespace {

constexpr Duration kChoresPeriod = 1s;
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
  std::condition_variable_any never;
  for (uint64_t round = 1; !stop.stop_requested(); ++round) {
    std::unique_lock lock(mutex_);
    never.wait_for(lock, stop, kChoresPeriod, [] { return false; });
    const absl::flat_hash_set<catalog::FileId> deleted = std::exchange(deleted_, {});
    lock.unlock();
    if (!deleted.empty()) {
      cache_.EraseIf([&](std::string_view name) { return deleted.contains(cache::FileOfEntry(name).value_or(0)); });
    }
    cache_.DropSecondCopies(Now());
    if (round % kChoresPerFitting == 1) cache_.FitPageCache(memory::PageCacheRoom(worker_memory_bytes_));
    if (round % kChoresPerCooling == 0) cache_.Cool();
  }
}

}  // namespace varve::worker
