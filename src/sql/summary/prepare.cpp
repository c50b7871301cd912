#include "sql/summary/prepare.h"

#include <duckdb/optimizer/cte_inlining.hpp>
#include <duckdb/optimizer/optimizer.hpp>

#include <algorithm>

#include "base/hash.h"
#include "sql/derived/derived_use.h"
#include "sql/logical/statement_state.h"
#include "sql/split/look_ups.h"
#include "sql/summary/cell_aggregate.h"

namespace varve::sql {
namespace {

using Distincts = CellAggregate::Distincts;
using Sets = std::vector<const catalog::DerivedSet*>;

Sets SummariesOf(duckdb::ClientContext& connection, const catalog::Table& table) {
  const auto& derived = StatementState::Find(connection)->context.derived;
  return derived ? derived->SetsFor(table.definition(), catalog::pb::DerivedDefinition::SUMMARY) : Sets();
}

bool MergesRows(duckdb::LogicalOperator& op) {
  if (const auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&op)) {
    // IN and EXISTS ignore their subquery's repeats.
    return join->join_type == duckdb::JoinType::MARK &&
           RowsOfLargestTable(*op.children[1]) > RowsOfLargestTable(*op.children[0]);
  }
  if (op.type != duckdb::LogicalOperatorType::LOGICAL_DISTINCT)
    return op.type == duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY;
  return op.Cast<duckdb::LogicalDistinct>().distinct_type == duckdb::DistinctType::DISTINCT;
}

// The facts are the largest table, unless only a smaller one has the columns that are summed. A union
// also gives way to one with other measures, since a summary serves only one of its branches.
std::optional<Star> StarOf(duckdb::Binder& binder, duckdb::LogicalOperator& top) {
  const auto needs_of = [&](const Star& star) { return CellAggregate(binder, top, star, Distincts::kAsKeys).needs(); };
  const auto next = [&](const Star& star) {
    return Star::Of(*top.children.back(), AsTableScan(star.facts())->table->row_count());
  };
  std::optional<Star> largest = Star::Of(*top.children.back());
  if (!largest || largest->sides().empty() || (!largest->has_other_rows() && needs_of(*largest))) return largest;
  const auto decides = [&](const Measure& measure) {
    return measure.kind() == Measure::SUM || (largest->has_other_rows() && !measure.argument().empty());
  };
  for (std::optional<Star> star = next(*largest); star; star = next(*star)) {
    const auto needs = needs_of(*star);
    if (needs && !star->has_other_rows() && std::ranges::any_of(needs->summary().measures(), decides)) return star;
  }
  return largest;
}

// Calls `visit(top, star)`, for inner aggregates first.
void ForEachStar(duckdb::Binder& binder, OperatorPtr& plan, const auto& visit) {
  duckdb::Optimizer optimizer(binder, binder.context);
  plan = duckdb::CTEInlining(optimizer).Optimize(std::move(plan));
  const auto descend = [&](this const auto& self, OperatorPtr& op) -> void {
    for (OperatorPtr& child : op->children) self(child);
    if (const auto star = MergesRows(*op) ? StarOf(binder, *op) : std::nullopt) visit(op, *star);
  };
  descend(plan);
}

// Statistics leave at most a few files to read for those.
bool HasShortcut(const pb::Summary& needed) {
  return needed.keys().empty() && std::ranges::all_of(needed.measures(), [](const Measure& measure) {
           return measure.argument().empty() || measure.kind() == Measure::MIN || measure.kind() == Measure::MAX;
         });
}

uint64_t NameSummaries(duckdb::ClientContext& connection) {
  uint64_t name = 0;
  for (const auto& table : connection.registered_state->GetOrCreate<BoundTables>(BoundTables::kKey)->tables) {
    for (const catalog::DerivedSet* set : table ? SummariesOf(connection, *table) : Sets())
      name = MixBits(name ^ set->id);
  }
  return name;
}

}  // namespace

bool SeenSummaries::Confirm(duckdb::ClientContext& connection) const {
  if (NameSummaries(connection) != name) return false;
  for (const auto of_scan :
       unfit | std::views::chunk_by([](const Unfit& a, const Unfit& b) { return a.slot == b.slot; })) {
    const auto& table =
        connection.registered_state->Get<BoundTables>(BoundTables::kKey)->tables.at(of_scan.front().slot);
    for (const catalog::DerivedSet* set : table ? SummariesOf(connection, *table) : Sets()) {
      const auto one = std::ranges::find(of_scan, set->id, &Unfit::summary);
      if (one != of_scan.end())
        StatementState::Find(connection)->context.derived->NoteUnused(table->definition(), *set, one->reason);
    }
  }
  return true;
}

SeenSummaries PrepareForSummaries(duckdb::Binder& binder, OperatorPtr& plan) {
  SeenSummaries seen{.name = NameSummaries(binder.context)};
  if (seen.name == 0 || StatementState::Find(binder.context)->context.change) return seen;
  ForEachStar(binder, plan, [&](OperatorPtr& top, const Star& star) {
    const catalog::Table& table = *AsTableScan(star.facts())->table;
    const Sets sets = SummariesOf(binder.context, table);
    if (sets.empty()) return;
    CellAggregate by_counts(binder, *top, star, Distincts::kAsCounts);
    CellAggregate by_keys(binder, *top, star, Distincts::kAsKeys);
    const auto count_covering = [&](const CellAggregate& way) {
      return std::ranges::count_if(
          sets, [&](const auto* set) { return way.needs() && Covers(SummaryOf(*set), way.needs()->summary()); });
    };
    CellAggregate& chosen =
        count_covering(by_keys) >= std::max<ptrdiff_t>(count_covering(by_counts), 1) ? by_keys : by_counts;
    const std::optional<pb::SummaryNeeds>& needs = chosen.needs();
    if (needs && star.sides().empty() && HasShortcut(needs->summary())) return;
    if (count_covering(chosen) > 0) return std::move(chosen).Apply(top, plan);
    for (const catalog::DerivedSet* set : sets) {
      seen.unfit.emplace_back(
          AsTableScan(star.facts())->slot, set->id,
          needs ? DescribeLack(SummaryOf(*set), needs->summary(), table.definition()) : "the query needs single rows");
    }
  });
  seen.Confirm(binder.context);
  return seen;
}

std::vector<WantedSummary> SummariesFor(duckdb::Binder& binder, OperatorPtr& plan) {
  std::vector<WantedSummary> wanted;
  ForEachStar(binder, plan, [&](OperatorPtr& top, const Star& star) {
    const CellAggregate aggregate(binder, *top, star, Distincts::kAsCounts);
    const auto& table = AsTableScan(star.facts())->table;
    if (const auto& needs = aggregate.needs())
      wanted.push_back({table, DefineSummary(needs->summary(), table->definition())});
  });
  return wanted;
}

}  // namespace varve::sql
