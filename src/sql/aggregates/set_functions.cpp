#include "sql/aggregates/set_functions.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "sql/aggregates/arena_aggregate.h"
#include "sql/estimates/estimates.h"

namespace varve::sql {
namespace {

using duckdb::AggregateFunction;
using duckdb::AggregateInputData;
using duckdb::FlatVector;
using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::UnifiedVectorFormat;
using duckdb::Vector;

constexpr std::array kTypesOfMembers{LogicalTypeId::SMALLINT, LogicalTypeId::INTEGER, LogicalTypeId::BIGINT,
                                     LogicalTypeId::DATE};

// A list of integers, whose repeats are removed whenever it is full. It needs no bounds, unlike an IntegerSet.
class Members {
 public:
  void Add(int64_t member, duckdb::ArenaAllocator& arena) {
    // The lines of one basket lie together.
    if (size_ != 0 && list_[size_ - 1] == member) return;
    if (size_ == capacity_) MakeRoom(1, arena);
    list_[size_++] = member;
  }
  void Add(std::span<const int64_t> members, duckdb::ArenaAllocator& arena) {
    if (size_ + members.size() > capacity_) MakeRoom(members.size(), arena);
    size_ = std::ranges::copy(members, list_ + size_).out - list_;
  }

  std::span<const int64_t> WithRepeats() const { return {list_, size_}; }
  std::span<const int64_t> Ascending() {
    if (!std::is_sorted(list_, list_ + size_)) {
      size_ <= kFewestToSearch ? std::sort(list_, list_ + size_) : hwy::VQSort(list_, size_, hwy::SortAscending());
    }
    size_ = std::unique(list_, list_ + size_) - list_;
    return WithRepeats();
  }

 private:
  static constexpr size_t kFirstCapacity = 4;
  static constexpr size_t kFewestToSearch = 16;
  // Much room spares sorts, but only small lists can afford it.
  static constexpr size_t kLargestToQuadruple = 1 << 12;

  void MakeRoom(size_t more, duckdb::ArenaAllocator& arena) {
    if (size_ > kFewestToSearch) Ascending();
    if (2 * (size_ + more) <= capacity_) return;
    capacity_ = std::max({kFirstCapacity, size_ + more, capacity_ * (capacity_ <= kLargestToQuadruple ? 4 : 2)});
    auto* larger = reinterpret_cast<int64_t*>(arena.AllocateAligned(capacity_ * sizeof(int64_t)));
    std::copy_n(list_, size_, larger);
    list_ = larger;
  }

