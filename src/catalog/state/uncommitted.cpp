#include "catalog/state/uncommitted.h"

#include <algorithm>
#include <map>

#include "catalog/names.h"

namespace varve::catalog {
namespace {

class SnapshotBase final : public DraftBase {
 public:
  explicit SnapshotBase(Snapshot& snapshot) : snapshot_(snapshot) {}

  Version version() const override { return snapshot_.version(); }
  bool is_commit() const override { return false; }
  std::vector<pb::Warehouse> Warehouses() const override { return snapshot_.Warehouses(); }
  std::shared_ptr<const Users> users() const override { return snapshot_.users(); }
  std::optional<Fate> FateOf(TableId id) const override { return snapshot_.FateOf(id, version()); }
  std::shared_ptr<const Table> Current(const TableName& name) const override {
    return snapshot_.FindTable(name, snapshot_.now());
  }
  std::shared_ptr<const Table> Past(TableId table, Version at) const override {
    return snapshot_.FindTableById(table, at);
  }
  std::optional<Compaction> CompactionAt(TableId, Version) const override { return std::nullopt; }

  std::vector<TableName> Names() const override {
    std::vector<TableName> names;
    for (TableDefinition& object : snapshot_.ListObjects(snapshot_.now())) names.push_back(std::move(object.name));
    return names;
  }

 private:
  Snapshot& snapshot_;
};

// A snapshot whose present is not that of its base.
class Overlay : public Snapshot {
 public:
  explicit Overlay(std::shared_ptr<Snapshot> base) : base_(std::move(base)) {}

  Version version() const override { return base_->version(); }
  Version now() const override { return kStaged; }
  Version VersionAt(Timestamp time) override { return base_->VersionAt(time); }
  std::vector<pb::Warehouse> Warehouses() override { return base_->Warehouses(); }
  std::shared_ptr<const Users> users() override { return base_->users(); }
  std::optional<Fate> FateOf(TableId id, Version newest) override { return base_->FateOf(id, newest); }
  std::shared_ptr<const OldViewSources> old_view_sources() override { return base_->old_view_sources(); }
  void ExpectRewrites() override { base_->ExpectRewrites(); }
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

  std::vector<TableDefinition> ListObjects(Version at) override {
    if (at != kStaged) return base_->ListObjects(at);
    std::vector<TableDefinition> objects = ListNow();
    std::ranges::sort(objects, {}, [](const TableDefinition& object) { return KeyOf(object.name); });
    return objects;
  }

 protected:
  Snapshot& base() const { return *base_; }

 private:
  virtual std::shared_ptr<const Table> FindNow(const TableName& name) = 0;
  virtual std::vector<TableDefinition> ListNow() = 0;

  const std::shared_ptr<Snapshot> base_;
};

class UncommittedSnapshot final : public Overlay {
 public:
  UncommittedSnapshot(std::shared_ptr<Snapshot> committed, Draft draft, std::vector<pb::Warehouse> first_warehouses)
      : Overlay(std::move(committed)), first_warehouses_(std::move(first_warehouses)) {
    for (TableChange& change : draft.tables) {
      if (change.base) changed_.try_emplace(KeyOf(change.base->definition().name));
      if (change.dropped) continue;
      if (change.base) committed_names_[change.definition.id] = change.base->definition().name;
      changed_[KeyOf(change.definition.name)] =
          MakeTable(std::make_shared<TableDefinition>(change.definition), std::move(change.files));
    }
    warehouses_ = std::move(draft.warehouses);
    users_ = draft.users ? std::make_shared<const Users>(*std::move(draft.users)) : base().users();
  }

  // Without those that its user has lost since the draft began.
  std::vector<pb::Warehouse> Warehouses() override {
    const std::vector<pb::Warehouse> open = base().Warehouses();
    std::vector<pb::Warehouse> warehouses = warehouses_;
    std::erase_if(warehouses, [&](const pb::Warehouse& warehouse) {
      return std::ranges::contains(first_warehouses_, warehouse.name(), &pb::Warehouse::name) &&
             !std::ranges::contains(open, warehouse.name(), &pb::Warehouse::name);
    });
    return warehouses;
  }
  std::shared_ptr<const Users> users() override { return users_; }

