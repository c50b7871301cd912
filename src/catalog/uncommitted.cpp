#include "catalog/uncommitted.h"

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
  std::optional<TableName> LastName(TableId id) const override { return snapshot_.LastName(id); }
  std::shared_ptr<const Table> Current(const TableName& name) const override {
    return snapshot_.FindTable(name, version());
  }
  std::shared_ptr<const Table> Past(TableId table, Version at) const override {
    return snapshot_.FindTableById(table, at);
  }
  std::optional<Compaction> CompactionAt(TableId, Version) const override { return std::nullopt; }

  std::vector<TableName> Names() const override {
    std::vector<TableName> names;
    for (TableDefinition& object : snapshot_.ListObjects(version())) names.push_back(std::move(object.name));
    return names;
  }

 private:
  Snapshot& snapshot_;
};

class UncommittedSnapshot final : public Snapshot {
 public:
  UncommittedSnapshot(std::shared_ptr<Snapshot> base, Draft draft) : base_(std::move(base)) {
    for (TableChange& change : draft.tables) {
      if (change.base) changed_.try_emplace(KeyOf(change.base->definition().name));
      if (change.dropped) continue;
      changed_[KeyOf(change.definition.name)] =
          MakeTable(std::make_shared<TableDefinition>(change.definition), std::move(change.files));
    }
    warehouses_ = std::move(draft.warehouses);
    users_ = draft.users ? std::make_shared<const Users>(*std::move(draft.users)) : base_->users();
  }

  Version version() const override { return base_->version(); }
  Version VersionAt(Timestamp time) override { return base_->VersionAt(time); }
  std::vector<pb::Warehouse> Warehouses() override { return warehouses_; }
  std::shared_ptr<const Users> users() override { return users_; }
  std::optional<TableName> LastName(TableId id) override { return base_->LastName(id); }
  void ExpectRewrites() override { base_->ExpectRewrites(); }
  std::optional<TableDefinition> DefinitionAt(TableId id, Version at) override { return base_->DefinitionAt(id, at); }
  std::optional<KnownRequest> FindRequest(const std::string& id) override { return base_->FindRequest(id); }
  std::vector<HistoryEntry> History() override { return base_->History(); }

  std::shared_ptr<const Table> FindTable(const TableName& name, Version at) override {
    const auto changed = changed_.find(KeyOf(name));
    return at == version() && changed != changed_.end() ? changed->second : base_->FindTable(name, at);
  }

  std::shared_ptr<const Table> FindTableById(TableId id, Version at) override { return base_->FindTableById(id, at); }
  std::shared_ptr<const Table> FindDropped(const TableName& name) override { return base_->FindDropped(name); }
  std::vector<VersionChange> Changes(const TableName& name, Version after, Version through) override {
    return base_->Changes(name, after, through);
  }

  std::vector<TableDefinition> ListObjects(Version at) override {
    std::vector<TableDefinition> tables = base_->ListObjects(at);
    if (at != version()) return tables;
    std::erase_if(tables, [&](const TableDefinition& table) { return changed_.contains(KeyOf(table.name)); });
    for (const auto& [name, table] : changed_) {
      if (table) tables.push_back(table->definition());
    }
    std::ranges::sort(tables, {}, [](const TableDefinition& table) { return KeyOf(table.name); });
    return tables;
  }

 private:
  std::shared_ptr<Snapshot> base_;
  std::map<NameKey, std::shared_ptr<const Table>> changed_;  // Null if dropped or renamed.
  std::vector<pb::Warehouse> warehouses_;
  std::shared_ptr<const Users> users_;
};

}  // namespace

Uncommitted::Uncommitted(std::shared_ptr<Snapshot> base, const pb::Write& write)
    : base_(std::move(base)), draft_base_(std::make_unique<SnapshotBase>(*base_)), draft_(write, *draft_base_) {}

std::shared_ptr<Snapshot> Uncommitted::View() const {
  return std::make_shared<UncommittedSnapshot>(base_, draft_.SoFar());
}

std::shared_ptr<Snapshot> WithUncommitted(std::shared_ptr<Snapshot> base, const pb::Write& write) {
  return Uncommitted(std::move(base), write).View();
}

}  // namespace varve::catalog
