#include "sql/split/distinct_count.h"

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <array>
#include <limits>

#include "sql/kernels/pipeline.h"
#include "sql/split/estimates.h"
#include "sql/split/integer_set.h"
#include "sql/split/value_set.h"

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

// One thread unites the hash sets, and they cannot spill. For more rows, a shuffle is the better way.
constexpr uint64_t kMaxHashedRows = 32 << 20;
// With the room that growing leaves behind, and as much again for the rest of the query.
constexpr uint64_t kMemoryPerHashedInteger = 96;
constexpr uint64_t kMemoryPerHashedString = 320;

// Where a value lies in its set.
struct Origin {
  uint64_t OffsetOf(auto value) const { return (static_cast<uint64_t>(value) - min) & mask; }

  uint64_t min;
  uint64_t mask;
};

struct Domain : duckdb::FunctionData {
  explicit Domain(const pb::IntegerDomain& domain)
      : origin{static_cast<uint64_t>(domain.min()), domain.in_blocks() ? domain.size() - 1 : UINT64_MAX},
        size(domain.size()) {}

  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<Domain>(*this); }
  bool Equals(const FunctionData& other) const override { return this == &other; }

  Origin origin;
  uint32_t size;
};

IntegerSet::Space SpaceOf(AggregateInputData& input) { return {input.bind_data->Cast<Domain>().size, input.allocator}; }

[[noreturn]] void ThrowOutsideDomain() {
  throw duckdb::InternalException("a value lies outside its table's statistics");
}

template <typename T>
[[gnu::always_inline]] inline void Add(IntegerSet& set, T value, Origin origin, const IntegerSet::Space& space) {
  const uint64_t offset = origin.OffsetOf(value);
  if (offset >= space.limit) ThrowOutsideDomain();
  set.Insert(static_cast<uint32_t>(offset), space);
}

void Add(IntegerSet& set, const string_t& encoded, Origin, const IntegerSet::Space& space) {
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
  const Origin origin = input.bind_data->Cast<Domain>().origin;
  const IntegerSet::Space space = SpaceOf(input);
  if (!column.sel->IsSet() && !targets.sel->IsSet() && column.validity.AllValid()) {
    for (idx_t row = 0; row < count; ++row) Add(*sets[row], values[row], origin, space);
    return;
  }
  for (idx_t row = 0; row < count; ++row) {
    const idx_t index = column.sel->get_index(row);
    if (column.validity.RowIsValid(index)) Add(*sets[targets.sel->get_index(row)], values[index], origin, space);
  }
}

template <auto kUpdate>
void UpdateOne(Vector* columns, AggregateInputData& input, idx_t, duckdb::data_ptr_t state, idx_t count) {
  Vector states(duckdb::Value::POINTER(duckdb::CastPointerToValue(state)));
  kUpdate(columns, input, 1, states, count);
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
  return {
      name,     {argument},          result, AggregateFunction::StateSize<IntegerSet>, initialize, Update<T>, Combine,
      finalize, UpdateOne<Update<T>>};
}

// The aggregates over hash sets.
template <typename Value>
struct Hashed {
  using Set = ValueSet<Value>;

  static Set** Sets(Vector& states, idx_t count) {
    states.Flatten(count);
    return FlatVector::GetData<Set*>(states);
  }

  template <typename T>
  static Value ValueOf(const T& value) {
    if constexpr (std::is_integral_v<T>) {
      return static_cast<uint64_t>(value);
    } else if constexpr (std::is_same_v<T, string_t>) {
      return {value.GetData(), value.GetSize()};
    } else {
      return {reinterpret_cast<const char*>(&value), sizeof(value)};
    }
  }

