#include "sql/aggregates/distinct_count.h"

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <array>
#include <limits>
#include <ranges>

#include "sql/aggregates/arena_aggregate.h"
#include "sql/aggregates/integer_set.h"
#include "sql/aggregates/set_functions.h"
#include "sql/aggregates/value_set.h"
#include "sql/estimates/estimates.h"
#include "sql/kernels/pipeline.h"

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

struct Domain : duckdb::FunctionData {
  // The sets that unite pieces are only as large as those.
  Domain(const pb::IntegerDomain& values, bool of_pieces)
      : values(values), limit(of_pieces ? PieceLimit(values) : values.size()) {}

  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<Domain>(*this); }
  bool Equals(const FunctionData& other) const override { return this == &other; }

  pb::IntegerDomain values;
  uint32_t limit;
};

// What the aggregates over either kind of set share.
template <typename Set>
struct Sets {
  struct State {
    Set set;
    uint64_t counted = 0;  // Further values, which are not in it.
  };

  // What the set's methods need besides.
  static decltype(auto) SpaceOf(AggregateInputData& input) {
    if constexpr (std::is_same_v<Set, IntegerSet>) {
      return IntegerSet::Space{input.bind_data->Cast<Domain>().limit, input.allocator};
    } else {
      return (input.allocator);
    }
  }

  static void Unite(Vector* columns, AggregateInputData& input, idx_t, Vector& states, idx_t count) {
    columns[0].Flatten(count);
    const string_t* next = FlatVector::GetData<string_t>(columns[0]);
    for (State* state : StatesIn<State>(states, count)) {
      const std::string_view piece(next->GetData(), next->GetSize());
      ++next;
      if (piece.starts_with(std::to_underlying(PieceTag::kCount))) {
        state->counted += CountIn(piece);
      } else if (!piece.empty()) {
        state->set.InsertPiece(piece, SpaceOf(input));
      }
    }
  }

  static void Combine(Vector& sources, Vector& targets, AggregateInputData& input, idx_t count) {
    for (const auto [from, to] : std::views::zip(StatesIn<State>(sources, count), StatesIn<State>(targets, count))) {
      to->set.InsertAll(from->set, SpaceOf(input));
      to->counted += from->counted;
    }
  }

  static void Encode(Vector& states, AggregateInputData& input, Vector& result, idx_t count, idx_t offset) {
    SetWriter writer(input.bind_data->Cast<Domain>().values);
    for (State* state : StatesIn<State>(states, count)) {
      std::string_view set;
      if (state->counted != 0) {
        set = writer.OfCount(state->counted);
      } else if constexpr (std::is_same_v<Set, IntegerSet>) {
        set = state->set.Encode(SpaceOf(input), writer);
      } else {
        set = state->set.Encode(writer);
      }
      FlatVector::GetData<string_t>(result)[offset++] =
          duckdb::StringVector::AddStringOrBlob(result, set.data(), set.size());
    }
  }

  static void Count(Vector& states, AggregateInputData& input, Vector& result, idx_t count, idx_t offset) {
    uint64_t* counts = reinterpret_cast<uint64_t*>(result.GetData()) + offset;
    for (State* state : StatesIn<State>(states, count)) {
      if constexpr (std::is_same_v<Set, IntegerSet>) {
        *counts++ = state->counted + state->set.Count(SpaceOf(input));
      } else {
        *counts++ = state->counted + state->set.Count();
      }
    }
  }

  template <auto kUpdate>
  static AggregateFunction Collecting(const duckdb::vector<LogicalType>& arguments) {
    return ArenaAggregate<State, kUpdate>("value_set", arguments, LogicalType::BLOB, Combine, Encode);
  }
  static AggregateFunction Uniting() {
    return ArenaAggregate<State, Unite>("count_union", {LogicalType::BLOB}, LogicalType::BIGINT, Combine, Count);
  }
};

struct Bounded : Sets<IntegerSet> {
  template <typename T>
  static void Update(Vector* columns, AggregateInputData& input, idx_t width, Vector& states, idx_t count) {
    UnifiedVectorFormat column;
    columns[0].ToUnifiedFormat(count, column);
    const T* values = UnifiedVectorFormat::GetData<T>(column);
    const std::span<State*> sets = StatesIn<State>(states, count);
    const auto least = static_cast<uint64_t>(input.bind_data->Cast<Domain>().values.min());
    const IntegerSet::Space space = SpaceOf(input);
    for (idx_t row = 0; row < count; ++row) {
      const idx_t index = column.sel->get_index(row);
      if (!column.validity.RowIsValid(index)) continue;
      const uint64_t offset = static_cast<uint64_t>(values[index]) - least;
      if (offset >= space.limit) ThrowOutsideDomain();
      sets[row]->set.Insert(static_cast<uint32_t>(offset), space);
    }
    if (width == 1) return;
    ForEachSet(columns[1], count, [&](size_t row, const StoredSet& stored) {
      RequireWithin(input.bind_data->Cast<Domain>().values, stored.least(), stored.greatest());
      stored.List([&](std::span<const int64_t> members) {
        for (const int64_t member : members) sets[row]->set.Insert(static_cast<uint32_t>(member - least), space);
      });
    });
  }
};

