#include "meta/recent_check.h"

namespace varve::meta {
namespace {

// Replicas check each second anyway, so only a pause or a very slow store makes a write wait for another check.
constexpr Duration kLongestValidity = 5s;
// One that is too old as it ends may have been held up on its way. After two, a slow store must still be written to, so
// the caller has to rule out a pause.
constexpr int kMostRenewals = 2;
// Its own and another check's, which a renewal of both would take as well.
constexpr int kAnswersAllowedFor = 2;

}  // namespace

void RecentCheck::Run(const StoreCall& check, store::ObjectStore& store) {
  const uint64_t pauses_before = pauses_->Count();
  const Clocks asked = ReadClocks();
  check(store);
  const Instant answered = ReadClocks().now;
  const Duration latency = pauses_->Count() == pauses_before ? answered - asked.now : 0s;
  const std::lock_guard lock(mutex_);
  // Checks that overlap may have been held up together.
  if (asked.now >= last_answered_ || latency < kLongestValidity) {
    const Duration shorter = std::min(std::exchange(last_latency_, latency), latency);
    slowness_ = shorter < kLongestValidity ? 0s : shorter;
    pauses_at_slowness_ = pauses_before;
    last_answered_ = answered;
  }
  if (!asked_ || asked_->now < asked.now) asked_ = asked;
}

void RecentCheck::Renew(const StoreCall& check, store::ObjectStore& store) {
  for (int renewals = 0; renewals < kMostRenewals && !IsRecent(); ++renewals) Run(check, store);
}

bool RecentCheck::IsRecent() const {
  const std::lock_guard lock(mutex_);
  const Duration allowance = pauses_->Count() == pauses_at_slowness_ ? kAnswersAllowedFor * slowness_ : 0s;
  return asked_ && Elapsed(*asked_, ReadClocks()) < kLongestValidity + allowance;
}

}  // namespace varve::meta