  // It hashes some rows before it inserts them, so that their cache misses overlap.
  template <typename T>
  static void Update(Vector* columns, AggregateInputData& input, idx_t, Vector& states, idx_t count) {
    UnifiedVectorFormat column;
    columns[0].ToUnifiedFormat(count, column);
    const T* values = UnifiedVectorFormat::GetData<T>(column);
    Set** sets = Sets(states, count);
    std::array<uint64_t, 64> hashes{};
    for (idx_t first = 0; first < count; first += hashes.size()) {
      const auto for_each = [&](const auto& use) {
        for (idx_t row = first; row < std::min<idx_t>(count, first + hashes.size()); ++row) {
          const idx_t index = column.sel->get_index(row);
          if (column.validity.RowIsValid(index)) use(*sets[row], ValueOf(values[index]), hashes[row - first]);
        }
      };
      for_each([](Set& set, Value value, uint64_t& hash) { set.Prefetch(hash = Set::HashOf(value)); });
      for_each([&](Set& set, Value value, uint64_t hash) { set.Insert(value, hash, input.allocator); });
    }
  }

  static void Unite(Vector* columns, AggregateInputData& input, idx_t, Vector& states, idx_t count) {
    columns[0].Flatten(count);
    Set** sets = Sets(states, count);
    for (idx_t row = 0; row < count; ++row) {
      const string_t& encoded = FlatVector::GetData<string_t>(columns[0])[row];
      sets[row]->InsertEncoded({encoded.GetData(), encoded.GetSize()}, input.allocator);
    }
  }

  static void Combine(Vector& sources, Vector& targets, AggregateInputData& input, idx_t count) {
    Set** from = Sets(sources, count);
    Set** to = Sets(targets, count);
    for (idx_t row = 0; row < count; ++row) {
      to[row]->InsertAll(*from[row], input.allocator);
    }
  }

  static void Encode(Vector& states, AggregateInputData&, Vector& result, idx_t count, idx_t offset) {
    Set** sets = Sets(states, count);
    for (idx_t row = 0; row < count; ++row) {
      string_t& encoded = FlatVector::GetData<string_t>(result)[offset + row];
      encoded = duckdb::StringVector::EmptyString(result, sets[row]->EncodedBytes());
      sets[row]->Encode(encoded.GetDataWriteable());
      encoded.Finalize();
    }
  }

  static void Count(Vector& states, AggregateInputData&, Vector& result, idx_t count, idx_t offset) {
    Set** sets = Sets(states, count);
    for (idx_t row = 0; row < count; ++row) FlatVector::GetData<int64_t>(result)[offset + row] = sets[row]->Count();
  }

  template <auto kUpdate>
  static AggregateFunction Function(const char* name, const LogicalType& argument, const LogicalType& result,
                                    duckdb::aggregate_finalize_t finalize) {
    const auto initialize = [](const AggregateFunction&, duckdb::data_ptr_t state) { new (state) Set(); };
    return {name,     {argument},        result, AggregateFunction::StateSize<Set>, initialize, kUpdate, Combine,
            finalize, UpdateOne<kUpdate>};
  }
};

// Calls `use` with a value of the C++ type that holds `type`, and the aggregates for it. False if there are none.
template <typename Use>
bool WithHashedType(const LogicalType& type, const Use& use) {
  if (!kernels::EqualsByBytes(type)) return false;
  if (type.InternalType() == duckdb::PhysicalType::VARCHAR) {
    use(string_t(), Hashed<std::string_view>());
  } else if (type.InternalType() == duckdb::PhysicalType::INT128) {
    use(duckdb::hugeint_t(), Hashed<std::string_view>());
  } else if (type.InternalType() == duckdb::PhysicalType::UINT64) {
    use(uint64_t{}, Hashed<uint64_t>());
  } else {
    return WithIntegerType(type, [&](auto integer) { use(integer, Hashed<uint64_t>()); });
  }
  return true;
}

bool HashSetsFit(duckdb::ClientContext& context, const LogicalType& type, duckdb::LogicalOperator& input) {
  uint64_t row_bytes = 0;
  const bool is_hashed = WithHashedType(type, [&]<typename T>(T, auto) {
    row_bytes = std::is_integral_v<T> ? kMemoryPerHashedInteger : kMemoryPerHashedString;
  });
  uint64_t rows = input.estimated_cardinality;
  ForEachOperator(input, [&](duckdb::LogicalOperator& op) {
    const TableScanData* data = AsTableScan(op);
    rows = std::max<uint64_t>(rows, data != nullptr ? RowsInFiles(*data) : op.estimated_cardinality);
  });
  return is_hashed && input.estimated_cardinality <= kMaxHashedRows &&
         rows <= duckdb::BufferManager::GetBufferManager(context).GetMaxMemory() / row_bytes;
}

