#include "base/fallback.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <initializer_list>

#include "base/metrics.h"

namespace varve {
namespace {

// It exists from the start, since an alert sees no increase in a counter that first appears with 1.
metrics::Counter fallbacks("unexpected_fallbacks_total", "Times that a bug made a node take a slower path");

bool StartsWithAny(const Error& error, std::initializer_list<std::string_view> starts) {
  return std::ranges::any_of(starts, [&](std::string_view start) { return error.code().starts_with(start); });
}

}  // namespace

bool IsFault(const Error& error) {
  return StartsWithAny(error, {"08", "40", "53", "55", "57", "58", sqlstate::kVersionExpired, sqlstate::kCorrupt});
}

bool IsRefusal(const Error& error) {
  return StartsWithAny(error, {"0A", "21", "22", "23", "25", "28", "2B", "3D", "3F", "42", "54", "P0"});
}

void NoteFallback(std::string_view failed, const Error& error, Expected expected) {
  if (IsFault(error) || (expected == Expected::kFaultsAndRefusals && IsRefusal(error))) return;
  NoteUnexpectedFallback(fmt::format("{} failed with {}: {}", failed, error.code(), error.what()));
}

void NoteUnexpectedFallback(std::string_view cause) {
  fallbacks.Add();
  spdlog::error("unexpected fallback: {}", cause);
}

}  // namespace varve
