#include "catalog/state/expiry.h"

#include <algorithm>

#include "catalog/access/rights.h"
#include "catalog/tables/lineage.h"

namespace varve::catalog {
namespace {

// A table that is published from a clone with a new name each day must not grow for ever.
constexpr int kMostSourcesOfClone = 32;

// They may quote the values that are being erased.
void ForgetStatements(State& state, const pb::Expiry& expiry) {
  const std::set<TableId> tables(expiry.table_ids().begin(), expiry.table_ids().end());
  const auto is_expired = [&](const pb::HistoryRecord& row) {
    return !row.statement().empty() && row.version() <= expiry.through() && tables.contains(row.table_id());
  };
  if (std::ranges::none_of(state.history.items(), is_expired)) return;
  const PackedQueue<pb::HistoryRecord> rows = std::exchange(state.history, {});
  for (pb::HistoryRecord row : rows.items()) {
    if (is_expired(row)) row.clear_statement();
    state.history.Push(row);
  }
}

}  // namespace

void RequireToExpire(const State& state, const pb::Write& write) {
  const Rights rights(state.users, WriterOf(write));
  Lineages lineages([&](TableId id) { return state.tables.FateOf(id, state.timeline.version()); });
  for (const TableId id : write.expiry().table_ids()) {
    // Only the holder counts, since replicas may differ in the heirs that they guess for an earlier release's drops.
    if (const Lineage* lineage = lineages.Of(id))
      rights.Require(pb::ADMIN, {.id = lineage->holder.id, .name = lineage->holder.fate.name});
  }
}

pb::HistoryRecord ApplyExpiry(State& state, const pb::Expiry& expiry) {
  for (const TableId id : expiry.table_ids()) state.tables.ExpirePastOf(id, expiry.through(), state.slot);
  ForgetStatements(state, expiry);
  pb::HistoryRecord row;
  row.set_table_id(expiry.table().id());
  row.set_table_name(DisplayName({expiry.table().schema(), expiry.table().name()}));
  return row;
}

void NoteClonedFrom(const TableName& source, pb::TableOptions& options) {
  auto& sources = *options.mutable_cloned_from();
  const auto is_source = [&](const pb::TableRef& known) {
    return KeyOf({known.schema(), known.name()}) == KeyOf(source);
  };
  sources.erase(std::ranges::remove_if(sources, is_source).begin(), sources.end());
  if (sources.size() == kMostSourcesOfClone) sources.erase(sources.begin());
  pb::TableRef& nearest = *sources.Add();
  nearest.set_schema(source.schema);
  nearest.set_name(source.name);
}

}  // namespace varve::catalog
