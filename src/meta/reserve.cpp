#include "meta/reserve.h"

#include "base/crypto.h"
#include "meta/format.h"

namespace varve::meta {
namespace {

constexpr Duration kCheckPeriod = 10min;
// Passing errors must not stop writes. Each slot is followed by half as many attempts, so that no outage counts.
constexpr int kRefusalsOfFullStore = 8;

}  // namespace

void Reserve::Release() {
  if (!task_.running() && !std::exchange(is_released_, true)) task_.Start(Delete());
}

void Reserve::Restore(Instant now) {
  if (!task_.running() && now >= next_check_) task_.Start(Create(now));
}

bool Reserve::IsStoreFull() const { return refusals_ >= kRefusalsOfFullStore; }

Task Reserve::Delete() {
  Doubt();
  co_await calls_.Delete(std::vector<std::string>(1, kReserveKey));
}

Task Reserve::Create(Instant now) {
  is_released_ = false;
  // Its bytes are random, since a store may compress.
  const auto create = [bytes = bytes_](store::ObjectStore& store) {
    try {
      return store.Create(kReserveKey, RandomBytes(bytes)) == store::CreateOutcome::kCreated;
    } catch (const Error& error) {
      if (error.code() != sqlstate::kIoError) throw;
      return false;
    }
  };
  for (int attempt = 0; attempt < kRefusalsOfFullStore / 2; ++attempt) {
    bool is_there = !(co_await calls_.List(kReserveKey, "", 1)).empty();
    if (!is_there) is_there = co_await calls_.Start(create);
    if (is_there) {
      refusals_ = 0;
      next_check_ = now + kCheckPeriod;
      co_return;
    }
    refusals_ = std::min(refusals_ + 1, kRefusalsOfFullStore);
  }
}

}  // namespace varve::meta
