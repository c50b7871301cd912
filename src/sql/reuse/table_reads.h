#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/tables/family.h"
#include "sql/watched_table.h"

namespace varve::sql {

// Gives HeldRows::content of a table's columns, or nothing.
using ContentFinder = std::function<std::string(const std::shared_ptr<const catalog::Table>&, const TableColumns&)>;

// All that a statement learned from its snapshot. Where another snapshot would have told it the same, it has the same
// plan over the same files, and so the same answer. Thread-safe once it is complete.
class TableReads {
 public:
  // Asks `snapshot` again, for every table and view. So they do not hold for a user who may not read one, nor at a
  // version that has left retention. Without `content_of`, a content holds only while its table is unchanged.
  bool HoldAt(catalog::Snapshot& snapshot, const ContentFinder& content_of = {}) const {
    return TablesIn(snapshot, content_of).has_value();
  }
  // If they hold: what each look-up finds there, in the order in which the statement made them.
  std::optional<std::vector<std::shared_ptr<const catalog::Table>>> TablesIn(
      catalog::Snapshot& snapshot, const ContentFinder& content_of = {}) const;
  bool has_tables() const;
  // Those that are read at `version`, if that is the version of the snapshot at which they hold.
  std::vector<catalog::TableId> TablesAt(catalog::Version version) const;
  size_t bytes() const;
  // What a plan rests on that can run over any files.
  TableReads WithoutFiles() const;

 private:
  friend class RecordingSnapshot;

  struct Pruning {
    catalog::Predicate predicate;
    std::function<std::string(const catalog::Table&, const catalog::Predicate&)> ask;
    std::string answer;
  };
  struct Content {
    TableColumns columns;
    std::string digest;
  };
  // A copy has its own, since the original may go on to read more than was checked.
  struct OwnVersion {
    OwnVersion() = default;
    OwnVersion(const OwnVersion& other) noexcept : value(other.value.load()) {}
    OwnVersion& operator=(const OwnVersion& other) noexcept {
      if (this != &other) value = other.value.load();
      return *this;
    }

    std::atomic<catalog::Version> value;
  };
  struct Lookup {
    bool Holds(const std::shared_ptr<const catalog::Table>& table, const ContentFinder& content_of = {}) const;
    bool is_table() const { return definition && definition->kind == catalog::pb::TABLE; }

    catalog::TableName name;
    std::optional<catalog::Version> at;                          // Empty for the snapshot's now().
    std::shared_ptr<const catalog::pb::UserRef> lender;          // Null unless a view lent its maker's grants.
    std::shared_ptr<const catalog::TableDefinition> definition;  // Null if nothing had the name.
    std::map<catalog::ColumnId, catalog::pb::ColumnStats> summaries;
    std::vector<Pruning> prunings;
    std::vector<Content> contents;
    // A last change of the table with which all this held.
    mutable OwnVersion checked_change;
  };

  std::vector<std::pair<Timestamp, catalog::Version>> times_;
  std::vector<std::pair<std::string, catalog::Version>> tags_;
  std::vector<Lookup> lookups_;
};

// Passes everything on to another snapshot, with coarse summaries, and notes the answers. For one thread at a time.
class RecordingSnapshot : public catalog::Snapshot {
 public:
  // With `as_of`, no version is meant as "the current one". Columns' bounds are rounded unless `exact_bounds`, which
  // binding may still set, and which must outlive the planning.
  RecordingSnapshot(std::shared_ptr<catalog::Snapshot> snapshot, bool as_of, const bool& exact_bounds);

  // So far. Empty if the statement saw uncommitted changes, or asked what cannot be asked again cheaply.
  const std::optional<TableReads>& reads() const { return *reads_; }
  void StopRecording() { reads_->reset(); }

  std::shared_ptr<catalog::Snapshot> behind() const override { return snapshot_; }

  catalog::Version version() const override { return snapshot_->version(); }
  catalog::Version now() const override { return snapshot_->now(); }
  std::shared_ptr<const catalog::Table> FindTable(const catalog::TableName& name, catalog::Version at) override;
  std::shared_ptr<const catalog::Table> FindLent(const catalog::TableName& name,
                                                 const catalog::pb::UserRef& lender) override;
  catalog::Version VersionAt(Timestamp time) override;
  catalog::Version VersionOfTag(const std::string& name) override;
  // Their sizes only decide where a plan's parts run.
  std::vector<catalog::pb::Warehouse> Warehouses() override { return snapshot_->Warehouses(); }
  // They never change while a view needs them.
  std::shared_ptr<const catalog::OldViewSources> old_view_sources() override { return snapshot_->old_view_sources(); }

  std::shared_ptr<const catalog::Table> FindTableById(catalog::TableId id, catalog::Version at) override {
    return Unrecorded().FindTableById(id, at);
  }
  std::shared_ptr<const catalog::Table> FindDropped(const catalog::TableName& name, catalog::Version at,
                                                    std::span<const catalog::TableId> passed_over) override {
    return Unrecorded().FindDropped(name, at, passed_over);
  }
  std::vector<catalog::VersionChange> Changes(const catalog::TableName& name, catalog::Version after,
                                              catalog::Version through) override {
    return Unrecorded().Changes(name, after, through);
  }
  std::vector<catalog::TableDefinition> ListObjects(catalog::Version at) override {
    return Unrecorded().ListObjects(at);
  }
  std::shared_ptr<const catalog::Users> users() override { return Unrecorded().users(); }
  std::shared_ptr<const catalog::Tags> tags() override { return Unrecorded().tags(); }
  std::optional<catalog::Fate> FateOf(catalog::TableId id, catalog::Version newest) override {
    return Unrecorded().FateOf(id, newest);
  }
  catalog::Family FamilyOf(catalog::TableId id, catalog::Version newest) override {
    return Unrecorded().FamilyOf(id, newest);
  }
  std::vector<catalog::DatedDefinition> DefinitionsOf(catalog::TableId id, catalog::Version first,
                                                      catalog::Version last) override {
    return Unrecorded().DefinitionsOf(id, first, last);
  }
  std::vector<catalog::HistoryEntry> History() override { return Unrecorded().History(); }
  std::optional<catalog::KnownRequest> FindRequest(const std::string& id) override {
    return Unrecorded().FindRequest(id);
  }

 private:
  friend class TableReads;
  class RecordingTable;

  std::shared_ptr<const catalog::Table> Find(const catalog::TableName& name, catalog::Version at,
                                             const catalog::pb::UserRef* lender);
  catalog::Snapshot& Unrecorded() {
    StopRecording();
    return *snapshot_;
  }

  const std::shared_ptr<catalog::Snapshot> snapshot_;
  const bool as_of_;
  const bool& exact_bounds_;
  const std::shared_ptr<std::optional<TableReads>> reads_;  // Shared with its tables.
  // The last part of a key is the ID of the lender.
  std::map<std::tuple<std::string, std::string, catalog::Version, std::optional<uint64_t>>,
           std::shared_ptr<const catalog::Table>>
      found_;
};

}  // namespace varve::sql
