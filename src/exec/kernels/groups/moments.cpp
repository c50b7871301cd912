#include "exec/kernels/groups/moments.h"

#include <core_functions/aggregate/algebraic/corr.hpp>
#include <core_functions/aggregate/regression/regr_slope.hpp>

#include <bit>
#include <ranges>

#include "base/error.h"
#include "base/require.h"
#include "sql/aggregates/aggregate_export.h"
#include "sql/dialect/syntax.h"

namespace varve::exec::kernels {
namespace {

// Sums of the distances from a centre, and of their products, so that a row takes no division. The centre moves to the
// mean whenever the rows have doubled, which keeps it within a deviation of that, and the sums from cancelling.
template <size_t kArguments>
struct Spread {
  using Point = std::array<double, kArguments>;

  [[gnu::always_inline]] void Add(const Point& point) {
    if ((rows & (rows - 1)) == 0) [[unlikely]] {
      if (rows == 0) centre = point;
      MoveCentre(Mean());
    }
    ++rows;
    Point distance;
    for (size_t i = 0; i < kArguments; ++i) {
      distance[i] = point[i] - centre[i];
      sums[i] += distance[i];
      squares[i] += distance[i] * distance[i];
    }
    if (kArguments == 2) {
      products += distance.front() * distance.back();
      zero_if_finite += point.front() * 0 + point.back() * 0;
    }
  }

  void Absorb(Spread other) {
    if (other.rows > rows) std::swap(*this, other);
    if (other.rows == 0) return;
    MoveCentre(Mean());
    other.MoveCentre(centre);
    rows += other.rows;
    for (size_t i = 0; i < kArguments; ++i) {
      sums[i] += other.sums[i];
      squares[i] += other.squares[i];
    }
    products += other.products;
    zero_if_finite += other.zero_if_finite;
  }

  Point Mean() const {
    Point mean = centre;
    for (size_t i = 0; rows != 0 && i < kArguments; ++i) mean[i] += sums[i] / static_cast<double>(rows);
    return mean;
  }

  void MoveCentre(const Point& to) {
    const auto n = static_cast<double>(rows);
    Point by;
    for (size_t i = 0; i < kArguments; ++i) by[i] = centre[i] - to[i];
    products += by.front() * sums.back() + by.back() * (sums.front() + n * by.front());
    for (size_t i = 0; i < kArguments; ++i) {
      squares[i] += by[i] * (2 * sums[i] + n * by[i]);
      sums[i] += n * by[i];
    }
    centre = to;
  }

  double Share(size_t i) const { return rows == 0 ? 0 : sums[i] / static_cast<double>(rows); }
  duckdb::StddevState Deviation(size_t i) const {
    const double squared = squares[i] - sums[i] * Share(i);
    return {rows, Mean()[i], squared < 0 ? 0 : squared};
  }
  // DuckDB calls the first argument y.
  duckdb::CovarState Covariance() const {
    return {rows, Mean()[1], Mean()[0], duckdb::NoteOverflow(products - sums[0] * Share(1), zero_if_finite)};
  }

  uint64_t rows = 0;
  Point centre{}, sums{}, squares{};
  double products = 0;
  double zero_if_finite = 0;  // Tells an overflow from an infinite argument.
};

template <size_t kArguments, typename State>
class Moments : public Accumulator {
 public:
  using StateOf = State (*)(const Spread<kArguments>&);

  Moments(Terms& terms, const duckdb::BoundAggregateExpression& call, duckdb::ArenaAllocator& arena, StateOf state_of)
      : call_(call), input_(call.bind_info.get(), arena), state_of_(state_of), taken_(terms, call) {
    VARVE_REQUIRE(call.function.state_size(call.function) == sizeof(State));
    for (size_t i = 0; i < kArguments; ++i) arguments_[i] = &terms.Get(*call.children[i]);
  }

