#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/access/users.h"
#include "catalog/files/lapsed_objects.h"
#include "catalog/tables/table_change.h"
#include "catalog/tables/tags.h"

namespace varve::catalog {

class EarlierTables;

// A write that has been checked and can no longer fail, ready to be committed or shown to its own transaction.
struct Draft {
  std::vector<TableChange> tables;
  std::vector<TableChange> passing_heirs;  // Each succeeded a table, and was dropped by the same write.
  std::vector<pb::Warehouse> warehouses;
  bool changes_warehouses = false;
  std::optional<Users> users;  // Empty if they are unchanged.
  std::optional<Tags> tags;    // So are these.
  FamilyChanges families;
  std::shared_ptr<const EarlierTables> earlier_tables;  // Only a write of 0.4.0 may set these.
  std::vector<std::string> labels;                      // Of the operations that change no table.
  std::string statements;                               // These are of the same operations.
};

// The database that a write is applied to: the latest one when it commits, and its own snapshot until then.
class DraftBase {
 public:
  virtual ~DraftBase() = default;

  virtual Version version() const = 0;
  virtual bool is_commit() const = 0;
  virtual std::vector<pb::Warehouse> Warehouses() const = 0;
  virtual std::shared_ptr<const Users> users() const = 0;
  virtual std::shared_ptr<const Tags> tags() const = 0;
  virtual std::optional<Fate> FateOf(TableId table) const = 0;
  virtual std::vector<TableName> Names() const = 0;
  virtual std::vector<TableName> ViewsTiedTo(const pb::TableRef& source) const = 0;
  // The live tables that have policies.
  virtual std::vector<TableName> TablesWithPolicies() const = 0;
  // As Snapshot's. Unlike Past, these need no grant and never throw.
  virtual std::vector<DatedDefinition> DefinitionsOf(TableId table, Version first, Version last) const = 0;
  std::shared_ptr<const TableDefinition> DefinitionAt(TableId table, Version at) const {
    const std::vector<DatedDefinition> kept = DefinitionsOf(table, at, at);
    return kept.empty() ? nullptr : kept.back().definition;
  }
  // Both are null if there is no such table.
  virtual std::shared_ptr<const Table> Current(const TableName& name) const = 0;
  virtual std::shared_ptr<const Table> Past(TableId table, Version at) const = 0;
  virtual std::optional<Compaction> CompactionAt(TableId table, Version at) const = 0;
  // Null for none.
  virtual std::shared_ptr<const ObjectRecord> ObjectsOf(const TableDefinition& table) const = 0;
  virtual std::shared_ptr<const FamilyLoads> LoadsOfFamily(const TableName& /*name*/, TableId /*except*/) const {
    return nullptr;
  }
  // The rest is asked only at a commit. That alone is held to the bound on all tables' records, or is ever replayed.
  virtual const ObjectRecords* object_records() const { return nullptr; }
  virtual std::shared_ptr<const EarlierTables> earlier_tables() const { return nullptr; }
};

class Drafter;

// A draft that takes one operation at a time. `base` must outlive it.
class GrowingDraft {
 public:
  // Takes the writer and the base version from `write`, and then its operations.
  GrowingDraft(const pb::Write& write, const DraftBase& base);
  ~GrowingDraft();

  // Throws if the operation is not allowed, and is then of no further use.
  void Add(const pb::Operation& operation);
  Draft SoFar() const;
  Draft Finish() &&;

 private:
  std::unique_ptr<Drafter> drafter_;
};

// Throws the error of the first operation that is not allowed.
Draft MakeDraft(const pb::Write& write, const DraftBase& base);

}  // namespace varve::catalog
