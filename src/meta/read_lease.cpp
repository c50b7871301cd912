#include "meta/read_lease.h"

#include "meta/bounds.h"
#include "meta/majority.h"

namespace varve::meta {
namespace {

constexpr Duration kRenewalPeriod = 1s;

// A clock that is being slewed can be off by a twelfth.
Duration WithMargin(Duration lease) { return lease + lease / 5; }

}  // namespace

void ReadLease::Tick(Clocks clocks, const Term& term, bool has_witness) {
  time_ = TimeAt(clocks);
  ticked_ = clocks;
  const bool is_fresh = granted_ && granted_->had_witness == has_witness && time_ - granted_->sent < kRenewalPeriod;
  if (!is_fresh && !renewal_.running()) renewal_.Start(Renew({time_, has_witness}, term.number));
}

bool ReadLease::Holds(Clocks clocks, const Term& term) const {
  if (!granted_) return false;
  return TimeAt(clocks) - granted_->sent < (granted_->had_witness ? term.read_lease : kShortestReadLease);
}

Task ReadLease::Renew(Look look, Slot term) {
  if (co_await calls_.Get(NumberedKey(kTakeOverPrefix, term))) {
    revoked_ = term;
    co_return;
  }
  co_await calls_.RequireSameStore();  // One that was restored has no notice either.
  granted_ = look;
}

std::optional<Duration> TakeOver::TimeLeft(Instant now, const Term& old, Duration lease) {
  if (!notice_.running() && term_ != old.number) notice_.Start(LeaveNotice(old.number, old.replicas.size()));
  if (notice_.running()) return std::nullopt;
  if (!since_) since_ = now;
  return *since_ + WithMargin(have_stopped_ ? kShortestReadLease : std::max(lease, kShortestReadLease)) - now;
}

// The notice comes first, so a replica whose witness is not listed finds it before it gets a whole lease.
Task TakeOver::LeaveNotice(Slot term, size_t replica_count) {
  term_ = term;
  since_.reset();
  co_await calls_.Put(NumberedKey(kTakeOverPrefix, term), EncodeMarker());
  size_t running = 0;
  for (size_t replica = 0; replica < replica_count; ++replica) {
    running += (co_await calls_.List(WitnessPrefixOf(replica), "", 1)).size();
  }
  have_stopped_ = are_declared_stopped_ || running < Majority(replica_count);
}

}  // namespace varve::meta
