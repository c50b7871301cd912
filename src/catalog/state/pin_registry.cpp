#include "catalog/state/pin_registry.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <list>
#include <mutex>
#include <optional>
#include <set>

#include "catalog/access/newest_users.h"
#include "catalog/limits.h"
#include "catalog/state/family_loads.h"
#include "catalog/state/overdue_round.h"
#include "catalog/state/state.h"
#include "catalog/state/tables_looked_up.h"
#include "catalog/tables/column_trail.h"

namespace varve::catalog {
namespace {

constexpr TableId kEveryTable = 0;

// What a snapshot needs of its slot; the tables keep their own past. A change copies all tags, all defaults or a user's
// record, so only snapshots may keep a view.
struct SlotView {
  Version version;
  std::shared_ptr<const std::vector<pb::Warehouse>> warehouses;
  std::shared_ptr<const Users> users;
  std::shared_ptr<const Tags> tags;
};

struct Reader {
  std::string holder;
  Version version;
  // On the log's clock. A statement's is set by the first round after it began, as that round may count a long outage.
  std::optional<Duration> every_table_until;
  std::set<std::pair<TableId, Version>> pins;
  bool rewrites = false;
};

// The versions in which each table can be read. Rows about no table, with ID 0, follow the default retention.
using ReadableRanges = std::map<TableId, std::pair<Version, Version>>;

ReadableRanges FindReadableRanges(const State& state, const Tables& tables) {
  ReadableRanges ranges{{0, {state.timeline.AgedBy(Duration(state.settings.default_retention_us())), kNever}}};
  for (const auto& [id, table] : tables.all()) ranges[id] = {table.horizon(), table.dropped()};
  for (auto& [id, range] : ranges) range.first = std::max(range.first, state.tables.first_version());
  return ranges;
}

HistoryEntry ToEntry(const pb::HistoryRecord& row, const ReadableRanges& ranges, const Tags& tags) {
  const auto range = ranges.find(row.table_id());
  const bool is_readable = range != ranges.end() && row.version() < range->second.second &&
                           (row.version() >= range->second.first || tags.IsTagged(row.version()));
  return {.version = row.version(),
          .committed_at = Timestamp(Duration(row.committed_at_us())),
          .table_name = row.table_name(),
          .operation = row.operation(),
          .user_name = row.user_name(),
          .request_id = row.request_id(),
          .rows_added = row.rows_added(),
          .rows_removed = row.rows_removed(),
          .readable = is_readable,
          .table_id = row.table_id(),
          .statement = row.statement()};
}

}  // namespace

struct PinRegistry::Shared {
  std::mutex mutex;
  Catalog catalog;
  OverdueRound overdue_round;
  std::list<Reader> readers;
  std::deque<std::weak_ptr<const DerivedFiles>> derived_pins;  // Oldest first.
  Slot held_slot = 0;
  uint64_t holds_made = 0;

  bool PinsEveryTable(const Reader& reader) const {
    return catalog.state().timeline.clock() <= reader.every_table_until.value_or(Duration::max());
  }

  uint64_t OldestDerivedRevision() {
    std::erase_if(derived_pins, [](const auto& pin) { return pin.expired(); });
    for (const auto& pin : derived_pins) {
      if (const auto derived = pin.lock()) return derived->revision();
    }
    return catalog.state().derived->revision();
  }

  void StartGracePeriods() {
    for (Reader& reader : readers) {
      if (!reader.every_table_until) reader.every_table_until = catalog.state().timeline.clock() + kLookupGrace;
    }
  }
};

class PinRegistry::PinnedSnapshot final : public Snapshot, public NewestUsers {
 public:
  PinnedSnapshot(std::shared_ptr<Shared> shared, std::list<Reader>::iterator reader, SlotView view, AwaitTime await)
      : shared_(std::move(shared)),
        reader_(reader),
        view_(std::move(view)),
        await_time_(std::move(await)),
        newest_(view_.version) {}

  ~PinnedSnapshot() override {
    const std::lock_guard lock(shared_->mutex);
    shared_->readers.erase(reader_);
  }

  Version version() const override { return view_.version; }
  std::vector<pb::Warehouse> Warehouses() override { return *view_.warehouses; }
  std::shared_ptr<const Users> users() override { return view_.users; }
  std::shared_ptr<const Tags> tags() override { return view_.tags; }

  std::pair<Version, std::shared_ptr<const Users>> Newest() override {
    const std::lock_guard lock(shared_->mutex);
    return {shared_->catalog.version(), state().users};
  }

  void ExpectRewrites() override {
    const std::lock_guard lock(shared_->mutex);
    reader_->rewrites = true;
  }

  void EndLookups() override {
    const std::lock_guard lock(shared_->mutex);
    reader_->every_table_until.reset();
  }

