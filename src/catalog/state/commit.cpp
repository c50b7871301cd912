#include "catalog/state/commit.h"
#include "catalog/access/last_policies.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/text.h"
#include "base/utf8.h"
#include "catalog/access/protected_names.h"
#include "catalog/access/rights.h"
#include "catalog/limits.h"
#include "catalog/replay/spare_names.h"
#include "catalog/state/definition_reads.h"
#include "catalog/state/draft.h"
#include "catalog/state/expiry.h"
#include "catalog/state/family_loads.h"
#include "catalog/state/prepared_states.h"

namespace varve::catalog {
namespace {

// Every node has the history in memory, so only its newest rows keep their statements.
constexpr size_t kHistoryBytesWithStatements = 32 << 20;

pb::Outcome Success(Version version, bool repeated) {
  pb::Outcome outcome;
  outcome.set_version(version);
  outcome.set_repeated(repeated);
  return outcome;
}

void CheckFiles(const State& state, const std::vector<FileId>& files) {
  if (std::ranges::adjacent_find(files) != files.end()) {
    throw Error(sqlstate::kInternal, "the write names one file twice");
  }
  for (const FileId file : files) {
    if (state.leases.Find(LeaseOf(file)) && !state.files.IsSettled(file)) continue;
    throw Error(sqlstate::kWriteConflict,
                "the write's files were already committed or given up, as happens when a coordinator is cut off for "
                "too long; nothing was committed, so run it again");
  }
}

void CheckReads(const State& state, const pb::Write& write) {
  for (const TableId table : write.objects_read())
    RequireNoneForgotten(state.object_records.Of(table).get(), write.base_version());
  if (write.rests_on_rights() && state.users->rights_changed() > write.base_version()) {
    throw Error(sqlstate::kWriteConflict,
                "a row policy or a revocation rests on roles or grants, and some have changed meanwhile; nothing was "
                "committed");
  }
  const Version checked_at = std::max(write.base_version(), write.reads_checked_at());
  for (const pb::Write::Read& read : write.reads()) {
    const TableHistory* table = state.tables.Find(read.table_id());
    if (table && !table->MayHaveChanged(checked_at, ToPredicate(read.rows()), write.rules() > 0)) continue;
    const auto current = table ? table->At(state.timeline.version()) : nullptr;
    throw Error(sqlstate::kWriteConflict, "{} after version {}, which this write read; nothing was committed",
                current ? fmt::format("table \"{}\" changed", current->definition().name.name) : "a table was dropped",
                write.base_version());
  }
}

void CheckUndrops(const State& state, const pb::Write& write) {
  std::vector<TableId> earlier;
  for (const pb::Operation& operation : write.operations()) {
    if (!operation.clone().undrop()) continue;
    const TableName name{operation.table().schema(), operation.table().name()};
    const TableHistory* source = state.tables.Find(operation.clone().source().id());
    const Version newest = state.timeline.version();
    const TableHistory* last = write.rules() > 0 ? state.tables.LastDropped(name, newest, earlier)
                                                 : state.tables.LastDroppedOrExpired(name, newest);
    earlier.push_back(operation.clone().source().id());
    if (last && last == source) continue;
    // It has left retention since, and the writer's pin keeps it.
    const bool is_pinned = write.rules() > 0 && source && !source->undropped();
    if (is_pinned && (!last || last->dropped() < source->dropped())) continue;
    throw Error(sqlstate::kWriteConflict, "a table \"{}\" was dropped or brought back meanwhile", name.name);
  }
}

// No file of a version goes before the horizon has passed it, or while it has a tag. The writer's pin is not enough,
// since VACUUM may already have reported that no tag keeps what it has expired.
void CheckNewTags(const State& state, const pb::Write& write) {
  for (const pb::Operation& operation : write.operations()) {
    const Version version = operation.create_tag().tag().version();
    if (!operation.has_create_tag() || state.tags->IsTagged(version)) continue;
    const auto is_retained = [&](TableId id) {
      return state.tables.Find(id) && state.tables.Find(id)->horizon() <= version;
    };
    if (version <= state.timeline.version() && std::ranges::all_of(operation.create_tag().table_ids(), is_retained))
      continue;
    throw Error(sqlstate::kWriteConflict, "version {} has left retention meanwhile; nothing was committed", version);
  }
}

class LatestState final : public DraftBase {
 public:
  explicit LatestState(const State& state) : state_(state) {}

