#include "sql/search_path.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>

#include "base/text.h"
#include "catalog/names.h"
#include "sql/statement.h"

namespace varve::sql {

bool IsReservedSchema(std::string_view name) {
  static constexpr auto kReserved =
      std::to_array<std::string_view>({kSystemSchema, kDatabaseName, "information_schema", "main", "system", "temp"});
  const std::string lower = Lowercase(name);
  return lower.starts_with("pg_") || std::ranges::contains(kReserved, lower);
}

std::vector<std::string> ParseSearchPath(std::string_view setting) {
  std::vector<std::string> schemas;
  for (const std::string_view item : absl::StrSplit(setting, ',')) {
    std::string name = Lowercase(absl::StripSuffix(absl::StripPrefix(absl::StripAsciiWhitespace(item), "\""), "\""));
    if (!name.empty() && !std::ranges::contains(schemas, name)) schemas.push_back(std::move(name));
  }
  return schemas;
}

std::string TemporarySchemaOf(const std::map<std::string, std::string>& settings) {
  const auto setting = settings.find(kTemporarySchemaSetting);
  return setting == settings.end() ? "" : setting->second;
}

std::vector<std::string> SearchPathOf(const SettingValues& settings, const ClientFacts& client) {
  const auto setting = settings.find(kSearchPathSetting);
  std::vector<std::string> path =
      ParseSearchPath(setting == settings.end() ? catalog::kDefaultSchema : setting->second);
  for (std::string& schema : path) {
    if (schema == "$user") schema = Lowercase(client.user());
  }
  std::erase_if(path, catalog::IsTemporary);
  if (std::string own = TemporarySchemaOf(settings); !own.empty()) path.insert(path.begin(), std::move(own));
  return path;
}

}  // namespace varve::sql
