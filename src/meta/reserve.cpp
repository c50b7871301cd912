#include "meta/reserve.h"

#include <algorithm>

#include "base/crypto.h"
#include "meta/format.h"

namespace varve::meta {
namespace {

constexpr Duration kCheckPeriod = 10min;
// Passing errors must not stop writes. Each slot is followed by half as many attempts, so that no outage counts.
constexpr int kRefusalsOfFullStore = 8;
// Together they have half the reserve's size. Their keys sort after its own.
constexpr size_t kSmallObjects = 16;

// Its bytes are random, since a store may compress.
auto Fill(StoreCalls& calls, std::string key, size_t bytes) {
  return calls.Start([key = std::move(key), bytes](store::ObjectStore& store) {
    try {
      return store.Create(key, RandomBytes(bytes)) == store::CreateOutcome::kCreated;
    } catch (const Error& error) {
      if (error.code() != sqlstate::kIoError) throw;
      return false;
    }
  });
}

}  // namespace

void Reserve::Release(Instant now) {
  if (task_.running() || now < next_release_) return;
  next_release_ = now + kStuckAfter;
  task_.Start(Delete());
}

void Reserve::Restore(Instant now) {
  if (!task_.running() && now >= next_check_) task_.Start(Create(now));
}

std::optional<bool> Reserve::IsStoreFull() const {
  if (refusals_ >= kRefusalsOfFullStore) return true;
  return next_check_ == Instant() ? std::nullopt : std::optional(false);
}

Task Reserve::Delete() {
  Doubt();
  std::vector<std::string> first = co_await calls_.List(kReserveKey, "", 1);
  if (!first.empty()) co_await calls_.Delete(std::move(first));
}

Task Reserve::Create(Instant now) {
  for (int attempt = 0; attempt < kRefusalsOfFullStore / 2; ++attempt) {
    const std::vector<std::string> keys = co_await calls_.List(kReserveKey, "", kSmallObjects + 1);
    bool is_there = std::ranges::contains(keys, kReserveKey);
    if (!is_there) is_there = co_await Fill(calls_, kReserveKey, bytes_);
    if (is_there) {
      refusals_ = 0;
      next_check_ = now + kCheckPeriod;
      for (size_t i = 0; i < kSmallObjects && is_there; ++i) {
        const std::string key = fmt::format("{}-{}", kReserveKey, i);
        if (!std::ranges::contains(keys, key)) is_there = co_await Fill(calls_, key, bytes_ / (2 * kSmallObjects));
      }
      co_return;
    }
    refusals_ = std::min(refusals_ + 1, kRefusalsOfFullStore);
  }
}

}  // namespace varve::meta
