#include "sql/aggregates/aggregate_export.h"

#include <duckdb/function/aggregate/distributive_function_utils.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>

#include <array>
#include <cstring>

#include "sql/aggregates/best_text.h"
#include "sql/aggregates/distinct_count.h"
#include "sql/aggregates/quantiles.h"
#include "sql/aggregates/set_functions.h"

namespace varve::sql {
namespace {

using duckdb::AggregateFunction;
using duckdb::AggregateInputData;
using duckdb::ArrayVector;
using duckdb::BoundAggregateExpression;
using duckdb::data_ptr_t;
using duckdb::FlatVector;
using duckdb::FunctionData;
using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::Vector;

// An array of words, unlike a BLOB, is copied in one piece and lets the merge read aligned states in place.
LogicalType StateType(const AggregateFunction& function) {
  return LogicalType::ARRAY(LogicalType::UBIGINT, duckdb::AlignValue(function.state_size(function)) / sizeof(uint64_t));
}

uint64_t* StateAt(Vector& column, idx_t row) {
  return FlatVector::GetData<uint64_t>(ArrayVector::GetEntry(column)) +
         row * duckdb::ArrayType::GetSize(column.GetType());
}

// The state of an ungrouped aggregate is not padded, and a finaliser is not told its size.
template <size_t kPadding>
void CopyStatesOut(Vector& states, AggregateInputData&, Vector& result, idx_t count, idx_t offset) {
  states.Flatten(count);
  const auto* pointers = FlatVector::GetData<data_ptr_t>(states);
  const idx_t words = duckdb::ArrayType::GetSize(result.GetType());
  uint64_t* out = StateAt(result, offset);
  for (idx_t row = 0; row < count; ++row, out += words) {
    out[words - 1] = 0;
    std::memcpy(out, pointers[row], words * sizeof(uint64_t) - kPadding);
  }
}

constexpr std::array kCopiersByPadding = {CopyStatesOut<0>, CopyStatesOut<1>, CopyStatesOut<2>, CopyStatesOut<3>,
                                          CopyStatesOut<4>, CopyStatesOut<5>, CopyStatesOut<6>, CopyStatesOut<7>};

// The aggregate whose states are merged.
struct Original : FunctionData {
  Original(AggregateFunction function, const FunctionData* data)
      : function(std::move(function)), data(data ? data->Copy() : nullptr) {}

  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<Original>(function, data.get()); }
  bool Equals(const FunctionData& other) const override { return this == &other; }

  AggregateFunction function;
  duckdb::unique_ptr<FunctionData> data;
};

void CombineStates(Vector& sources, Vector& targets, AggregateInputData& input, idx_t count) {
  auto& original = input.bind_data->Cast<Original>();
  AggregateInputData original_input(original.data.get(), input.allocator);
  original.function.combine(sources, targets, original_input, count);
}

void AddExportedStates(Vector* columns, AggregateInputData& input, idx_t, Vector& targets, idx_t count) {
  columns[0].Flatten(count);
  targets.Flatten(count);
  const idx_t words = duckdb::ArrayType::GetSize(columns[0].GetType());
  uint64_t* first = StateAt(columns[0], 0);
  Vector sources(LogicalType::POINTER, count);
  auto* pointers = FlatVector::GetData<uint64_t*>(sources);
  for (idx_t row = 0; row < count; ++row) pointers[row] = first + row * words;
  const duckdb::ValidityMask& valid = FlatVector::Validity(columns[0]);
  if (valid.AllValid()) return CombineStates(sources, targets, input, count);
  // The further parts of a set come without states.
  Vector chosen_targets(LogicalType::POINTER, count);
  idx_t chosen = 0;
  for (idx_t row = 0; row < count; ++row) {
    pointers[chosen] = pointers[row];
    FlatVector::GetData<data_ptr_t>(chosen_targets)[chosen] = FlatVector::GetData<data_ptr_t>(targets)[row];
    chosen += valid.RowIsValidUnsafe(row) ? 1 : 0;
  }
  CombineStates(sources, chosen_targets, input, chosen);
}

void AddExportedStatesToOne(Vector* columns, AggregateInputData& input, idx_t, data_ptr_t state, idx_t count) {
  Vector targets(duckdb::Value::POINTER(duckdb::CastPointerToValue(state)));
  AddExportedStates(columns, input, 1, targets, count);
}

void FinalizeStates(Vector& states, AggregateInputData& input, Vector& result, idx_t count, idx_t offset) {
  auto& original = input.bind_data->Cast<Original>();
  AggregateInputData original_input(original.data.get(), input.allocator);
  original.function.finalize(states, original_input, result, count, offset);
}

void MergeStates(BoundAggregateExpression& merge) {
  AggregateFunction& function = merge.function;
  merge.bind_info = duckdb::make_uniq<Original>(function, merge.bind_info.get());
  function.arguments = {StateType(function)};
  function.update = AddExportedStates;
  function.simple_update = AddExportedStatesToOne;
  function.combine = CombineStates;
  function.finalize = FinalizeStates;
}

// Updates the state of a count.
struct SumOfCounts {
  static bool IgnoreNull() { return true; }
  template <typename, typename, typename>
  static void Operation(int64_t& total, int64_t count, duckdb::AggregateUnaryInput&) {
    total += count;
  }
  template <typename, typename, typename>
  static void ConstantOperation(int64_t& total, int64_t count, duckdb::AggregateUnaryInput&, idx_t times) {
    total += count * static_cast<int64_t>(times);
  }
};

}  // namespace

