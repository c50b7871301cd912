#include "sql/aggregates/distinct_count.h"

#include <absl/container/flat_hash_map.h>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <array>
#include <limits>
#include <ranges>

#include "sql/aggregates/arena_aggregate.h"
#include "sql/aggregates/hashed_union.h"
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
// That is a value as it has come and its slots, and as much again for the rest of the query.
constexpr uint64_t kMemoryPerHashedNumber = 80;
constexpr uint64_t kMemoryPerHashedString = 200;

struct Domain : duckdb::FunctionData {
  // The sets that unite pieces are only as large as those.
  Domain(const pb::IntegerDomain& values, bool of_pieces)
      : values(values), limit(of_pieces ? PieceLimit(values) : values.size()) {}

  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<Domain>(*this); }
  bool Equals(const FunctionData& other) const override { return this == &other; }

  pb::IntegerDomain values;
  uint32_t limit;
};

IntegerSet::Space SpaceOf(AggregateInputData& input) {
  return {input.bind_data->Cast<Domain>().limit, input.allocator};
}

// What the aggregates that collect either kind of set share.
template <typename Set>
struct Sets {
  static constexpr bool kIsBounded = std::is_same_v<Set, IntegerSet>;

  static void Combine(Vector& sources, Vector& targets, AggregateInputData& input, idx_t count) {
    for (const auto [from, to] : std::views::zip(StatesIn<Set>(sources, count), StatesIn<Set>(targets, count))) {
      if constexpr (kIsBounded) {
        to->InsertAll(*from, SpaceOf(input));
      } else {
        to->InsertAll(*from, input.allocator);
      }
    }
  }

  static void Encode(Vector& states, AggregateInputData& input, Vector& result, idx_t count, idx_t offset) {
    SetWriter writer(input.bind_data->Cast<Domain>().values);
    for (Set* state : StatesIn<Set>(states, count)) {
      std::string_view set;
      if constexpr (kIsBounded) {
        set = state->Encode(SpaceOf(input), writer);
      } else {
        set = state->Encode(writer);
      }
      FlatVector::GetData<string_t>(result)[offset++] =
          duckdb::StringVector::AddStringOrBlob(result, set.data(), set.size());
    }
  }

  template <auto kUpdate>
  static AggregateFunction Collecting(const duckdb::vector<LogicalType>& arguments) {
    return ArenaAggregate<Set, kUpdate>("value_set", arguments, LogicalType::BLOB, Combine, Encode);
  }
};

// Keeps pieces for as long as an arena. A join on ranges gives one piece to several groups, which share its copy.
class PieceCopier {
 public:
  explicit PieceCopier(duckdb::ArenaAllocator& arena) : arena_(arena) {}

  // The pieces must stay where they are meanwhile.
  std::string_view Copy(std::string_view piece) {
    constexpr size_t kLeastWorthSharing = 256;
    std::string_view unshared;
    std::string_view& copy = piece.size() < kLeastWorthSharing ? unshared : copies_[piece.data()];
    if (copy.size() != piece.size())
      copy = {static_cast<char*>(std::memcpy(arena_.Allocate(piece.size()), piece.data(), piece.size())), piece.size()};
    return copy;
  }

 private:
  duckdb::ArenaAllocator& arena_;
  absl::flat_hash_map<const char*, std::string_view> copies_;
};

// The aggregate that unites pieces in an IntegerSet or a HashedUnion, and gives their size.
template <typename Set>
struct Unions {
  static constexpr bool kIsBounded = std::is_same_v<Set, IntegerSet>;

  struct State {
    Set set;
    uint64_t counted = 0;  // Further values, which are not in it.
  };

  static void Unite(Vector* columns, AggregateInputData& input, idx_t, Vector& states, idx_t count) {
    columns[0].Flatten(count);
    PieceCopier copier(input.allocator);
    const string_t* next = FlatVector::GetData<string_t>(columns[0]);
    for (State* state : StatesIn<State>(states, count)) {
      const std::string_view piece(next->GetData(), next->GetSize());
      ++next;
      if (piece.empty()) continue;
      if (piece.starts_with(std::to_underlying(PieceTag::kCount))) {
        state->counted += CountIn(piece);
      } else if constexpr (kIsBounded) {
        state->set.InsertPiece(piece, SpaceOf(input));
      } else {
        state->set.Add(copier.Copy(piece), input.allocator);
      }
    }
  }

  static void Combine(Vector& sources, Vector& targets, AggregateInputData& input, idx_t count) {
    PieceCopier copier(input.allocator);
    for (const auto [from, to] : std::views::zip(StatesIn<State>(sources, count), StatesIn<State>(targets, count))) {
      if constexpr (kIsBounded) {
        to->set.InsertAll(from->set, SpaceOf(input));
      } else {
        from->set.ForEachPiece([&](std::string_view piece) { to->set.Add(copier.Copy(piece), input.allocator); });
      }
      to->counted += from->counted;
    }
  }

