#include "exec/kernels/terms/zone_shift.h"

#include <duckdb/planner/expression/list.hpp>

#include "exec/kernels/terms/calculator.h"
#include "exec/kernels/terms/column_memo.h"
#include "exec/kernels/terms/granule.h"
#include "exec/kernels/terms/terms.h"
#include "sql/kernels/zone_clock.h"

namespace varve::exec::kernels {
namespace {

using duckdb::Expression;
using sql::kernels::ZoneClock;

constexpr Granule kHours{duckdb::Interval::MICROS_PER_HOUR};
constexpr int64_t kSecond = duckdb::Interval::MICROS_PER_SEC;
// About 1,000 years from 1970, far from the infinities.
constexpr int64_t kMostMicros = int64_t{1} << 55;
// The world has fewer, and each takes some memory.
constexpr size_t kMostZones = 600;

// Adds to each time the shift of its hour in its zone.
class ZoneShift : public Term {
 public:
  // `zone` is null if all rows have the same.
  ZoneShift(Terms& terms, const Expression& expression, const Expression& time, const Expression* zone)
      : Term(terms, expression), time_(terms.Get(time)), zone_(zone) {
    if (zone != nullptr) zone_memo_.emplace(terms, *zone, 1);
  }

 private:
  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    const Integers& times = *time_.AsIntegers(batch);
    if (times.min < -kMostMicros || times.max > kMostMicros) return std::nullopt;
    if (zone_ != nullptr) {
      const int64_t* zones = ZonesOf(batch);
      return zones != nullptr ? std::optional(MoveEach(times, zones, batch.size)) : std::nullopt;
    }
    if (clocks_.empty()) clocks_.push_back(NewClock(nullptr));
    const int32_t common = clocks_[0]->CommonShift(kHours.Of(times.min), kHours.Of(times.max));
    if (common == ZoneClock::kUneven) return MoveEach(times, Repeated<0>(), batch.size);
    calculator_.Start(batch.size);
    Integers moved = calculator_.Scale(times, 1, common * kSecond);
    moved.nulls = times.nulls;
    return moved;
  }

  // Each row's place in `clocks_`. Null if there are too many.
  const int64_t* ZonesOf(const Batch& batch) {
    if (names_.size() > kMostZones) return nullptr;
    const auto number = [&](Terms& terms, const Batch& rows, int64_t* numbers) {
      names_.Assign(terms.Get(*zone_).AsKeys(rows), rows.size, numbers);
    };
    const int64_t* zones = zone_memo_->Get(batch, number);
    if (zones == nullptr) number(terms_, batch, numbers_.get());
    if (names_.size() > kMostZones) return nullptr;
    while (clocks_.size() < names_.size()) {
      duckdb::Vector name(zone_->return_type, 1);
      names_.Decode(Counting() + clocks_.size(), 1, name);
      const duckdb::Value value = name.GetValue(0);
      clocks_.push_back(value.IsNull() ? nullptr : NewClock(&value));
    }
    return zones != nullptr ? zones : numbers_.get();
  }

  std::unique_ptr<ZoneClock> NewClock(const duckdb::Value* zone) const {
    return std::make_unique<ZoneClock>(terms_.scan().context, expression_, zone);
  }

  Integers MoveEach(const Integers& times, const int64_t* zones, size_t count) {
    int64_t* out = room_.values.get();
    int64_t* nulls = room_.nulls.get();
    bool has_nulls = false;
    uneven_.clear();
    for (size_t i = 0; i < count; ++i) {
      ZoneClock* clock = clocks_[zones[i]].get();
      const bool is_null = clock == nullptr || (times.nulls != nullptr && times.nulls[i] != 0);
      const int32_t shift = is_null ? 0 : clock->ShiftOf(kHours.Of(times.values[i]));
      if (shift == ZoneClock::kUneven) uneven_.emplace_back(zones[i], i);
      out[i] = times.values[i] + shift * kSecond;
      nulls[i] = is_null;
      has_nulls |= is_null;
    }
    MoveUneven(times.values, out);
    const simd::Bounds bounds = simd::FindBounds(out, count);
    return {out, has_nulls ? nulls : nullptr, bounds.min, bounds.max};
  }

  void MoveUneven(const int64_t* times, int64_t* out) {
    std::ranges::sort(uneven_);
    const auto have_one_zone = [](const auto& a, const auto& b) { return a.first == b.first; };
    for (const auto rows : uneven_ | std::views::chunk_by(have_one_zone)) {
      std::ranges::transform(rows, moments_.get(), [&](const auto& row) { return times[row.second]; });
      clocks_[rows.front().first]->Move({moments_.get(), rows.size()});
      const int64_t* moved = moments_.get();
      for (const auto& row : rows) out[row.second] = *moved++;
    }
  }

  Term& time_;
  const Expression* const zone_;
  std::optional<ColumnMemo> zone_memo_;
  ValueIds names_;
  std::vector<std::unique_ptr<ZoneClock>> clocks_;  // By the ID of the zone's name, and null for NULL.
  std::vector<std::pair<int64_t, size_t>> uneven_;  // The zone and the place of each row that DuckDB must move.
  Calculator calculator_;
  Buffer numbers_, moments_;
};

}  // namespace

std::unique_ptr<Term> NewZoneShift(Terms& terms, const Expression& expression) {
  if (const Expression* time = TimeChangingZone(expression))
    return std::make_unique<ZoneShift>(terms, expression, *time, nullptr);
  const duckdb::BoundFunctionExpression* call = AsCall(expression);
  const bool has_own_zones = call != nullptr && call->function.name == "timezone" && call->children.size() == 2 &&
                             call->children[0]->return_type == duckdb::LogicalType::VARCHAR &&
                             !sql::kernels::SlotsOf(*call->children[0]).empty() && IsTimestamp(*call) &&
                             IsTimestamp(*call->children[1]);
  if (!has_own_zones) return nullptr;
  return std::make_unique<ZoneShift>(terms, expression, *call->children[1], call->children[0].get());
}

}  // namespace varve::exec::kernels
