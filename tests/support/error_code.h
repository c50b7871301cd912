#pragma once

#include <functional>
#include <string>

#include "base/error.h"

namespace varve::testing {

// The SQLSTATE that `action` throws, or "none".
inline std::string CodeOf(const std::function<void()>& action) {
  try {
    action();
  } catch (const Error& error) {
    return error.code();
  }
  return "none";
}

}  // namespace varve::testing
