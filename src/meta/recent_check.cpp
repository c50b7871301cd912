#include "meta/recent_check.h"

namespace varve::meta {
namespace {

// Replicas check each second anyway, so only a pause or a very slow store makes a write wait for another check.
constexpr Duration kLongestValidity = 5s;
// One that is too old as it ends may have been held up on its way. After two, a slow store must still be written to, so
// the caller has to rule out a pause.
constexpr int kMostRenewals = 2;

}  // namespace

void RecentCheck::Run(const StoreCall& check, store::ObjectStore& store) {
  const Clocks asked = ReadClocks();
  check(store);
  const std::lock_guard lock(mutex_);
  if (!asked_ || asked_->now < asked.now) asked_ = asked;
}

void RecentCheck::Renew(const StoreCall& check, store::ObjectStore& store) {
  for (int renewals = 0; renewals < kMostRenewals && !IsRecent(); ++renewals) Run(check, store);
}

bool RecentCheck::IsRecent() const {
  const std::lock_guard lock(mutex_);
  return asked_ && Elapsed(*asked_, ReadClocks()) < kLongestValidity;
}

}  // namespace varve::meta