template <typename Value>
struct Hashed : Sets<ValueSet<Value>> {
  using Set = ValueSet<Value>;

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
  static void Update(Vector* columns, AggregateInputData& input, idx_t width, Vector& states, idx_t count) {
    UnifiedVectorFormat column;
    columns[0].ToUnifiedFormat(count, column);
    const T* values = UnifiedVectorFormat::GetData<T>(column);
    const auto sets = StatesIn<typename Hashed::State>(states, count);
    std::array<uint64_t, 64> hashes{};
    for (idx_t first = 0; first < count; first += hashes.size()) {
      const auto for_each = [&](const auto& use) {
        for (idx_t row = first; row < std::min<idx_t>(count, first + hashes.size()); ++row) {
          const idx_t index = column.sel->get_index(row);
          if (column.validity.RowIsValid(index)) use(sets[row]->set, ValueOf(values[index]), hashes[row - first]);
        }
      };
      for_each([](Set& set, Value value, uint64_t& hash) { set.Prefetch(hash = Set::HashOf(value)); });
      for_each([&](Set& set, Value value, uint64_t hash) { set.Insert(value, hash, input.allocator); });
    }
    if constexpr (std::is_integral_v<Value>) {
      if (width == 1) return;
      ForEachSet(columns[1], count, [&](size_t row, const StoredSet& stored) {
        stored.List([&](std::span<const int64_t> members) {
          for (const Value member : members) sets[row]->set.Insert(member, Set::HashOf(member), input.allocator);
        });
      });
    }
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
  } else if (type.InternalType() == duckdb::PhysicalType::INT8) {
    use(int8_t{}, Hashed<uint64_t>());
  } else if (duckdb::GetTypeIdSize(type.InternalType()) == 1) {
    use(uint8_t{}, Hashed<uint64_t>());
  } else {
    return WithIntegerType(type, [&](auto integer) { use(integer, Hashed<uint64_t>()); });
  }
  return true;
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
  if (domain.size() == 0 && !WithHashedType(argument.return_type, [](auto, auto) {})) return std::nullopt;
  return domain;
}

bool HashSetsFit(duckdb::ClientContext& context, const LogicalType& type, duckdb::LogicalOperator& input) {
  uint64_t row_bytes = 1;
  WithHashedType(type, [&]<typename T>(T, auto) {
    row_bytes = std::is_integral_v<T> ? kMemoryPerHashedInteger : kMemoryPerHashedString;
  });
  uint64_t rows = input.estimated_cardinality;
  ForEachOperator(input, [&](duckdb::LogicalOperator& op) {
    const TableScanData* data = AsTableScan(op);
    rows = std::max<uint64_t>(rows, data != nullptr ? RowsInFiles(*data) : op.estimated_cardinality);
  });
  return input.estimated_cardinality <= kMaxHashedRows &&
         rows <= duckdb::BufferManager::GetBufferManager(context).GetMaxMemory() / row_bytes;
}

void ThrowOutsideDomain() { throw duckdb::InternalException("a value lies outside its table's statistics"); }

void RequireWithin(const pb::IntegerDomain& domain, int64_t least, int64_t greatest) {
  if (least < domain.min() || static_cast<uint64_t>(greatest) - domain.min() >= domain.size()) ThrowDamagedSet();
}

void WriteHashedValues(Vector& values, size_t count, SetWriter& writer) {
  WithHashedType(values.GetType(), [&]<typename T, typename Kind>(T, Kind) {
    values.Flatten(count);
    const std::span<const T> items(FlatVector::GetData<T>(values), count);
    if constexpr (std::is_same_v<T, string_t>) {
      for (const string_t& text : items) __builtin_prefetch(text.GetData());
    }
    for (const T& item : items) Kind::Set::Write(Kind::ValueOf(item), writer);
  });
}

void CollectDistinctValues(BoundAggregateExpression& count, const pb::IntegerDomain& domain) {
  const LogicalType& type = count.children[0]->return_type;
  const duckdb::vector<LogicalType> arguments(std::from_range,
                                              count.children | std::views::transform(&duckdb::Expression::return_type));
  const auto collect = [&]<typename T, typename Kind>(T, Kind) {
    count.function = Kind::template Collecting<Kind::template Update<T>>(arguments);
  };
  if (domain.size() == 0) {
    WithHashedType(type, collect);
  } else {
    WithIntegerType(type, [&](auto integer) { collect(integer, Bounded()); });
  }
  count.bind_info = duckdb::make_uniq<Domain>(domain, false);
}

void CountDistinctValues(BoundAggregateExpression& count, const pb::IntegerDomain& domain) {
  if (domain.size() == 0) {
    WithHashedType(count.children[0]->return_type, [&](auto, auto kind) { count.function = kind.Uniting(); });
  } else {
    count.function = Bounded::Uniting();
  }
  count.bind_info = duckdb::make_uniq<Domain>(domain, true);
}

}  // namespace varve::sql
