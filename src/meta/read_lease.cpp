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

std::optional<Instant> TakeOver::End(Instant now, const Term& term, std::optional<size_t> only, Duration lease) {
  if (!task_.running() && replaced_ != std::pair(term.number, only)) {
    replaced_ = {term.number, only};
    since_.reset();
    task_.Start(only ? ReplaceWitnesses(*only) : LeaveNotice(term.number, term.replicas.size()));
  }
  if (task_.running()) return std::nullopt;
  if (!since_) since_ = now;
  return *since_ + WithMargin(have_stopped_ ? kShortestReadLease : std::max(lease, kShortestReadLease));
}

bool TakeOver::RecordEnd() {
  if (!witnesses_.empty()) task_.Start(DeleteWitnesses());
  return !task_.running();
}

// The notice comes first, so a replica whose witness is not listed finds it before it gets a whole lease.
Task TakeOver::LeaveNotice(Slot term, size_t replica_count) {
  co_await calls_.Put(NumberedKey(kTakeOverPrefix, term), EncodeMarker());
  witnesses_ = co_await calls_.List(kWitnessPrefix, "", SIZE_MAX);
  size_t running = 0;
  for (size_t replica = 0; replica < replica_count; ++replica) {
    running += std::ranges::any_of(witnesses_, [&](auto& key) { return key.starts_with(WitnessPrefixOf(replica)); });
  }
  have_stopped_ = are_declared_stopped_ || running < Majority(replica_count);
}

// A process ends when its witness is gone. The one that is left instead tells other take-overs of its lease.
Task TakeOver::ReplaceWitnesses(size_t replica) {
  witnesses_.clear();
  const std::vector<std::string> earlier = co_await calls_.List(WitnessPrefixOf(replica), "", SIZE_MAX);
  have_stopped_ = earlier.empty();
  if (have_stopped_) co_return;
  co_await calls_.Put(witnesses_.emplace_back(WitnessPrefixOf(replica) + std::to_string(seed_)), "");
  co_await calls_.Delete(earlier);
  for (const std::string& key : earlier) {
    if (co_await calls_.Get(key)) throw Error(sqlstate::kIoError, "the store does not delete {}", key);
  }
}

Task TakeOver::DeleteWitnesses() { co_await calls_.Delete(std::exchange(witnesses_, {})); }

}  // namespace varve::meta
