#pragma once

#include <string_view>

#include "base/error.h"

namespace varve::store {

// How the error of a full store begins. That of a full disk has the same code.
inline constexpr std::string_view kIsFull = "the object store is full";

inline constexpr std::string_view kOutage = "the object store is unavailable";

// What a call throws once it has waited for the store in vain, and how to tell that from another 57P03.
inline Error Outage(std::string_view details) { return {sqlstate::kUnavailable, "{}{}", kOutage, details}; }

inline bool IsOutage(const Error& error) {
  return error.code() == sqlstate::kUnavailable && std::string_view(error.what()).contains(kOutage);
}

}  // namespace varve::store