void ExportAggregate(BoundAggregateExpression& partial, const pb::AggregateExport& how) {
  const auto exported = duckdb::make_shared_ptr<Exported>();
  exported->how = how;
  exported->result_type = partial.return_type;
  if (how.has_state()) {
    const idx_t bytes = partial.function.state_size(partial.function);
    exported->export_whole = kCopiersByPadding.at(duckdb::AlignValue(bytes) - bytes);
    exported->give_result = std::exchange(partial.function.finalize, exported->export_whole);
    partial.function.return_type = StateType(partial.function);
  } else if (how.has_distinct_values()) {
    CollectDistinctValues(partial, how.distinct_values());
  } else if (how.has_value_list()) {
    const QuantileFinalizers finalizers = CollectValues(partial);
    exported->give_result = finalizers.result;
    exported->export_whole = finalizers.deciding_values;
  } else if (how.has_ranked_text()) {
    exported->give_result = KeepRankWithText(partial);
    exported->export_whole = partial.function.finalize;
  } else {
    return;
  }
  partial.function.function_info = exported;
  partial.return_type = partial.function.return_type;
}

ExpressionPtr MergeExports(const BoundAggregateExpression& partial, const pb::AggregateExport& how,
                           duckdb::ColumnBinding column) {
  ExpressionPtr result = partial.Copy();
  auto& merge = result->Cast<BoundAggregateExpression>();
  LogicalType exported = partial.return_type;
  if (how.has_state()) {
    MergeStates(merge);
    exported = merge.function.arguments[0];
  } else if (how.has_distinct_values()) {
    CountDistinctValues(merge, how.distinct_values());
    exported = merge.function.arguments[0];
  } else if (how.has_value_list() || how.has_ranked_text()) {
    how.has_value_list() ? SelectAmongValues(merge) : ChooseAmongRankedTexts(merge);
    exported = merge.function.arguments[0];
  } else if (how.has_count()) {
    merge.function = duckdb::CountFunctionBase::GetFunction();
    merge.function.statistics = nullptr;
    merge.function.name = "sum_of_counts";
    merge.function.arguments.assign(1, exported);
    merge.function.update = AggregateFunction::UnaryScatterUpdate<int64_t, int64_t, SumOfCounts>;
    merge.function.simple_update = AggregateFunction::UnaryUpdate<int64_t, int64_t, SumOfCounts>;
  } else if (merge.function.name == kDistinctSet) {
    UniteSets(merge);
  }
  merge.aggr_type = duckdb::AggregateType::NON_DISTINCT;
  merge.filter = nullptr;
  merge.children.clear();
  merge.children.push_back(duckdb::make_uniq<duckdb::BoundColumnRefExpression>("partial", exported, column));
  return result;
}

AggregateHalf::AggregateHalf(const BoundAggregateExpression& plain, const pb::AggregateExport& how,
                             std::optional<duckdb::ColumnBinding> merged_column, bool passes_on)
    : AggregateHalf(
          (merged_column ? MergeExports(plain, how, *merged_column) : plain.Copy())->Cast<BoundAggregateExpression>(),
          plain.Copy(), how, merged_column) {
  if (merged_column && !passes_on) return;
  sent = how;
  if (passes_on && how.has_distinct_values()) sent->set_count(true);
  ExportAggregate(*this, *sent);
}

AggregateHalf::AggregateHalf(BoundAggregateExpression& half, ExpressionPtr plain, const pb::AggregateExport& how,
                             std::optional<duckdb::ColumnBinding> merged_column)
    : BoundAggregateExpression(half.function, std::move(half.children), std::move(half.filter),
                               std::move(half.bind_info), half.aggr_type),
      plain(std::move(plain)),
      how(how),
      merged_column(merged_column) {
  CopyProperties(half);
}

}  // namespace varve::sql
