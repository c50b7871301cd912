#pragma once

#include <fmt/chrono.h>

#include <optional>
#include <string>

#include "base/time.h"

// A system table's cells are text, which the engine casts to the column's type.
namespace varve::coordinator {

using Cell = std::optional<std::string>;

Cell ToCell(const auto& value) { return fmt::to_string(value); }
inline Cell ToCell(const Timestamp& time) { return fmt::format("{:%F %T}+00", time); }
template <typename T>
Cell ToCell(const std::optional<T>& value) {
  return value ? ToCell(*value) : std::nullopt;
}

inline Cell NullIfEmpty(const std::string& text) { return text.empty() ? std::nullopt : Cell(text); }

}  // namespace varve::coordinator