  std::shared_ptr<Snapshot> Narrowed(std::span<const TableId> tables) override {
    const std::lock_guard lock(shared_->mutex);
    Reader narrow{reader_->holder, view_.version, Duration::min()};
    for (const TableId id : tables) narrow.pins.emplace(id, view_.version);
    const auto reader = shared_->readers.insert(shared_->readers.end(), std::move(narrow));
    return std::make_shared<PinnedSnapshot>(shared_, reader, view_, await_time_);
  }

  std::shared_ptr<const OldViewSources> old_view_sources() override {
    const std::lock_guard lock(shared_->mutex);
    return state().old_view_sources;
  }

  std::optional<Fate> FateOf(TableId id, Version newest) override {
    const std::lock_guard lock(shared_->mutex);
    return state().tables.FateOf(id, newest);
  }

  Family FamilyOf(TableId id, Version newest) override {
    const std::lock_guard lock(shared_->mutex);
    return state().tables.FamilyOf(id, newest);
  }

  std::vector<DatedDefinition> DefinitionsOf(TableId id, Version first, Version last) override {
    const std::lock_guard lock(shared_->mutex);
    const TableHistory* history = state().tables.Find(id);
    return history ? history->Definitions(first, last) : std::vector<DatedDefinition>();
  }

  std::shared_ptr<const Table> FindTable(const TableName& name, Version at) override {
    const std::lock_guard lock(shared_->mutex);
    RequireExists(at);
    return Pinned(Read(name, at), at);
  }

  std::shared_ptr<const Table> FindTableById(TableId id, Version at) override {
    const std::lock_guard lock(shared_->mutex);
    RequireExists(at);
    const TableHistory* history = readable_tables().Find(id);
    if (history && (at < history->created() || at >= history->dropped())) return nullptr;
    // UNDROP names the table's last change, which may precede the first version of a restored database.
    auto table = history ? Kept(*history, at) : nullptr;
    if (table) return Pinned(std::move(table), at);
    throw Error(sqlstate::kVersionExpired, "version {} of the table has left retention{}", at,
                history ? fmt::format("; the next readable version is {}", history->horizon()) : "");
  }

  std::shared_ptr<const Table> FindDropped(const TableName& name, Version at,
                                           std::span<const TableId> passed_over) override {
    const std::lock_guard lock(shared_->mutex);
    const TableHistory* history = readable_tables().LastDropped(name, at, passed_over);
    if (history) return Pinned(history->At(history->dropped() - 1), history->dropped() - 1);
    const TableHistory* expired = readable_tables().LastDroppedOrExpired(name, at);
    if (expired && expired->horizon() >= expired->dropped()) {
      throw readable_tables().Expired(name, expired->dropped() - 1);
    }
    return nullptr;
  }

  std::vector<VersionChange> Changes(const TableName& name, Version after, Version through) override {
    std::vector<VersionChange> changes = PinVersions(name, after, through);
    for (VersionChange& change : changes) change.files = DiffFiles(change.before.get(), change.after.get());
    std::erase_if(changes, [](const VersionChange& change) {
      if (!change.files.added.empty() || !change.files.removed.empty()) return false;
      if (!change.before || !change.after) return true;
      const TableDefinition& after = change.after->definition();
      return NumberingOf(after) == NumberingOf(change.before->definition()) && after.columns_changed != change.version;
    });
    return changes;
  }

  std::vector<TableDefinition> ListObjects(Version at) override {
    std::vector<std::shared_ptr<const Table>> tables;
    {
      const std::lock_guard lock(shared_->mutex);
      RequireExists(at);
      bool any_expired = false;
      for (const TableName& name : state().tables.Names(at)) {
        const TableHistory* history = readable_tables().HolderOf(name, at);
        if (auto table = history ? Readable(*history, at) : nullptr) {
          tables.push_back(std::move(table));
        } else {
          any_expired |= !IsTemporary(name.schema);
        }
      }
      // A transaction's own version expires only if its lease was closed, and it did not ask for the past.
      if (any_expired && at == view_.version && reader_->every_table_until == Duration::max())
        throw Error(sqlstate::kVersionExpired, "some tables of version {} have left retention", at);
      if (any_expired &&
          std::ranges::none_of(tables, [](const auto& table) { return table->definition().kind == pb::TABLE; })) {
        throw Error(sqlstate::kVersionExpired, "every table of version {} has left retention", at);
      }
    }
    std::vector<TableDefinition> definitions;
    definitions.reserve(tables.size());
    for (const auto& table : tables) definitions.push_back(table->definition());
    return definitions;
  }

