#include "sql/split/distinct_count.h"

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include <limits>

#include "sql/split/estimates.h"
#include "sql/split/integer_set.h"

namespace varve::sql {
namespace {

using duckdb::AggregateFunction;
using duckdb::AggregateInputData;
using duckdb::BoundAggregateExpression;
using duckdb::FlatVector;
using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::string_t;
using duckdb::UnifiedVectorFormat;
using duckdb::Vector;

struct Domain : duckdb::FunctionData {
  explicit Domain(const pb::IntegerDomain& domain) : min(domain.min()), size(domain.size()) {}

  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<Domain>(*this); }
  bool Equals(const FunctionData& other) const override { return this == &other; }

  int64_t min;
  uint32_t size;
};

IntegerSet::Space SpaceOf(AggregateInputData& input) { return {input.bind_data->Cast<Domain>().size, input.allocator}; }

[[noreturn]] void ThrowOutsideDomain() {
  throw duckdb::InternalException("a value lies outside its table's statistics");
}

template <typename T>
[[gnu::always_inline]] inline void Add(IntegerSet& set, T value, int64_t min, const IntegerSet::Space& space) {
  const uint64_t offset = static_cast<uint64_t>(value) - static_cast<uint64_t>(min);
  if (offset >= space.limit) ThrowOutsideDomain();
  set.Insert(static_cast<uint32_t>(offset), space);
}

void Add(IntegerSet& set, const string_t& encoded, int64_t, const IntegerSet::Space& space) {
  set.InsertEncoded({encoded.GetData(), encoded.GetSize()}, space);
}

template <typename T>
void Update(Vector* columns, AggregateInputData& input, idx_t, Vector& states, idx_t count) {
  UnifiedVectorFormat column;
  columns[0].ToUnifiedFormat(count, column);
  const T* values = UnifiedVectorFormat::GetData<T>(column);
  UnifiedVectorFormat targets;
  states.ToUnifiedFormat(count, targets);
  IntegerSet* const* sets = UnifiedVectorFormat::GetData<IntegerSet*>(targets);
  const int64_t min = input.bind_data->Cast<Domain>().min;
  const IntegerSet::Space space = SpaceOf(input);
  if (!column.sel->IsSet() && !targets.sel->IsSet() && column.validity.AllValid()) {
    for (idx_t row = 0; row < count; ++row) Add(*sets[row], values[row], min, space);
    return;
  }
  for (idx_t row = 0; row < count; ++row) {
    const idx_t index = column.sel->get_index(row);
    if (column.validity.RowIsValid(index)) Add(*sets[targets.sel->get_index(row)], values[index], min, space);
  }
}

template <typename T>
void UpdateOne(Vector* columns, AggregateInputData& input, idx_t, duckdb::data_ptr_t state, idx_t count) {
  Vector states(duckdb::Value::POINTER(duckdb::CastPointerToValue(state)));
  Update<T>(columns, input, 1, states, count);
}

IntegerSet** Sets(Vector& states, idx_t count) {
  states.Flatten(count);
  return FlatVector::GetData<IntegerSet*>(states);
}

void Combine(Vector& sources, Vector& targets, AggregateInputData& input, idx_t count) {
  IntegerSet** from = Sets(sources, count);
  IntegerSet** to = Sets(targets, count);
  const IntegerSet::Space space = SpaceOf(input);
  for (idx_t row = 0; row < count; ++row) to[row]->InsertAll(*from[row], space);
}

void Encode(Vector& states, AggregateInputData& input, Vector& result, idx_t count, idx_t offset) {
  IntegerSet** sets = Sets(states, count);
  for (idx_t row = 0; row < count; ++row) {
    string_t& encoded = FlatVector::GetData<string_t>(result)[offset + row];
    encoded = duckdb::StringVector::EmptyString(result, sets[row]->PrepareEncoding(SpaceOf(input)));
    sets[row]->Encode(SpaceOf(input), encoded.GetDataWriteable());
    encoded.Finalize();
  }
}

void Count(Vector& states, AggregateInputData& input, Vector& result, idx_t count, idx_t offset) {
  IntegerSet** sets = Sets(states, count);
  for (idx_t row = 0; row < count; ++row)
    FlatVector::GetData<int64_t>(result)[offset + row] = sets[row]->Count(SpaceOf(input));
}

template <typename T>
AggregateFunction SetFunction(const char* name, const LogicalType& argument, const LogicalType& result,
                              duckdb::aggregate_finalize_t finalize) {
  const auto initialize = [](const AggregateFunction&, duckdb::data_ptr_t state) { new (state) IntegerSet(); };
  return {name,    {argument}, result,      AggregateFunction::StateSize<IntegerSet>, initialize, Update<T>,
          Combine, finalize,   UpdateOne<T>};
}

// Follows a column through projections to the statistics of its table.
duckdb::unique_ptr<duckdb::BaseStatistics> TableStatistics(duckdb::ClientContext& context,
                                                           const duckdb::Expression& expression,
                                                           duckdb::LogicalOperator& input) {
  if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_COLUMN_REF) return nullptr;
  const duckdb::ColumnBinding column = expression.Cast<duckdb::BoundColumnRefExpression>().binding;
  duckdb::unique_ptr<duckdb::BaseStatistics> statistics;
  ForEachOperator(input, [&](duckdb::LogicalOperator& op) {
    if (op.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION) {
      if (op.Cast<duckdb::LogicalProjection>().table_index != column.table_index) return;
      statistics = TableStatistics(context, *op.expressions[column.column_index], *op.children[0]);
    } else if (const TableScanData* data = AsTableScan(op)) {
      const auto& get = op.Cast<duckdb::LogicalGet>();
      if (get.table_index != column.table_index) return;
      statistics = get.function.statistics(context, data, get.GetColumnIds()[column.column_index].GetPrimaryIndex());
    }
  });
  return statistics;
}

}  // namespace

std::optional<pb::IntegerDomain> FindDomain(duckdb::ClientContext& context, const duckdb::Expression& argument,
                                            duckdb::LogicalOperator& input) {
  const auto statistics = TableStatistics(context, argument, input);
  const std::optional<uint64_t> size = CountPossibleValues(statistics.get());
  if (!size || *size > std::numeric_limits<uint32_t>::max()) return std::nullopt;
  pb::IntegerDomain domain;
  domain.set_size(*size);
  const auto set_min = [&]<typename T>(T) { domain.set_min(duckdb::NumericStats::GetMin<T>(*statistics)); };
  if (!WithIntegerType(argument.return_type, set_min)) return std::nullopt;
  return domain;
}

void CollectDistinctValues(BoundAggregateExpression& count, const pb::IntegerDomain& domain) {
  const LogicalType& type = count.children[0]->return_type;
  WithIntegerType(
      type, [&]<typename T>(T) { count.function = SetFunction<T>("value_set", type, LogicalType::BLOB, Encode); });
  count.bind_info = duckdb::make_uniq<Domain>(domain);
}

void CountDistinctValues(BoundAggregateExpression& count, const pb::IntegerDomain& domain) {
  count.function = SetFunction<string_t>("count_union", LogicalType::BLOB, LogicalType::BIGINT, Count);
  count.bind_info = duckdb::make_uniq<Domain>(domain);
}

}  // namespace varve::sql
