#include "catalog/table_history.h"

#include <algorithm>

namespace varve::catalog {

class TableHistory::Handle final : public Table {
 public:
  Handle(State state, FileIndex index) : state_(std::move(state)), index_(std::move(index)) {}

  const TableDefinition& definition() const override { return *state_.definition; }
  std::optional<Version> last_change() const override { return state_.from; }
  uint64_t row_count() const override { return state_.row_count; }
  uint64_t file_count() const override { return state_.file_count; }
  std::vector<LiveFile> Prune(const Predicate& predicate) const override {
    return index_.Prune(predicate, state_.from);
  }

  pb::ColumnStats Summarize(ColumnId column) const override {
    pb::ColumnStats stats = index_.Enclose(column).ToStats(column);
    stats.set_distinct_count(std::min(index_.EstimateDistinct(column), state_.row_count));
    return stats;
  }

 private:
  State state_;
  FileIndex index_;
};

void TableHistory::Apply(const TableChange& change, Version version) {
  if (change.base && (change.dropped || change.truncated)) generations_.back().to = version;
  if (change.dropped) {
    dropped_ = version;
    return;
  }
  if (!change.base || change.truncated) generations_.emplace_back();
  generations_.back().index.Append(change.files, version);

  State state{version, nullptr, change.row_count(), change.file_count()};
  if (change.redefined) {
    TableDefinition definition = change.definition;
    definition.id = id_;
    state.definition = std::make_shared<TableDefinition>(std::move(definition));
  } else {
    state.definition = states_.back().definition;
  }
  states_.Push(std::move(state));
}

void TableHistory::AdvanceHorizon(Version aged, Slot slot) {
  if (aged <= horizon()) return;
  const Version next = aged >= dropped_ ? dropped_ : StateAt(aged)->from;
  if (next > horizon()) steps_.push_back({slot, next});
}

std::vector<FileId> TableHistory::Collect(Slot seen_slot, std::set<Version> pinned, size_t limit) {
  for (; !steps_.empty() && steps_.front().slot <= seen_slot; steps_.pop_front()) floor_ = steps_.front().horizon;
  const KeptVersions kept{floor_, std::move(pinned)};
  CollectStates(kept);

  std::vector<FileId> dead;
  auto generation = generations_.begin();
  for (Version from = 0; generation != generations_.end() && from <= floor_; from = generation++->to) {
    std::ranges::copy(generation->index.Collect(kept, generation->to, limit - dead.size()), std::back_inserter(dead));
  }
  const auto unused = [&](const Generation& old) { return old.to <= floor_ && old.index.empty(); };
  generations_.erase(std::remove_if(generations_.begin(), generation, unused), generation);
  return dead;
}

void TableHistory::CollectStates(const KeptVersions& kept) {
  std::erase_if(pinned_, [&](const PinnedState& old) { return !kept.AnyIn(old.state.from, old.to); });
  const size_t below_floor = states_.CountLeading([&](const State& state) { return state.from < floor_; });
  for (size_t i = 0; i < below_floor; ++i) {
    const Version to = i + 1 < states_.size() ? states_[i + 1].from : dropped_;
    if (kept.AnyIn(states_[i].from, to)) pinned_.push_back({states_[i], to});
  }
  states_.Pop(below_floor);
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
  if (state->file_count == 0) return std::make_shared<Handle>(*state, FileIndex());  // Its generation may be gone.
  return std::make_shared<Handle>(*state, std::ranges::upper_bound(generations_, version, {}, &Generation::to)->index);
}

Duration TableHistory::Retention(Duration by_default) const {
  if (states_.empty()) return 0s;
  const pb::TableOptions& options = states_.back().definition->options;
  return options.has_retention_us() ? Duration(options.retention_us()) : by_default;
}

void TableHistory::Describe(pb::SavedTable& saved) const {
  saved.set_id(id_);
  saved.set_dropped(dropped_);
  saved.set_floor(floor_);
  for (const HorizonStep& step : steps_) {
    auto& out = *saved.add_steps();
    out.set_slot(step.slot);
    out.set_horizon(step.horizon);
  }
  const TableDefinition* previous = nullptr;
  const auto add = [&](const State& state) {
    auto* out = saved.add_states();
    out->set_from(state.from);
    out->set_row_count(state.row_count);
    out->set_file_count(state.file_count);
    if (std::exchange(previous, state.definition.get()) == state.definition.get()) return out;
    auto& definition = *out->mutable_definition();
    definition.set_schema(state.definition->name.schema);
    definition.set_name(state.definition->name.name);
    definition.mutable_columns()->Add(state.definition->columns.begin(), state.definition->columns.end());
    *definition.mutable_options() = state.definition->options;
    return out;
  };
  for (const PinnedState& old : pinned_) add(old.state)->set_to(old.to);
  for (const State& state : states_.items()) add(state);
  for (const Generation& generation : generations_) {
    auto& out = *saved.add_generations();
    out.set_to(generation.to);
    generation.index.Describe(*out.mutable_index());
  }
}

void TableHistory::SaveSegments(RecordWriter& writer) const {
  for (const Generation& generation : generations_) generation.index.SaveSegments(writer);
}

TableHistory TableHistory::Load(const pb::SavedTable& saved, RecordReader& segments) {
  TableHistory table(saved.id(), saved.floor());
  table.dropped_ = saved.dropped();
  for (const auto& step : saved.steps()) table.steps_.push_back({step.slot(), step.horizon()});
  std::shared_ptr<const TableDefinition> definition;
  for (const auto& in : saved.states()) {
    if (const auto& changed = in.definition(); in.has_definition()) {
      definition = std::make_shared<TableDefinition>(saved.id(), TableName{changed.schema(), changed.name()},
                                                     std::vector(changed.columns().begin(), changed.columns().end()),
                                                     changed.options());
    }
    State state{in.from(), definition, in.row_count(), in.file_count()};
    in.has_to() ? table.pinned_.push_back({std::move(state), in.to()}) : table.states_.Push(std::move(state));
  }
  for (const auto& in : saved.generations()) {
    table.generations_.push_back({in.to(), FileIndex::Load(in.index(), segments)});
  }
  return table;
}

}  // namespace varve::catalog
