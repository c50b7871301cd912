#include "catalog/state/earlier_releases.h"

#include <algorithm>
#include <set>

#include "catalog/tables/definition.h"

namespace varve::catalog {
namespace {

using Definition = pb::SavedTable::Definition;

bool IsUndated(const pb::Grant& grant) {
  return grant.since() == 0 && (grant.scope() == pb::Grant::TABLE || grant.scope() == pb::Grant::SCHEMA);
}

Version FirstRecorded(const PackedQueue<pb::HistoryRecord>& history) {
  return history.size() == 0 ? kNever : history[0].version();
}

}  // namespace

EarlierCommits EarlierCommitsOf(const State& state) {
  EarlierCommits commits;
  for (const pb::HistoryRecord& row : state.history.items()) {
    if (row.operation().contains("UNDROP") && !row.operation().contains("RENAME"))
      commits.made_by_undrop.emplace(row.table_id(), row.version());
  }
  return commits;
}

// Such a grant came with its table, or from a GRANT of 0.1.0, which was before any that has a date.
void DateGrants(State& state) {
  pb::SavedUsers saved;
  state.users->Save(saved);
  const auto has_undated = [](const pb::User& user) { return std::ranges::any_of(user.grants(), IsUndated); };
  if (std::ranges::none_of(saved.users(), has_undated)) return;
  Version first_dated = state.timeline.version() + 1;
  for (const pb::User& user : saved.users()) {
    for (const pb::Membership& role : user.roles()) first_dated = std::min(first_dated, role.since());
    for (const pb::Grant& grant : user.grants()) {
      if (grant.since() != 0) first_dated = std::min(first_dated, grant.since());
    }
  }
  // The first version in the history may have lost some of its rows.
  Version latest = std::min(FirstRecorded(state.history), first_dated - 1);
  for (const pb::HistoryRecord& row : state.history.items()) {
    if (row.version() < first_dated && row.operation().contains("GRANT")) latest = row.version();
  }
  for (pb::User& user : *saved.mutable_users()) {
    for (pb::Grant& grant : *user.mutable_grants() | std::views::filter(IsUndated)) {
      const TableHistory* table = state.tables.Find(grant.table_id());
      grant.set_since(std::max<Version>(1, table ? std::min(latest, table->dropped() - 1) : latest));
    }
  }
  state.users = std::make_shared<Users>(saved);
}

void InferEpochs(pb::SavedTables& tables, const PackedQueue<pb::HistoryRecord>& history) {
  std::optional<std::set<std::pair<TableId, Version>>> restores;
  const auto may_have_restored = [&](TableId table, Version after, Version through) {
    if (!restores) {
      restores.emplace();
      for (const pb::HistoryRecord& row : history.items()) {
        if (row.operation().contains("RESTORE")) restores->emplace(row.table_id(), row.version());
      }
    }
    return after < FirstRecorded(history) - 1 ||
           restores->upper_bound({table, after}) != restores->upper_bound({table, through});
  };
  for (pb::SavedTable& table : *tables.mutable_tables()) {
    std::vector<const Definition*> earlier;
    Version before = 0;
    for (pb::SavedTable::State& state : *table.mutable_states()) {
      const Version after = std::exchange(before, state.from());
      if (!state.has_definition() || state.definition().has_epoch()) continue;
      Definition& definition = *state.mutable_definition();
      definition.set_epoch(earlier.empty() ? 0 : earlier.back()->epoch());
      if (!earlier.empty() && may_have_restored(table.id(), after, state.from())) {
        const auto same = std::ranges::find_last_if(earlier, [&](const Definition* other) {
          return std::ranges::equal(other->columns(), definition.columns(), SameColumn);
        });
        definition.set_epoch(same.empty() ? state.from() : same.front()->epoch());
      }
      earlier.push_back(&definition);
    }
  }
}

}  // namespace varve::catalog
