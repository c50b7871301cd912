#pragma once

#include <cstddef>
#include <set>
#include <span>

#include "pgwire/portal.h"

namespace varve::pgwire {

// Remembers which open parameters of which texts one connection was told are numeric, beyond the life of the prepared
// statement. See pgtypes/echoed_numeric.h. It forgets nothing: past its limit, it takes every text for such a one.
class DescribedNumerics {
 public:
  // The statement has just been described.
  void Note(const Prepared& prepared);
  // Marks those of the statement's parameters that are declared as they were described.
  void MarkEchoes(const Prepared& prepared, std::span<pgtypes::Parameter> parameters) const;

 private:
  static constexpr size_t kMostHashes = 1000;

  std::set<size_t> hashes_;  // Each is of a text and a parameter's index.
};

}  // namespace varve::pgwire
