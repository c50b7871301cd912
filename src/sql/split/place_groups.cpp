// Operators that need equal rows to meet, apart from aggregates: DISTINCT, windows and set operations.

#include <algorithm>
#include <ranges>

#include "sql/aggregates/mobility.h"
#include "sql/estimates/cardinality.h"
#include "sql/estimates/estimates.h"
#include "sql/kernels/pipeline.h"
#include "sql/split/placer.h"

namespace varve::sql {
namespace {

using duckdb::LogicalOperator;

Keys PartitionsOfEveryWindow(const LogicalOperator& window) {
  Keys keys = KeysOf(window.expressions[0]->Cast<duckdb::BoundWindowExpression>().partitions);
  for (const ExpressionPtr& call : window.expressions) {
    const Expressions& partitions = call->Cast<duckdb::BoundWindowExpression>().partitions;
    std::erase_if(keys, [&](const auto* key) {
      return std::ranges::none_of(partitions, [&](const ExpressionPtr& other) { return other->Equals(*key); });
    });
  }
  return keys;
}

// For a window over all groups of an aggregate. A worker's flat operators take a fraction of DuckDB's time for each
// row, which must repay a further stage.
bool SortsSoonerOnWorker(const LogicalOperator& window) {
  constexpr uint64_t kFewestRows = 30'000;
  constexpr uint64_t kMostRows = 2'000'000;
  const LogicalOperator* below = window.children[0].get();
  const uint64_t rows = below->estimated_cardinality;
  while (below->children.size() == 1 && !kernels::GroupsRows(*below)) below = below->children[0].get();
  return kernels::GroupsRows(*below) && rows >= kFewestRows && rows <= kMostRows &&
         std::ranges::any_of(window.expressions, [](const ExpressionPtr& call) {
           return !call->Cast<duckdb::BoundWindowExpression>().orders.empty();
         });
}

OperatorPtr DistinctOver(Expressions targets, uint64_t rows) {
  auto distinct = duckdb::make_uniq<duckdb::LogicalDistinct>(std::move(targets), duckdb::DistinctType::DISTINCT);
  distinct->SetEstimatedCardinality(rows);
  return distinct;
}

}  // namespace

Distribution Placer::PlaceDistinct(duckdb::LogicalDistinct& distinct) {
  OperatorPtr& child = distinct.children[0];
  Distribution input = PlaceChild(distinct, 0);
  if (!input || MobilityOf(context_, distinct) != Mobility::kRepeatable) return Gather(child, input);
  const Keys targets = KeysOf(distinct.distinct_targets);
  const double rows = EstimateGroups(context_, *child, targets);
  distinct.SetEstimatedCardinality(static_cast<uint64_t>(rows));
  if (input->FindIn(targets)) return input;

  auto reducer = duckdb::make_uniq<duckdb::LogicalDistinct>(distinct.distinct_type);
  for (const duckdb::Expression* target : targets) reducer->distinct_targets.push_back(target->Copy());
  if (distinct.order_by) reducer->order_by = distinct.order_by->Copy();
  reducer->SetEstimatedCardinality(distinct.estimated_cardinality);
  PutAbove(child, std::move(reducer));
  return AreFewGroups(rows) ? GatherGroups(child, input, static_cast<double>(EstimateResultBytes(distinct)))
                            : BringTogether(child, {}, targets);
}

Distribution Placer::PlaceWindow(OperatorPtr& op) {
  LogicalOperator& window = *op;
  OperatorPtr& child = window.children[0];
  Distribution input = PlaceChild(window, 0);
  if (!input || MobilityOf(context_, window) == Mobility::kCoordinatorOnly) return Gather(child, input);
  const Keys keys = WithoutVolatile(PartitionsOfEveryWindow(window));
  if (input->FindIn(keys)) return input;
  if (IsSurelySmall(*child) && !short_cuts_.Forces("windows_on_workers")) return Gather(child, input);
  if (!keys.empty()) return BringTogether(child, *input, keys);

  const auto keys_of = [&](const ExpressionPtr& call) {
    return WithoutVolatile(KeysOf(call->Cast<duckdb::BoundWindowExpression>().partitions));
  };
  if (std::ranges::any_of(window.expressions, &Keys::empty, keys_of)) {
    if (!short_cuts_.Wants("windows_on_workers", SortsSoonerOnWorker(window))) return Gather(child, input);
    NoteTaken("windows_on_workers");
    const duckdb::BoundConstantExpression one_place(duckdb::Value::BOOLEAN(true));
    Partition(child, {}, {&one_place});
    return Partitioning();
  }
  Bindings bindings = window.GetColumnBindings();
  Partitioning spread = *input;
  for (ExpressionPtr& call : window.expressions) {
    spread = BringTogether(child, spread, keys_of(call));
    OperatorPtr single = duckdb::make_uniq<duckdb::LogicalWindow>(binder_.GenerateTableIndex());
    single->expressions.push_back(std::move(call));
    single->SetEstimatedCardinality(child->estimated_cardinality);
    PutAbove(child, std::move(single));
  }
  op = OperatorPtr(std::move(child));
  return Rebind(op, spread, FirstPositions(op->GetColumnBindings().size()), std::move(bindings));
}

// A small input on the coordinator must not draw a large one there.
std::array<Distribution, 2> Placer::PlaceSetInputs(LogicalOperator& op) {
  std::array inputs = {PlaceKeepingOrder(op.children[0]), PlaceKeepingOrder(op.children[1])};
  for (const size_t side : {0, 1}) {
    if (inputs[1 - side] && !IsSurelySmall(*op.children[1 - side]))
      inputs[side] = SendToWorkers(op.children[side], inputs[side]);
  }
  return inputs;
}

Distribution Placer::PlaceUnion(OperatorPtr& op) {
  auto& both = op->Cast<duckdb::LogicalSetOperation>();
  if (!both.setop_all) {
    both.setop_all = true;
    PutAbove(op, DistinctOver(ColumnsOf(both), both.estimated_cardinality));
    return Place(op);
  }
  const std::array inputs = PlaceSetInputs(both);
  const bool in_parts = std::ranges::all_of(inputs, &Distribution::has_value);
  for (size_t i = 0; i < inputs.size(); ++i) {
    OperatorPtr& child = both.children[i];
    if (in_parts) {
      PutProjectionAbove(child, both.table_index, ColumnsOf(*child));
    } else {
      Gather(child, inputs[i]);
    }
  }
  return in_parts ? Distribution(Partitioning()) : std::nullopt;
}

Distribution Placer::PlaceSetComparison(duckdb::LogicalSetOperation& comparison) {
  const std::array inputs = PlaceSetInputs(comparison);
  const bool spread = std::ranges::all_of(inputs, &Distribution::has_value) &&
                      !(IsSurelySmall(*comparison.children[0]) && IsSurelySmall(*comparison.children[1]));
  const std::vector<size_t> chosen = ChooseKeys(*comparison.children[0], KeysOf(ColumnsOf(*comparison.children[0])));
  for (size_t i = 0; i < inputs.size(); ++i) {
    OperatorPtr& child = comparison.children[i];
    if (inputs[i] && !comparison.setop_all)
      PutAbove(child, DistinctOver(ColumnsOf(*child), child->estimated_cardinality));
    if (spread) {
      Partition(child, *inputs[i], Pick(KeysOf(ColumnsOf(*child)), chosen));
    } else {
      Gather(child, inputs[i]);
    }
  }
  if (!spread) return std::nullopt;
  return Partitioning(Pick(KeysOf(ColumnsOf(comparison)), chosen));
}

}  // namespace varve::sql
