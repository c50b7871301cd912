#include "catalog/tables/tables.h"

#include <algorithm>

#include "base/hash.h"
#include "base/text.h"
#include "catalog/limits.h"
#include "catalog/tables/column_origins.h"
#include "catalog/tables/definition.h"
#include "catalog/tables/saved_origins.h"

namespace varve::catalog {
namespace {

uint16_t HashOf(const NameKey& name) { return static_cast<uint16_t>(HashBytes(name.first + "." + name.second)); }

}  // namespace

Tables::Tables(const pb::SavedTables& saved, const Blobs& blobs, const EarlierCommits& earlier)
    : last_id_(saved.last_id()), first_version_(saved.first_version()), names_known_from_(saved.names_known_from()) {
  std::map<TableId, const pb::SavedTable*> kept;
  for (const auto& table : saved.tables()) kept[table.id()] = &table;
  for (const auto& in : saved.bindings()) {
    const TableId last = LastNaming({in.schema(), in.name()}).value_or(Naming{}).table;
    const pb::SavedTable* before = kept[last];
    // Once either table is collected, only the history tells that the one came back as the other.
    const bool succeeds =
        (before && before->heir() == in.table_id()) ||
        ((!before || before->undropped()) && earlier.made_by_undrop.contains({in.table_id(), in.from()}));
    Binding& binding = Bind({in.schema(), in.name()}, in.table_id(), in.from(), succeeds ? last : 0);
    binding.to = in.to();
    binding.ended_protected = in.ended_protected();
    binding.ended_as_table = in.ended_as_table();
    binding.is_spare = in.is_spare();
    binding.continued_by = in.continued_by();
    binding.retention = Duration(in.retention_us());
    if (in.held_since() != 0) binding.held_since = in.held_since();
  }
  for (const auto& names : saved.forgotten_names()) hashes_known_from_[names.hash()] = names.known_from();
  std::map<TableId, TableId> predecessors = PredecessorsIn(saved);
  std::map<TableId, OriginsGuesser> of_dropped;
  for (const auto& table : saved.tables()) {
    auto before = of_dropped.extract(predecessors[table.id()]);
    OriginsGuesser guessed = before ? std::move(before.mapped()) : OriginsGuesser();
    tables_.emplace(table.id(), TableHistory::Load(table, blobs, guessed));
    // Its last definition is among its states, unless it is collected.
    const bool has_last = !table.states().empty() && !table.states().rbegin()->has_to();
    if (!table.has_origins() && table.dropped() != kNever && has_last) of_dropped[table.id()] = std::move(guessed);
  }
  for (const auto& table : saved.tables()) {
    if (!table.has_origins()) IdentifySources(tables_.at(table.id()), table.dropped() - 1);
  }
  for (const auto& [id, table] : tables_) {
    if (table.dropped() == kNever) tied_views_.Add(table.At(kNever - 1)->definition());
  }
  families_ = Families(saved.families());
  reused_names_ = ReusedNames(saved.successions());
  CountDefinitions();
}

void Tables::CountDefinitions() {
  definition_bytes_ = 0;
  for (const TableHistory& table : tables_ | std::views::values) definition_bytes_ += table.definition_bytes();
}

void Tables::Save(pb::SavedTables& saved, BlobNumbers& blobs) const {
  saved.set_last_id(last_id_);
  saved.set_first_version(first_version_);
  saved.set_names_known_from(names_known_from_);
  for (const auto& [hash, version] : hashes_known_from_) {
    auto& out = *saved.add_forgotten_names();
    out.set_hash(hash);
    out.set_known_from(version);
  }
  for (const auto& [name, bindings] : bindings_) {
    for (const Binding& binding : bindings) {
      auto& out = *saved.add_bindings();
      out.set_schema(name.first);
      out.set_name(name.second);
      out.set_table_id(binding.table);
      out.set_from(binding.from);
      out.set_to(binding.to);
      out.set_ended_protected(binding.ended_protected);
      out.set_ended_as_table(binding.ended_as_table);
      out.set_is_spare(binding.is_spare);
      out.set_continued_by(binding.continued_by);
      out.set_held_since(binding.held_since);
      out.set_retention_us(binding.retention.count());
    }
  }
  families_.Save(*saved.mutable_families());
  reused_names_.Save(*saved.mutable_successions());
  for (const auto& [id, table] : tables_) table.Save(*saved.add_tables(), blobs);
}

// Only who administers a name's holder can pass the name on in one commit, or bring that holder back.
Tables::Binding& Tables::Bind(const NameKey& name, TableId table, Version from, TableId succeeds) {
  std::vector<Binding>& bindings = bindings_[name];
  const bool continues = !bindings.empty() && (bindings.back().to >= from || bindings.back().table == table ||
                                               bindings.back().table == succeeds);
  const Version held_since = continues ? bindings.back().held_since : from;
  return bindings.emplace_back(Binding{.table = table, .from = from, .held_since = held_since});
}

TableId Tables::Apply(const TableChange& change, Version version, uint32_t rules, Duration default_retention) {
  const TableId id = change.base ? change.definition.id : ++last_id_;
  const NameKey name = KeyOf(change.definition.name);
  const bool renamed = change.base && KeyOf(change.base->definition().name) != name;
  if (change.base && (change.dropped || renamed)) {
    // Not the last binding, if this write has already given the name to another table.
    auto bindings = bindings_[KeyOf(change.base->definition().name)] | std::views::reverse;
    Binding& ended = *std::ranges::find(bindings, id, &Binding::table);
    ended.to = version;
    ended.ended_protected = rules > 3 && change.definition.options.row_security().is_enabled();
    ended.ended_as_table = rules > 3 && change.definition.kind == pb::TABLE;
    families_.Leave(KeyOf(change.base->definition().name), version);
  }
  if (change.dropped) reused_names_.NoteDrop(id, rules > 0 ? name : KeyOf(change.base->definition().name));
  if (!change.dropped && (!change.base || renamed)) Bind(name, id, version, change.succeeds);
  if (change.undrops != 0) tables_.at(change.undrops).MarkUndropped(rules > 0 ? version : 0);
  TableHistory& table = tables_.try_emplace(id, id, version).first->second;
  if (rules > 0 && change.dropped) table.set_dropped_as(change.definition.name);
  if (rules > 3 && change.dropped) table.set_default_at_drop(default_retention);
  if (rules > 0 && change.succeeds != 0) tables_.at(change.succeeds).set_heir(id);
  if (rules > 6) {
    const TableHistory* before = change.base ? &table : Find(change.succeeds);
    table.set_was_opened(!change.definition.options.row_security().is_enabled() &&
                         (change.opens_rows || (before && before->was_opened())));
  }
  definition_bytes_ -= table.definition_bytes();
  table.Apply(change, version);
  if (change.dropped) IdentifySources(table, version - 1);
  if (change.base) tied_views_.Remove(change.base->definition());
  if (!change.dropped && !TiesOf(change.definition).empty()) tied_views_.Add(table.At(version)->definition());
  if (rules > 0 && change.dropped) table.PackDefinitions();
  definition_bytes_ += table.definition_bytes();
  return id;
}

std::vector<Families::Merge> Tables::NoteNames(const std::map<TableId, const TableChange*>& changes, Version version) {
  std::vector<Families::Merge> merges;
  for (const auto& [id, change] : changes) {
    const NameKey name = KeyOf(change->definition.name);
    const TableDefinition* before = change->base ? &change->base->definition() : nullptr;
    if (!change->dropped && (!before || KeyOf(before->name) != name))
      merges.append_range(families_.Join(id, name, version, change->succeeds));
    if (!before) reused_names_.NoteCreation(name, version);
    if (const TableHistory* predecessor = Find(change->succeeds); !before && predecessor && predecessor->remains())
      before = predecessor->remains()->definition.get();
    if (before && change->redefined) NoteColumnRenames(families_.MarksOf(id), *before, change->definition, version);
  }
  return merges;
}

void Tables::MarkSpare(const TableName& name) { bindings_.at(KeyOf(name)).back().is_spare = true; }

void Tables::ReplaceRowSecurity(TableId dropped, pb::RowSecurity security, Version named_at) {
  tables_.at(dropped).ReplaceRowSecurity(std::move(security));
  IdentifySources(tables_.at(dropped), named_at);
}

void Tables::IdentifySources(TableHistory& dropped, Version named_at) const {
  if (!dropped.remains() || dropped.remains()->definition->kind != pb::TABLE) return;
  std::vector<IdentifiedSource> sources;
  for (const pb::TableRef* tie : TiesOf(*dropped.remains()->definition)) {
    if (!tie->columns().empty()) sources.push_back(Identify(*tie, named_at));
  }
  dropped.SetSources(std::move(sources));
}

IdentifiedSource Tables::Identify(const pb::TableRef& tie, Version at) const {
  const TableHistory* source = IsDropped(tie) ? Find(tie.id()) : HolderOf({tie.schema(), tie.name()}, at);
  if (!source) return {};
  const std::vector<DatedDefinition> kept = source->Definitions(std::min(at, source->dropped() - 1), kStaged);
  // A checkpoint of an earlier release may lack that version, and a later one tells only if it has the same columns.
  if (kept.empty() || kept.front().definition->columns_changed > at) return {};
  const TableDefinition& then = *kept.front().definition;
  return {then.id, OriginsOf(tie, then)};
}

void Tables::ExpirePast(Version current, Slot slot) {
  for (auto& [id, table] : tables_) table.AdvanceHorizon(current, slot);
}

void Tables::ExpirePastOf(TableId id, Version through, Slot slot) {
  if (const auto table = tables_.find(id); table != tables_.end()) table->second.Expire(through, slot);
}

Garbage Tables::Collect(const Holds& holds, const std::set<Version>& tagged, Version now) {
  Garbage garbage{.max_files = kMaxCondemnedPerStep, .max_repacks = kMaxRepacksPerStep};
  for (auto& [id, table] : tables_) {
    std::set<Version> pinned = holds.PinsOf(id);
    if (table.IsLasting()) pinned.insert(tagged.lower_bound(table.created()), tagged.lower_bound(table.horizon()));
    table.Collect(holds.seen_slot, std::move(pinned), holds.OldestRewriterOf(id), garbage);
  }
  EraseCollected();
  ForgetOldestNames(now);
  CountDefinitions();
  return garbage;
}

// The last heir of a kept table stays, and so do the members of its family that count, as their schemas, grants
// and policies decide who reads it. So do the sources of those policies, which lead to their own heirs.
void Tables::EraseCollected() {
  std::set<TableId> last_heirs;
  for (auto& [id, table] : tables_ | std::views::reverse) {
    const TableHistory* heir = Find(table.heir());
    if (!heir || !heir->collected()) continue;
    if (heir->heir() != 0) table.set_heir(heir->heir());
    if (!table.collected()) last_heirs.insert(table.heir());
  }
  last_heirs.merge(families_.Collect(tables_, last_heirs));
  std::set<TableId> needed = last_heirs;
  for (const auto& [id, table] : tables_) {
    if (!table.remains() || table.heir() != 0 || (table.collected() && !last_heirs.contains(id))) continue;
    needed.insert_range(table.remains()->sources | std::views::transform(&IdentifiedSource::table));
  }
  std::map<TableId, TableId> heirs_of_erased;
  std::erase_if(tables_, [&](const auto& entry) {
    const auto& [id, table] = entry;
    if (!table.collected() || needed.contains(id)) return false;
    if (table.heir() != 0) heirs_of_erased[id] = table.heir();
    return true;
  });
  if (!heirs_of_erased.empty()) PassNamesToHeirs(heirs_of_erased);
  reused_names_.ForgetIf([&](TableId id) { return !Find(id); });
}

// A grant can be revoked by any name that its line of tables has had, whichever of them are still kept.
void Tables::PassNamesToHeirs(const std::map<TableId, TableId>& heirs_of_erased) {
  for (Binding& binding : bindings_ | std::views::values | std::views::join) {
    const auto heir = heirs_of_erased.find(binding.continued_by != 0 ? binding.continued_by : binding.table);
    if (heir != heirs_of_erased.end()) binding.continued_by = heir->second;
  }
}

bool Tables::IsForgotten(const Binding& binding) const {
  if (binding.to == kNever) return false;
  const TableHistory* table = Find(binding.table);
  return !table || table->oldest_kept() >= binding.to;
}

void Tables::ForgetOldestNames(Version now) {
  std::vector<Version> ends;
  for (const Binding& binding : bindings_ | std::views::values | std::views::join) {
    if (IsForgotten(binding)) ends.push_back(binding.to);
  }
  if (ends.size() <= kMaxForgottenNames) return;
  const auto last_to_go = ends.end() - kMaxForgottenNames - 1;
  std::ranges::nth_element(ends, last_to_go);
  for (auto& [name, bindings] : bindings_) {
    std::erase_if(bindings, [&](const Binding& old) {
      if (old.to > *last_to_go || !IsForgotten(old)) return false;
      if (!IsTemporary(name.first)) hashes_known_from_[HashOf(name)] = std::max(KnownFrom(name), old.to);
      return true;
    });
  }
  std::erase_if(bindings_, [](const auto& entry) { return entry.second.empty(); });
  families_.ForgetNames([&](const NameKey& name) { return bindings_.contains(name); }, tables_, now);
}

const TableHistory* Tables::Find(TableId id) const {
  const auto found = tables_.find(id);
  return found == tables_.end() ? nullptr : &found->second;
}

std::span<const Tables::Binding> Tables::BindingsAfter(const TableName& name, Version version) const {
  const auto bindings = bindings_.find(KeyOf(name));
  if (bindings == bindings_.end()) return {};
  return {std::ranges::upper_bound(bindings->second, version, {}, &Binding::to), bindings->second.end()};
}

const Tables::Binding* Tables::BindingAt(const NameKey& name, Version at) const {
  const auto bindings = bindings_.find(name);
  if (bindings == bindings_.end()) return nullptr;
  const auto binding = std::ranges::upper_bound(bindings->second, at, {}, &Binding::to);
  return binding != bindings->second.end() && binding->from <= at ? &*binding : nullptr;
}

Version Tables::KnownFrom(const NameKey& name) const {
  if (IsTemporary(name.first)) return 0;
  const auto found = hashes_known_from_.find(HashOf(name));
  return found == hashes_known_from_.end() ? names_known_from_ : found->second;
}

std::optional<Fate> Tables::FateOf(TableId id, Version newest) const {
  const TableHistory* table = Find(id);
  const auto name = table ? LastName(*table, id, newest) : std::nullopt;
  if (!name) return std::nullopt;
  if (table->dropped() > newest) {
    const Binding* binding = BindingAt(KeyOf(*name), newest);
    return Fate{.name = *name, .created = table->created(), .name_held_since = binding ? binding->held_since : kNever};
  }
  Fate fate{.name = *name, .dropped = table->dropped(), .remains = table->remains(), .created = table->created()};
  if (const TableHistory* heir = Find(table->heir()); heir && heir->created() <= newest) {
    fate.heir = table->heir();
    fate.heir_is_undrop = table->undropped_in() == heir->created();
  } else if (!table->dropped_as()) {
    fate.heir = GuessHeir(*table, *name, newest);
    fate.heir_is_guess = true;
  }
  fate.name_reused = fate.heir == 0 && reused_names_.When(id) <= newest;
  return fate;
}

Family Tables::FamilyOf(TableId id, Version newest) const {
  const Families::Record* record = families_.Find(families_.Of(id));
  if (!record) return {.marks = {.closed_before = kNever}};
  Family family{.stand_ins = record->stand_ins, .marks = record->marks};
  const auto exists = [&](TableId table) { return Find(table) && Find(table)->created() <= newest; };
  for (const TableId member : record->members | std::views::filter(exists)) {
    family.members.push_back(member);
    if (const auto& lost = Find(member)->lost_columns()) family.lost_columns[member] = lost;
    if (!exists(Find(member)->heir())) family.without_heir.emplace_back(Find(member)->dropped(), member);
  }
  for (const auto& [key, known] : record->names) {
    Family::Name& name = family.names.emplace_back(key);
    for (const Binding& binding : BindingsAfter({key.first, key.second}, 0)) {
      if (binding.from <= newest) name.last_holder = binding.table;
      const TableId leaver = binding.continued_by != 0 ? binding.continued_by : binding.table;
      if (binding.to <= newest && exists(leaver)) name.leavers.emplace_back(leaver, binding.to);
    }
    if (known.taken <= newest) name.last_holder = known.last_holder;
    if (!exists(name.last_holder)) name.last_holder = 0;
  }
  return family;
}

// The table that the same commit made under its name or, if it was undropped, the next one there with its columns.
TableId Tables::GuessHeir(const TableHistory& table, const TableName& name, Version newest) const {
  const auto last = table.At(table.dropped() - 1);
  Version replaced = table.dropped();
  for (const Binding& later : BindingsAfter(name, table.dropped())) {
    if (later.from > newest || (later.from != replaced && !table.undropped())) break;
    const TableHistory* other = Find(later.table);
    if (!other) replaced = later.to;
    if (!other || other->created() != later.from || later.from < table.dropped()) continue;
    if (!table.undropped()) return later.table;
    const auto first = other->At(later.from);
    if (later.from == table.dropped()) continue;
    if (!last || !first || std::ranges::equal(last->definition().columns, first->definition().columns, SameColumn)) {
      return later.table;
    }
  }
  return 0;
}

std::optional<TableName> Tables::LastName(const TableHistory& history, TableId id, Version newest) const {
  if (history.dropped() <= newest && history.dropped_as()) return history.dropped_as();
  const auto table = history.At(std::min(newest, history.dropped() - 1));
  if (table) return table->definition().name;
  // That version is collected, while a reader may still hold an earlier one.
  std::optional<TableName> last;
  Version named = 0;
  for (const auto& [name, bindings] : bindings_) {
    for (const Binding& binding : bindings) {
      if (binding.table != id || binding.from > newest || binding.from < named) continue;
      last = {name.first, name.second};
      named = binding.from;
    }
  }
  return last;
}

const TableHistory* Tables::HolderOf(const TableName& name, Version at) const {
  const Binding* binding = BindingAt(KeyOf(name), at);
  return binding ? Find(binding->table) : nullptr;
}

std::optional<Tables::Naming> Tables::LastNaming(const TableName& name) const {
  const std::span<const Binding> all = BindingsAfter(name, 0);
  if (all.empty()) return std::nullopt;
  return Naming{KeyOf(name), all.back().table, all.back().from, all.back().to};
}

std::vector<Tables::Naming> Tables::NamingsOf(const TableName& name) const {
  std::vector<Naming> namings;
  for (const Binding& binding : BindingsAfter(name, 0))
    namings.push_back({KeyOf(name), binding.table, binding.from, binding.to, binding.ended_protected,
                       binding.ended_as_table, binding.is_spare});
  return namings;
}

const TableHistory* Tables::Resolve(const TableName& name, Version at) const {
  if (const TableHistory* table = HolderOf(name, at)) return table;
  if (BindingAt(KeyOf(name), at) || at < KnownFrom(KeyOf(name))) throw Expired(name, at);
  return nullptr;
}

// No heir is later than the newest version, so the guess never decides a commit's outcome.
bool Tables::WasUndropped(const TableHistory& table, const TableName& name, Version at) const {
  if (!table.undropped()) return false;
  if (table.undropped_in() != 0) return table.undropped_in() <= at;
  if (const TableHistory* heir = Find(GuessHeir(table, name, kNever))) return heir->created() <= at;
  // The transaction that brought it back may have renamed it.
  const auto last = table.At(table.dropped() - 1);
  for (const TableHistory& other : tables_ | std::views::values) {
    const auto first = last && other.created() > table.dropped() ? other.At(other.created()) : nullptr;
    if (first && std::ranges::equal(last->definition().columns, first->definition().columns, SameColumn)) {
      return other.created() <= at;
    }
  }
  return true;
}

// A transaction may rename a table and drop it, which leaves it under both names.
const TableHistory* Tables::LastDropped(const TableName& name, Version at, std::span<const TableId> passed_over) const {
  const NameKey key = KeyOf(name);
  const TableHistory* last = nullptr;
  for (const auto& [id, table] : tables_) {
    if (table.dropped() > at || table.horizon() >= table.dropped()) continue;
    if (std::ranges::contains(passed_over, id)) continue;
    const TableDefinition& definition = *table.Definitions(table.dropped() - 1, at).back().definition;
    const bool is_named = KeyOf(table.dropped_as().value_or(definition.name)) == key;
    if (definition.kind != pb::TABLE || !(is_named || KeyOf(definition.name) == key)) continue;
    if (WasUndropped(table, name, at)) continue;
    if (!last || table.dropped() > last->dropped() || (table.dropped() == last->dropped() && is_named)) last = &table;
  }
  return last;
}

const TableHistory* Tables::LastDroppedOrExpired(const TableName& name, Version at) const {
  const auto bindings = bindings_.find(KeyOf(name));
  if (bindings == bindings_.end()) return nullptr;
  for (const Binding& binding : bindings->second | std::views::reverse) {
    if (binding.to > at) continue;
    const TableHistory* table = Find(binding.table);
    if (!table) throw Expired(name, binding.to - 1);
    if (table->dropped() != binding.to || WasUndropped(*table, name, at)) continue;
    const auto last = table->At(binding.to - 1);
    if (!last || last->definition().kind == pb::TABLE) return table;
  }
  return nullptr;
}

std::vector<Version> Tables::VersionsIn(const TableName& name, Version after, Version through) const {
  std::vector<Version> versions;
  const auto bindings = bindings_.find(KeyOf(name));
  if (bindings == bindings_.end()) return versions;
  for (const Binding& binding : bindings->second) {
    if (binding.to <= after || binding.from > through) continue;
    const Version first = std::max(after, binding.from);
    const TableHistory* table = Find(binding.table);
    const Version last = std::min(through, binding.to - 1);
    if (!table || (first < last && first < table->horizon())) throw Expired(name, first);
    if (first > after && (versions.empty() || versions.back() != first)) versions.push_back(first);
    std::ranges::copy(table->VersionsIn(first, last), std::back_inserter(versions));
    if (binding.to <= through) versions.push_back(binding.to);
  }
  return versions;
}

std::vector<TableName> Tables::Names(Version at) const {
  std::vector<TableName> names;
  for (const auto& [name, bindings] : bindings_) {
    if (BindingAt(name, at)) names.push_back({name.first, name.second});
  }
  return names;
}

std::vector<Tables::Naming> Tables::Namings() const {
  std::vector<Naming> namings;
  for (const auto& [name, bindings] : bindings_) {
    if (KnownFrom(name) > 0) namings.push_back({name, 0, 0, KnownFrom(name)});
    namings.append_range(NamingsOf({name.first, name.second}));
  }
  return namings;
}

Error Tables::Expired(const TableName& name, Version at) const {
  const NameKey key = KeyOf(name);
  Version oldest = std::max({at, first_version_, BindingAt(key, at) ? at : KnownFrom(key)});
  while (const Binding* binding = BindingAt(key, oldest)) {
    const TableHistory* table = Find(binding->table);
    oldest = std::max(oldest, table ? std::min(table->horizon(), binding->to) : binding->to);
    if (oldest < binding->to) break;
  }
  // Each holder of the name has its own retention, so an earlier one may still be readable.
  std::string earlier;
  for (const Binding& binding : BindingsAfter(name, first_version_)) {
    const TableHistory* table = binding.from < at ? Find(binding.table) : nullptr;
    const Version first = table ? std::max({table->horizon(), binding.from, first_version_}) : kNever;
    if (first >= std::min(at, binding.to)) continue;
    earlier = fmt::format("; version {}, of an earlier table of that name, is still readable", first);
    break;
  }
  return {sqlstate::kVersionExpired,
          "version {} of table \"{}\" has left retention; the {} readable version is {}{}{}",
          at,
          name.name,
          earlier.empty() ? "oldest" : "next",
          oldest,
          BindingAt(key, oldest) ? "" : ", which has no such table",
          earlier};
}

}  // namespace varve::catalog
