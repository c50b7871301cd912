#pragma once

#include <vector>

#include "exec/kernels/terms/granule.h"
#include "exec/kernels/terms/terms.h"

namespace varve::exec::kernels {

// Tells from zones and runs, without reading rows, that some expressions are the same all through a batch. A trend's
// day mostly is, and so is what it looks up in a calendar.
class Uniformity {
 public:
  Uniformity(const Scan& scan, const std::vector<sql::ExpressionPtr>& expressions);

  bool Holds(const Batch& batch) const;

 private:
  void Add(const duckdb::Expression& expression);

  const Scan& scan_;
  std::vector<std::pair<uint32_t, Granule>> columns_;  // Of the scanned relation. They decide everything.
};

}  // namespace varve::exec::kernels
