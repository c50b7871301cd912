#pragma once

#include <duckdb/execution/expression_executor.hpp>

#include <array>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/logical/plan_tree.h"

namespace varve::sql::kernels {

// Tells by how much one zone moves the times of each hour from 1970 to about 2100, for one thread. DuckDB is asked for
// the first and the last moment of an hour. No zone has changed its clocks and changed them back within one, so if
// those two move alike, all between them do. The answers are kept for all queries of the process, since the zones'
// rules are part of the program.
class ZoneClock {
 public:
  // In place of a shift, for an hour in which the clocks change, or which is not covered.
  static constexpr int32_t kUneven = INT32_MIN;

  // `change` is a cast between the two kinds of timestamp, or a call of AT TIME ZONE. Its time is ignored, and so is
  // its zone if `zone` is given. Otherwise that must be a constant.
  ZoneClock(duckdb::ClientContext& context, const duckdb::Expression& change, const duckdb::Value* zone = nullptr);

  // In seconds.
  int32_t ShiftOf(int64_t hour) {
    const size_t number = static_cast<uint64_t>(hour) / kHoursPerSpan;
    return number < kSpans ? SpanAt(number).shifts[hour % kHoursPerSpan] : kUneven;
  }
  // The shift of all those hours, or kUneven if they differ or are many.
  int32_t CommonShift(int64_t first_hour, int64_t last_hour);
  // Has DuckDB move each of up to a vector of times.
  void Move(std::span<int64_t> times);

 private:
  static constexpr size_t kHoursPerSpan = 256;
  static constexpr size_t kSpans = 4500;

  struct Span {
    std::array<int32_t, kHoursPerSpan> shifts{};
    bool is_even = true;  // All shifts are the same.
  };

  const Span& SpanAt(size_t number) {
    // Both ends are tested at once, since a number before the first wraps round.
    if (const size_t place = number - first_span_; place < spans_.size() && spans_[place]) return *spans_[place];
    return Fetch(number);
  }
  const Span& Fetch(size_t number);
  Span Measure(size_t number);

  duckdb::ClientContext& context_;
  const ExpressionPtr change_;  // It reads the time as its column 0.
  const std::string name_;      // All that decides the shifts.
  size_t first_span_ = 0;
  std::vector<std::shared_ptr<const Span>> spans_;  // Null until a row has needed it.
};

}  // namespace varve::sql::kernels
