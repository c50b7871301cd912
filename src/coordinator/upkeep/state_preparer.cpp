#include "coordinator/upkeep/state_preparer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/fallback.h"
#include "base/in_parallel.h"
#include "base/metrics.h"
#include "catalog/access/all_rights.h"
#include "catalog/files/table_files.h"
#include "catalog/names.h"
#include "catalog/state/state.h"
#include "coordinator/upkeep/table_plan.h"
#include "coordinator/write/bulk_load.h"
#include "sql/summary/states.h"

namespace varve::coordinator {
namespace {

using catalog::DerivedSet;
using catalog::pb::Operation;

constexpr Duration kLongestWait = 15s;
// Writers that come faster than steps end would all wait for the whole limit. One step in the background serves them
// all.
constexpr size_t kMostWaiting = 2;
constexpr size_t kMostStepsAtOnce = 24;
// The states travel in the write's own entry of the log.
constexpr size_t kMostBytes = 8 << 20;

// Cancels once its parent does, or at an instant.
class Deadline {
 public:
  Deadline(const Cancellation& parent, Instant end)
      : timer_([this, end](const std::stop_token& stop) {
          std::mutex unshared;
          std::unique_lock lock(unshared);
          std::condition_variable_any().wait_for(lock, stop, end - Now(), [] { return false; });
          cancel_.Cancel(Error(sqlstate::kCanceled, "the write cannot wait for its summaries any longer"));
        }),
        on_parent_(parent.token(), [this] { timer_.request_stop(); }) {}

  const Cancellation& cancel() const { return cancel_; }

