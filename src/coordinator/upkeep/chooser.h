#pragma once

#include <mutex>

#include "coordinator/upkeep/choice.h"
#include "coordinator/upkeep/summary_rules.h"
#include "coordinator/upkeep/traffic.h"
#include "coordinator/upkeep/upkeep_planner.h"
#include "coordinator/upkeep/view_needs.h"
#include "coordinator/upkeep/visit.h"

namespace varve::coordinator {

// Decides which derived files each table should have, and commits that as the table's claims: those that declarations
// and materialized views require, and those that its traffic repays. It builds nothing. Thread-safe, except that only
// one thread may call Choose, EndTransition and ForgetIdleSoundings.
class Chooser {
 public:
  Chooser(const Services& services, Traffic& traffic, UpkeepPlanner& planner)
      : services_(services), traffic_(traffic), planner_(planner) {}

  ViewNeeds& view_needs() { return view_needs_; }
  // Returns the definitions that the table's declarations and materialized views need.
  Definitions RequiredFor(const catalog::TableDefinition& table) const;
  // Leaves the table with the claims that it requires, and the chosen ones. Returns what that changed.
  catalog::pb::DerivedChange Claim(const catalog::TableDefinition& table, const catalog::DerivedFiles& registry,
                                   const Definitions& chosen, const Cancellation& cancel);

  // Chooses the table's order and its derived files from these samples of its queries.
  // Returns whether it has them all already.
  bool Choose(Visit visit, const pb::PooledSamples& pooled);
  // Releases the retiring definitions if their successors are built, have taken too long, or need their room.
  void EndTransition(catalog::TableId table, const Transition& transition, const Cancellation& cancel);

  void ForgetIdleSoundings() { soundings_.ForgetIdle(); }
  // By the table's last choice, if this coordinator has made that.
  std::optional<Balance> BalanceOf(catalog::TableId table, catalog::DefinitionId definition) const;

 private:
  void ConsiderHurry(const Visit& visit, double gain);
  void MakeRoom(const catalog::Table& table, const catalog::DerivedFiles& registry, const Transition& transition,
                const Cancellation& cancel);
  void Adopt(const BuildTools& tools, const catalog::DerivedFiles& registry, Choice choice);

  const Services& services_;
  Traffic& traffic_;
  UpkeepPlanner& planner_;
  ViewNeeds view_needs_{services_};
  Soundings soundings_;
  mutable std::mutex mutex_;  // It guards `balances_`.
  std::map<catalog::TableId, Balances> balances_;
};

}  // namespace varve::coordinator
