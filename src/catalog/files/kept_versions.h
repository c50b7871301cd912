#pragma once

#include <set>

#include "catalog/ids.h"

namespace varve::catalog {

// The versions of one table that someone may still read.
struct KeptVersions {
  Version floor = 0;  // This one and all later ones.
  std::set<Version> pinned;

  // Whether one of them is in [from, to).
  bool AnyIn(Version from, Version to) const {
    if (to > floor) return true;
    const auto pin = pinned.lower_bound(from);
    return pin != pinned.end() && *pin < to;
  }
};

}  // namespace varve::catalog