 private:
  Cancellation cancel_;
  std::jthread timer_;
  std::stop_callback<std::function<void()>> on_parent_;
};

// A write on top of some version, with all rights.
struct Staged {
  std::shared_ptr<catalog::Snapshot> base;
  std::shared_ptr<catalog::Snapshot> staged;
  bool is_newest = true;
};

// The writer's own version may lack the change of the writer before her, so the newest comes first. But a compaction
// may have replaced her files there, which her commit will undo.
Staged Stage(meta::Client& meta, const Transaction& work, const Cancellation& cancel) {
  catalog::pb::Write write;
  write.set_base_version(work.version());
  *write.mutable_operations() = work.operations();
  const auto newest = meta.Pin(kUpkeepName, meta::PinScope::kAllTables, cancel);
  try {
    return {newest, catalog::WithUncommitted(newest, write)};
  } catch (const Error& error) {
    const auto is_revised = [&](catalog::TableId id) {
      const auto table = newest->FindTableById(id, newest->version());
      return !table || table->files().rows_revised > work.version();
    };
    // A write that has lost a race against another change steps at its next try.
    if (error.code() != sqlstate::kWriteConflict || std::ranges::any_of(work.TablesChanged(), is_revised)) throw;
  }
  const auto own = catalog::WithAllRights(work.base());
  return {own, catalog::WithUncommitted(own, write), false};
}

void NoteMiss(const Error& error) {
  if (error.code() != sqlstate::kCanceled) NoteFallback("preparing a summary", error, Expected::kFaultsAndRefusals);
  spdlog::info("a write commits without a state of a summary: {}", error.code());
}

}  // namespace

std::shared_ptr<void> StatePreparer::Prepare(Transaction& work, std::optional<Instant> deadline,
                                             const Cancellation& cancel) {
  std::shared_ptr<void> turn;
  try {
    const Outdated outdated = work.LacksStates() ? OutdatedBy(work) : Outdated();
    if (outdated.empty() || services_.meta.IsStoreFull() || ReadyWorkers(services_, catalog::kDefaultWarehouse).empty())
      return nullptr;
    const Instant began = Now();
    const Duration left = kLongestWait - work.wait_for_states();
    const absl::Cleanup count_wait = [&] { work.wait_for_states() += Now() - began; };
    const Deadline limit(cancel, began + (deadline ? std::min(left, (*deadline - began) / 2) : left));
    turn = AwaitTurn(outdated, limit.cancel());
    if (turn) {
      Step(work, outdated, limit.cancel());
    } else {
      work.Bring({}, 0);
    }
  } catch (...) {
    NoteMiss(CurrentError());
  }
  return turn;
}

StatePreparer::Outdated StatePreparer::OutdatedBy(const Transaction& work) const {
  const std::set<catalog::DefinitionId> wanted = planner_.Wanted(Now());
  if (wanted.empty()) return {};
  std::set<catalog::TableId> revised;
  std::set<catalog::NameKey> written;
  for (const Operation& operation : work.operations()) {
    const bool revises = operation.has_rewrite() || operation.has_truncate() || operation.has_restore();
    if (revises) revised.insert(operation.table().id());
    if (operation.has_rename())
      written.insert(catalog::KeyOf({operation.rename().schema(), operation.rename().name()}));
    if (revises || operation.has_append() || operation.has_set_columns())
      written.insert(catalog::KeyOf({operation.table().schema(), operation.table().name()}));
  }
  const auto is_written = [&](const catalog::pb::StateName::LookedUp& name) {
    return written.contains(catalog::KeyOf({name.schema(), name.name()}));
  };
  const catalog::Catalog catalog = services_.meta.CopyCatalog();
  const catalog::DerivedFiles& registry = *catalog.state().derived;
  Outdated outdated;
  for (const catalog::DefinitionId id : wanted) {
    const auto set = registry.sets().find(id);
    if (set == registry.sets().end()) continue;
    for (const auto& part : set->second->parts | std::views::values) {
      const catalog::pb::StateName& name = part->stored.state();
      if (revised.contains(name.table_id()) || std::ranges::any_of(name.looked_up(), is_written))
        outdated[name.table_id()].insert(id);
    }
  }
  std::erase_if(outdated, [&](const auto& entry) { return !NewestOf(catalog, entry.first); });
  return outdated;
}

std::shared_ptr<void> StatePreparer::AwaitTurn(const Outdated& outdated, const Cancellation& cancel) {
  const std::vector<catalog::TableId> tables(std::from_range, outdated | std::views::keys);
  const auto is_free = [&] {
    return std::ranges::none_of(tables, [&](catalog::TableId table) { return preparing_.contains(table); });
  };
  std::unique_lock lock(mutex_);
  if (!is_free() && waiting_ >= kMostWaiting) return nullptr;
  ++waiting_;
  const bool has_come = turn_ended_.wait(lock, cancel.token(), is_free);
  --waiting_;
  if (!has_come) return nullptr;
  preparing_.insert_range(tables);
  lock.unlock();
  return {this, [tables](StatePreparer* self) {
            const std::lock_guard again(self->mutex_);
            for (const catalog::TableId table : tables) self->preparing_.erase(table);
            self->turn_ended_.notify_all();
          }};
}

void StatePreparer::Step(Transaction& work, const Outdated& outdated, const Cancellation& cancel) {
  static metrics::Counter prepared("summary_prepared_states_total",
                                   "States of summaries that writes brought with them");
  const auto registry = services_.meta.PinDerived();
  const auto [base, staged, is_newest] = Stage(services_.meta, work, cancel);
  work.Bring({}, 0);

  std::mutex mutex;
  std::vector<catalog::pb::DerivedPart> states;
  size_t bytes = 0;
  for (const auto& [id, summaries] : outdated) {
    const auto committed = base->FindTableById(id, base->version());
    const auto table = committed ? staged->FindTable(committed->definition().name, staged->now()) : nullptr;
    if (!table || table->definition().id != id) continue;
    std::vector<StateMaker::Start> starts;
    for (const DerivedSet* set : registry->SetsFor(table->definition(), catalog::pb::DerivedDefinition::SUMMARY)) {
      // The registry may have states of later versions than the writer's own, from which no step leads back.
      const auto find = is_newest ? StateToStepFrom : sql::ServingState;
      const auto* state = summaries.contains(set->id) ? find(*set, *committed, LookedUpIn(*base)) : nullptr;
      if (state == nullptr || planner_.IsDeadEnd(set->id, id, state->stored.id())) continue;
      // SummaryKeeper is at work on one that lags, and a second long step would only take its cores.
      const bool lags = state->stored.state().table_id() == id &&
                        !catalog::Serves(state->stored.state(), *committed, LookedUpIn(*base));
      if (!lags || !planner_.WasTooSlow(set->id, id, state->stored.id())) starts.emplace_back(*set, *state, lags);
    }
    const Visit visit{.services = services_,
                      .store = store_,
                      .snapshot = staged,
                      .table = table,
                      .cancel = cancel,
                      .upload = &work.upload()};
    StateMaker maker(visit, Pace::kHurried, class_maps_, starts);
    InParallel(starts.size(), kMostStepsAtOnce, [&](size_t index, size_t) {
      try {
        StateMaker::Made made = maker.Step(starts[index], Folding::kTiny);
        const std::lock_guard lock(mutex);
        bytes += made ? made->ByteSizeLong() : 0;
        if (made && bytes <= kMostBytes) states.push_back(*std::move(made));
      } catch (...) {
        if (cancel.canceled()) planner_.NoteTooSlow(starts[index].set.id, id, starts[index].state.stored.id());
        NoteMiss(cancel.canceled() ? Error(sqlstate::kCanceled, "it took too long") : CurrentError());
      }
    });
  }
  prepared.Add(states.size());
  work.Bring(std::move(states), base->version());
}

}  // namespace varve::coordinator
