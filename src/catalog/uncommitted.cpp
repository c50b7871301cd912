#include <algorithm>
#include <map>

#include "catalog/draft.h"
#include "catalog/file_index.h"
#include "catalog/names.h"
#include "catalog/snapshot.h"

namespace varve::catalog {
namespace {

class UncommittedTable final : public Table {
 public:
  UncommittedTable(const TableChange& change, Version version)
      : base_(change.truncated ? nullptr : change.base),
        definition_(change.definition),
        row_count_(change.row_count()),
        file_count_(change.file_count()),
        version_(version) {
    added_.Append(change.files, version);
  }

  const TableDefinition& definition() const override { return definition_; }
  std::optional<Version> last_change() const override { return std::nullopt; }
  uint64_t row_count() const override { return row_count_; }
  uint64_t file_count() const override { return file_count_; }

  pb::ColumnStats Summarize(ColumnId column) const override {
    Bounds bounds = added_.Enclose(column);
    uint64_t distinct = added_.EstimateDistinct(column);
    if (base_) {
      const pb::ColumnStats committed = base_->Summarize(column);
      bounds.Include(Bounds::From(committed, base_->row_count()));
      distinct = std::max(distinct, committed.distinct_count());
    }
    pb::ColumnStats stats = bounds.ToStats(column);
    stats.set_distinct_count(distinct);
    return stats;
  }

  std::vector<LiveFile> Prune(const Predicate& predicate) const override {
    std::vector<LiveFile> files = base_ ? base_->Prune(predicate) : std::vector<LiveFile>();
    std::ranges::move(added_.Prune(predicate, version_), std::back_inserter(files));
    return files;
  }

 private:
  std::shared_ptr<const Table> base_;
  TableDefinition definition_;
  uint64_t row_count_;
  uint64_t file_count_;
  Version version_;
  FileIndex added_;
};

class UncommittedSnapshot final : public Snapshot {
 public:
  UncommittedSnapshot(std::shared_ptr<Snapshot> base, const pb::Write& write) : base_(std::move(base)) {
    Draft draft = MakeDraft(
        write, [&](const TableName& name) { return base_->FindTable(name, base_->version()); }, base_->Warehouses());
    for (const TableChange& change : draft.tables) {
      changed_[KeyOf(change.definition.name)] =
          change.dropped ? nullptr : std::make_shared<UncommittedTable>(change, base_->version());
    }
    warehouses_ = std::move(draft.warehouses);
  }

  Version version() const override { return base_->version(); }
  Version VersionAt(Timestamp time) override { return base_->VersionAt(time); }
  std::vector<pb::Warehouse> Warehouses() override { return warehouses_; }
  std::optional<KnownRequest> FindRequest(const std::string& id) override { return base_->FindRequest(id); }
  std::vector<HistoryEntry> History() override { return base_->History(); }

  std::shared_ptr<const Table> FindTable(const TableName& name, Version at) override {
    const auto changed = changed_.find(KeyOf(name));
    return at == version() && changed != changed_.end() ? changed->second : base_->FindTable(name, at);
  }

  std::vector<TableDefinition> ListTables(Version at) override {
    std::vector<TableDefinition> tables = base_->ListTables(at);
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
  std::map<NameKey, std::shared_ptr<const Table>> changed_;  // Null if dropped.
  std::vector<pb::Warehouse> warehouses_;
};

}  // namespace

std::shared_ptr<Snapshot> WithUncommitted(std::shared_ptr<Snapshot> base, const pb::Write& write) {
  return std::make_shared<UncommittedSnapshot>(std::move(base), write);
}

}  // namespace varve::catalog
