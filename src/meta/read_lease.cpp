#include "meta/read_lease.h"

#include "meta/bounds.h"
#include "meta/majority.h"

namespace varve::meta {
namespace {

constexpr Duration kRenewalPeriod = 1s;
constexpr std::string_view kNoFolder = "waiting";

// A clock that is being slewed can be off by a twelfth.
Duration WithMargin(Duration lease) { return lease + lease / 5; }

std::string FolderPrefix(const Claimant& self) {
  return WitnessPrefixOf(self.index, fmt::format("{:016x}", self.folder_id));
}

// A node that is killed while it starts leaves its probes, which say nothing of a replica.
bool IsProbe(std::string_view key) { return key.contains('.'); }

}  // namespace

std::string Claimant::Witness() const { return fmt::format("{}{:016x}", FolderPrefix(*this), seed); }

std::string Claimant::Placeholder() const { return fmt::format("{}{:016x}", WitnessPrefixOf(index, kNoFolder), seed); }

bool Claimant::IsRival(std::string_view key) const {
  return !IsProbe(key) && !key.starts_with(FolderPrefix(*this)) && key != Placeholder();
}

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

void ReadLease::Forget() {
  granted_.reset();
  has_rival_ = false;
}

Task ReadLease::Renew(Look look, Slot term) {
  const Instant asked = ticked_.now;
  auto look_for_notice = calls_.GetDated(NumberedKey(kTakeOverPrefix, term));
  std::vector<std::string> witnesses;
  if (!has_address()) {
    if (co_await calls_.Get(TakenAddressKey(self_.replicas, self_.index))) {
      witnesses = co_await calls_.List(WitnessPrefixOf(self_.index), "", SIZE_MAX);
    }
  }
  const store::DatedObject notice = co_await look_for_notice;
  if (notice.answered_at) other_clocks_.NoteStore(*notice.answered_at, asked);
  if (notice.bytes) {
    revoked_ = term;
    co_return;
  }
  co_await calls_.RequireSameStore();  // One that was restored has no notice either.
  has_rival_ = std::ranges::any_of(witnesses, [this](const std::string& key) { return self_.IsRival(key); });
  if (has_rival_) co_return;
  granted_ = look;
}

std::optional<Instant> TakeOver::End(Instant now, const Term& term, Scope scope, Duration lease) {
  if (!task_.running() && replaced_ != std::pair(term.number, scope)) {
    replaced_ = {term.number, scope};
    since_.reset();
    task_.Start(scope == Scope::kTerm ? LeaveNotice(term) : ReplaceWitnesses());
  }
  if (task_.running()) return std::nullopt;
  if (!since_) since_ = now;
  if (scope == Scope::kOwnAddress && are_declared_stopped_) return since_;
  return *since_ + WithMargin(have_stopped_ ? kShortestReadLease : std::max(lease, kShortestReadLease));
}

bool TakeOver::RecordEnd() {
  if (!witnesses_.empty()) task_.Start(DeleteWitnesses());
  return !task_.running();
}

// The notice comes first, so a replica whose witness is not listed finds it before it gets a whole lease.
Task TakeOver::LeaveNotice(Term term) {
  const size_t replica_count = term.replicas.size();
  co_await calls_.Put(NumberedKey(kTakeOverPrefix, term.number), EncodeMarker());
  // A later take-over may come back to these addresses.
  for (size_t replica = 0; replica < replica_count && !term.IsUpgradedBy(self_.replicas); ++replica) {
    co_await calls_.Put(TakenAddressKey(term.replicas, replica), EncodeMarker());
  }
  witnesses_ = co_await calls_.List(kWitnessPrefix, "", SIZE_MAX);
  size_t running = 0;
  for (size_t replica = 0; replica < replica_count; ++replica) {
    running += std::ranges::any_of(
        witnesses_, [&](auto& key) { return !IsProbe(key) && key.starts_with(WitnessPrefixOf(replica)); });
  }
  have_stopped_ = are_declared_stopped_ || running < Majority(replica_count);
}

// A process ends when its witness is gone. One that has none yet ends when it finds the placeholder.
Task TakeOver::ReplaceWitnesses() {
  co_await calls_.Put(TakenAddressKey(self_.replicas, self_.index), EncodeMarker());
  co_await calls_.Put(self_.Placeholder(), "");
  std::vector<std::string> earlier;
  witnesses_.clear();
  for (std::string& key : co_await calls_.List(WitnessPrefixOf(self_.index), "", SIZE_MAX)) {
    (key.starts_with(WitnessPrefixOf(self_.index, kNoFolder)) ? witnesses_ : earlier).push_back(std::move(key));
  }
  have_stopped_ = std::ranges::all_of(earlier, IsProbe) && witnesses_.size() == 1;
  if (earlier.empty()) co_return;
  co_await calls_.Delete(earlier);
  for (const std::string& key : earlier) {
    if (co_await calls_.Get(key)) throw Error(sqlstate::kIoError, "the store does not delete {}", key);
  }
}

Task TakeOver::DeleteWitnesses() {
  std::vector<std::string> witnesses = std::exchange(witnesses_, {});
  // So that a predecessor without a witness never finds the address free.
  if (replaced_->second == Scope::kOwnAddress) co_await calls_.Put(self_.Witness(), "");
  co_await calls_.Delete(std::move(witnesses));
}

}  // namespace varve::meta
