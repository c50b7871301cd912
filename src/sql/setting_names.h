#pragma once

#include <string>

#include "base/text.h"

namespace varve::sql {

// Settings are kept by their names in lower case, but PostgreSQL shows three with capitals.
inline std::string WithCapitals(const std::string& name) {
  for (const char* spelled : {"DateStyle", "IntervalStyle", "TimeZone"}) {
    if (Lowercase(spelled) == name) return spelled;
  }
  return name;
}

}  // namespace varve::sql