 private:
  std::shared_ptr<const Table> FindNow(const TableName& name) override {
    const auto changed = changed_.find(KeyOf(name));
    if (changed == changed_.end()) return base().FindTable(name, base().now());
    // This throws if its user may no longer read it.
    if (const auto& table = changed->second; table && table->definition().id != 0) {
      base().FindTable(committed_names_.at(table->definition().id), base().now());
    }
    return changed->second;
  }

  std::vector<TableDefinition> ListNow() override {
    std::vector<TableDefinition> tables = base().ListObjects(base().now());
    std::erase_if(tables, [&](const TableDefinition& table) { return changed_.contains(KeyOf(table.name)); });
    for (const auto& [name, table] : changed_) {
      if (table) tables.push_back(table->definition());
    }
    return tables;
  }

  std::map<NameKey, std::shared_ptr<const Table>> changed_;  // Null if dropped or renamed.
  std::map<TableId, TableName> committed_names_;
  const std::vector<pb::Warehouse> first_warehouses_;
  std::vector<pb::Warehouse> warehouses_;
  std::shared_ptr<const Users> users_;
};

class RewoundSnapshot final : public Overlay {
 public:
  RewoundSnapshot(std::shared_ptr<Snapshot> present, Version to) : Overlay(std::move(present)), to_(to) {}

  std::vector<HistoryEntry> History() override {
    std::vector<HistoryEntry> entries = base().History();
    std::erase_if(entries, [&](const HistoryEntry& entry) { return entry.version > to_; });
    return entries;
  }

 private:
  std::shared_ptr<const Table> FindNow(const TableName& name) override {
    return base().FindTable(name, IsTemporary(name.schema) ? base().now() : to_);
  }

  std::vector<TableDefinition> ListNow() override {
    const auto is_temporary = [](const TableDefinition& object) { return IsTemporary(object.name.schema); };
    std::vector<TableDefinition> objects = base().ListObjects(to_);
    std::erase_if(objects, is_temporary);
    std::ranges::copy_if(base().ListObjects(base().now()), std::back_inserter(objects), is_temporary);
    return objects;
  }

  const Version to_;
};

class SnapshotWithTables final : public Overlay {
 public:
  SnapshotWithTables(std::shared_ptr<Snapshot> others, std::shared_ptr<const NamedTables> named)
      : Overlay(std::move(others)), named_(std::move(named)) {}

  // A clone names its source so.
  std::shared_ptr<const Table> FindTableById(TableId id, Version at) override {
    for (const auto& [name, table] : named_->tables) {
      if (table && table->definition().id == id && table->last_change() == at) return table;
    }
    return base().FindTableById(id, at);
  }

 private:
  std::shared_ptr<const Table> FindNow(const TableName& name) override {
    const auto found = named_->tables.find(KeyOf(name));
    return found == named_->tables.end() ? base().FindTable(name, base().now()) : found->second;
  }

  std::vector<TableDefinition> ListNow() override {
    std::vector<TableDefinition> objects = base().ListObjects(base().now());
    std::erase_if(objects, [&](const TableDefinition& object) { return named_->tables.contains(KeyOf(object.name)); });
    for (const auto& [name, table] : named_->tables) {
      if (table) objects.push_back(table->definition());
    }
    return objects;
  }

  const std::shared_ptr<const NamedTables> named_;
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

std::shared_ptr<Snapshot> Rewound(std::shared_ptr<Snapshot> base, Version to) {
  return std::make_shared<RewoundSnapshot>(std::move(base), to);
}

std::shared_ptr<Snapshot> WithTables(std::shared_ptr<Snapshot> base, std::shared_ptr<const NamedTables> named) {
  return named ? std::make_shared<SnapshotWithTables>(std::move(base), std::move(named)) : base;
}

std::shared_ptr<Snapshot> WithUncommitted(std::shared_ptr<Snapshot> base, const pb::Write& write) {
  return Uncommitted(std::move(base), write).View();
}

}  // namespace varve::catalog
