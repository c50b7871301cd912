#pragma once

#include <duckdb/common/enums/expression_type.hpp>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace varve::exec::kernels {

// Finds the rows of a table whose ranges hold a value, for a join such as `sold_on BETWEEN first_day AND last_day`. The
// ranges may overlap, as a rolling week's do. Their ends cut the integers into stretches, and each stretch has a list
// of its rows. Immutable, so threads share it.
class Bands {
 public:
  // Both ends belong to it.
  struct Band {
    // Keeps the values that compare so with `end`, which is none if that is NULL. Then `low` may pass `high`.
    void Narrow(duckdb::ExpressionType comparison, std::optional<int64_t> end);

    int32_t row = 0;
    int64_t low = INT64_MIN;
    int64_t high = INT64_MAX;
  };

  // Each of `bands` must hold a value. Empty if the lists would be too long.
  static std::optional<Bands> Of(std::span<const Band> bands);

  // Gives for each value where its list begins and ends in rows().
  void Find(const int64_t* values, size_t count, int64_t* begins, int64_t* ends) const;
  const std::vector<int32_t>& rows() const { return rows_; }

 private:
  size_t StretchOf(int64_t value) const;

  std::vector<int64_t> cuts_;    // The first value of each stretch, from INT64_MIN on.
  std::vector<int64_t> begins_;  // Of each stretch's list, and the end of the last.
  std::vector<int32_t> rows_;
};

}  // namespace varve::exec::kernels
