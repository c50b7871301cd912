#include "catalog/state/tie_draft.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "catalog/tables/column_origins.h"
#include "catalog/tables/column_trail.h"
#include "catalog/tables/definition.h"

namespace varve::catalog {
namespace {

void FollowOrFind(pb::TableRef& tie, const TableDefinition& before, const TableDefinition& after,
                  const ColumnPairs& pairs) {
  const std::vector<ColumnOrigin> origins = OriginsOf(tie, before);
  FollowColumns(tie, before, after, pairs);
  FindLostColumns(tie, after, origins);
}

}  // namespace

void TieDraft::BeforeOperation(const pb::Operation& operation) {
  if (!operation.keeps_grants()) UntieLastDropped();
  tied_dropped_ = nullptr;
}

void TieDraft::OnCreated(TableDefinition& object) {
  if (object.kind == pb::VIEW || object.kind == pb::FUNCTION) RequireSources(object);
  if (base_.is_commit()) CheckSources(object);
}

void TieDraft::OnPoliciesChanged(TableDefinition& table) {
  RequireSources(table);
  if (base_.is_commit()) CheckSources(table);
  ties_ = {};  // Some were in the old policies.
  changes_in_ties_ = 0;
}

void TieDraft::OnColumnsChanged(const TableDefinition& table, const TableDefinition& before) {
  const auto is_kept = [](const pb::Column& a, const pb::Column& b) {
    return a.id() == b.id() && a.name() == b.name();
  };
  if (std::ranges::equal(before.columns, table.columns, is_kept)) return;
  for (const auto& [view, place] : ColumnTiesTo(table)) {
    pb::TableRef& tie = *TiesOf(*view)[place];
    const std::vector<ColumnOrigin> origins = OriginsOf(tie, before);
    FollowColumns(tie, before.columns, table.columns);
    if (rules_ > 3) FindLostColumns(tie, table, origins);
  }
}

// A view or policy gets back the columns that it had then. A younger one keeps those that the RESTORE continues.
void TieDraft::BeforeRestore(const TableDefinition& table, const TableDefinition& past, Version at) {
  for (const auto& [view, place] : ColumnTiesTo(table)) {
    pb::TableRef& tie = *TiesOf(*view)[place];
    const auto then = view->id != 0 && (IsTied(*view) || rules_ > 3) ? base_.DefinitionAt(view->id, at) : nullptr;
    const pb::TableRef* old = then ? SameTie(*view, place, *then) : nullptr;
    if (old && KeyOf(NameOf(*old)) == KeyOf(past.name)) {
      *tie.mutable_columns() = old->columns();
      *tie.mutable_lost_columns() = old->lost_columns();
    } else if (rules_ > 3) {
      FollowOrFind(tie, table, past, RestoredColumns(table, past));
    } else if (NumberingOf(past) == NumberingOf(table)) {
      FollowColumns(tie, table.columns, past.columns);
    }
  }
}

void TieDraft::OnDropped(const TableChange& change) {
  tied_dropped_ = change.definition.kind == pb::SCHEMA ? nullptr : &change;
  of_last_dropped_.clear();
}

void TieDraft::UntieLastDropped() {
  const TableChange* change = std::exchange(tied_dropped_, nullptr);
  if (!change) return;
  const TableDefinition& dropped = change->definition;
  // UNDROP brings back the last committed version, whatever this write has made of its columns or replaced it with.
  const TableId id = rules_ > 3 && !change->base ? change->succeeds : dropped.id;
  const bool has_other_columns = rules_ > 3 && id != 0 && (!change->base || dropped.columns_changed == version_);
  const auto kept = has_other_columns ? base_.DefinitionsOf(id, 0, base_.version()) : std::vector<DatedDefinition>();
  if (!kept.empty()) {
    const TableDefinition& committed = *kept.back().definition;
    for (const auto& [view, place] : ColumnTiesTo(dropped)) {
      FollowOrFind(*TiesOf(*view)[place], dropped, committed, SameColumns(dropped, committed));
    }
  }
  of_last_dropped_ = Retie(ViewTies::Live(dropped.name), ViewTies::Dropped(id));
}

void TieDraft::OnLastDroppedReplaced(const TableDefinition& replaced, const TableDefinition& heir) {
  ties_.Point(std::exchange(of_last_dropped_, {}), ViewTies::Live(heir.name));
  if (rules_ < 4 || Namesakes(replaced, heir).size() == replaced.columns.size()) return;
  for (const auto& [view, place] : ColumnTiesTo(heir)) {
    pb::TableRef& tie = *TiesOf(*view)[place];
    FindLostColumns(tie, heir, OriginsOf(tie, replaced));
  }
}

void TieDraft::RequireSources(const TableDefinition& object) {
  if (rules_ < 4 || !base_.is_commit() || base_.version() == writer_saw_) return;
  for (const pb::TableRef* tie : TiesOf(object)) {
    if (IsDropped(*tie) || tie->columns().empty() || tables_.Find(NameOf(*tie))) continue;
    throw Error(sqlstate::kWriteConflict, "\"{}\" was dropped or renamed meanwhile; nothing was committed",
                tie->name());
  }
}

// Another write may have renamed or dropped one since the view's query was bound.
void TieDraft::CheckSources(TableDefinition& view) {
  for (pb::TableRef* tie : TiesOf(view)) {
    pb::TableRef& source = *tie;
    if (source.id() != 0) continue;
    const TableChange* holder = tables_.Find(NameOf(source));
    // It may also be built in, and then the view does not ask for it.
    if (!holder) source = ViewTies::Dropped(0);
    if (!holder || !holder->base || holder->base->last_change() <= writer_saw_) continue;
    if (!source.columns().empty()) conflicts_.RequireSameColumns(*holder);
    const auto seen = base_.Past(holder->definition.id, writer_saw_);
    if (seen && KeyOf(seen->definition().name) == KeyOf(holder->base->definition().name)) continue;
    throw Error(sqlstate::kWriteConflict, "another table took the name \"{}\" meanwhile; nothing was committed",
                source.name());
  }
}

ViewTies::Sources TieDraft::Retie(const pb::TableRef& from, const pb::TableRef& to) {
  for (const TableName& view : base_.ViewsTiedTo(from)) tables_.Find(view);
  while (changes_in_ties_ < tables_.changes().size()) ties_.Add(tables_.changes()[changes_in_ties_++].definition);
  ViewTies::Sources sources = ties_.Take(from);
  ties_.Point(sources, to);
  return sources;
}

// The views that are tied to its columns, each with its place among their sources.
std::vector<std::pair<TableDefinition*, int>> TieDraft::ColumnTiesTo(const TableDefinition& table) {
  const pb::TableRef live = ViewTies::Live(table.name);
  for (const TableName& view : base_.ViewsTiedTo(live)) tables_.Find(view);
  std::vector<std::pair<TableDefinition*, int>> ties;
  for (TableChange& view : tables_.changes()) {
    // A dropped table's policies may be kept as this write leaves them. See KeepLastPolicies.
    if (view.dropped && (rules_ < 6 || view.definition.kind != pb::TABLE)) continue;
    for (const auto [place, source] : TiesOf(view.definition) | std::views::enumerate) {
      if (source->columns().empty() || ViewTies::KeyFor(*source) != ViewTies::KeyFor(live)) continue;
      ties.emplace_back(&view.definition, place);
    }
  }
  return ties;
}

}  // namespace varve::catalog
