#include "exec/kernels/groups/aggregate_states.h"

#include <cfenv>
#include <duckdb/common/operator/float_overflow.hpp>
#include <numeric>

#include "base/error.h"
#include "base/require.h"
#include "embedded/average_state.h"
#include "sql/aggregates/aggregate_export.h"
#include "sql/dialect/numbers/names.h"

namespace varve::exec::kernels {
namespace {

using duckdb::BoundAggregateExpression;
using duckdb::data_ptr_t;
using duckdb::hugeint_t;
using duckdb::Vector;
using embedded::AverageState;
using simd::Reduction;

constexpr size_t kStatesPerBlock = 64;
// More are likely not in the processor's cache.
constexpr size_t kCachedStates = 1 << 14;

// The state of DuckDB's sum, whose definition it does not export.
template <typename T>
struct SumState {
  bool is_set;
  T sum;
};

template <typename T>
void AddInto(T& total, int64_t sum) {
  if constexpr (std::is_same_v<T, double>) {
    total = duckdb::RefuseOverflow(total + std::bit_cast<double>(sum), total, std::bit_cast<double>(sum));
  } else if constexpr (std::is_same_v<T, hugeint_t>) {
    if (total.lower == 0 && total.upper == 0) {
      total.lower = static_cast<uint64_t>(sum);
      total.upper = sum >> 63;
    } else {
      total = duckdb::Hugeint::Add(total, sum);  // Wider values may have brought it to its limit.
    }
  } else {
    total += sum;
  }
}

void AddToCounts(const data_ptr_t* states, const int64_t* counts, const int64_t*, size_t size) {
  for (size_t i = 0; i < size; ++i) *reinterpret_cast<int64_t*>(states[i]) += counts[i];
}

void AddSumsToCounts(const data_ptr_t* states, const int64_t*, const int64_t* sums, size_t size) {
  AddToCounts(states, sums, nullptr, size);
}

template <typename T>
void AddToSums(const data_ptr_t* states, const int64_t* counts, const int64_t* sums, size_t size) {
  for (size_t i = 0; i < size; ++i) {
    reinterpret_cast<SumState<T>*>(states[i])->is_set |= counts[i] != 0;
    AddInto(reinterpret_cast<SumState<T>*>(states[i])->sum, sums[i]);
  }
}

template <typename T>
void AddToAverages(const data_ptr_t* states, const int64_t* counts, const int64_t* sums, size_t size) {
  for (size_t i = 0; i < size; ++i) {
    reinterpret_cast<AverageState<T>*>(states[i])->count += counts[i];
    AddInto(reinterpret_cast<AverageState<T>*>(states[i])->sum, sums[i]);
  }
}

// Other types cost too little to hash or compare.
bool IgnoresRepeatedText(const BoundAggregateExpression& call) {
  constexpr std::array<std::string_view, 2> kNames = {"min", "max"};
  return !call.filter && !call.IsDistinct() && call.children.size() == 1 &&
         std::ranges::contains(kNames, call.function.name) &&
         call.children[0]->return_type.InternalType() == duckdb::PhysicalType::VARCHAR;
}

bool CountsRowValues(const BoundAggregateExpression& call) {
  return call.function.name == "count" && call.children.size() == 1 && sql::kernels::MakesRow(*call.children[0]);
}

// Such as the states that a merge reads.
bool ReadsNestedColumn(const BoundAggregateExpression& call) {
  return call.children.size() == 1 && call.children[0]->return_type.IsNested() &&
         sql::kernels::IsSlot(*call.children[0]);
}

}  // namespace

std::optional<AggregateStates::Kernel> AggregateStates::KernelOf(const BoundAggregateExpression& call) {
  const std::string& name = call.function.name;
  if (ReadsNestedColumn(call)) return std::nullopt;
  if (name == "count" || name == "count_star") return Kernel{AddToCounts};
  if (name == "sum_of_counts") return Kernel{AddSumsToCounts};
  if (call.children.size() != 1) return std::nullopt;
  const duckdb::LogicalType& type = call.children[0]->return_type;
  if ((name == "min" || name == "max") && FitsIntegers(type) && (ComparesAsInteger(type) || type.IsFloating())) {
    return Kernel{.reduction = name == "min" ? Reduction::kMin : Reduction::kMax};
  }
  if (name == "bool_and" || name == "bool_or") {
    return Kernel{.reduction = name == "bool_and" ? Reduction::kMin : Reduction::kMax};
  }
  const bool sums = name == "sum" || name == "sum_no_overflow" || name == "count_if" || name == "countif";
  if (!sums && name != "avg" && name != "mean" && name != sql::dialect::kNumericAverage) return std::nullopt;
  static_assert(sizeof(SumState<double>) == sizeof(AverageState<int64_t>));
  const size_t bytes = call.function.state_size(call.function);
  const bool is_narrow = bytes == sizeof(SumState<int64_t>);
  if (IsReal(type) && is_narrow) return Kernel{sums ? AddToSums<double> : AddToAverages<double>, Reduction::kRealSum};
  if (!IsExact(type) && type.id() != duckdb::LogicalTypeId::BOOLEAN) return std::nullopt;
  if (type.id() == duckdb::LogicalTypeId::UHUGEINT) return std::nullopt;
  if (is_narrow) return Kernel{sums ? AddToSums<int64_t> : AddToAverages<int64_t>};
  VARVE_REQUIRE(bytes == sizeof(SumState<hugeint_t>));
  return Kernel{sums ? AddToSums<hugeint_t> : AddToAverages<hugeint_t>};
}

AggregateStates::AggregateStates(Terms& terms, const BoundAggregateExpression& call, Sums& sums,
                                 DistinctRows& distinct_rows, duckdb::ArenaAllocator& arena,
                                 const duckdb::DataChunk* input)
    : call_(call),
      terms_(terms),
      sums_(sums),
      input_rows_(input),
      input_(call.bind_info.get(), arena),
      state_bytes_(duckdb::AlignValue(call.function.state_size(call.function))),
      kernel_(KernelOf(call)) {
  filter_ = call.IsDistinct() ? &distinct_rows.FilterFor(call) : call.filter ? &terms.Get(*call.filter) : nullptr;
  // A row value is never NULL.
  if (!ReadsNestedColumn(call) && !(call.IsDistinct() && CountsRowValues(call))) {
    for (const sql::ExpressionPtr& argument : call.children) arguments_.push_back(&terms.Get(*argument));
  }
  if (IgnoresRepeatedText(call)) first_rows_.emplace(terms, *call.children[0]);
  if (BestRows::Suits(call)) best_rows_.emplace(terms, call);
  if (!kernel_) return;
  const bool needs_sum = kernel_->add_totals != AddToCounts && !kernel_->reduction;
  total_ = sums.Declare(arguments_.empty() ? nullptr : arguments_[0], filter_, needs_sum);
}

AggregateStates::~AggregateStates() {
  for (size_t first = 0; call_.function.destructor != nullptr && first < size_; first += kBatchRows) {
    const size_t count = std::min(kBatchRows, size_ - first);
    for (size_t i = 0; i < count; ++i) duckdb::FlatVector::GetData<data_ptr_t>(pointers_)[i] = At(first + i);
    call_.function.destructor(pointers_, input_, count);
  }
}

void AggregateStates::Add(const Batch& batch, const simd::Groups& groups) {
  if (!kernel_ || !sums_.TookBatch(total_)) return Update(batch, groups);
  if (!kernel_->reduction) return;
  const Reduction reduction = *kernel_->reduction;
  const int64_t* values = arguments_[0]->AsIntegers(batch)->values;
  if (OrdersReals()) {
    simd::OrderReals(values, false, batch.size, room_.values.get());
    values = room_.values.get();
  }
  if (const int64_t* skipped = sums_.SkippedRows(total_)) {
    simd::Choose(skipped, room_.nulls.Fill(IdentityOf(reduction), batch.size), values, batch.size, room_.values.get());
    values = room_.values.get();
  }
  Reduce(groups, values, batch.size);
}

void AggregateStates::Reduce(const simd::Groups& groups, const int64_t* values, size_t count) {
  const Reduction reduction = *kernel_->reduction;
  reduced_.resize(std::max<size_t>(reduced_.size(), groups.bounds.max + 1), IdentityOf(reduction));
  // The processor's flag tells an overflow from a sum of infinite values.
  if (std::fetestexcept(FE_OVERFLOW) != 0) std::feclearexcept(FE_OVERFLOW);
  simd::ReduceToGroups(reduction, groups, values, count, reduced_.data());
  if (std::fetestexcept(FE_OVERFLOW) != 0) throw Error(sqlstate::kOutOfRange, "value out of range: overflow");
}

void AggregateStates::Absorb(Accumulator& other, std::span<const int64_t> groups) {
  auto& absorbed = static_cast<AggregateStates&>(other);
  for (size_t first = 0; first < absorbed.reduced_.size(); first += kBatchRows) {
    const size_t count = std::min(kBatchRows, absorbed.reduced_.size() - first);
    std::copy_n(&absorbed.reduced_[first], count, room_.values.get());
    Reduce({&groups[first], simd::FindBounds(&groups[first], count)}, room_.values.get(), count);
  }
  duckdb::AggregateInputData input(call_.bind_info.get(), input_.allocator,
                                   duckdb::AggregateCombineType::ALLOW_DESTRUCTIVE);
  for (size_t first = 0; first < absorbed.size_; first += kBatchRows) {
    const size_t count = std::min(kBatchRows, absorbed.size_ - first);
    Grow(simd::FindBounds(&groups[first], count).max + 1);
    simd::Scale(Counting(), 1, static_cast<int64_t>(first), count, positions_.get());
    call_.function.combine(absorbed.StatesOf(positions_.get(), count), StatesOf(&groups[first], count), input, count);
  }
}

void AggregateStates::Close(size_t groups, bool is_whole) {
  if (const sql::Exported* exported = sql::Exported::Of(call_); exported != nullptr && is_whole) {
    finalize_ = exported->export_whole;
  }
  if (kernel_ && kernel_->reduction) reduced_.resize(groups);
  if (kernel_ && size_ == 0) return;
  Grow(groups);
  for (size_t first = 0; kernel_ && first < groups; first += kBatchRows) {
    const size_t count = std::min(kBatchRows, groups - first);
    std::iota(positions_.get(), positions_.get() + count, static_cast<int64_t>(first));
    StatesOf(positions_.get(), count);
    AddReduced(positions_.get(), count);
  }
}

void AggregateStates::Finalize(const int64_t* groups, size_t count, Vector& out) {
  Give(finalize_, groups, count, out);
}

void AggregateStates::GiveResults(const int64_t* groups, size_t count, Vector& out) {
  Give(sql::ResultFinalizerOf(call_), groups, count, out);
}

void AggregateStates::Give(duckdb::aggregate_finalize_t finalize, const int64_t* groups, size_t count, Vector& out) {
  if (size_ != 0) return finalize(StatesOf(groups, count), input_, out, count, 0);
  // A state's padding is sent too. Those of sums and counts start as zeros.
  passing_states_.assign(count * state_bytes_ / sizeof(hugeint_t) + 1, hugeint_t(0, 0));
  auto* pointers = duckdb::FlatVector::GetData<data_ptr_t>(pointers_);
  for (size_t i = 0; i < count; ++i) pointers[i] = duckdb::data_ptr_cast(passing_states_.data()) + i * state_bytes_;
  for (size_t i = 0; kernel_->add_totals == nullptr && i < count; ++i)
    call_.function.initialize(call_.function, pointers[i]);
  AddReduced(groups, count);
  finalize(pointers_, input_, out, count, 0);
}

std::optional<Integers> AggregateStates::Totals(const int64_t* groups, size_t count) {
  if (!kernel_ || size_ != 0) return std::nullopt;
  const bool counts = kernel_->add_totals == AddToCounts;
  if (!counts && kernel_->add_totals != AddToSums<hugeint_t> && kernel_->add_totals != AddToSums<int64_t>) {
    return std::nullopt;
  }
  sums_.CountsOf(total_, groups, count, room_.nulls.get());
  if (counts) return Integers{room_.nulls.get()};
  sums_.SumsOf(total_, groups, count, room_.values.get());
  simd::Apply(simd::Operation::kEqual, room_.nulls.get(), Repeated<0>(), count, room_.nulls.get());
  return Integers{room_.values.get(), room_.nulls.get()};
}

size_t AggregateStates::bytes() const { return reduced_.capacity() * sizeof(int64_t); }

bool AggregateStates::OrdersReals() const {
  return kernel_->add_totals == nullptr && call_.children[0]->return_type.IsFloating();
}

void AggregateStates::AddReduced(const int64_t* groups, size_t count) {
  int64_t* counts = room_.nulls.get();
  int64_t* values = room_.values.get();
  sums_.CountsOf(total_, groups, count, counts);
  if (kernel_->reduction) {
    for (size_t i = 0; i < count; ++i) values[i] = reduced_[groups[i]];
  } else {
    sums_.SumsOf(total_, groups, count, values);
  }
  if (kernel_->add_totals != nullptr) {
    return kernel_->add_totals(duckdb::FlatVector::GetData<data_ptr_t>(pointers_), counts, values, count);
  }
  if (OrdersReals()) std::ranges::transform(values, values + count, values, simd::RealOfOrder);
  simd::Apply(simd::Operation::kEqual, counts, Repeated<0>(), count, counts);
  Vector extremes(call_.children[0]->return_type, kBatchRows);
  ToVector({values, counts}, count, extremes);
  call_.function.update(&extremes, input_, 1, pointers_, count);
}

void AggregateStates::ShowArguments(const Batch& batch) {
  vectors_.clear();
  for (Term* argument : arguments_) vectors_.emplace_back(argument->AsVector(batch));
  if (!ReadsNestedColumn(call_)) return;
  const int64_t* rows = terms_.RowsOf(0, batch).values;
  const Vector& column = input_rows_->data[sql::kernels::Slot::Of(*call_.children[0]).column];
  if (batch.ascends && std::cmp_equal(rows[batch.size - 1] - rows[0] + 1, batch.size)) {
    vectors_.emplace_back(column, rows[0], rows[0] + batch.size);
    return;
  }
  duckdb::SelectionVector chosen(batch.size);
  for (size_t i = 0; i < batch.size; ++i) chosen.set_index(i, rows[i]);
  vectors_.emplace_back(column, chosen, batch.size);
}

void AggregateStates::Update(const Batch& batch, const simd::Groups& of_rows) {
  const int64_t* groups = of_rows.ids;
  Grow(of_rows.bounds.max + 1);
  const auto update_first = [&](Vector& values, const int64_t* ids, size_t count) {
    Vector shown(values);
    call_.function.update(&shown, input_, 1, StatesOf(ids, count), count);
  };
  if (first_rows_ && first_rows_->Filter(batch, of_rows, update_first)) return;
  if (best_rows_) {
    vectors_.clear();
    const std::span<const int64_t> best = best_rows_->Filter(batch, of_rows, vectors_);
    if (!best.empty())
      call_.function.update(vectors_.data(), input_, 2, StatesOf(best.data(), best.size()), best.size());
    return;
  }
  ShowArguments(batch);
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

Vector& AggregateStates::StatesOf(const int64_t* groups, size_t count) {
  auto* pointers = duckdb::FlatVector::GetData<data_ptr_t>(pointers_);
  for (size_t i = 0; i < count; ++i) pointers[i] = At(groups[i]);
  for (size_t i = 0; size_ > kCachedStates && i < count; ++i) __builtin_prefetch(pointers[i], 1, 2);
  return pointers_;
}

inline data_ptr_t AggregateStates::At(size_t group) const {
  return blocks_[group / kStatesPerBlock] + group % kStatesPerBlock * state_bytes_;
}

void AggregateStates::Grow(size_t groups) {
  for (; size_ < groups; ++size_) {
    if (size_ % kStatesPerBlock == 0) {
      blocks_.push_back(input_.allocator.AllocateAligned(kStatesPerBlock * state_bytes_));
      std::memset(blocks_.back(), 0, kStatesPerBlock * state_bytes_);  // A state's padding is sent too.
    }
    if (starts_as_zeros_) continue;
    call_.function.initialize(call_.function, At(size_));
    if (size_ == 0) starts_as_zeros_ = std::ranges::none_of(std::span(At(0), state_bytes_), std::identity());
  }
}

}  // namespace varve::exec::kernels