  template <auto kCount>
  static void Count(Vector& states, AggregateInputData& input, Vector& result, idx_t count, idx_t offset) {
    uint64_t* counts = reinterpret_cast<uint64_t*>(result.GetData()) + offset;
    HashedUnion::Table table;
    for (State* state : StatesIn<State>(states, count)) {
      if constexpr (kIsBounded) {
        *counts++ = state->counted + (state->set.*kCount)(SpaceOf(input));
      } else {
        *counts++ = state->counted + (state->set.*kCount)(table);
      }
    }
  }

  template <auto kUnite>
  static void Encode(Vector& states, AggregateInputData& input, Vector& result, idx_t count, idx_t offset) {
    SetWriter writer(input.bind_data->Cast<Domain>().values);
    HashedUnion::Table table;
    for (State* state : StatesIn<State>(states, count)) {
      std::string set;
      if (state->counted != 0) {
        set = writer.OfCount(state->counted);
      } else if constexpr (kIsBounded) {
        set = (state->set.*kUnite)(SpaceOf(input), writer);
      } else {
        set = (state->set.*kUnite)(table);
      }
      FlatVector::GetData<string_t>(result)[offset++] = duckdb::StringVector::AddStringOrBlob(result, set);
    }
  }

  template <auto kCount>
  static AggregateFunction Counting() {
    return ArenaAggregate<State, Unite>("count_union", {LogicalType::BLOB}, LogicalType::BIGINT, Combine,
                                        Count<kCount>);
  }
};

struct Bounded : Sets<IntegerSet> {
  template <typename T>
  static void Update(Vector* columns, AggregateInputData& input, idx_t width, Vector& states, idx_t count) {
    UnifiedVectorFormat column;
    columns[0].ToUnifiedFormat(count, column);
    const T* values = UnifiedVectorFormat::GetData<T>(column);
    const std::span<IntegerSet*> sets = StatesIn<IntegerSet>(states, count);
    const auto least = static_cast<uint64_t>(input.bind_data->Cast<Domain>().values.min());
    const IntegerSet::Space space = SpaceOf(input);
    for (idx_t row = 0; row < count; ++row) {
      const idx_t index = column.sel->get_index(row);
      if (!column.validity.RowIsValid(index)) continue;
      const uint64_t offset = static_cast<uint64_t>(values[index]) - least;
      if (offset >= space.limit) ThrowOutsideDomain();
      sets[row]->Insert(static_cast<uint32_t>(offset), space);
    }
    if (width == 1) return;
    ForEachSet(columns[1], count, [&](size_t row, const StoredSet& stored) {
      RequireWithin(input.bind_data->Cast<Domain>().values, stored.least(), stored.greatest());
      stored.List([&](std::span<const int64_t> members) {
        for (const int64_t member : members) sets[row]->Insert(static_cast<uint32_t>(member - least), space);
      });
    });
  }
};

template <typename Value>
struct Hashed : Sets<ValueSet<Value>> {
  using Set = ValueSet<Value>;

  static duckdb::aggregate_finalize_t EncodingUnion() {
    constexpr auto kUnite = std::is_integral_v<Value> ? &HashedUnion::UniteIntegers : &HashedUnion::UniteStrings;
    return Unions<HashedUnion>::Encode<kUnite>;
  }
  static AggregateFunction Uniting() {
    constexpr auto kCount = std::is_integral_v<Value> ? &HashedUnion::CountIntegers : &HashedUnion::CountStrings;
    return Unions<HashedUnion>::Counting<kCount>();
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
  static void Update(Vector* columns, AggregateInputData& input, idx_t width, Vector& states, idx_t count) {
    UnifiedVectorFormat column;
    columns[0].ToUnifiedFormat(count, column);
    const T* values = UnifiedVectorFormat::GetData<T>(column);
    const auto sets = StatesIn<Set>(states, count);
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
    if constexpr (std::is_integral_v<Value>) {
      if (width == 1) return;
      ForEachSet(columns[1], count, [&](size_t row, const StoredSet& stored) {
        stored.List([&](std::span<const int64_t> members) {
          for (const Value member : members) sets[row]->Insert(member, Set::HashOf(member), input.allocator);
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
    row_bytes = std::is_same_v<T, string_t> ? kMemoryPerHashedString : kMemoryPerHashedNumber;
  });
  uint64_t rows = input.estimated_cardinality;
  ForEachOperator(input, [&](duckdb::LogicalOperator& op) {
    const TableScanData* data = AsTableScan(op);
    // A scan's own estimate includes the members of its stored sets.
    rows = std::max<uint64_t>(
        rows, data != nullptr ? std::max(RowsInFiles(*data), data->scan.estimated_rows()) : op.estimated_cardinality);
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
    count.function = Unions<IntegerSet>::Counting<&IntegerSet::Count>();
  }
  count.bind_info = duckdb::make_uniq<Domain>(domain, true);
}

duckdb::aggregate_finalize_t EncodingOfUnion(const LogicalType& type, const pb::IntegerDomain& domain) {
  duckdb::aggregate_finalize_t encode = Unions<IntegerSet>::Encode<&IntegerSet::Encode>;
  if (domain.size() == 0) WithHashedType(type, [&](auto, auto kind) { encode = kind.EncodingUnion(); });
  return encode;
}

}  // namespace varve::sql