  Version version() const override { return state_.timeline.version(); }
  bool is_commit() const override { return true; }
  std::vector<pb::Warehouse> Warehouses() const override { return *state_.warehouses; }
  std::shared_ptr<const Users> users() const override { return state_.users; }
  std::shared_ptr<const Tags> tags() const override { return state_.tags; }
  std::optional<Fate> FateOf(TableId id) const override { return state_.tables.FateOf(id, version()); }
  std::vector<TableName> Names() const override { return state_.tables.Names(version()); }

  std::vector<TableName> ViewsTiedTo(const pb::TableRef& source) const override {
    return state_.tables.tied_views().Of(source);
  }

  std::vector<TableName> TablesWithPolicies() const override {
    std::vector<TableName> names;
    for (const TableHistory& history : state_.tables.all() | std::views::values) {
      const auto table = history.At(version());
      if (table && !table->definition().options.row_security().policies().empty())
        names.push_back(table->definition().name);
    }
    return names;
  }

  std::vector<DatedDefinition> DefinitionsOf(TableId id, Version first, Version last) const override {
    const TableHistory* table = state_.tables.Find(id);
    return table ? table->Definitions(first, last) : std::vector<DatedDefinition>();
  }

  std::shared_ptr<const Table> Current(const TableName& name) const override {
    const TableHistory* table = state_.tables.Resolve(name, version());
    return table ? table->At(version()) : nullptr;
  }

  // A version is kept exactly as long as all its files are, so this cannot name a condemned file.
  std::shared_ptr<const Table> Past(TableId id, Version at) const override {
    const TableHistory* table = state_.tables.Find(id);
    return table && at <= version() ? table->At(at) : nullptr;
  }

  std::optional<Compaction> CompactionAt(TableId id, Version at) const override {
    const TableHistory* table = state_.tables.Find(id);
    return table ? table->CompactionAt(at) : std::nullopt;
  }

  std::shared_ptr<const ObjectRecord> ObjectsOf(const TableDefinition& table) const override {
    return state_.object_records.Of(table.id);
  }

  std::shared_ptr<const FamilyLoads> LoadsOfFamily(const TableName& name, TableId except) const override {
    return std::make_shared<FamilyLoads>(catalog::LoadsOfFamily(state_, name, except, version()));
  }

  std::shared_ptr<const EarlierTables> earlier_tables() const override { return state_.earlier_tables; }
  const ObjectRecords* object_records() const override { return &state_.object_records; }

