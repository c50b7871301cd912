#include "load/support/names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <ranges>
#include <vector>

namespace varve::load {

std::optional<size_t> FindName(const std::string& name, std::span<const std::string> names) {
  const auto is_same = [&](const std::string& other) { return absl::EqualsIgnoreCase(name, other); };
  if (const auto same = std::ranges::find_if(names, is_same); same != names.end()) return same - names.begin();
  if (std::ranges::all_of(name, absl::ascii_isascii)) return std::nullopt;
  const auto folded = [](const std::string& text) { return icu::UnicodeString::fromUTF8(text).foldCase(); };
  const auto is_alike = [&, own = folded(name)](const std::string& other) { return folded(other) == own; };
  if (std::ranges::count_if(names, is_alike) != 1) return std::nullopt;
  return std::ranges::find_if(names, is_alike) - names.begin();
}

std::optional<size_t> FindField(const std::string& name, const duckdb::LogicalType& type) {
  if (type.id() != duckdb::LogicalTypeId::STRUCT) return std::nullopt;
  return FindName(name, std::vector(std::from_range, duckdb::StructType::GetChildTypes(type) | std::views::keys));
}

}  // namespace varve::load
