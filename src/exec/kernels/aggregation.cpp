#include "exec/kernels/aggregation.h"

#include <duckdb/storage/buffer_manager.hpp>

#include "base/error.h"
#include "exec/kernels/first_rows.h"

namespace varve::exec::kernels {
namespace {

using duckdb::BoundAggregateExpression;
using duckdb::data_ptr_t;
using duckdb::hugeint_t;
using duckdb::Vector;
using simd::Reduction;

constexpr size_t kFullBytes = 32 << 20;
// Of a small worker's memory. Growing arrays take several times what is counted, and other threads do the same.
constexpr size_t kFullShare = 16;
constexpr size_t kStatesPerBlock = 64;

// DuckDB's states, whose definitions it does not export.
template <typename T>
struct SumState {
  bool is_set;
  T sum;
};
template <typename T>
struct AverageState {
  uint64_t count;
  T sum;
};

using AddTotals = void (*)(data_ptr_t state, int64_t count, int64_t sum);

void AddToCount(data_ptr_t state, int64_t count, int64_t) { *reinterpret_cast<int64_t*>(state) += count; }

template <typename T>
void AddInto(T& total, int64_t sum) {
  if constexpr (std::is_same_v<T, double>) {
    total += std::bit_cast<double>(sum);
  } else if constexpr (std::is_same_v<T, hugeint_t>) {
    total = duckdb::Hugeint::Add(total, sum);  // Wider values may have brought it to its limit.
  } else {
    total += sum;
  }
}

template <typename T>
void AddToSum(data_ptr_t state, int64_t count, int64_t sum) {
  reinterpret_cast<SumState<T>*>(state)->is_set |= count != 0;
  AddInto(reinterpret_cast<SumState<T>*>(state)->sum, sum);
}

template <typename T>
void AddToAverage(data_ptr_t state, int64_t count, int64_t sum) {
  reinterpret_cast<AverageState<T>*>(state)->count += count;
  AddInto(reinterpret_cast<AverageState<T>*>(state)->sum, sum);
}

// How the kernels compute an aggregate: from a count of its rows, and either an exact sum or another reduction.
struct Kernel {
  AddTotals add_totals = nullptr;  // Null for an extreme, which goes into the state as one more row.
  std::optional<Reduction> reduction;
};

std::optional<Kernel> KernelOf(const BoundAggregateExpression& call) {
  const std::string& name = call.function.name;
  if (name == "count" || name == "count_star") return Kernel{AddToCount};
  if (call.children.size() != 1) return std::nullopt;
  const duckdb::LogicalType& type = call.children[0]->return_type;
  if ((name == "min" || name == "max") && FitsIntegers(type) && (ComparesAsInteger(type) || IsReal(type))) {
    return Kernel{.reduction = name == "min" ? Reduction::kMin : Reduction::kMax};
  }
  const bool sums = name == "sum" || name == "sum_no_overflow" || name == "count_if" || name == "countif";
  if (!sums && name != "avg" && name != "mean") return std::nullopt;
  static_assert(sizeof(SumState<double>) == sizeof(AverageState<int64_t>));
  const size_t bytes = call.function.state_size(call.function);
  const bool is_narrow = bytes == sizeof(SumState<int64_t>);
  if (IsReal(type) && is_narrow) return Kernel{sums ? AddToSum<double> : AddToAverage<double>, Reduction::kRealSum};
  if (!IsExact(type) && type.id() != duckdb::LogicalTypeId::BOOLEAN) return std::nullopt;
  if (is_narrow) return Kernel{sums ? AddToSum<int64_t> : AddToAverage<int64_t>};
  VARVE_CHECK(bytes == sizeof(SumState<hugeint_t>));
  return Kernel{sums ? AddToSum<hugeint_t> : AddToAverage<hugeint_t>};
}

// Other types cost too little to hash or compare.
bool IgnoresRepeatedText(const BoundAggregateExpression& call) {
  constexpr std::array<std::string_view, 4> kNames = {"value_set", "approx_count_distinct", "min", "max"};
  return !call.filter && call.children.size() == 1 && std::ranges::contains(kNames, call.function.name) &&
         call.children[0]->return_type.InternalType() == duckdb::PhysicalType::VARCHAR;
}

}  // namespace

// One aggregate's states, by group.
class Aggregation::States {
 public:
  States(Terms& terms, const BoundAggregateExpression& call, Sums& sums, duckdb::ArenaAllocator& arena)
      : call_(call),
        sums_(sums),
        input_(call.bind_info.get(), arena),
        state_bytes_(duckdb::AlignValue(call.function.state_size(call.function))),
        filter_(call.filter ? &terms.Get(*call.filter) : nullptr),
        kernel_(KernelOf(call)) {
    for (const sql::ExpressionPtr& argument : call.children) arguments_.push_back(&terms.Get(*argument));
    if (IgnoresRepeatedText(call)) first_rows_.emplace(terms, *call.children[0]);
    if (!kernel_) return;
    const bool needs_sum = kernel_->add_totals != AddToCount && !kernel_->reduction;
    total_ = sums.Declare(arguments_.empty() ? nullptr : arguments_[0], filter_, needs_sum);
  }