// Follows a column through projections to the statistics of its table.
duckdb::unique_ptr<duckdb::BaseStatistics> TableStatistics(duckdb::ClientContext& context,
                                                           const duckdb::Expression& expression,
                                                           duckdb::LogicalOperator& input) {
  if (expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_CASE) {
    const auto& choice = expression.Cast<duckdb::BoundCaseExpression>();
    const bool only_filters = choice.case_checks.size() == 1 &&
                              choice.else_expr->GetExpressionClass() == duckdb::ExpressionClass::BOUND_CONSTANT &&
                              choice.else_expr->Cast<duckdb::BoundConstantExpression>().value.IsNull();
    return only_filters ? TableStatistics(context, *choice.case_checks[0].then_expr, input) : nullptr;
  }
  if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_COLUMN_REF) return nullptr;
  const duckdb::ColumnBinding column = expression.Cast<duckdb::BoundColumnRefExpression>().binding;
  // Each branch of a distributed union ends in a projection with the union's own bindings.
  if (input.type == duckdb::LogicalOperatorType::LOGICAL_UNION) return nullptr;
  if (input.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION) {
    if (input.Cast<duckdb::LogicalProjection>().table_index != column.table_index) return nullptr;
    return TableStatistics(context, *input.expressions[column.column_index], *input.children[0]);
  }
  if (const TableScanData* data = AsTableScan(input)) {
    const auto& get = input.Cast<duckdb::LogicalGet>();
    if (get.table_index != column.table_index) return nullptr;
    return get.function.statistics(context, data, get.GetColumnIds()[column.column_index].GetPrimaryIndex());
  }
  for (const auto& child : input.children) {
    if (auto statistics = TableStatistics(context, expression, *child)) return statistics;
  }
  return nullptr;
}

}  // namespace

std::optional<pb::IntegerDomain> FindDomain(duckdb::ClientContext& context, const duckdb::Expression& argument,
                                            duckdb::LogicalOperator& input) {
  const auto statistics = TableStatistics(context, argument, input);
  const std::optional<uint64_t> size = CountPossibleValues(statistics.get());
  pb::IntegerDomain domain;
  if (size && *size <= std::numeric_limits<uint32_t>::max()) {
    WithIntegerType(argument.return_type, [&]<typename T>(T) {
      domain.set_min(duckdb::NumericStats::GetMin<T>(*statistics));
      domain.set_size(*size);
    });
  }
  if (domain.size() == 0 && !HashSetsFit(context, argument.return_type, input)) return std::nullopt;
  return domain;
}

void CollectDistinctValues(BoundAggregateExpression& count, const pb::IntegerDomain& domain) {
  const LogicalType& type = count.children[0]->return_type;
  if (domain.size() == 0) {
    WithHashedType(type, [&]<typename T, typename Sets>(T, Sets) {
      count.function =
          Sets::template Function<Sets::template Update<T>>("value_set", type, LogicalType::BLOB, Sets::Encode);
    });
  } else {
    WithIntegerType(
        type, [&]<typename T>(T) { count.function = SetFunction<T>("value_set", type, LogicalType::BLOB, Encode); });
  }
  count.bind_info = duckdb::make_uniq<Domain>(domain);
}

void CountDistinctValues(BoundAggregateExpression& count, const pb::IntegerDomain& domain) {
  if (domain.size() == 0) {
    WithHashedType(count.children[0]->return_type, [&]<typename Sets>(auto, Sets) {
      count.function =
          Sets::template Function<Sets::Unite>("count_union", LogicalType::BLOB, LogicalType::BIGINT, Sets::Count);
    });
  } else {
    count.function = SetFunction<string_t>("count_union", LogicalType::BLOB, LogicalType::BIGINT, Count);
  }
  count.bind_info = duckdb::make_uniq<Domain>(domain);
}

}  // namespace varve::sql
