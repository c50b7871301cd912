#include "catalog/state/catalog.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "catalog/files/masked_file.h"
#include "catalog/limits.h"
#include "catalog/replay/first_families.h"
#include "catalog/replay/old_records.h"
#include "catalog/state/commit.h"
#include "catalog/state/family_loads.h"
#include "catalog/state/state.h"
#include "catalog/stored_messages.h"

namespace varve::catalog {
namespace {

void Configure(State& state, const pb::Settings& settings) {
  state.settings = settings;
  if (std::ranges::contains(*state.warehouses, kDefaultWarehouse, &pb::Warehouse::name)) return;
  pb::Warehouse warehouse;
  warehouse.set_name(kDefaultWarehouse);
  warehouse.set_size(std::clamp(settings.initial_warehouse_size(), 1U, kMaxWarehouseSize));
  std::vector<pb::Warehouse> warehouses = *state.warehouses;
  warehouses.insert(std::ranges::lower_bound(warehouses, warehouse.name(), {}, &pb::Warehouse::name), warehouse);
  state.SetWarehouses(std::move(warehouses));
}

void CloseLease(State& state, LeaseId lease) {
  if (!state.leases.Find(lease)) return;
  state.leases.Close(lease);
  state.files.SettleAllOf(lease);
}

// No coordinator since 0.1.0 has had a lease, and that release has committed nothing.
bool IsNew(const State& state) { return !state.old_view_sources && state.timeline.version() == 0; }

// From rules 7 on, a record goes when its table expires, so that no limit rests on which expired tables are known.
void CollectObjectRecords(State& state) {
  state.object_records.Collect([&](TableId id) {
    const TableHistory* table = state.tables.Find(id);
    const bool stays = table && !(state.has_agreed_families && table->collected());
    return stays ? std::optional(table->oldest_kept()) : std::nullopt;
  });
}

pb::Outcome OpenLease(State& state, const pb::Command::OpenLease& request) try {
  if (IsNew(state)) {
    const auto users = std::make_shared<Users>(*state.users);
    for (const pb::SettingDefault& setting : request.first_defaults()) users->SetDefault(kEveryone, setting);
    state.users = users;
  }
  if (request.rules() > 0 && !state.old_view_sources) {
    state.old_view_sources = std::make_shared<OldViewSources>(state.tables, state.timeline.version());
  }
  if (request.rules() >= 4 && !std::exchange(state.has_old_earlier_tables, true)) {
    state.earlier_tables =
        EarlierTablesAtUpgrade(state.tables, state.object_records, state.timeline.version(), request.rules());
  }
  // Replicas that began at different checkpoints of an earlier release may know different names, so all start afresh.
  if (request.rules() >= 7 && !std::exchange(state.has_agreed_families, true)) {
    state.tables.set_families(FirstFamilies(state.tables, state.timeline.version()));
    NoteOpenedTables(state.tables, state.timeline.version());
    CarryOverOldRecords(state);
    CollectObjectRecords(state);
  }
  pb::Outcome outcome;
  outcome.set_lease(state.leases.Open(request));
  return outcome;
} catch (const Error& error) {
  return Refusal(error);
}

pb::Outcome SetHold(Lease* lease, const pb::Hold& hold) {
  pb::Outcome outcome;
  outcome.set_lease_closed(!lease);
  outcome.set_ignored(!lease || hold.number() < lease->hold.number());
  if (!outcome.ignored()) {
    lease->hold = hold;
    lease->silent_rounds = 0;
  }
  return outcome;
}

void ForgetThePast(State& state, Duration longest_retention) {
  Timeline& timeline = state.timeline;
  const Version recent = timeline.version() - std::min(timeline.version(), kMinHistoryVersions);
  const Version first_kept = std::min(timeline.AgedBy(longest_retention), recent);
  state.history.Pop(state.history.CountLeading([&](const auto& row) { return row.version() < first_kept; }));
  const Version last_old_request = timeline.AgedBy(kRequestIdLifetime);
  state.requests.ForgetThrough(last_old_request);
  state.later_milestones.ForgetThrough(last_old_request);
  state.batches.ForgetThrough(last_old_request);
  if (state.old_view_sources && state.old_view_sources->IsObsolete(state.tables)) {
    state.old_view_sources = std::make_shared<OldViewSources>();
  }
  timeline.ForgetTimesBefore(first_kept);
  timeline.ForgetAgesOver(std::max(longest_retention, kRequestIdLifetime));
}

// Each state of the registry is a new object, since its readers are known by their references.
void ChangeDerived(State& state, const auto& change) {
  const auto derived = std::make_shared<DerivedFiles>(*state.derived);
  change(*derived);
  state.derived = derived;
}

void CollectDerived(State& state, const Holds& holds) {
  if (state.derived->revision() == 0) return;
  ChangeDerived(state, [&](DerivedFiles& derived) {
    // A dropped table keeps its claims, for UNDROP to pass on.
    derived.ReleaseTablesIf([&](TableId id) { return !state.tables.Find(id); });
    derived.DropPartsUnless([&](TableId id) {
      const TableHistory* table = state.tables.Find(id);
      return table && table->dropped() == kNever;
    });
    derived.Collect(holds.derived_revision, state.files);
  });
}

void Collect(State& state) {
  state.has_more_garbage = false;
  const Holds holds = state.leases.CombineHolds(state.slot);
  // A lease that has yet to log a hold may be about to pin again what only other leases' pins have kept.
  if (holds.seen_slot == 0) return;
  const size_t known_before = state.tables.size();
  Garbage garbage = state.tables.Collect(holds, state.tags->SparedVersions(holds.seen_slot), state.timeline.version());
  if (!state.has_agreed_families)
    state.expired_room.NoteForgotten(known_before - state.tables.size(), state.tables, state.object_records);
  state.has_more_garbage = garbage.full();
  state.files.Release(std::move(garbage.dead.ids));
  state.files.Release(std::move(garbage.dead.masked_data));
  CollectObjectRecords(state);
  state.clone_origins.Collect(state.tables);
  CollectDerived(state, holds);
}

void TrimEarlierTables(State& state) {
  const auto earlier = std::make_shared<EarlierTables>(*state.earlier_tables);
  earlier->Trim(state.object_records, [&](const NameKey& name) {
    return state.tables.Resolve({name.first, name.second}, state.timeline.version()) != nullptr;
  });
  state.earlier_tables = earlier;
}

void AgeTags(State& state) {
  if (state.tags->empty()) return;
  const auto tags = std::make_shared<Tags>(*state.tags);
  tags->CountRound(state.timeline.clock(), state.slot, state.leases.CombineHolds(state.slot).seen_slot);
  state.tags = tags;
}

// Before the settings are logged, a round would take their zeros for the retention and the lease timeout.
bool RunRound(State& state, const pb::Command::Round& round) {
  if (state.settings.max_silent_rounds() == 0) return false;
  if (round.previous() != state.timeline.rounds()) return false;
  const Duration retention(state.settings.default_retention_us());
  state.timeline.CountRound(Duration(round.elapsed_us()));
  for (const LeaseId lease : state.leases.CountSilence(state.settings.max_silent_rounds())) CloseLease(state, lease);
  state.tables.AdvanceHorizons(state.timeline, retention, state.slot);
  AgeTags(state);
  Collect(state);
  TrimEarlierTables(state);
  ForgetThePast(state, state.tables.LongestRetention(retention));
  return true;
}

pb::Outcome ApplyCommand(State& state, const pb::Command& command, Timestamp time) {
  pb::Outcome outcome;
  switch (command.kind_case()) {
    case pb::Command::kCommit:
      if (const pb::Write& write = command.commit().write(); write.rules() < 7)
        state.expired_room.RequireSameOutcome(write, state.tables, state.object_records, *state.earlier_tables);
      return ApplyCommit(state, command.lease(), command.commit(), time);
    case pb::Command::kOpenLease:
      return OpenLease(state, command.open_lease());
    case pb::Command::kHold:
      return SetHold(state.leases.Find(command.lease()), command.hold());
    case pb::Command::kCloseLease:
      CloseLease(state, command.lease());
      break;
    case pb::Command::kConfigure:
      Configure(state, command.configure());
      break;
    case pb::Command::kGiveUp:
      for (const FileId file : command.give_up().ids()) {
        if (state.leases.Find(LeaseOf(file))) state.files.GiveUp(file);
      }
      break;
    case pb::Command::kForget:
      for (const FileId file : command.forget().ids()) state.files.Forget(file);
      break;
    case pb::Command::kRound:
      outcome.set_ignored(!RunRound(state, command.round()));
      break;
    case pb::Command::kCollect:
      Collect(state);
      break;
    case pb::Command::KIND_NOT_SET:
      break;
  }
  return outcome;
}

std::vector<pb::DataFile> FilesAt(const Tables& tables, std::set<Version> versions, Version now) {
  versions.insert(now);
  std::vector<pb::DataFile> files;
  absl::flat_hash_set<FileId> seen;  // Clones share files.
  for (const TableHistory& history : tables.all() | std::views::values) {
    std::shared_ptr<const Table> earlier;
    for (const Version version : versions) {
      const std::shared_ptr<const Table> table = version == now || history.IsLasting() ? history.At(version) : nullptr;
      if (!table) continue;
      for (LiveFile& live : earlier ? DiffFiles(earlier.get(), table.get()).added : table->Prune({})) {
        if (live.file.has_mask() && seen.insert(live.file.id()).second) files.push_back(MaskObject(live.file));
        if (seen.insert(DataId(live.file)).second) files.push_back(Unmasked(std::move(live.file)));
      }
      earlier = table;
    }
  }
  return files;
}

}  // namespace

Catalog::Catalog() : state_(std::make_unique<State>()) {}
Catalog::Catalog(const Catalog& other) : state_(std::make_unique<State>(*other.state_)) {}
Catalog::Catalog(Catalog&& other) noexcept = default;
Catalog::~Catalog() = default;

Catalog& Catalog::operator=(Catalog other) noexcept {
  state_.swap(other.state_);
  return *this;
}

std::vector<pb::Outcome> Catalog::Apply(Slot slot, const pb::Batch& batch) {
  VARVE_CHECK(slot == state_->slot + 1);
  RequireKnownFields(batch);
  state_->slot = slot;
  const Timestamp time{Duration(batch.timestamp_us())};
  state_->timeline.NoteShownBy(Timestamp(Duration(batch.previous_shown_by_us())));
  state_->timeline.NoteWallClock(time);
  std::vector<pb::Outcome> outcomes;
  outcomes.reserve(batch.commands_size());
  for (const pb::Command& command : batch.commands()) outcomes.push_back(ApplyCommand(*state_, command, time));
  state_->timeline.Pass(time);
  return outcomes;
}

void Catalog::ForgetAllButPresent() {
  State& state = *state_;
  for (const LeaseId lease : state.leases.CountSilence(0)) CloseLease(state, lease);
  ChangeDerived(state, [](DerivedFiles& derived) { derived.DropPartsUnless([](TableId) { return false; }); });
  state.tables.ExpirePast(version(), state.slot);
  do {
    Collect(state);
  } while (state.has_more_garbage);
  for (const FileId file : Condemned(SIZE_MAX)) state.files.Forget(file);
}

void Catalog::BeginAtPresent(Slot slot) {
  VARVE_CHECK(slot >= state_->slot);
  state_->slot = slot;
  state_->tables.set_first_version(version());
  state_->timeline.BeginGap();
}

Slot Catalog::slot() const { return state_->slot; }
Version Catalog::version() const { return state_->timeline.version(); }
Timestamp Catalog::time() const { return state_->timeline.time(); }
uint64_t Catalog::rounds() const { return state_->timeline.rounds(); }
const pb::Settings& Catalog::settings() const { return state_->settings; }
std::shared_ptr<const Users> Catalog::users() const { return state_->users; }
std::vector<pb::Warehouse> Catalog::warehouses() const { return *state_->warehouses; }
uint64_t Catalog::warehouse_revision() const { return state_->warehouse_revision; }
bool Catalog::IsOpen(LeaseId lease) const { return state_->leases.Find(lease) != nullptr; }
bool Catalog::has_more_garbage() const { return state_->has_more_garbage; }
std::vector<FileId> Catalog::Condemned(size_t limit) const { return state_->files.Condemned(limit); }

std::vector<pb::DataFile> Catalog::LiveFiles() const { return FilesAt(state_->tables, {}, version()); }

std::vector<pb::DataFile> Catalog::LiveAndTaggedFiles() const {
  return FilesAt(state_->tables, state_->tags->SparedVersions(slot()), version());
}

bool Catalog::MaySweep(FileId file) const { return state_->files.IsSettled(file) && !state_->files.IsReferenced(file); }

}  // namespace varve::catalog
