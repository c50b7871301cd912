#pragma once

#include <cstdint>
#include <string_view>
#include <unordered_map>
#include <unordered_set>

#include "base/time.h"

namespace varve::schedule {

// What the statements of each shape have cost, so that a wide but cheap dashboard is not admitted as if it were an
// analyst's scan, nor taken for a runaway on a cold worker. Statements have one shape if they differ only in their
// numbers and strings. No I/O and no lock.
class ShapeCosts {
 public:
  void Note(std::string_view sql, uint64_t rows, Duration work);
  // So many rows of the ordinary cost take as long. Never more than `rows`.
  uint64_t Weigh(std::string_view sql, uint64_t rows) const;

  // Whether its last run ended with little used.
  void NoteIfLight(std::string_view sql, bool is_light);
  bool IsLight(std::string_view sql) const;

 private:
  std::unordered_map<size_t, double> weights_;
  std::unordered_set<size_t> light_;
};

}  // namespace varve::schedule
