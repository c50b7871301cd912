#include "meta/room/sparing_rounds.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "catalog/state/pin_registry.h"
#include "catalog/state/state.h"
#include "meta/room/full_store.h"

namespace varve::meta {
namespace {

using catalog::Catalog;
using catalog::pb::Command;
using catalog::pb::Hold;

constexpr int kMostDoublings = 62;

bool KeepsExpiredVersion(const Catalog& catalog, const Hold::Pin& pin) {
  if (pin.table_id() == 0) return pin.version() < catalog.version();
  const catalog::TableHistory* table = catalog.state().tables.Find(pin.table_id());
  return table && pin.version() < table->horizon();
}

// Only a round ends the time for which a statement pins every table.
bool MayEndByRound(const Catalog& catalog, const Hold::Pin& pin, Duration elapsed) {
  return pin.table_id() == 0 && elapsed > catalog::kLookupGrace &&
         catalog.state().timeline.AgedBy(catalog::kLookupGrace) <= pin.version();
}

// With the holds that would answer it. Pins that have kept nothing so far may be long gone.
Catalog AfterRound(Catalog copy, Duration elapsed) {
  catalog::pb::Batch batch;
  batch.set_timestamp_us(copy.time().time_since_epoch().count());
  for (const auto& [id, lease] : copy.state().leases.open()) {
    Command& command = *batch.add_commands();
    command.set_lease(id);
    Hold& hold = *command.mutable_hold() = lease.hold;
    hold.set_seen_slot(copy.slot() + 1);
    hold.clear_pins();
    for (const Hold::Pin& pin : lease.hold.pins()) {
      if (KeepsExpiredVersion(copy, pin) && !MayEndByRound(copy, pin, elapsed)) *hold.add_pins() = pin;
    }
  }
  Command::Round& round = *batch.add_commands()->mutable_round();
  round.set_previous(copy.rounds());
  round.set_elapsed_us(elapsed.count());
  copy.Apply(copy.slot() + 1, batch);
  return copy;
}

bool HasAnyVersionExpired(const Catalog& before, const Catalog& after) {
  if (after.state().tags->all().size() < before.state().tags->all().size()) return true;
  return std::ranges::any_of(before.state().tables.all(), [&](const auto& entry) {
    const catalog::TableHistory* later = after.state().tables.Find(entry.first);
    return !later || later->horizon() != entry.second.horizon();
  });
}

bool HaveAllLeasesAnswered(const Catalog& catalog) {
  return std::ranges::none_of(catalog.state().leases.open() | std::views::values, &catalog::Lease::silent_rounds);
}

}  // namespace

void SparingRounds::Note(const catalog::pb::Batch& batch, bool is_room_scarce) {
  is_room_scarce_ = is_room_scarce;
  for (const Command& command : batch.commands()) {
    if (command.has_round()) {
      needs_stamp_ = false;
      due_ = Instant::max();
      doublings_ = std::min(doublings_ + 1, kMostDoublings);
    }
    needs_stamp_ |= command.has_commit() && !ChangesOnlyUsers(command.commit().write());
    if (!is_room_scarce || needs_stamp_) doublings_ = 0;
  }
}

void SparingRounds::Tick(Instant now, const Catalog& catalog, Duration since_last_round) {
  const Duration period(catalog.settings().round_period_us());
  if (due_ != Instant::max() || now < next_trial_ || since_last_round / (int64_t{1} << doublings_) < period) return;
  next_trial_ = now + period;
  if (WouldDoSomething(catalog, since_last_round)) due_ = now;
}

bool SparingRounds::WouldDoSomething(const Catalog& catalog, Duration elapsed) const {
  if (needs_stamp_) return true;
  const Catalog after = AfterRound(catalog, elapsed);
  if (!is_room_scarce_ && HasAnyVersionExpired(catalog, after)) return true;
  const bool is_last_round_done = HaveAllLeasesAnswered(catalog) && catalog.Condemned(1).empty();
  return is_last_round_done && !after.Condemned(1).empty();
}

bool LetsFilesGo(const Catalog& catalog, catalog::LeaseId lease, const Hold& fresh) {
  const catalog::Lease* logged = catalog.state().leases.Find(lease);
  if (!logged) return false;
  const auto key = [](const Hold::Pin& pin) { return std::pair(pin.table_id(), pin.version()); };
  const auto kept = fresh.pins() | std::views::transform(key) | std::ranges::to<std::set>();
  const auto lets_go = [&](const Hold::Pin& pin) {
    return !kept.contains(key(pin)) && KeepsExpiredVersion(catalog, pin);
  };
  return fresh.derived_revision() > logged->hold.derived_revision() ||
         std::ranges::any_of(logged->hold.pins(), lets_go);
}

}  // namespace varve::meta
