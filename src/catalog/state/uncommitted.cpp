#include "catalog/state/uncommitted.h"

#include <algorithm>
#include <map>

#include "catalog/names.h"
#include "catalog/tables/family.h"
#include "catalog/tables/view_ties.h"

namespace varve::catalog {
namespace {

class SnapshotBase final : public DraftBase {
 public:
  explicit SnapshotBase(Snapshot& snapshot) : snapshot_(snapshot) {}

  Version version() const override { return snapshot_.version(); }
  bool is_commit() const override { return false; }
  std::vector<pb::Warehouse> Warehouses() const override { return snapshot_.Warehouses(); }
  std::shared_ptr<const Users> users() const override { return snapshot_.users(); }
  std::shared_ptr<const Tags> tags() const override { return snapshot_.tags(); }
  std::optional<Fate> FateOf(TableId id) const override { return snapshot_.FateOf(id, version()); }
  std::shared_ptr<const Table> Current(const TableName& name) const override {
    return snapshot_.FindTable(name, snapshot_.now());
  }
  std::shared_ptr<const Table> Past(TableId table, Version at) const override {
    return snapshot_.FindTableById(table, at);
  }
  std::optional<Compaction> CompactionAt(TableId, Version) const override { return std::nullopt; }
  std::shared_ptr<const ObjectRecord> ObjectsOf(const TableDefinition& table) const override {
    return snapshot_.ObjectsOf(table);
  }
  std::shared_ptr<const FamilyLoads> LoadsOfFamily(const TableName& name, TableId except) const override {
    return snapshot_.LoadsOfFamily(name, except);
  }

  std::vector<TableName> Names() const override {
    std::vector<TableName> names;
    for (TableDefinition& object : snapshot_.ListObjects(snapshot_.now())) names.push_back(std::move(object.name));
    return names;
  }

  std::vector<TableName> TablesWithPolicies() const override {
    std::vector<TableName> names;
    for (const TableDefinition& table : snapshot_.ListObjects(snapshot_.now())) {
      if (!table.options.row_security().policies().empty()) names.push_back(table.name);
    }
    return names;
  }

  std::vector<DatedDefinition> DefinitionsOf(TableId table, Version first, Version last) const override {
    return snapshot_.DefinitionsOf(table, first, last);
  }

  std::vector<TableName> ViewsTiedTo(const pb::TableRef& source) const override {
    if (!tied_views_) {
      TiedViews views;
      for (const TableDefinition& object : snapshot_.ListObjects(snapshot_.now())) views.Add(object);
      tied_views_ = std::move(views);
    }
    return tied_views_->Of(source);
  }

 private:
  Snapshot& snapshot_;
  mutable std::optional<TiedViews> tied_views_;
};

// Its present has the staged changes, and its past is that of its base.
class UncommittedSnapshot final : public Snapshot {
 public:
  UncommittedSnapshot(std::shared_ptr<Snapshot> committed, Draft draft, std::vector<pb::Warehouse> first_warehouses)
      : base_(std::move(committed)), first_warehouses_(std::move(first_warehouses)) {
    for (TableChange& change : draft.tables) {
      if (change.base) changed_.try_emplace(KeyOf(change.base->definition().name));
      if (change.dropped) continue;
      if (change.base) committed_names_[change.definition.id] = change.base->definition().name;
      if (change.objects) objects_[{change.definition.id, KeyOf(change.definition.name)}] = change.objects;
      if (!change.grants.empty()) change.definition.new_grants = std::make_shared<NewGrants>(std::move(change.grants));
      changed_[KeyOf(change.definition.name)] =
          MakeTable(std::make_shared<TableDefinition>(change.definition), std::move(change.files));
    }
    families_ = std::move(draft.families);
    warehouses_ = std::move(draft.warehouses);
    users_ = draft.users ? std::make_shared<const Users>(*std::move(draft.users)) : base_->users();
    tags_ = draft.tags ? std::make_shared<const Tags>(*std::move(draft.tags)) : base_->tags();
  }