  Version VersionAt(Timestamp time) override {
    if (time != awaited_.load()) await_time_(time);
    awaited_ = time;
    const std::lock_guard lock(shared_->mutex);
    const Version version = state().timeline.VersionAt(time);
    newest_ = std::max(newest_, version);
    return version;
  }

  std::vector<HistoryEntry> History() override {
    std::unique_lock lock(shared_->mutex);
    const PackedQueue<pb::HistoryRecord> rows = state().history;
    const ReadableRanges ranges = FindReadableRanges(state(), readable_tables());
    lock.unlock();
    std::vector<HistoryEntry> entries;
    for (const pb::HistoryRecord& row : rows.items()) {
      if (row.version() <= view_.version) entries.push_back(ToEntry(row, ranges, *view_.tags));
    }
    return entries;
  }

  std::optional<KnownRequest> FindRequest(const std::string& request_id) override {
    const std::lock_guard lock(shared_->mutex);
    const std::optional<pb::SavedRequest> request = state().requests.Find(request_id);
    if (!request || request->version() > view_.version) return std::nullopt;
    return KnownRequest{request->version(), request->digest(), std::make_shared<pb::RequestTrace>(request->trace()),
                        state().later_milestones.Of(request->version())};
  }

  std::optional<Version> FindLoad(TableId table, uint64_t fingerprint) override {
    const std::lock_guard lock(shared_->mutex);
    return state().loaded_files.Find(table, fingerprint);
  }

  std::shared_ptr<const ObjectRecord> ObjectsOf(const TableDefinition& table) override {
    const std::lock_guard lock(shared_->mutex);
    const auto newest = state().object_records.Of(table.id);
    return newest ? std::make_shared<ObjectRecord>(newest->At(view_.version)) : nullptr;
  }

  std::shared_ptr<const FamilyLoads> LoadsOfFamily(const TableName& name, TableId except) override {
    const std::lock_guard lock(shared_->mutex);
    return std::make_shared<FamilyLoads>(catalog::LoadsOfFamily(state(), name, except, view_.version));
  }

 private:
  const State& state() const { return shared_->catalog.state(); }
  // Every check of a horizon goes by these.
  const Tables& readable_tables() const { return shared_->overdue_round.ReadableTables(state()); }

  void RequireExists(Version at) const {
    if (at <= newest_) return;
    throw Error(sqlstate::kInvalidParameter, "version {} does not exist yet; the current version is {}", at, version());
  }

  std::shared_ptr<const Table> Read(const TableName& name, Version at) const {
    const TableHistory* history = readable_tables().Resolve(name, at);
    if (!history) return nullptr;
    if (auto table = Readable(*history, at)) return table;
    throw readable_tables().Expired(name, at);
  }

  std::shared_ptr<const Table> Readable(const TableHistory& history, Version at) const {
    return at < state().tables.first_version() && !IsTagged(history, at) ? nullptr : Kept(history, at);
  }

  std::shared_ptr<const Table> Kept(const TableHistory& history, Version at) const {
    auto table = history.At(at);
    const bool readable = table && (at >= history.horizon() || IsTagged(history, at) || IsPinned(history, *table, at));
    return readable ? table : nullptr;
  }

  std::shared_ptr<const Table> Pinned(std::shared_ptr<const Table> table, Version at) {
    if (!table) return nullptr;
    reader_->pins.emplace(table->definition().id, at);
    TablesLookedUp::Note(table->definition());
    return table;
  }

  std::vector<VersionChange> PinVersions(const TableName& name, Version after, Version through) {
    const std::lock_guard lock(shared_->mutex);
    RequireExists(std::max(after, through));
    auto before = Pinned(Read(name, after), after);
    const std::vector<Version> versions = readable_tables().VersionsIn(name, after, through);
    if (versions.size() > kMaxVersionsInChanges) {
      throw Error(sqlstate::kLimitExceeded, "table \"{}\" has {} versions in that range; ask for at most {} at a time",
                  name.name, versions.size(), kMaxVersionsInChanges);
    }
    std::vector<VersionChange> changes;
    for (const Version version : versions) {
      const auto table = Pinned(Read(name, version), version);
      const TableId id = table ? table->definition().id : 0;
      const bool same_rows =
          table && before && before->definition().id == id && state().tables.Find(id)->CompactionAt(version);
      changes.push_back({version, same_rows, std::exchange(before, table), table});
    }
    return changes;
  }

  // It goes by the newest tags, as the horizons do, since the next hold says that it has seen them.
  bool IsTagged(const TableHistory& history, Version at) const {
    const auto left = shared_->overdue_round.TagsLeft(state());
    return (left ? left : state().tags)->IsTagged(at) && history.IsLasting();
  }

  bool IsPinned(const TableHistory& history, const Table& table, Version at) const {
    if (reader_->pins.contains({table.definition().id, at})) return true;
    const auto current = shared_->PinsEveryTable(*reader_) ? history.At(view_.version) : nullptr;
    return current && current->last_change() == table.last_change();
  }