  ~States() {
    for (size_t first = 0; call_.function.destructor != nullptr && first < size_; first += kBatchRows) {
      const size_t count = std::min(kBatchRows, size_ - first);
      call_.function.destructor(Range(first, count), input_, count);
    }
  }

  // After the sums have seen the batch.
  void Add(const Batch& batch, const simd::Groups& groups) {
    if (!kernel_ || !sums_.TookBatch(total_)) return Update(batch, groups);
    if (!kernel_->reduction) return;
    const Reduction reduction = *kernel_->reduction;
    const int64_t* values = arguments_[0]->AsIntegers(batch)->values;
    if (OrdersReals()) {
      simd::OrderReals(values, false, batch.size, room_.values.get());
      values = room_.values.get();
    }
    if (const int64_t* skipped = sums_.SkippedRows(total_)) {
      simd::Choose(skipped, room_.nulls.Fill(IdentityOf(reduction), batch.size), values, batch.size,
                   room_.values.get());
      values = room_.values.get();
    }
    reduced_.resize(std::max<size_t>(reduced_.size(), groups.bounds.max + 1), IdentityOf(reduction));
    simd::ReduceToGroups(reduction, groups, values, batch.size, reduced_.data());
  }

  void Finalize(size_t first, size_t count, Vector& out) {
    Grow(first + count);
    if (kernel_ && kernel_->reduction) reduced_.resize(std::max(reduced_.size(), first + count));
    if (kernel_ && kernel_->add_totals == nullptr) AddExtremes(first, count);
    for (size_t group = first; kernel_ && kernel_->add_totals != nullptr && group < first + count; ++group) {
      const int64_t sum = kernel_->reduction ? reduced_[group] : sums_.SumOf(total_, group);
      kernel_->add_totals(At(group), sums_.CountOf(total_, group), sum);
    }
    call_.function.finalize(Range(first, count), input_, out, count, 0);
  }

  size_t state_bytes() const { return state_bytes_; }

 private:
  bool OrdersReals() const { return kernel_->add_totals == nullptr && IsReal(call_.children[0]->return_type); }

  void AddExtremes(size_t first, size_t count) {
    for (size_t i = 0; i < count; ++i) {
      room_.values.get()[i] = OrdersReals() ? simd::RealOfOrder(reduced_[first + i]) : reduced_[first + i];
      room_.nulls.get()[i] = sums_.CountOf(total_, first + i) == 0 ? 1 : 0;
    }
    Vector extremes(call_.children[0]->return_type);
    ToVector({room_.values.get(), room_.nulls.get()}, count, extremes);
    call_.function.update(&extremes, input_, 1, Range(first, count), count);
  }

  void Update(const Batch& batch, const simd::Groups& of_rows) {
    const int64_t* groups = of_rows.ids;
    Grow(of_rows.bounds.max + 1);
    const auto update_first = [&](Vector& values, const int64_t* ids, size_t count) {
      Vector shown(values);
      call_.function.update(&shown, input_, 1, StatesOf(ids, count), count);
    };
    if (first_rows_ && first_rows_->Filter(batch, of_rows, update_first)) return;
    vectors_.clear();
    for (Term* argument : arguments_) vectors_.emplace_back(argument->AsVector(batch));
    size_t count = batch.size;
    if (filter_ != nullptr) {
      count = simd::ListFlags(filter_->Truth(batch), 1, count, positions_.get());
      if (count == 0) return;
      duckdb::SelectionVector chosen(count);
      for (size_t i = 0; i < count; ++i) chosen.set_index(i, positions_.get()[i]);
      for (Vector& vector : vectors_) vector.Slice(chosen, count);
      simd::LookUp(groups, kBatchRows, positions_.get(), count, chosen_groups_.get());
      groups = chosen_groups_.get();
    }
    if (of_rows.bounds.min == of_rows.bounds.max && call_.function.simple_update != nullptr) {
      return call_.function.simple_update(vectors_.data(), input_, vectors_.size(), At(of_rows.bounds.min), count);
    }
    call_.function.update(vectors_.data(), input_, vectors_.size(), StatesOf(groups, count), count);
  }

