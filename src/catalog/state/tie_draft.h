#pragma once

#include <utility>
#include <vector>

#include "catalog/state/draft_conflicts.h"
#include "catalog/state/draft_tables.h"
#include "catalog/tables/view_ties.h"

namespace varve::catalog {

// Keeps views and policies tied to their sources and those sources' columns, whatever one write does to them.
class TieDraft {
 public:
  TieDraft(const DraftBase& base, DraftTables& tables, Version writer_saw, uint32_t rules)
      : base_(base), tables_(tables), writer_saw_(writer_saw), rules_(rules) {}

  void BeforeOperation(const pb::Operation& operation);
  void OnCreated(TableDefinition& object);
  void OnPoliciesChanged(TableDefinition& table);
  void OnRenamed(const TableName& from, const TableName& to) { Retie(ViewTies::Live(from), ViewTies::Live(to)); }
  void OnColumnsChanged(const TableDefinition& table, const TableDefinition& before);
  void BeforeRestore(const TableDefinition& table, const TableDefinition& past, Version at);
  void OnDropped(const TableChange& change);
  // Put off in case a replacement comes next, which saves a transaction from listing all objects.
  void UntieLastDropped();
  void OnLastDroppedReplaced(const TableDefinition& replaced, const TableDefinition& heir);
  void OnUndropped(TableId dropped, const TableName& name) { Retie(ViewTies::Dropped(dropped), ViewTies::Live(name)); }

 private:
  void RequireSources(const TableDefinition& object);
  void CheckSources(TableDefinition& view);
  ViewTies::Sources Retie(const pb::TableRef& from, const pb::TableRef& to);
  std::vector<std::pair<TableDefinition*, int>> ColumnTiesTo(const TableDefinition& table);

  const DraftBase& base_;
  DraftTables& tables_;
  const Version writer_saw_;
  const uint32_t rules_;
  const Version version_ = base_.version() + 1;
  const DraftConflicts conflicts_{base_, writer_saw_};
  ViewTies ties_;
  size_t changes_in_ties_ = 0;  // So many of the write's first changes.
  const TableChange* tied_dropped_ = nullptr;
  ViewTies::Sources of_last_dropped_;  // Its replacement takes these over.
};

}  // namespace varve::catalog