  void Add(const Batch& batch, const simd::Groups& groups) override {
    Grow(groups.bounds.max + 1);
    const int64_t* nulls = nullptr;
    for (Term* argument : arguments_) nulls = Either(nulls, argument->AsIntegers(batch)->nulls, batch.size, nulls_);
    const size_t count = taken_.Choose(batch, nulls);
    std::array<const int64_t*, kArguments> values;
    for (size_t i = 0; i < kArguments; ++i) values[i] = taken_.Of(arguments_[i]->AsIntegers(batch)->values, values_[i]);
    const int64_t* ids = taken_.Of(groups.ids, groups_);
    Spread<kArguments>* spreads = spreads_.data();
    for (size_t row = 0; row < count; ++row) {
      std::array<double, kArguments> point;
      for (size_t i = 0; i < kArguments; ++i) point[i] = std::bit_cast<double>(values[i][row]);
      spreads[ids[row]].Add(point);
    }
  }

  void Absorb(Accumulator& other, std::span<const int64_t> groups) override {
    for (const auto [group, spread] : std::views::zip(groups, static_cast<Moments&>(other).spreads_)) {
      Grow(group + 1);
      spreads_[group].Absorb(spread);
    }
  }

  void Close(size_t groups, bool) override { Grow(groups); }
  void Finalize(const int64_t* groups, size_t count, duckdb::Vector& out) override {
    Give(call_.function.finalize, groups, count, out);
  }
  void GiveResults(const int64_t* groups, size_t count, duckdb::Vector& out) override {
    Give(sql::ResultFinalizerOf(call_), groups, count, out);
  }
  size_t bytes() const override { return std::span(spreads_).size_bytes(); }

 private:
  void Grow(size_t groups) {
    if (spreads_.size() < groups) spreads_.resize(groups);
  }

  void Give(duckdb::aggregate_finalize_t finalize, const int64_t* groups, size_t count, duckdb::Vector& out) {
    std::vector<State> states(count);
    duckdb::Vector pointers(duckdb::LogicalType::POINTER, kBatchRows);
    for (size_t i = 0; i < count; ++i) {
      states[i] = state_of_(spreads_[groups[i]]);
      duckdb::FlatVector::GetData<State*>(pointers)[i] = &states[i];
    }
    finalize(pointers, input_, out, count, 0);
  }

  const duckdb::BoundAggregateExpression& call_;
  duckdb::AggregateInputData input_;
  const StateOf state_of_;
  std::array<Term*, kArguments> arguments_{};
  TakenRows taken_;
  std::vector<Spread<kArguments>> spreads_;
  std::array<Buffer, kArguments> values_;
  Buffer groups_, nulls_;
};

}  // namespace

std::unique_ptr<Accumulator> NewMoments(Terms& terms, const duckdb::BoundAggregateExpression& call,
                                        duckdb::ArenaAllocator& arena) {
  if (call.IsDistinct() || !std::ranges::all_of(call.children, IsReal, &duckdb::Expression::return_type))
    return nullptr;
  const auto make = [&]<typename State, size_t kArguments>(State (*state_of)(const Spread<kArguments>&)) {
    return std::make_unique<Moments<kArguments, State>>(terms, call, arena, state_of);
  };
  constexpr std::array<std::string_view, 7> kDeviations = {"stddev",  "stddev_pop", "stddev_samp", "variance",
                                                           "var_pop", "var_samp",   "sem"};
  const std::string_view name = sql::dialect::WrittenName(call.function.name);
  if (std::ranges::contains(kDeviations, name)) return make(+[](const Spread<1>& x) { return x.Deviation(0); });
  if (name == "covar_pop" || name == "covar_samp") return make(+[](const Spread<2>& yx) { return yx.Covariance(); });
  if (name == "corr") {
    return make(
        +[](const Spread<2>& yx) { return duckdb::CorrState{yx.Covariance(), yx.Deviation(1), yx.Deviation(0)}; });
  }
  if (name != "regr_slope") return nullptr;
  return make(+[](const Spread<2>& yx) { return duckdb::RegrSlopeState{yx.Covariance(), yx.Deviation(1)}; });
}

}  // namespace varve::exec::kernels
