#include "sql/kernels/zone_clock.h"

#include <duckdb/planner/expression/list.hpp>

#include <absl/strings/str_cat.h>

#include "base/bounded_map.h"

namespace varve::sql::kernels {
namespace {

constexpr int64_t kHour = duckdb::Interval::MICROS_PER_HOUR;
constexpr int64_t kSecond = duckdb::Interval::MICROS_PER_SEC;
constexpr int64_t kLongestShift = 48 * kHour;
// About a hundred years of one zone, or one year of a hundred.
constexpr size_t kKeptBytes = 4 << 20;
// A row group mostly covers less than a season, and a longer time mostly has a change of the clocks.
constexpr int64_t kMostCommonHours = 2048;

ExpressionPtr& TimeOf(duckdb::Expression& change) {
  auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&change);
  return call != nullptr ? call->children.at(1) : change.Cast<duckdb::BoundCastExpression>().child;
}

ExpressionPtr OfFirstColumn(const duckdb::Expression& change, const duckdb::Value* zone) {
  ExpressionPtr copy = change.Copy();
  copy->ClearAlias();
  TimeOf(*copy) = duckdb::make_uniq<duckdb::BoundReferenceExpression>(TimeOf(*copy)->return_type, 0);
  if (zone != nullptr)
    copy->Cast<duckdb::BoundFunctionExpression>().children[0] =
        duckdb::make_uniq<duckdb::BoundConstantExpression>(*zone);
  return copy;
}

std::string NameOf(duckdb::ClientContext& context, const duckdb::Expression& change) {
  std::string name = absl::StrCat(change.ToString(), " ", change.return_type.ToString());
  for (const char* setting : {"TimeZone", "Calendar"}) {
    if (duckdb::Value value; context.TryGetCurrentSetting(setting, value))
      absl::StrAppend(&name, " ", value.ToString());
  }
  return name;
}

}  // namespace

ZoneClock::ZoneClock(duckdb::ClientContext& context, const duckdb::Expression& change, const duckdb::Value* zone)
    : context_(context), change_(OfFirstColumn(change, zone)), name_(NameOf(context, *change_)) {}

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

void ZoneClock::Move(std::span<int64_t> times) {
  duckdb::DataChunk input;
  input.data.emplace_back(TimeOf(*change_)->return_type, duckdb::data_ptr_cast(times.data()));
  input.SetCardinality(times.size());
  duckdb::Vector moved(change_->return_type);
  duckdb::ExpressionExecutor(context_, *change_).ExecuteExpression(input, moved);
  moved.Flatten(times.size());
  std::memmove(times.data(), moved.GetData(), times.size_bytes());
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
  std::array<int64_t, 2 * kHoursPerSpan> moments{};
  for (size_t i = 0; i < kHoursPerSpan; ++i) {
    moments[2 * i] = static_cast<int64_t>(number * kHoursPerSpan + i) * kHour;
    moments[2 * i + 1] = moments[2 * i] + kHour - 1;
  }
  auto moved = moments;
  Move(moved);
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

}  // namespace varve::sql::kernels
