#include "sql/summary/prepare.h"

#include <duckdb/optimizer/cte_inlining.hpp>
#include <duckdb/optimizer/optimizer.hpp>

#include <algorithm>
#include <atomic>

#include "base/hash.h"
#include "base/memory/budget.h"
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

const catalog::Table* TableIn(duckdb::ClientContext& connection, uint32_t slot) {
  return connection.registered_state->Get<BoundTables>(BoundTables::kKey)->tables.at(slot).get();
}

// How one aggregate is put.
struct Way {
  bool operator==(const Way&) const = default;

  Distincts distincts = Distincts::kAsKeys;
  CellAggregate::ColumnsWithSets with_sets;
};

struct Decision {
  // Empty if none of them covers it.
  std::optional<Way> WayFor(const Sets& sets) const {
    const auto covering = [&](const std::optional<pb::SummaryNeeds>& needs) {
      const auto covers = [&](const auto* set) { return needs && Covers(SummaryOf(*set), needs->summary()); };
      return Sets(std::from_range, sets | std::views::filter(covers));
    };
    const Sets with_counts = covering(by_counts);
    const Sets with_keys = covering(by_keys);
    if (with_keys.size() < with_counts.size()) return Way{Distincts::kAsCounts, ColumnsWithSets(with_counts)};
    return with_keys.empty() ? std::nullopt : std::optional(Way());
  }

  CellAggregate::ColumnsWithSets ColumnsWithSets(const Sets& covering) const {
    CellAggregate::ColumnsWithSets columns;
    for (const Measure& measure : by_counts->summary().measures()) {
      const auto any = [&](const auto& has) {
        return std::ranges::any_of(covering, [&](const auto* set) { return has(SummaryOf(*set), measure); });
      };
      // The needs omit a count that follows from one of their own sets.
      if (measure.kind() == Measure::DISTINCT_SET) columns[measure.column_ids(0)] = false;
      if (any(CountsBySets)) columns[measure.column_ids(0)] = any(HasMeasure);
    }
    return columns;
  }

  uint32_t slot = 0;  // Of its facts, in BoundTables.
  std::optional<pb::SummaryNeeds> by_counts;
  std::optional<pb::SummaryNeeds> by_keys;
  std::optional<Way> way;
};

// That the decisions suit the summaries of one name.
struct Confirmation {
  uint64_t name = 0;
  std::map<uint32_t, std::map<catalog::DefinitionId, std::string>> lacks;  // By slot.
};

// Null if they do not.
std::shared_ptr<const Confirmation> Review(duckdb::ClientContext& connection, const std::vector<Decision>& decisions,
                                           uint64_t name) {
  const memory::WorkingFor shared(memory::kNobody);
  auto confirmation = std::make_shared<Confirmation>(name);
  for (const Decision& decision : decisions) {
    const catalog::Table* table = TableIn(connection, decision.slot);
    const Sets sets = table ? SummariesOf(connection, *table) : Sets();
    if (decision.WayFor(sets) != decision.way) return nullptr;
    for (const catalog::DerivedSet* set : decision.way ? Sets() : sets) {
      const auto& needs = decision.by_counts;
      confirmation->lacks[decision.slot][set->id] =
          needs ? DescribeLack(SummaryOf(*set), needs->summary(), table->definition()) : "the query needs single rows";
    }
  }
  return confirmation;
}

}  // namespace

struct SeenSummaries::Decisions {
  std::vector<Decision> all;
  std::atomic<std::shared_ptr<const Confirmation>> latest;
};

bool SeenSummaries::Confirm(duckdb::ClientContext& connection) const {
  const uint64_t name = NameSummaries(connection);
  if (!decisions) return name == 0;
  std::shared_ptr<const Confirmation> confirmation = decisions->latest;
  if (!confirmation || confirmation->name != name)
    decisions->latest = confirmation = Review(connection, decisions->all, name);
  if (!confirmation) return false;
  for (const auto& [slot, lacks] : confirmation->lacks) {
    const catalog::Table& table = *TableIn(connection, slot);
    for (const catalog::DerivedSet* set : SummariesOf(connection, table)) {
      if (const auto lack = lacks.find(set->id); lack != lacks.end())
        StatementState::Find(connection)->context.derived->NoteUnused(table.definition(), *set, lack->second);
    }
  }
  return true;
}

SeenSummaries PrepareForSummaries(duckdb::Binder& binder, OperatorPtr& plan) {
  if (NameSummaries(binder.context) == 0) return {};
  SeenSummaries seen{std::make_shared<SeenSummaries::Decisions>()};
  if (StatementState::Find(binder.context)->context.change) return seen;
  ForEachStar(binder, plan, [&](OperatorPtr& top, const Star& star) {
    const Sets sets = SummariesOf(binder.context, *AsTableScan(star.facts())->table);
    CellAggregate by_counts(binder, *top, star, Distincts::kAsCounts);
    CellAggregate by_keys(binder, *top, star, Distincts::kAsKeys);
    if (const auto& needs = by_counts.needs(); needs && star.sides().empty() && HasShortcut(needs->summary())) return;
    Decision& decision =
        seen.decisions->all.emplace_back(AsTableScan(star.facts())->slot, by_counts.needs(), by_keys.needs());
    decision.way = decision.WayFor(sets);
    if (!decision.way) return;
    if (decision.way->with_sets.empty()) {
      std::move(decision.way->distincts == Distincts::kAsKeys ? by_keys : by_counts).Apply(top, plan);
    } else {
      CellAggregate(binder, *top, star, Distincts::kAsCounts, decision.way->with_sets).Apply(top, plan);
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
    // A row policy may add a key that the reader's grants hide. No summary with that key could serve this reader.
    const auto is_seen = [&](const SummaryKey& key) {
      return std::ranges::contains(table->definition().columns, key.column_id(), &catalog::pb::Column::id);
    };
    const auto& needs = aggregate.needs();
    if (!needs || !std::ranges::all_of(needs->summary().keys(), is_seen)) return;
    WantedSummary& added = wanted.emplace_back(table, DefineSummary(needs->summary(), table->definition()));
    for (const SummaryKeys pinned = PinnedOrGrouped(*needs); const SummaryKey& key : needs->summary().keys()) {
      if (!Refines(pinned, key)) added.open_keys.insert(key.column_id());
    }
  });
  return wanted;
}

}  // namespace varve::sql
