#include "meta/tenure.h"

#include <algorithm>

#include "base/cancel_scope.h"

namespace varve::meta {
namespace {

constexpr Duration kLookPeriod = 1s;
constexpr Duration kBlindAfter = 2s;
// Longer than those two together, so that no read waits when an outage begins.
constexpr Duration kTenure = 3500ms;
constexpr Duration kSuccession = 5s;
// A replica that turns blind later than this may tell its successors too late. Only the store can renew its tenure.
constexpr Duration kLatestBlindRenewal = kSuccession - 500ms;

}  // namespace

void Tenure::Tick(Clocks clocks, Slot head) {
  // A pause of this process says nothing about the store.
  if (Elapsed(std::exchange(last_tick_, clocks), clocks) > kTenure) waiting_since_ = clocks.now;
  is_blind_ = look_.running() && clocks.now - waiting_since_ > kBlindAfter;
  if (is_blind_ && renewed_ && Elapsed(*renewed_, clocks) < kLatestBlindRenewal) renewed_ = clocks;
  if (look_.running() || (renewed_ && Elapsed(*renewed_, clocks) < kLookPeriod)) return;
  waiting_since_ = clocks.now;
  look_.Start(Look(clocks, head));
}

bool Tenure::Holds(Clocks clocks, Slot head) const {
  return renewed_ && Elapsed(*renewed_, clocks) < kTenure && head >= noticed_;
}

Task Tenure::Look(Clocks began, Slot head) {
  const std::vector<std::string> keys = co_await calls_.List(kTakeOverPrefix, NumberedKey(kTakeOverPrefix, head), 1);
  if (keys.empty()) co_await calls_.RequireSameStore();
  if (!keys.empty()) noticed_ = std::max(noticed_, KeyNumber(kTakeOverPrefix, keys.front()));
  if (!renewed_ || renewed_->now < began.now) renewed_ = began;
}

void Lookout::HeardBlindReplica(Instant now, Slot head) {
  if (look_.running() || now < next_look_ || Outdates(head)) return;
  next_look_ = now + kLookPeriod / 2;
  look_.Start(Look(head));
}

Task Lookout::Look(Slot head) {
  auto listing = calls_.Start([cancel = cancel_, head](store::ObjectStore& store) {
    const CancelScope scope(cancel);
    return store.List(std::string(kTakeOverPrefix), NumberedKey(kTakeOverPrefix, head), 1);
  });
  const std::vector<store::ObjectInfo> notices = co_await listing;
  if (!notices.empty()) noticed_ = std::max(noticed_, KeyNumber(kTakeOverPrefix, notices.front().key));
}

bool Succession::IsOver(Instant now, Slot slot) {
  if (!std::exchange(has_begun_, true)) notice_.Start(LeaveNotice(slot));
  if (notice_.running()) return false;
  if (!since_) since_ = now;
  return now - *since_ >= kSuccession;
}

void Succession::PutOff(Instant now) {
  if (since_) since_ = now;
}

Task Succession::LeaveNotice(Slot slot) {
  auto put = calls_.Start([key = NumberedKey(kTakeOverPrefix, slot)](store::ObjectStore& store) {
    store.Put(key, EncodeMarker());
    return true;
  });
  co_await put;
}

}  // namespace varve::meta
