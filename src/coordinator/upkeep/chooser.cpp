#include "coordinator/upkeep/chooser.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <cmath>

#include "coordinator/compaction/compaction.h"
#include "coordinator/transaction/transaction.h"
#include "coordinator/upkeep/selection.h"
#include "coordinator/write/order_choice.h"

namespace varve::coordinator {
namespace {

constexpr double kMostUnseen = 0.1;
constexpr double kGainAtRest = 0.02;

}  // namespace

Definitions Chooser::RequiredFor(const catalog::TableDefinition& table) const {
  Definitions required = DeclaredFor(table);
  required.append_range(view_needs_.For(table.id));
  std::erase_if(required, [&](const auto& definition) { return !catalog::Fits(definition, table); });
  return required;
}

catalog::pb::DerivedChange Chooser::Claim(const catalog::TableDefinition& table, const catalog::DerivedFiles& registry,
                                          const Definitions& chosen, const Cancellation& cancel) {
  const auto may_be_of_view = [](const catalog::pb::DerivedChange::Claim& claim) {
    return !claim.is_chosen() && claim.definition().kind() == catalog::pb::DerivedDefinition::SUMMARY;
  };
  catalog::pb::DerivedChange change = ChangeOfClaims(registry, table.id, RequiredFor(table), chosen);
  if (std::ranges::any_of(change.release(), may_be_of_view)) {
    // Another coordinator's OPTIMIZE may have claimed it for a view that this one has not planned yet.
    view_needs_.FollowReadersOf(table.name, cancel);
    const bool are_known = view_needs_.AreKnown();
    change = ChangeOfClaims(registry, table.id, RequiredFor(table), chosen);
    auto& released = *change.mutable_release();
    if (!are_known) released.erase(std::ranges::remove_if(released, may_be_of_view).begin(), released.end());
  }
  CommitDerived(services_.meta, change, cancel);
  return change;
}

bool Chooser::Choose(Visit visit, const pb::PooledSamples& pooled) {
  const std::vector<Sample> samples = SamplesIn(pooled);
  // The table's own order comes first, since it takes no storage and no copy need repeat it.
  Transaction ordering(services_.meta, visit.snapshot);
  const catalog::TableId id = visit.table->definition().id;
  const auto order = ChooseOrder(*visit.table, TypicalScans(samples));
  if (order) {
    ordering.Stage({*order});
    visit.table = ordering.Find(visit.table->definition().name);
    // The sort begins long before the weighing has told its gain, and keeps the pace that it begins with.
    ConsiderHurry(visit, 1);
    ordering.Commit(kUpkeepName, {}, visit.cancel);
  }
  bool is_at_rest = false;
  visit.WithTools(Pace::kHurried, [&](const BuildTools& tools) {
    const auto registry = services_.meta.PinDerived();
    const Instant began = Now();
    Choice choice =
        SelectDerived(tools, *registry, RequiredFor(tools.table->definition()), planner_.TransitionOf(id).retiring,
                      samples, ShareSorted(*tools.table), soundings_.Of(id));
    spdlog::info("weighed {} samples of {} in {}: what is not built yet would spare {:.0f}%", samples.size(),
                 catalog::DisplayName(tools.table->definition().name),
                 std::chrono::duration_cast<std::chrono::milliseconds>(Now() - began), 100 * choice.gain);
    ConsiderHurry(visit, choice.gain);
    is_at_rest = std::abs(choice.gain) < kGainAtRest;
    // What the first few samples of varied traffic ask for would be replaced before it is built.
    if (choice.unseen < kMostUnseen || !IsYoung(pooled)) Adopt(tools, *registry, std::move(choice));
  });
  return is_at_rest;
}

void Chooser::ConsiderHurry(const Visit& visit, double gain) {
  const catalog::TableDefinition& table = visit.table->definition();
  const auto roster = services_.cluster.roster();
  const auto coordinators =
      std::ranges::count(roster->members, placement::pb::Member::COORDINATOR, &placement::pb::Member::role);
  const double busy_share =
      traffic_.ThreadsWantedBy(table.id) * static_cast<double>(coordinators) / static_cast<double>(visit.Threads());
  const uint64_t unsorted_rows = IsBeingSorted(*visit.table) ? SortingLeft(*visit.table) : 0;
  if (planner_.ConsiderHurry(table.id, gain, busy_share, unsorted_rows, Now()))
    spdlog::info("the upkeep of {} hurries", catalog::DisplayName(table.name));
}

void Chooser::Adopt(const BuildTools& tools, const catalog::DerivedFiles& registry, Choice choice) {
  const catalog::TableDefinition& table = tools.table->definition();
  const Definitions before = ChosenFor(table, registry);
  UpkeepPlanner::Verdict verdict{.gain = choice.gain,
                                 .gains = std::move(choice.gains),
                                 .wanted = {std::from_range, choice.definitions | std::views::transform(catalog::IdOf)},
                                 .chosen_before = {std::from_range, before | std::views::transform(catalog::IdOf)},
                                 .covered = SharesCovered(*tools.table, registry)};
  for (const auto retiring = UpkeepPlanner::Retiring(verdict); const auto& old : before) {
    if (retiring.contains(catalog::IdOf(old))) choice.definitions.push_back(old);
  }
  const auto change = Claim(table, registry, choice.definitions, *tools.cancel);
  if (change.ByteSizeLong() != 0) {
    spdlog::info("chose {} and dropped {} derived files of {}", change.claim_size(), change.release_size(),
                 catalog::DisplayName(table.name));
  }
  planner_.Adopt(table.id, std::move(verdict), Now());
  const std::lock_guard lock(mutex_);
  std::erase_if(balances_, [&](const auto& entry) { return registry.ClaimsOf(entry.first).empty(); });
  balances_[table.id] = std::move(choice.balances);
}

std::optional<Balance> Chooser::BalanceOf(catalog::TableId table, catalog::DefinitionId definition) const {
  const std::lock_guard lock(mutex_);
  const auto all = balances_.find(table);
  return all != balances_.end() && all->second.contains(definition) ? std::optional(all->second.at(definition))
                                                                    : std::nullopt;
}

void Chooser::MakeRoom(const catalog::Table& table, const catalog::DerivedFiles& registry, const Transition& transition,
                       const Cancellation& cancel) {
  Definitions chosen = ChosenFor(table.definition(), registry);
  const auto evicted = UpkeepPlanner::ToEvict(transition, SizesOfDerived(table, registry), kBudget);
  if (std::erase_if(chosen, [&](const auto& each) { return evicted.contains(catalog::IdOf(each)); }) > 0)
    Claim(table.definition(), registry, chosen, cancel);
}

void Chooser::EndTransition(catalog::TableId table, const Transition& transition, const Cancellation& cancel) {
  const auto snapshot = services_.meta.Pin(kUpkeepName, meta::PinScope::kTablesRead, cancel);
  const auto live = snapshot->ListTables(snapshot->version());
  if (std::ranges::contains(live, table, &catalog::TableDefinition::id)) {
    const auto found = snapshot->FindTableById(table, snapshot->version());
    const auto registry = services_.meta.PinDerived();
    Definitions staying = ChosenFor(found->definition(), *registry);
    std::erase_if(staying, [&](const auto& each) { return transition.retiring.contains(catalog::IdOf(each)); });
    auto covered = SharesCovered(*found, *registry);
    const auto shares = staying | std::views::transform([&](const auto& each) { return covered[catalog::IdOf(each)]; });
    if (!UpkeepPlanner::CanEnd(transition, {std::from_range, shares}, Now()))
      return MakeRoom(*found, *registry, transition, cancel);
    Claim(found->definition(), *registry, staying, cancel);
  }
  planner_.EndTransition(table);
}

}  // namespace varve::coordinator