  // Without those that its user has lost since the draft began.
  std::vector<pb::Warehouse> Warehouses() override {
    const std::vector<pb::Warehouse> open = base_->Warehouses();
    std::vector<pb::Warehouse> warehouses = warehouses_;
    std::erase_if(warehouses, [&](const pb::Warehouse& warehouse) {
      return std::ranges::contains(first_warehouses_, warehouse.name(), &pb::Warehouse::name) &&
             !std::ranges::contains(open, warehouse.name(), &pb::Warehouse::name);
    });
    return warehouses;
  }
  std::shared_ptr<const Users> users() override { return users_; }
  std::shared_ptr<const Tags> tags() override { return tags_; }
  Version version() const override { return base_->version(); }
  Version now() const override { return kStaged; }
  Version VersionAt(Timestamp time) override { return base_->VersionAt(time); }
  std::optional<Fate> FateOf(TableId id, Version newest) override { return base_->FateOf(id, newest); }
  Family FamilyOf(TableId id, Version newest) override { return base_->FamilyOf(id, newest); }
  std::shared_ptr<const OldViewSources> old_view_sources() override { return base_->old_view_sources(); }
  void ExpectRewrites() override { base_->ExpectRewrites(); }
  std::shared_ptr<PolicyUse> policy_use() override { return base_->policy_use(); }
  std::vector<DatedDefinition> DefinitionsOf(TableId id, Version first, Version last) override {
    return base_->DefinitionsOf(id, first, last);
  }
  std::optional<KnownRequest> FindRequest(const std::string& id) override { return base_->FindRequest(id); }
  std::vector<HistoryEntry> History() override { return base_->History(); }
  std::shared_ptr<const Table> FindTableById(TableId id, Version at) override { return base_->FindTableById(id, at); }
  std::shared_ptr<const Table> FindDropped(const TableName& name, Version at,
                                           std::span<const TableId> passed_over) override {
    return base_->FindDropped(name, at, passed_over);
  }
  std::vector<VersionChange> Changes(const TableName& name, Version after, Version through) override {
    return base_->Changes(name, after, through);
  }

  std::shared_ptr<const Table> FindTable(const TableName& name, Version at) override {
    return at == kStaged ? FindNow(name) : base_->FindTable(name, at);
  }

  std::shared_ptr<const ObjectRecord> ObjectsOf(const TableDefinition& table) override {
    const auto staged = objects_.find({table.id, KeyOf(table.name)});
    return staged == objects_.end() ? base_->ObjectsOf(table) : staged->second;
  }

  std::shared_ptr<const FamilyLoads> LoadsOfFamily(const TableName& name, TableId except) override {
    return std::make_shared<FamilyLoads>(
        families_.LoadsOf(name, [&](const TableName& other) { return base_->LoadsOfFamily(other, except); }));
  }

  std::vector<TableDefinition> ListObjects(Version at) override {
    if (at != kStaged) return base_->ListObjects(at);
    std::vector<TableDefinition> objects = ListNow();
    std::ranges::sort(objects, {}, [](const TableDefinition& object) { return KeyOf(object.name); });
    return objects;
  }

 private:
  std::shared_ptr<const Table> FindNow(const TableName& name) {
    const auto changed = changed_.find(KeyOf(name));
    if (changed == changed_.end()) return base_->FindTable(name, base_->now());
    // This throws if its user may no longer read it.
    if (const auto& table = changed->second; table && table->definition().id != 0) {
      base_->FindTable(committed_names_.at(table->definition().id), base_->now());
    }
    return changed->second;
  }

  std::vector<TableDefinition> ListNow() {
    std::vector<TableDefinition> tables = base_->ListObjects(base_->now());
    std::erase_if(tables, [&](const TableDefinition& table) { return changed_.contains(KeyOf(table.name)); });
    for (const auto& [name, table] : changed_) {
      if (table) tables.push_back(table->definition());
    }
    return tables;
  }

  const std::shared_ptr<Snapshot> base_;
  std::map<NameKey, std::shared_ptr<const Table>> changed_;  // Null if dropped or renamed.
  std::map<TableId, TableName> committed_names_;
  std::map<std::pair<TableId, NameKey>, std::shared_ptr<const ObjectRecord>> objects_;
  FamilyChanges families_;
  const std::vector<pb::Warehouse> first_warehouses_;
  std::vector<pb::Warehouse> warehouses_;
  std::shared_ptr<const Users> users_;
  std::shared_ptr<const Tags> tags_;
};

}  // namespace

Uncommitted::Uncommitted(std::shared_ptr<Snapshot> base, const pb::Write& write)
    : base_(std::move(base)),
      draft_base_(std::make_unique<SnapshotBase>(*base_)),
      first_warehouses_(base_->Warehouses()),
      draft_(write, *draft_base_) {}

std::shared_ptr<Snapshot> Uncommitted::View() const {
  return std::make_shared<UncommittedSnapshot>(base_, draft_.SoFar(), first_warehouses_);
}

std::shared_ptr<Snapshot> WithUncommitted(std::shared_ptr<Snapshot> base, const pb::Write& write) {
  return Uncommitted(std::move(base), write).View();
}

}  // namespace varve::catalog