  Vector& StatesOf(const int64_t* groups, size_t count) {
    auto* pointers = duckdb::FlatVector::GetData<data_ptr_t>(pointers_);
    for (size_t i = 0; i < count; ++i) pointers[i] = At(groups[i]);
    return pointers_;
  }

  data_ptr_t At(size_t group) const {
    return blocks_[group / kStatesPerBlock] + group % kStatesPerBlock * state_bytes_;
  }

  Vector& Range(size_t first, size_t count) {
    for (size_t i = 0; i < count; ++i) duckdb::FlatVector::GetData<data_ptr_t>(pointers_)[i] = At(first + i);
    return pointers_;
  }

  void Grow(size_t groups) {
    for (; size_ < groups; ++size_) {
      if (size_ % kStatesPerBlock == 0) {
        blocks_.push_back(input_.allocator.AllocateAligned(kStatesPerBlock * state_bytes_));
        std::memset(blocks_.back(), 0, kStatesPerBlock * state_bytes_);  // A state's padding is sent too.
      }
      call_.function.initialize(call_.function, At(size_));
    }
  }

  const BoundAggregateExpression& call_;
  Sums& sums_;
  duckdb::AggregateInputData input_;
  const size_t state_bytes_;
  std::vector<Term*> arguments_;
  Term* const filter_;
  const std::optional<Kernel> kernel_;
  std::optional<FirstRows> first_rows_;
  size_t total_ = 0;
  std::vector<int64_t> reduced_;  // By group.
  IntegerRoom room_;

  std::vector<data_ptr_t> blocks_;
  size_t size_ = 0;
  std::vector<Vector> vectors_;
  Vector pointers_{duckdb::LogicalType::POINTER, kBatchRows};
  Buffer positions_, chosen_groups_;
};

Aggregation::Aggregation(Terms& terms)
    : pipeline_(terms.scan().pipeline),
      full_bytes_(std::min(kFullBytes,
                           duckdb::BufferManager::GetBufferManager(terms.scan().context).GetMaxMemory() / kFullShare)),
      arena_(duckdb::BufferAllocator::Get(terms.scan().context)),
      grouping_(terms, pipeline_.outputs) {
  for (const sql::ExpressionPtr& call : pipeline_.aggregates) {
    states_.push_back(std::make_unique<States>(terms, call->Cast<BoundAggregateExpression>(), sums_, arena_));
  }
}

Aggregation::~Aggregation() = default;

void Aggregation::Add(const Batch& batch) {
  const int64_t* ids = grouping_.Assign(batch);
  const simd::Groups groups{ids, grouping_.size() == 1 ? simd::Bounds() : simd::FindBounds(ids, batch.size)};
  sums_.Add(batch, groups);
  for (const auto& states : states_) states->Add(batch, groups);
}

void Aggregation::Finish(absl::FunctionRef<void(duckdb::DataChunk&)> consume) {
  const size_t groups = grouping_.size();
  if (groups == 0) return;
  duckdb::DataChunk chunk;
  chunk.Initialize(duckdb::Allocator::DefaultAllocator(), pipeline_.types(), std::min(kBatchRows, groups));
  sums_.Grow(groups);
  for (size_t first = 0; first < groups; first += kBatchRows) {
    const size_t count = std::min(kBatchRows, groups - first);
    if (first != 0) chunk.Reset();
    grouping_.Decode(first, count, chunk);
    for (size_t i = 0; i < states_.size(); ++i)
      states_[i]->Finalize(first, count, chunk.data[pipeline_.outputs.size() + i]);
    chunk.SetCardinality(count);
    consume(chunk);
  }
}

bool Aggregation::is_full() const {
  size_t bytes = grouping_.bytes() + arena_.SizeInBytes();
  for (const auto& states : states_) bytes += grouping_.size() * states->state_bytes();
  return bytes > full_bytes_ || sums_.is_nearly_full();
}

}  // namespace varve::exec::kernels
