#include "exec/kernels/terms/zone_clock.h"

#include <absl/strings/str_cat.h>

#include "base/bounded_map.h"
#include "exec/kernels/terms/granule.h"

namespace varve::exec::kernels {
namespace {

constexpr int64_t kHour = duckdb::Interval::MICROS_PER_HOUR;
constexpr int64_t kSecond = duckdb::Interval::MICROS_PER_SEC;
constexpr int64_t kLongestShift = 48 * kHour;
// About a hundred years of one zone, or one year of a hundred.
constexpr size_t kKeptBytes = 4 << 20;
// A row group mostly covers less than a season, and a longer time mostly has a change of the clocks.
constexpr int64_t kMostCommonHours = 2048;

}  // namespace

ZoneClock::ZoneClock(duckdb::ClientContext& context, sql::ExpressionPtr change, const duckdb::LogicalType& input)
    : change_(std::move(change)),
      name_(absl::StrCat(change_->ToString(), " of ", input.ToString(), " in ", NameOfClock(context))),
      executor_(context, *change_) {
  input_.Initialize(duckdb::Allocator::DefaultAllocator(), {input});
}

int32_t ZoneClock::CommonShift(int64_t first_hour, int64_t last_hour) {
  if (last_hour - first_hour > kMostCommonHours || first_hour < 0 ||
      std::cmp_greater_equal(last_hour, kSpans * kHoursPerSpan))
    return kUneven;
  const int32_t common = ShiftOf(first_hour);
  for (auto hour = static_cast<size_t>(first_hour); std::cmp_less_equal(hour, last_hour);) {
    const Span& span = SpanAt(hour / kHoursPerSpan);
    if (span.shifts[hour % kHoursPerSpan] != common) return kUneven;
    hour += span.is_even ? kHoursPerSpan - hour % kHoursPerSpan : 1;
  }
  return common;
}

const int64_t* ZoneClock::Move(const int64_t* times, size_t count) {
  input_.Reset();
  ToVector({times}, count, input_.data[0]);
  input_.SetCardinality(count);
  duckdb::Vector& result = result_.Fresh(change_->return_type);
  executor_.ExecuteExpression(input_, result);
  return ToIntegers(result, count, moved_).value().values;
}

const ZoneClock::Span& ZoneClock::Fetch(size_t number) {
  static BoundedMap<std::string, Span> kept(kKeptBytes);
  const std::string key = absl::StrCat(number, " ", name_);
  std::shared_ptr<const Span> span = kept.Find(key);
  if (!span) {
    const Span measured = Measure(number);
    const memory::WorkingFor shared(memory::kNobody);
    span = std::make_shared<const Span>(measured);
    kept.Insert(key, span, sizeof(Span) + 2 * key.size());
  }
  if (spans_.empty()) first_span_ = number;
  if (number < first_span_) spans_.insert(spans_.begin(), std::exchange(first_span_, number) - number, nullptr);
  spans_.resize(std::max(spans_.size(), number - first_span_ + 1));
  return *(spans_[number - first_span_] = std::move(span));
}

ZoneClock::Span ZoneClock::Measure(size_t number) {
  static_assert(2 * kHoursPerSpan <= kBatchRows);
  Buffer room;
  int64_t* moments = room.get();
  for (size_t i = 0; i < kHoursPerSpan; ++i) {
    moments[2 * i] = static_cast<int64_t>(number * kHoursPerSpan + i) * kHour;
    moments[2 * i + 1] = moments[2 * i] + kHour - 1;
  }
  const int64_t* moved = Move(moments, 2 * kHoursPerSpan);
  Span span;
  for (size_t i = 0; i < kHoursPerSpan; ++i) {
    const int64_t shift = moved[2 * i] - moments[2 * i];
    const bool is_even =
        shift == moved[2 * i + 1] - moments[2 * i + 1] && shift % kSecond == 0 && std::abs(shift) < kLongestShift;
    span.shifts[i] = is_even ? static_cast<int32_t>(shift / kSecond) : kUneven;
    span.is_even &= span.shifts[i] == span.shifts[0];
  }
  return span;
}

}  // namespace varve::exec::kernels
