#include "sql/reuse/result_cache.h"

#include <algorithm>
#include <array>

#include "base/hash.h"

#include "sql/reuse/wait_for_equal.h"

namespace varve::sql {
namespace {

// A query that always fails would otherwise make its copies run one after another.
constexpr int kMostWaits = 2;
constexpr size_t kBytesPerResult = 1024;
constexpr size_t kBytesPerColumn = 128;

}  // namespace

ResultCache::Found ResultCache::Find(const std::string& key, catalog::Snapshot& snapshot, const DerivedRights& rights,
                                     const std::function<int32_t()>& today, const ContentFinder& content_of,
                                     const Cancellation& cancel) {
  std::shared_ptr<const KeptResult> result = results_.Find(key);
  if (!result && !first_sights_.IsWorthKeeping(HashBytes(key), Now())) return {};
  for (int waits = 0;; ++waits) {
    if (result && !result->rows) waits = kMostWaits;
    if (result && result->rows && (!result->today || *result->today == today()) &&
        result->reads.HoldAt(snapshot, content_of) && rights.Allow(result->looked_up)) {
      first_sights_.NoteHit();
      return {.result = std::move(result)};
    }
    std::unique_lock lock(mutex_);
    const auto latest = flights_.find(key);
    const std::shared_ptr<Flight> flight = latest == flights_.end() || waits == kMostWaits ? nullptr : latest->second;
    bool worth_waiting = flight && flight->version == snapshot.version();
    if (const auto reads = flight && !worth_waiting ? flight->reads : nullptr) {
      lock.unlock();
      worth_waiting = reads->HoldAt(snapshot, content_of);
      lock.lock();
    }
    if (!worth_waiting) {
      const auto own = flights_[key] = std::make_shared<Flight>();
      own->version = snapshot.version();
      return {.lead = std::make_unique<Lead>(*this, key, own)};
    }
    OnWaitForEqual::Tell();
    flight->landed.wait(lock, cancel.token(), [&] { return flight->ended; });
    cancel.ThrowIfCanceled();
    result = flight->result;
  }
}

ResultCache::Lead::Lead(ResultCache& cache, std::string key, std::shared_ptr<Flight> flight)
    : cache_(cache), key_(std::move(key)), flight_(std::move(flight)) {}

ResultCache::Lead::~Lead() {
  {
    const std::lock_guard lock(cache_.mutex_);
    flight_->ended = true;
    const auto latest = cache_.flights_.find(key_);
    if (latest != cache_.flights_.end() && latest->second == flight_) cache_.flights_.erase(latest);
  }
  flight_->landed.notify_all();
}

void ResultCache::Lead::Announce(TableReads reads) {
  auto shared = std::make_shared<const TableReads>(std::move(reads));
  const std::lock_guard lock(cache_.mutex_);
  flight_->reads = std::move(shared);
}

void ResultCache::Lead::Keep(std::shared_ptr<const KeptResult> result) {
  // An old transaction must not push out what everyone else asks for.
  if (const auto kept = cache_.results_.Find(key_); !kept || kept->version <= result->version) {
    size_t bytes = kBytesPerResult + (result->rows ? result->rows->capacity() : 0) + result->reads.bytes();
    for (const std::string& name : result->names) bytes += kBytesPerColumn + name.size();
    bytes += result->looked_up.size() * 2 * sizeof(LookedUpColumn);
    cache_.results_.Insert(key_, result, bytes);
  }
  const std::lock_guard lock(cache_.mutex_);
  flight_->result = std::move(result);
}

}  // namespace varve::sql
