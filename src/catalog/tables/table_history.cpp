#include "catalog/tables/table_history.h"

#include <algorithm>
#include <ranges>

#include "catalog/names.h"
#include "catalog/tables/column_origins.h"

namespace varve::catalog {

namespace {

constexpr uint64_t kFewestBytesPacked = 1 << 20;

void SaveDefinition(const TableDefinition& definition, pb::SavedTable::Definition& saved) {
  saved.set_schema(definition.name.schema);
  saved.set_name(definition.name.name);
  saved.mutable_columns()->Add(definition.columns.begin(), definition.columns.end());
  *saved.mutable_options() = definition.options;
  saved.set_kind(definition.kind);
  saved.set_view_query(definition.view_query);
  saved.set_last_column_id(definition.last_column_id);
  saved.set_columns_changed(definition.columns_changed);
}

TableDefinition LoadDefinition(TableId id, const pb::SavedTable::Definition& saved) {
  return {.id = id,
          .name = {saved.schema(), saved.name()},
          .columns = {saved.columns().begin(), saved.columns().end()},
          .options = saved.options(),
          .kind = saved.kind(),
          .view_query = saved.view_query(),
          .last_column_id = saved.last_column_id(),
          .columns_changed = saved.columns_changed(),
          .epoch = saved.epoch()};
}

void NoteLostColumns(const TableDefinition& before, const TableDefinition& after, Version last, LostColumns& lost) {
  const auto staying = ColumnsByOrigin(after);
  for (const ColumnOrigin& origin : ColumnsByOrigin(before) | std::views::keys) {
    if (before.name.schema != after.name.schema || !staying.contains(origin)) lost[{before.name.schema, origin}] = last;
  }
}

}  // namespace

// In memory a column takes about this much more than when it is saved.
static uint64_t UnpackedBytesOf(const TableDefinition& definition) { return 128 * definition.columns.size(); }

uint64_t BytesOf(const TableDefinition& definition) {
  pb::SavedTable::Definition saved;
  SaveDefinition(definition, saved);
  return saved.ByteSizeLong() + UnpackedBytesOf(definition);
}

void TableHistory::Apply(const TableChange& change, Version version) {
  const bool new_generation = change.files.generation == version;
  if (change.base && (change.dropped || new_generation)) generations_.back().to = version;
  if (change.dropped) {
    dropped_ = version;
    remains_ = std::make_shared<Remains>(states_.back().definition);
    if (change.redefined) options_at_drop_ = change.definition.options;
    return;
  }
  if (new_generation) generations_.push_back({.from = version});
  generations_.back().index = change.files.index;
  if (change.changes_rows) {
    rows_changed_ = version;
  } else if (!change.references.empty()) {
    const std::vector<IndexedFile> touched = change.files.index.Changed(version - 1, version);
    const uint64_t outputs = std::ranges::count(touched, version, &IndexedFile::added);
    compactions_.Push({version, touched.size() - outputs, outputs});
  }

  State state{version, nullptr, change.files.row_count, change.files.file_count};
  state.rows_written = change.changes_rows ? version : states_.back().rows_written;
  state.rows_revised = change.revises_rows ? version : states_.back().rows_revised;
  if (change.redefined) {
    TableDefinition definition = change.definition;
    definition.id = id_;
    state.definition = std::make_shared<TableDefinition>(std::move(definition));
  } else {
    state.definition = states_.back().definition;
  }
  PushState(std::move(state));
}

void TableHistory::SetSources(std::vector<IdentifiedSource> sources) {
  remains_ = std::make_shared<Remains>(remains_->definition, std::move(sources));
}

void TableHistory::ReplaceRowSecurity(pb::RowSecurity security) {
  auto last = std::make_shared<TableDefinition>(*remains_->definition);
  *last->options.mutable_row_security() = std::move(security);
  remains_ = std::make_shared<Remains>(std::move(last));
}

std::shared_ptr<const TableDefinition> TableHistory::State::Whole() const {
  return packed ? packed->Whole() : definition;
}

void TableHistory::State::Pack(PackedDefinition::Difference difference, const PackedDefinition* before) {
  const uint64_t own_bytes = BytesOf(difference.definition);
  packed = std::make_shared<PackedDefinition>(std::move(difference), before);
  definition = nullptr;
  definition_bytes = own_bytes + packed->pointer_bytes();
}

void TableHistory::PackDefinitions() {
  if (definition_bytes() < kFewestBytesPacked) return;
  const SharedQueue<State> whole = std::exchange(states_, {});
  const void* last_packed = nullptr;
  for (State state : whole.items()) {
    if (state.definition != whole.back().definition) {
      const State before = states_.empty() ? State() : states_.back();
      if (std::exchange(last_packed, state.identity()) == state.identity()) {
        state.definition = nullptr;
        state.packed = before.packed;
      } else {
        state.Pack(PackedDefinition::Compare(*state.definition, before.packed.get()), before.packed.get());
      }
    }
    PushState(std::move(state));
  }
}

void TableHistory::PushState(State state) {
  const bool is_same = !states_.empty() && states_.back().identity() == state.identity();
  if (is_same) {
    state.definition_bytes = states_.back().definition_bytes;
  } else if (!state.packed) {
    state.definition_bytes = BytesOf(*state.definition);
  }
  state.defined_so_far = (states_.empty() ? 0 : states_.back().defined_so_far) + (is_same ? 0 : state.definition_bytes);
  states_.Push(std::move(state));
}

uint64_t TableHistory::definition_bytes() const {
  if (states_.empty()) return 0;
  const State& first = states_[0];
  const uint64_t first_bytes = first.packed ? BytesOf(*first.Whole()) : first.definition_bytes;
  // The present definition counts only as saved, or the bound would leave no room for all tables that are allowed.
  return states_.back().defined_so_far - first.defined_so_far + first_bytes -
         UnpackedBytesOf(*states_.back().definition);
}

void TableHistory::AdvanceHorizon(Version aged, Slot slot) {
  if (aged <= horizon()) return;
  const Version next = aged >= dropped_ ? dropped_ : StateAt(aged)->from;
  if (next > horizon()) steps_.push_back({slot, next});
}

void TableHistory::Expire(Version through, Slot slot) {
  AdvanceHorizon(through, slot);
  compactions_.Pop(compactions_.CountLeading([&](const Compaction& old) { return old.version <= through; }));
}

void TableHistory::Collect(Slot seen_slot, std::set<Version> pinned, Version oldest_rewriter, Garbage& garbage) {
  for (; !steps_.empty() && steps_.front().slot <= seen_slot; steps_.pop_front()) floor_ = steps_.front().horizon;
  PinCompactionInputs(oldest_rewriter, pinned);
  const KeptVersions kept{floor_, std::move(pinned)};
  CollectStates(kept);

  auto generation = generations_.begin();
  for (Version from = 0; generation != generations_.end() && from <= floor_; from = generation++->to) {
    generation->index.Collect(kept, generation->to, garbage);
  }
  const auto unused = [&](const Generation& old) { return old.to <= floor_ && old.index.empty(); };
  generations_.erase(std::remove_if(generations_.begin(), generation, unused), generation);
}

// Whoever rewrites the files of a pinned version has to undo the compactions since.
void TableHistory::PinCompactionInputs(Version oldest_rewriter, std::set<Version>& pinned) {
  const Version oldest = std::min(floor_, oldest_rewriter);
  compactions_.Pop(compactions_.CountLeading([&](const Compaction& old) { return old.version <= oldest; }));
  for (size_t i = 0; i < compactions_.size() && compactions_[i].version <= floor_; ++i) {
    pinned.insert(compactions_[i].version - 1);
  }
}

void TableHistory::CollectStates(const KeptVersions& kept) {
  std::erase_if(pinned_, [&](const PinnedState& old) { return !kept.AnyIn(old.state.from, old.to); });
  const size_t below_floor = states_.CountLeading([&](const State& state) { return state.from < floor_; });
  LostColumns lost;
  for (size_t i = 0; i < below_floor; ++i) {
    const bool is_last = i + 1 == states_.size();  // The remains tell of that one.
    const Version to = is_last ? dropped_ : states_[i + 1].from;
    if (kept.AnyIn(states_[i].from, to)) pinned_.push_back({states_[i], to});
    if (!pinned_.empty() && !is_last && states_[i].identity() != states_[i + 1].identity())
      NoteLostColumns(*states_[i].Whole(), *states_[i + 1].Whole(), to - 1, lost);
  }
  states_.Pop(below_floor);
  if (pinned_.empty()) lost_columns_ = nullptr;
  if (!lost.empty()) RememberLostColumns(std::move(lost));
}

// Only a pinned version can lie before a collected one, so the columns of those bound what is remembered.
void TableHistory::RememberLostColumns(LostColumns lost) {
  if (lost_columns_) lost.insert_range(*lost_columns_);  // The later loss of a column stays.
  std::set<ColumnOrigin> readable;
  for (const void* last = nullptr; const PinnedState& old : pinned_) {
    if (std::exchange(last, old.state.identity()) == old.state.identity()) continue;
    const auto definition = old.state.Whole();
    readable.insert_range(ColumnsByOrigin(*definition) | std::views::keys);
  }
  std::erase_if(lost, [&](const auto& entry) { return !readable.contains(entry.first.second); });
  lost_columns_ = std::make_shared<const LostColumns>(std::move(lost));
}

const TableHistory::State* TableHistory::StateAt(Version version) const {
  if (version >= dropped_) return nullptr;
  const size_t count = states_.CountLeading([&](const State& state) { return state.from <= version; });
  if (count > 0) return &states_[count - 1];
  const auto old = std::ranges::upper_bound(pinned_, version, {}, &PinnedState::to);
  return old != pinned_.end() && old->state.from <= version ? &old->state : nullptr;
}

std::shared_ptr<const Table> TableHistory::At(Version version) const {
  const State* state = StateAt(version);
  if (!state) return nullptr;
  TableFiles files{.table = id_,
                   .at = state->from,
                   .row_count = state->row_count,
                   .file_count = state->file_count,
                   .rows_written = state->rows_written,
                   .rows_revised = state->rows_revised};
  // A version without files may have lost its generation.
  const auto generation = std::ranges::upper_bound(generations_, version, {}, &Generation::to);
  if (generation != generations_.end() && generation->from <= version) {
    files.generation = generation->from;
    files.index = generation->index;
  }
  return MakeTable(state->Whole(), std::move(files));
}

std::vector<Version> TableHistory::VersionsIn(Version after, Version through) const {
  std::vector<Version> versions;
  size_t next = states_.CountLeading([&](const State& state) { return state.from <= after; });
  for (; next < states_.size() && states_[next].from <= through; ++next) versions.push_back(states_[next].from);
  return versions;
}

std::vector<DatedDefinition> TableHistory::Definitions(Version first, Version last) const {
  std::vector<DatedDefinition> definitions;
  for (const PinnedState& old : pinned_) {
    if (old.to > first && old.state.from <= last)
      definitions.push_back({old.state.Whole(), std::min(old.to - 1, last)});
  }
  size_t next = std::max<size_t>(1, states_.CountLeading([&](const State& state) { return state.from <= first; })) - 1;
  while (first < dropped_ && next < states_.size() && states_[next].from <= last) {
    const State& state = states_[next];
    next = states_.CountLeading([&](const State& other) { return other.defined_so_far <= state.defined_so_far; });
    const Version to = next < states_.size() ? states_[next].from : dropped_;
    definitions.push_back({state.Whole(), std::min(to - 1, last)});
  }
  return definitions;
}

bool TableHistory::MayHaveChanged(Version base, const Predicate& rows, bool trusts_pins) const {
  if (dropped_ != kNever || states_.back().definition->columns_changed > base) return true;
  if (rows_changed_ <= base) return false;
  if ((base < floor_ && !(trusts_pins && StateAt(base))) || base < generations_.back().from) return true;
  // Below the floor, a compaction may be all that is left of a change. It is forgotten with its inputs, and then
  // counts.
  const Version through = base < floor_ ? states_.back().from : rows_changed_;
  const auto is_change = [&](Version version) { return version > base && version != kNever && !CompactionAt(version); };
  return std::ranges::any_of(generations_.back().index.Changed(base, through, rows),
                             [&](const IndexedFile& file) { return is_change(file.added) || is_change(file.removed); });
}

std::optional<Compaction> TableHistory::CompactionAt(Version version) const {
  const size_t earlier = compactions_.CountLeading([&](const Compaction& other) { return other.version < version; });
  if (earlier == compactions_.size() || compactions_[earlier].version != version) return std::nullopt;
  return compactions_[earlier];
}

std::vector<FileIndex> TableHistory::indexes() const {
  return generations_ | std::views::transform(&Generation::index) | std::ranges::to<std::vector>();
}

void TableHistory::ReplaceRetention(Duration retention) {
  if (states_.empty()) return;
  if (!options_at_drop_) options_at_drop_ = states_.back().definition->options;
  options_at_drop_->set_retention_us(retention.count());
  retention_of_heir_ = 0s;
}

bool TableHistory::IsLasting() const {
  if (states_.empty()) return remains_ && !IsTemporary(remains_->definition->name.schema);
  return !IsTemporary(states_.back().definition->name.schema);
}

Duration TableHistory::Retention(Duration by_default) const {
  if (states_.empty()) return 0s;
  const pb::TableOptions& options = options_at_drop_ ? *options_at_drop_ : states_.back().definition->options;
  // A new default only ever lengthens a dropped table's.
  const Duration longest_default = std::max(default_at_drop_.value_or(by_default), by_default);
  const Duration own = options.has_retention_us() ? Duration(options.retention_us()) : longest_default;
  // A view's is that of its tables, and only ever lengthens the default.
  return states_.back().definition->kind == pb::VIEW ? std::max(own, by_default) : std::max(own, retention_of_heir_);
}

const google::protobuf::RepeatedPtrField<pb::TableRef>& TableHistory::Sources() const {
  return (states_.empty() ? pb::TableOptions::default_instance() : states_.back().definition->options).sources();
}

void TableHistory::Save(pb::SavedTable& saved, BlobNumbers& blobs) const {
  saved.set_id(id_);
  saved.set_dropped(dropped_);
  saved.set_floor(floor_);
  saved.set_created(created_);
  saved.set_undropped(undropped_);
  saved.set_undropped_in(undropped_in_);
  saved.set_heir(heir_);
  saved.set_was_opened(was_opened_);
  saved.set_has_origins(true);
  if (remains_) SaveSources(remains_->sources, saved);
  if (remains_ && (states_.empty() || remains_->definition != states_.back().definition)) {
    SaveDefinition(*remains_->definition, *saved.mutable_last_definition());
    saved.mutable_last_definition()->set_epoch(remains_->definition->epoch);
    OriginsWriter().Write(*remains_->definition, *saved.mutable_last_definition());
  }
  if (lost_columns_) {
    for (const auto& [column, last] : *lost_columns_) {
      auto& out = *saved.add_lost_columns();
      out.set_schema(column.first);
      SaveOrigin(column.second, *out.mutable_origin());
      out.set_last(last);
    }
  }
  if (dropped_as_) {
    saved.mutable_dropped_as()->set_schema(dropped_as_->schema);
    saved.mutable_dropped_as()->set_name(dropped_as_->name);
  }
  if (options_at_drop_) *saved.mutable_options_at_drop() = *options_at_drop_;
  saved.set_retention_of_heir_us(retention_of_heir_.count());
  if (default_at_drop_) saved.set_default_at_drop_us(default_at_drop_->count());
  saved.set_rows_changed(rows_changed_);
  for (const Compaction& compaction : compactions_.items()) {
    auto& out = *saved.add_compactions();
    out.set_version(compaction.version);
    out.set_inputs(compaction.inputs);
    out.set_outputs(compaction.outputs);
  }
  for (const HorizonStep& step : steps_) {
    auto& out = *saved.add_steps();
    out.set_slot(step.slot);
    out.set_horizon(step.horizon);
  }
  const void* previous = nullptr;
  OriginsWriter origins;
  const PackedDefinition* last_packed = nullptr;
  const auto add = [&](const State& state) {
    auto* out = saved.add_states();
    out->set_from(state.from);
    out->set_row_count(state.row_count);
    out->set_file_count(state.file_count);
    if (state.rows_written != state.from) out->set_rows_written(state.rows_written);
    if (state.rows_revised != state.from) out->set_rows_revised(state.rows_revised);
    if (std::exchange(previous, state.identity()) == state.identity()) return out;
    PackedDefinition::Difference difference;
    if (state.packed) {
      difference = PackedDefinition::Compare(state.packed->Unpack(), std::exchange(last_packed, state.packed.get()));
      *out->mutable_sharing() = std::move(difference.sharing);
    }
    const TableDefinition& definition = state.packed ? difference.definition : *state.definition;
    SaveDefinition(definition, *out->mutable_definition());
    out->mutable_definition()->set_epoch(definition.epoch);  // Is inferred at times, so BytesOf leaves it out.
    origins.Write(definition, *out->mutable_definition());   // Likewise.
    return out;
  };
  for (const PinnedState& old : pinned_) add(old.state)->set_to(old.to);
  for (const State& state : states_.items()) add(state);
  for (const Generation& generation : generations_) {
    auto& out = *saved.add_generations();
    out.set_from(generation.from);
    out.set_to(generation.to);
    generation.index.Save(*out.mutable_index(), blobs);
  }
}

TableHistory TableHistory::Load(const pb::SavedTable& saved, const Blobs& blobs, OriginsGuesser& guessed) {
  TableHistory table(saved.id(), saved.created());
  table.floor_ = saved.floor();
  table.dropped_ = saved.dropped();
  table.undropped_ = saved.undropped();
  table.undropped_in_ = saved.undropped_in();
  table.heir_ = saved.heir();
  table.was_opened_ = saved.was_opened();
  if (saved.has_dropped_as()) table.dropped_as_ = {saved.dropped_as().schema(), saved.dropped_as().name()};
  LostColumns lost;
  for (const auto& in : saved.lost_columns()) lost[{in.schema(), LoadOrigin(in.origin())}] = in.last();
  if (!lost.empty()) table.lost_columns_ = std::make_shared<const LostColumns>(std::move(lost));
  if (saved.has_options_at_drop()) table.options_at_drop_ = saved.options_at_drop();
  table.retention_of_heir_ = Duration(saved.retention_of_heir_us());
  if (saved.has_default_at_drop_us()) table.default_at_drop_ = Duration(saved.default_at_drop_us());
  table.rows_changed_ = saved.rows_changed();
  for (const auto& in : saved.compactions()) table.compactions_.Push({in.version(), in.inputs(), in.outputs()});
  for (const auto& step : saved.steps()) table.steps_.push_back({step.slot(), step.horizon()});
  State state;
  std::shared_ptr<const PackedDefinition> last_packed;
  OriginsReader origins;
  for (const auto& in : saved.states()) {
    if (in.has_definition()) {
      TableDefinition definition = LoadDefinition(saved.id(), in.definition());
      if (saved.has_origins()) {
        definition.inherited = origins.Read(in.definition());
      } else {
        definition.inherited = guessed.Next(
            in.has_sharing() ? PackedDefinition({definition, in.sharing()}, last_packed.get()).Unpack() : definition);
      }
      if (in.has_sharing()) {
        state.Pack({std::move(definition), in.sharing()}, last_packed.get());
        last_packed = state.packed;
      } else {
        state = {.definition = std::make_shared<TableDefinition>(std::move(definition))};
      }
    }
    state.from = in.from();
    state.row_count = in.row_count();
    state.file_count = in.file_count();
    state.rows_written = in.has_rows_written() ? in.rows_written() : in.from();
    state.rows_revised = in.has_rows_revised() ? in.rows_revised() : in.from();
    in.has_to() ? table.pinned_.push_back({state, in.to()}) : table.PushState(state);
  }
  if (saved.has_last_definition()) {
    TableDefinition last = LoadDefinition(saved.id(), saved.last_definition());
    last.inherited = OriginsReader().Read(saved.last_definition());
    table.remains_ = std::make_shared<Remains>(std::make_shared<TableDefinition>(std::move(last)), LoadSources(saved));
  } else if (table.dropped_ != kNever && !table.states_.empty()) {
    table.remains_ = std::make_shared<Remains>(table.states_.back().definition, LoadSources(saved));
  }
  for (const auto& in : saved.generations()) {
    table.generations_.push_back({in.from(), in.to(), FileIndex::Load(in.index(), blobs)});
  }
  return table;
}

}  // namespace varve::catalog
