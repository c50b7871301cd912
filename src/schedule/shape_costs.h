#pragma once

#include <cstdint>
#include <string_view>
#include <unordered_map>

#include "base/time.h"

namespace varve::schedule {

// What a row has cost the statements of each shape, so that a wide but cheap dashboard is not admitted as if it were an
// analyst's scan. Statements have one shape if they differ only in their numbers and strings. No I/O and no lock.
class RowCosts {
 public:
  void Note(std::string_view sql, uint64_t rows, Duration work);
  // So many rows of the ordinary cost take as long. Never more than `rows`.
  uint64_t Weigh(std::string_view sql, uint64_t rows) const;

 private:
  std::unordered_map<size_t, double> weights_;
};

}  // namespace varve::schedule