 private:
  const State& state_;
};

// Dropping a table and shortening its retention make room. Only a retention of 0 cannot be shortened again and again.
void CheckDefinitionBytes(const State& state, const Draft& draft) {
  const Duration by_default(state.settings.default_retention_us());
  uint64_t added = 0;
  uint64_t most = kMaxDefinitionBytes + kSpareDefinitionBytes;
  for (const TableChange& change : draft.tables) {
    if (change.dropped || !change.redefined) continue;
    const pb::TableOptions& options = change.definition.options;
    const bool shortens =
        change.base && options.has_retention_us() &&
        Duration(options.retention_us()) < state.tables.Find(change.definition.id)->Retention(by_default);
    if (!shortens) most = kMaxDefinitionBytes;
    if (!shortens || options.retention_us() != 0) added += BytesOf(change.definition);
  }
  if (added == 0 || state.tables.definition_bytes() + added <= most) return;
  throw Error(sqlstate::kLimitExceeded,
              "the definitions of tables and views may take {} MB, with those of all retained versions; change many "
              "columns in one transaction, or drop a table that was often altered, or set its retention to '0s'",
              kMaxDefinitionBytes >> 20);
}

// A schema's creator gets ADMIN on its name, which also opens whatever was dropped from an earlier schema of that name.
void CheckNewSchemas(const State& state, const pb::Write& write) {
  for (const pb::Operation& operation : write.operations()) {
    const std::string& schema = operation.table().schema();
    if (operation.create_table().kind() != pb::SCHEMA || IsTemporary(schema)) continue;
    const Rights rights(state.users, {write.user_name(), write.user_id()});
    if (rights.is_admin()) return;
    Lineages lineages([&](TableId id) { return state.tables.FateOf(id, state.timeline.version()); });
    for (const auto& [id, table] : state.tables.all()) {
      const Lineage* lineage = table.dropped() == kNever || table.collected() ? nullptr : lineages.Of(id);
      if (!lineage) continue;
      const TableName& name = lineage->holder.fate.name;
      if (Lowercase(name.schema) != Lowercase(schema) || KeyOf(name) == KeyOf(NameOfSchema(schema))) continue;
      if (rights.OnTableIn(schema, lineage->holder.id) == pb::ADMIN) continue;
      rights.RequireAdmin(
          fmt::format("create schema \"{}\" while others' tables of an earlier one are retained", schema));
    }
  }
}

// Replicas may differ in the expired tables that they still know, so those take no room. They did under earlier rules,
// but ExpiredRoom lets no such write get here if that could matter.
void CheckTableCount(const Tables& tables, const Draft& draft) {
  const size_t created = std::ranges::count(draft.tables, nullptr, &TableChange::base);
  if (created == 0 || tables.size() + created <= kMaxTables) return;
  const size_t expired = std::ranges::count_if(tables.all() | std::views::values, &TableHistory::collected);
  if (tables.size() - expired + created <= kMaxTables) return;
  throw Error(sqlstate::kLimitExceeded, "there may be at most {} tables, with dropped ones still in retention",
              kMaxTables);
}

Draft CheckedDraft(const State& state, const pb::Write& write) {
  Draft draft = MakeDraft(write, LatestState(state));
  CheckTableCount(state.tables, draft);
  if (write.rules() > 0) CheckDefinitionBytes(state, draft);
  CheckNewSchemas(state, write);
  if (write.rules() > 3) CheckDeclaredNames(state.tables, draft, write.base_version(), state.timeline.version());
  if (write.rules() > 3) {
    CheckProtectedNames(
        state.tables, draft.tables, state.timeline.version(),
        write.rules() > 6 ? IfOpenedAndFree(state.tables) : IfSpare(state.tables, draft.tables, write.rules()));
  }
  return draft;
}

CloneOrigins CheckedCloneOrigins(const State& state, const pb::Write& write) {
  CloneOrigins origins = state.clone_origins;
  if (write.rules() < 7) return origins;
  origins.Follow(write, [&](TableId id) {
    const TableHistory& table = *state.tables.Find(id);
    const auto now = table.At(state.timeline.version());
    Lineages lineages([&](TableId member) { return state.tables.FateOf(member, state.timeline.version()); });
    const Lineage* lineage = lineages.Of(id);
    return CloneOrigins::Source{
        .name = now ? std::optional(KeyOf(now->definition().name)) : std::nullopt,
        .changed_unseen = table.dropped() > write.base_version() &&
                          table.MayHaveChanged(write.base_version(), {}, /*trusts_pins=*/true),
        .holder = lineage ? lineage->holder : Lineage::Member{id, {.dropped = table.dropped()}}};
  });
  return origins;
}

void AddHistory(State& state, const pb::Write& write, const std::vector<std::string>& labels, pb::HistoryRecord row) {
  row.set_version(state.timeline.version());
  row.set_committed_at_us(state.timeline.time().time_since_epoch().count());
  row.set_operation(fmt::to_string(fmt::join(labels, ", ")));
  row.set_user_name(write.user_name());
  row.set_request_id(write.request_id());
  if (row.statement().size() > kMaxHistoryStatementBytes)
    row.set_statement(fmt::format("{}...", CutAtCharacter(row.statement(), kMaxHistoryStatementBytes)));
  state.history.Push(row);
  state.history.ChangeOnceBehind(kHistoryBytesWithStatements, [](pb::HistoryRecord& old) { old.clear_statement(); });
  if (state.history.size() > kMaxHistoryRows) state.history.Pop(1);
  while (write.most_history_bytes() > 0 && state.history.bytes() > write.most_history_bytes()) state.history.Pop(1);
}

// For all of a commit's tables at once, since it goes through every grant of every user.
void GrantOnNewTables(Users& users, const Tables& tables, const std::map<TableId, const TableChange*>& created) {
  // A dropped table's grants cover its past, so they last until it is forgotten or has an heir.
  users.RevokeIf([&](const pb::Grant& old) {
    const TableHistory* table = tables.Find(old.table_id());
    return old.table_id() != 0 && (!table || created.contains(table->heir()));
  });
  for (const auto& [id, change] : created) {
    for (const auto& [key, granted] : change->grants) {
      const auto& [user, column] = key;
      pb::Grant grant = column == 0 ? OnTable(id) : OnColumn(id, column);
      grant.set_since(granted.since());
      grant.set_actions(granted.actions());
      if (users.Find(user)) users.SetLevel(user, grant, granted.level());
    }
  }
}

// What a commit means for the earlier holders of its tables' names.
void PassBack(State& state, const pb::Write& write, const Draft& draft) {
  const Version version = state.timeline.version();
  Lineages lineages([&](TableId id) { return state.tables.FateOf(id, version - 1); });
  const auto administers = [&](TableId table) {
    const Rights rights(state.users, {write.user_name(), write.user_id()});
    if (rights.is_admin()) return true;
    const Lineage* lineage = lineages.Of(table);
    return lineage && rights.OnTableIn(lineage->holder.fate.name.schema, lineage->holder.id) == pb::ADMIN;
  };
  for (const auto* changes : {&draft.tables, &draft.passing_heirs}) {
    for (const TableChange& change : *changes) {
      state.tables.PassRetentionBack(change, version, Duration(state.settings.default_retention_us()), administers);
      if (write.rules() > 5) KeepLastPolicies(state.tables, change, version);
    }
  }
}

void Publish(State& state, const pb::Write& write, Draft draft, Timestamp time) {
  const Version version = state.timeline.Commit(time);
  std::map<TableId, const TableChange*> with_grants;
  std::map<TableId, const TableChange*> applied;
  for (TableChange& change : draft.tables) {
    pb::HistoryRecord row;
    row.set_table_id(
        state.tables.Apply(change, version, write.rules(), Duration(state.settings.default_retention_us())));
    applied[row.table_id()] = &change;
    if (!change.grants.empty() || change.succeeds != 0) with_grants[row.table_id()] = &change;
    for (const uint64_t file : change.fingerprints) state.loaded_files.Remember(row.table_id(), file, version);
    if (change.objects) state.object_records.Set(row.table_id(), change.objects);
    row.set_table_name(DisplayName(change.definition.name));
    row.set_rows_added(change.rows_added);
    row.set_rows_removed(change.rows_removed);
    row.set_statement(change.statements);
    AddHistory(state, write, change.labels, std::move(row));
    state.files.Refer(std::move(change.references));
  }
  state.tables.NoteNames(applied, version);
  if (write.rules() > 3) PassBack(state, write, draft);
  if (write.rules() > 3 && write.rules() < 7) NoteSpareNames(state.tables, draft.tables);
  if (!with_grants.empty())
    GrantOnNewTables(draft.users ? *draft.users : draft.users.emplace(*state.users), state.tables, with_grants);
  ApplyFamilyChanges(state, draft.families);
  if (draft.earlier_tables) state.earlier_tables = draft.earlier_tables;
  if (draft.changes_warehouses) state.SetWarehouses(std::move(draft.warehouses));
  if (draft.users) state.users = std::make_shared<Users>(*std::move(draft.users));
  if (draft.tags) {
    draft.tags->Commit(state.timeline.time(), state.slot);
    state.tags = std::make_shared<Tags>(*std::move(draft.tags));
  }
  if (write.has_expiry()) {
    AddHistory(state, write, {"VACUUM"}, ApplyExpiry(state, write.expiry()));
  } else if (!draft.labels.empty() || draft.tables.empty()) {
    pb::HistoryRecord row;
    row.set_statement(draft.statements);
    AddHistory(state, write, draft.labels, std::move(row));
  }
  if (!write.request_id().empty()) {
    pb::SavedRequest request;
    request.set_id(write.request_id());
    request.set_digest(write.request_digest());
    request.set_version(version);
    *request.mutable_trace() = write.request_trace();
    state.requests.Remember(std::move(request));
  }
  if (!write.later_milestones().empty()) state.later_milestones.Remember(version, MakeBlob(write.later_milestones()));
  if (write.has_batch()) state.batches.Remember(write.batch(), version);
}

pb::Outcome ApplyDerived(State& state, const pb::DerivedChange& change) try {
  state.derived = std::make_shared<DerivedFiles>(state.derived->Changed(change, state.files, [&](FileId file) {
    return state.leases.Find(LeaseOf(file)) && !state.files.IsSettled(file);
  }));
  return Success(state.timeline.version(), false);
} catch (const Error& error) {
  return Refusal(error);
}

// A clone has its source's files, and so the use of what was derived from them.
void PassClaimsToClones(State& state, const pb::Write& write) {
  pb::DerivedChange change;
  for (const pb::Operation& operation : write.operations()) {
    for (const DerivedFiles::Claim& held : state.derived->ClaimsOf(operation.clone().source().id())) {
      const TableHistory* clone =
          state.tables.HolderOf({operation.table().schema(), operation.table().name()}, state.timeline.version());
      if (!clone) continue;
      pb::DerivedChange::Claim& claim = *change.add_claim();
      claim.set_table_id(clone->At(state.timeline.version())->definition().id);
      *claim.mutable_definition() = state.derived->sets().at(held.definition)->definition->stored;
      claim.set_is_chosen(true);
    }
  }
  if (!change.claim().empty()) ApplyDerived(state, change);
}

pb::Outcome ApplyWrite(State& state, const pb::Write& write, Timestamp time) {
  if (write.has_derived()) return ApplyDerived(state, write.derived());
  Draft draft;
  try {
    if (const auto first = state.requests.Check(write); first) return Success(*first, true);
    state.batches.Check(write);
    CheckReads(state, write);
    CheckDefinitionReads(state.tables, write, state.timeline.version());
    CheckUndrops(state, write);
    CheckNewTags(state, write);
    if (write.has_expiry()) RequireToExpire(state, write);
    CheckFiles(state, NewTableFileIds(write));
    draft = CheckedDraft(state, write);
    // This comes last, since nothing may refuse the write after it.
    state.clone_origins = CheckedCloneOrigins(state, write);
  } catch (const Error& error) {
    return Refusal(error);
  }
  PreparedStates prepared(state.tables, write, state.timeline.version());
  Publish(state, write, std::move(draft), time);
  PassClaimsToClones(state, write);
  for (const pb::DerivedChange& change : std::move(prepared).Named(state.tables, state.timeline.version()))
    ApplyDerived(state, change);
  // This gives up the files that the write itself truncated or dropped, and those of states that were left out.
  for (const FileId file : NewFileIds(write)) state.files.GiveUp(file);
  return Success(state.timeline.version(), false);
}

// An earlier copy of the command may have committed, which only its request_id can still tell.
pb::Outcome RefuseForgotten(const State& state, const pb::Write& write) {
  try {
    if (const auto first = state.requests.Check(write)) return Success(*first, true);
  } catch (const Error& error) {
    return Refusal(error);
  }
  return Refusal(Error(sqlstate::kOutcomeUnknown,
                       "the coordinator lost touch with the metadata service, and the commit's outcome is unknown"));
}

}  // namespace

pb::Outcome Refusal(const Error& error) {
  pb::Outcome outcome;
  outcome.set_error_code(error.code());
  outcome.set_error_message(error.what());
  return outcome;
}

pb::Outcome ApplyCommit(State& state, LeaseId lease_id, const pb::Command::Commit& commit, Timestamp time) {
  Lease* lease = state.leases.Find(lease_id);
  if (!lease) {
    pb::Outcome outcome = RefuseForgotten(state, commit.write());
    outcome.set_lease_closed(true);
    return outcome;
  }
  lease->silent_rounds = 0;
  lease->StopAwaiting(std::min(commit.oldest_awaited(), commit.sequence()));
  if (commit.sequence() < lease->oldest_awaited) return RefuseForgotten(state, commit.write());
  if (lease->outcomes.contains(commit.sequence())) return lease->outcomes.at(commit.sequence());
  pb::Outcome outcome = ApplyWrite(state, commit.write(), time);
  lease->Remember(commit.sequence(), outcome);
  return outcome;
}

}  // namespace varve::catalog
