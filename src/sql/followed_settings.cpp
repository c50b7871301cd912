#include "sql/followed_settings.h"

#include <algorithm>
#include <array>

#include "sql/statement_context.h"

namespace varve::sql {
namespace {

std::optional<std::string> ValueOf(const FollowedSettings::Values& values, const std::string& name) {
  const auto found = values.find(name);
  return found == values.end() ? std::nullopt : std::optional(found->second);
}

bool IsUtc(const std::optional<std::string>& zone) {
  return std::ranges::contains(std::array{"UTC", "Etc/UTC"}, zone.value_or(""));
}

}  // namespace

void FollowedSettings::Add(const FollowedSettings& other) {
  names.insert_range(other.names);
  lists_all |= other.lists_all;
  converts_by_zone |= other.converts_by_zone;
}

std::optional<std::string> FollowedSettings::FindChanged(const Values& before, const Values& after) const {
  for (const Values* values : {&before, &after}) {
    for (const auto& [name, value] : *values) {
      const auto earlier = ValueOf(before, name);
      const auto later = ValueOf(after, name);
      if (earlier == later) continue;
      if (lists_all || names.contains(name)) return name;
      if (converts_by_zone && name == kTimeZoneSetting && !(IsUtc(earlier) && IsUtc(later))) return name;
    }
  }
  return std::nullopt;
}

}  // namespace varve::sql