  int64_t* list_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

// Each column has members or sets.
void Update(Vector* columns, AggregateInputData& input, idx_t width, Vector& states, idx_t count) {
  const std::span<Members*> lists = StatesIn<Members>(states, count);
  for (Vector& column : std::span(columns, width)) {
    const bool has_members = WithIntegerType(column.GetType(), [&]<typename T>(T) {
      UnifiedVectorFormat members;
      column.ToUnifiedFormat(count, members);
      for (idx_t row = 0; row < count; ++row) {
        const idx_t index = members.sel->get_index(row);
        if (members.validity.RowIsValid(index))
          lists[row]->Add(UnifiedVectorFormat::GetData<T>(members)[index], input.allocator);
      }
    });
    if (has_members) continue;
    ForEachSet(column, count, [&](size_t row, const StoredSet& set) {
      set.List([&](std::span<const int64_t> members) { lists[row]->Add(members, input.allocator); });
    });
  }
}

void Combine(Vector& sources, Vector& targets, AggregateInputData& input, idx_t count) {
  for (const auto [from, to] : std::views::zip(StatesIn<Members>(sources, count), StatesIn<Members>(targets, count)))
    to->Add(from->WithRepeats(), input.allocator);
}

void GiveSets(Vector& states, AggregateInputData&, Vector& result, idx_t count, idx_t offset) {
  std::string set;
  for (Members* list : StatesIn<Members>(states, count)) {
    if (const std::span<const int64_t> members = list->Ascending(); members.empty()) {
      FlatVector::Validity(result).SetInvalid(offset++);
    } else {
      WriteStoredSet(members, set);
      FlatVector::GetData<duckdb::string_t>(result)[offset++] = duckdb::StringVector::AddStringOrBlob(result, set);
    }
  }
}

void GiveSizes(Vector& states, AggregateInputData&, Vector& result, idx_t count, idx_t offset) {
  for (Members* list : StatesIn<Members>(states, count))
    FlatVector::GetData<int64_t>(result)[offset++] = std::ssize(list->Ascending());
}

AggregateFunction Over(const duckdb::vector<LogicalType>& arguments, const char* name, const LogicalType& result,
                       duckdb::aggregate_finalize_t finalize) {
  AggregateFunction function = ArenaAggregate<Members, Update>(name, arguments, result, Combine, finalize);
  function.order_dependent = duckdb::AggregateOrderDependent::NOT_ORDER_DEPENDENT;
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  return function;
}

AggregateFunction DistinctSetOf(const duckdb::vector<LogicalType>& arguments) {
  return Over(arguments, kDistinctSet, LogicalType::BLOB, GiveSets);
}

void ChangeSets(duckdb::DataChunk& arguments, duckdb::ExpressionState& /*state*/, Vector& result) {
  arguments.Flatten();
  const auto is_null = [&](size_t argument, size_t row) { return FlatVector::IsNull(arguments.data[argument], row); };
  const auto members_of = [&](size_t argument, size_t row) {
    std::vector<int64_t> members;
    const duckdb::string_t& bytes = FlatVector::GetData<duckdb::string_t>(arguments.data[argument])[row];
    if (!is_null(argument, row))
      StoredSet({bytes.GetData(), bytes.GetSize()}).List([&](auto some) { members.append_range(some); });
    return members;
  };
  auto* sets = FlatVector::GetData<duckdb::string_t>(result);
  for (size_t row = 0; row < arguments.size(); ++row) {
    if (!is_null(0, row) && is_null(1, row) && is_null(2, row)) {
      sets[row] =
          duckdb::StringVector::AddStringOrBlob(result, FlatVector::GetData<duckdb::string_t>(arguments.data[0])[row]);
      continue;
    }
    std::vector<int64_t> staying;
    std::ranges::set_difference(members_of(0, row), members_of(1, row), std::back_inserter(staying));
    std::vector<int64_t> members;
    std::ranges::set_union(staying, members_of(2, row), std::back_inserter(members));
    // Damaged bytes may list members out of order.
    if (std::ranges::adjacent_find(members, std::greater_equal()) != members.end())
      throw duckdb::InvalidInputException("the members of a set do not ascend");
    std::string bytes;
    if (!members.empty()) WriteStoredSet(members, bytes);
    sets[row] = duckdb::StringVector::AddStringOrBlob(result, bytes);
    FlatVector::SetNull(result, row, members.empty());
  }
  if (arguments.size() == 1) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

}  // namespace

void RegisterSetFunctions(duckdb::ExtensionLoader& loader) {
  duckdb::AggregateFunctionSet sets(kDistinctSet);
  duckdb::AggregateFunctionSet counts(kCountMembers);
  sets.AddFunction(DistinctSetOf({LogicalType::BLOB}));
  for (const LogicalType type : kTypesOfMembers) {
    sets.AddFunction(DistinctSetOf({type}));
    sets.AddFunction(DistinctSetOf({type, LogicalType::BLOB}));
    counts.AddFunction(Over({type, LogicalType::BLOB}, kCountMembers, LogicalType::BIGINT, GiveSizes));
  }
  loader.RegisterFunction(sets);
  loader.RegisterFunction(counts);
  duckdb::ScalarFunction changed(kChangedSet, {LogicalType::BLOB, LogicalType::BLOB, LogicalType::BLOB},
                                 LogicalType::BLOB, ChangeSets);
  changed.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  duckdb::BaseScalarFunction::SetReturnsError(changed);
  loader.RegisterFunction(changed);
}

bool CanHaveSets(const LogicalType& type) {
  return !type.HasAlias() && std::ranges::contains(kTypesOfMembers, type.id());
}

void UniteSets(duckdb::BoundAggregateExpression& call) { call.function = DistinctSetOf({LogicalType::BLOB}); }

void ForEachSet(Vector& sets, size_t count, absl::FunctionRef<void(size_t, const StoredSet&)> visit) {
  UnifiedVectorFormat column;
  sets.ToUnifiedFormat(count, column);
  for (size_t row = 0; row < count; ++row) {
    const idx_t index = column.sel->get_index(row);
    if (!column.validity.RowIsValid(index)) continue;
    const duckdb::string_t& bytes = UnifiedVectorFormat::GetData<duckdb::string_t>(column)[index];
    visit(row, StoredSet({bytes.GetData(), bytes.GetSize()}));
  }
}

}  // namespace varve::sql
