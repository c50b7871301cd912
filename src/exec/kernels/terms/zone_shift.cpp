#include "exec/kernels/terms/zone_shift.h"

#include <duckdb/planner/expression_iterator.hpp>

#include "exec/kernels/batches/memo.h"
#include "exec/kernels/terms/calculator.h"
#include "exec/kernels/terms/granule.h"
#include "exec/kernels/terms/terms.h"

namespace varve::exec::kernels {
namespace {

constexpr int64_t kHour = duckdb::Interval::MICROS_PER_HOUR;
constexpr Granule kHours{kHour};
constexpr int64_t kSecond = duckdb::Interval::MICROS_PER_SEC;
// About 1,000 years from 1970, far from the infinities.
constexpr int64_t kMostMicros = int64_t{1} << 55;
// A memo holds no negative number, so it has a shift in seconds plus this.
constexpr int64_t kBias = 1 << 24;
// In place of that, for an hour in which the clocks change.
constexpr int64_t kUneven = 0;

// Asks DuckDB for the first and the last moment of each hour. No zone has changed its clocks and changed them back
// within one, so if those two move alike, all between them do.
class ZoneShift : public Term {
 public:
  ZoneShift(Terms& terms, const duckdb::Expression& expression, const duckdb::Expression& time)
      : Term(terms, expression), time_(terms.Get(time)), of_input_(expression.Copy()), executor_(terms.scan().context) {
    duckdb::ExpressionIterator::EnumerateChildren(*of_input_, [&](sql::ExpressionPtr& child) {
      if (child->return_type == time.return_type)
        child = duckdb::make_uniq<duckdb::BoundReferenceExpression>(time.return_type, 0);
    });
    executor_.AddExpression(*of_input_);
    input_.Initialize(duckdb::Allocator::DefaultAllocator(), {time.return_type});
  }

 private:
  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    Calculator& c = calculator_;
    c.Start(batch.size);
    const Integers& times = *time_.AsIntegers(batch);
    if (times.min < -kMostMicros || times.max > kMostMicros) return std::nullopt;
    if (const int64_t common = CommonShift(kHours.Of(times.min), kHours.Of(times.max)); common != kUneven) {
      Integers moved = c.Scale(times, 1, (common - kBias) * kSecond);
      moved.nulls = times.nulls;
      return moved;
    }
    Integers hours = c.Divide(times, kHour, simd::Rounding::kDown);
    hours.nulls = nullptr;
    const int64_t* shifts = c.failed() ? nullptr : ShiftsOf(hours, batch.size);
    if (shifts == nullptr) return std::nullopt;
    int64_t* out = room_.values.get();
    simd::Scale(shifts, kSecond, -kBias * kSecond, batch.size, out);
    simd::Apply(simd::Operation::kAdd, out, times.values, batch.size, out);
    if (const size_t uneven = simd::ListFlags(shifts, kUneven, batch.size, positions_.get()); uneven != 0) {
      simd::Take(times.values, positions_.get(), uneven, moments_.get());
      const int64_t* moved = Move(moments_.get(), uneven);
      for (size_t i = 0; i < uneven; ++i) out[positions_.get()[i]] = moved[i];
    }
    const simd::Bounds bounds = simd::FindBounds(out, batch.size);
    return Integers{out, times.nulls, bounds.min, bounds.max};
  }

  // Of all those hours, which mostly are the same for a whole row group.
  int64_t CommonShift(int64_t first, int64_t last) {
    if (std::exchange(common_hours_, {first, last}) == std::pair(first, last)) return common_shift_;
    common_shift_ = kUneven;
    const size_t count = last - first + 1;
    if (count > kBatchRows) return kUneven;
    simd::Scale(Counting(), 1, first, count, positions_.get());
    const int64_t* shifts = ShiftsOf({positions_.get(), nullptr, first, last}, count);
    if (const simd::Bounds bounds = simd::FindBounds(shifts, count); bounds.min == bounds.max)
      common_shift_ = bounds.min;
    return common_shift_;
  }

  // Null if they span many years.
  const int64_t* ShiftsOf(const Integers& hours, size_t count) {
    if (!shifts_.Accepts(hours.min, hours.max, count)) return nullptr;
    return shifts_.Get({hours}, count, std::bind_front(&ZoneShift::FindShifts, this, hours.values));
  }

  void FindShifts(const int64_t* hours, const int64_t* positions, size_t count, int64_t* shifts) {
    int64_t* moments = moments_.get();
    for (size_t i = 0; i < count; ++i) moments[i] = hours[positions[i]] * kHour;
    simd::Apply(simd::Operation::kSubtract, Move(moments, count), moments, count, shifts);
    simd::Scale(moments, 1, kHour - 1, count, moments);
    const int64_t* ends = Move(moments, count);
    for (size_t i = 0; i < count; ++i) {
      const bool is_even =
          shifts[i] == ends[i] - moments[i] && shifts[i] % kSecond == 0 && std::abs(shifts[i]) < kBias * kSecond;
      shifts[i] = is_even ? shifts[i] / kSecond + kBias : kUneven;
    }
  }

  const int64_t* Move(const int64_t* times, size_t count) {
    input_.Reset();
    ToVector({times}, count, input_.data[0]);
    input_.SetCardinality(count);
    duckdb::Vector& result = result_.Fresh(type());
    executor_.ExecuteExpression(input_, result);
    return ToIntegers(result, count, moved_).value().values;
  }

  Term& time_;
  const sql::ExpressionPtr of_input_;
  duckdb::ExpressionExecutor executor_;
  duckdb::DataChunk input_;
  VectorRoom result_;
  IntegerRoom moved_;
  Calculator calculator_;
  Memo shifts_{1};
  std::pair<int64_t, int64_t> common_hours_;
  int64_t common_shift_ = kUneven;
  Buffer positions_, moments_;
};

}  // namespace

std::unique_ptr<Term> NewZoneShift(Terms& terms, const duckdb::Expression& expression) {
  const duckdb::Expression* time = TimeChangingZone(expression);
  return time != nullptr ? std::make_unique<ZoneShift>(terms, expression, *time) : nullptr;
}

}  // namespace varve::exec::kernels
