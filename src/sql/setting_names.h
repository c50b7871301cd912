#pragma once

#include <string>

#include "base/text.h"

namespace varve::sql {

// The option of a view has the same name as the setting that gives its default.
inline constexpr const char* kSecurityInvokerSetting = "security_invoker";
inline constexpr const char* kRoleSetting = "role";
inline constexpr const char* kNoRole = "none";

// Settings are kept by their names in lower case, but PostgreSQL shows three with capitals.
inline std::string WithCapitals(const std::string& name) {
  for (const char* spelled : {"DateStyle", "IntervalStyle", "TimeZone"}) {
    if (Lowercase(spelled) == name) return spelled;
  }
  return name;
}

}  // namespace varve::sql
