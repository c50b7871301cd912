#include "coordinator/upkeep/state_checker.h"

#include "base/crypto.h"
#include "base/fallback.h"
#include "base/metrics.h"
#include "catalog/state/state.h"
#include "coordinator/upkeep/summary_plan.h"
#include "coordinator/upkeep/table_plan.h"
#include "coordinator/write/bulk_load.h"
#include "sql/derived/derived_use.h"
#include "sql/summary/states.h"

namespace varve::coordinator {
namespace {

constexpr auto kSummary = catalog::pb::DerivedDefinition::SUMMARY;

metrics::Counter checks("summary_checks_total", "Pieces of summaries that were compared with their rows");
metrics::Counter differences("summary_differences_total", "Pieces of summaries that differed from their rows");

const auto& AnyOf(const auto& list) { return list[RandomId() % list.size()]; }

}  // namespace

bool IsRight(const sql::SummaryTarget& target, const catalog::DerivedSet& set, const catalog::DerivedPart& state,
             const sql::CheckedPiece& piece) {
  const std::string difference = sql::FindDifference(target, sql::SummaryOf(set), state, piece);
  if (!difference.empty()) {
    differences.Add();
    NoteUnexpectedFallback(fmt::format("summary {} is wrong, and will be built again: {}",
                                       sql::NameOfDerived(target.definition(), set.definition->stored), difference));
  }
  checks.Add();
  return difference.empty();
}

void StateChecker::CheckIfDue(const std::vector<catalog::TableId>& tables, const Cancellation& cancel) {
  if (!plan_.TakeTurn(Now()) || ReadyWorkers(services_, catalog::kDefaultWarehouse).empty()) return;
  const catalog::Catalog catalog = services_.meta.CopyCatalog();
  const catalog::PartId seen_before = last_seen_;
  std::vector<std::pair<catalog::TableId, catalog::DefinitionId>> changed;
  for (const catalog::TableId id : tables) {
    const auto table = NewestOf(catalog, id);
    if (!table) continue;
    for (const catalog::DerivedSet* set : catalog.state().derived->SetsFor(table->definition(), kSummary)) {
      const catalog::DerivedPart* state = sql::ServingState(*set, *table, NewestLookedUp(catalog));
      if (state == nullptr || state->stored.id() <= seen_before) continue;
      changed.emplace_back(id, set->id);
      last_seen_ = std::max(last_seen_, state->stored.id());
    }
  }
  if (changed.empty()) return;
  const auto [table, summary] = AnyOf(changed);
  Check(table, summary, cancel);
}

void StateChecker::Check(catalog::TableId table, catalog::DefinitionId summary, const Cancellation& cancel) {
  const auto registry = services_.meta.PinDerived();
  const Visit visit = Visit::Of(services_, store_, table, cancel);
  const std::vector<const catalog::DerivedSet*> sets = registry->SetsFor(visit.table->definition(), kSummary);
  const auto set = std::ranges::find(sets, summary, &catalog::DerivedSet::id);
  const catalog::DerivedPart* state =
      set == sets.end() ? nullptr : sql::ServingState(**set, *visit.table, LookedUpIn(*visit.snapshot));
  if (state == nullptr) return;
  const sql::CheckedPiece piece = AnyOf(sql::PiecesToCheck(*visit.table, sql::SummaryOf(**set), state->stored));
  const auto coordinators = std::ranges::count(services_.cluster.roster()->members, placement::pb::Member::COORDINATOR,
                                               &placement::pb::Member::role);
  const double threads = static_cast<double>(visit.Threads()) / std::max(1.0, static_cast<double>(coordinators));
  if (!plan_.Affords(piece.rows, threads, Now())) return;
  bool is_right = true;
  const Duration work = visit.WithTools(Pace::kBehindQueries, [&](const BuildTools& tools) {
    sql::SharedAnswers answers;
    sql::ClassMaps unused(0);
    is_right = IsRight({services_.engine, tools.Context(), *tools.table, answers, unused}, **set, *state, piece);
  });
  plan_.Charge(work, threads, Now());
  if (!is_right) Condemn(**set, *state, cancel);
}

void StateChecker::Condemn(const catalog::DerivedSet& set, const catalog::DerivedPart& state,
                           const Cancellation& cancel) {
  {
    const std::lock_guard lock(mutex_);
    condemned_.insert(sql::FactsOf(state).build_id());
  }
  catalog::pb::DerivedChange drops;
  for (const auto& [id, part] : set.parts) {
    if (IsCondemned(*part)) drops.add_drop_parts(id);
  }
  CommitDerived(services_.meta, std::move(drops), cancel);
}

bool StateChecker::IsCondemned(const catalog::DerivedPart& part) const {
  const std::lock_guard lock(mutex_);
  return !condemned_.empty() && sql::IsReadable(part) && condemned_.contains(sql::FactsOf(part).build_id());
}

}  // namespace varve::coordinator
