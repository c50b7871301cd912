#pragma once

#include <string_view>

#include "base/cause.h"
#include "base/error.h"

namespace varve::store {

// A call throws this once it has waited for the store in vain.
inline Error Outage(std::string_view details) {
  return Error(sqlstate::kUnavailable, "the object store is unavailable{}", details).Because(Cause::kStoreOutage);
}

inline bool IsOutage(const Error& error) { return error.cause() == Cause::kStoreOutage; }

// A write throws this if the store has said that it has no room. Throttling and silence never give it.
inline Error Full(std::string_view details) {
  return Error("53100", "the object store is full{}", details).Because(Cause::kStoreFull);
}

inline bool IsFull(const Error& error) { return error.cause() == Cause::kStoreFull; }

// Whether the store has answered a request with a refusal that a repeat would get too, for whatever reason.
inline bool IsRefusal(const Error& error) { return error.code() == sqlstate::kIoError || IsFull(error); }

}  // namespace varve::store