  const std::shared_ptr<Shared> shared_;
  const std::list<Reader>::iterator reader_;
  const SlotView view_;
  const AwaitTime await_time_;
  std::atomic<Timestamp> awaited_ = Timestamp::min();  // Binding asks for one time again and again.
  Version newest_;  // Past the view's version once a recent time has named a later one.
};

PinRegistry::PinRegistry() : shared_(std::make_shared<Shared>()) {}

std::vector<pb::Outcome> PinRegistry::Apply(Slot slot, const pb::Batch& batch) {
  const std::lock_guard lock(shared_->mutex);
  const uint64_t rounds = shared_->catalog.rounds();
  auto outcomes = shared_->catalog.Apply(slot, batch);
  if (shared_->catalog.rounds() > rounds) shared_->StartGracePeriods();
  return outcomes;
}

void PinRegistry::Reset(Catalog catalog) {
  const std::lock_guard lock(shared_->mutex);
  VARVE_CHECK(catalog.slot() >= shared_->catalog.slot());
  std::swap(shared_->catalog, catalog);  // The old one is freed outside the lock.
}

void PinRegistry::NoteTimeSinceRound(uint64_t rounds, Duration elapsed) {
  const std::lock_guard lock(shared_->mutex);
  shared_->overdue_round.NoteElapsed(shared_->catalog.state(), rounds, elapsed);
}

Catalog PinRegistry::Copy() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->catalog;
}

void PinRegistry::Inspect(const std::function<void(const Catalog&)>& look) const {
  const std::lock_guard lock(shared_->mutex);
  look(shared_->catalog);
}

Slot PinRegistry::slot() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->catalog.slot();
}

Timestamp PinRegistry::time() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->catalog.time();
}

bool PinRegistry::IsOpen(LeaseId lease) const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->catalog.IsOpen(lease);
}

std::shared_ptr<Snapshot> PinRegistry::Pin(Slot slot, std::string holder, PinScope scope, AwaitTime await_time) {
  const std::lock_guard lock(shared_->mutex);
  VARVE_CHECK(slot <= shared_->catalog.slot());
  // An older slot would not do, since the last hold may have let go of what has been replaced since.
  const State& state = shared_->catalog.state();
  const auto tags_left = shared_->overdue_round.TagsLeft(state);
  const SlotView view{shared_->catalog.version(), state.warehouses, state.users, tags_left ? tags_left : state.tags};
  const auto until = scope == PinScope::kAllTables ? std::optional(Duration::max()) : std::nullopt;
  const auto reader = shared_->readers.insert(shared_->readers.end(), {std::move(holder), view.version, until});
  return std::make_shared<PinnedSnapshot>(shared_, reader, view, std::move(await_time));
}

std::shared_ptr<const DerivedFiles> PinRegistry::PinDerived() {
  const std::lock_guard lock(shared_->mutex);
  const auto& newest = shared_->catalog.state().derived;
  auto& pins = shared_->derived_pins;
  if (pins.empty() || pins.back().lock() != newest) pins.emplace_back(newest);
  return newest;
}

pb::Hold PinRegistry::MakeHold(Slot confirmed) {
  const std::lock_guard lock(shared_->mutex);
  shared_->held_slot = std::max(shared_->held_slot, std::min(confirmed, shared_->catalog.slot()));
  std::map<std::pair<TableId, Version>, bool> pins;  // Whether any of its readers rewrites.
  for (const Reader& reader : shared_->readers) {
    for (const auto& pin : reader.pins) pins[pin] |= reader.rewrites;
    if (shared_->PinsEveryTable(reader)) pins[{kEveryTable, reader.version}] |= reader.rewrites;
  }
  pb::Hold hold;
  hold.set_number(++shared_->holds_made);
  hold.set_seen_slot(shared_->held_slot);
  hold.set_derived_revision(shared_->OldestDerivedRevision());
  for (const auto& [pinned, rewrites] : pins) {
    auto& pin = *hold.add_pins();
    pin.set_table_id(pinned.first);
    pin.set_version(pinned.second);
    pin.set_only_reads(!rewrites);
  }
  return hold;
}

std::vector<PinInfo> PinRegistry::Pins() const {
  const std::lock_guard lock(shared_->mutex);
  std::vector<PinInfo> pins;
  for (const Reader& reader : shared_->readers) {
    std::set<Version> versions;
    for (const auto& [table, version] : reader.pins) versions.insert(version);
    if (shared_->PinsEveryTable(reader)) versions.insert(reader.version);
    for (const Version version : versions) pins.push_back({reader.holder, version});
  }
  return pins;
}

}  // namespace varve::catalog
