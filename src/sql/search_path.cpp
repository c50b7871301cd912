#include "sql/search_path.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>

#include "base/text.h"
#include "catalog/names.h"
#include "sql/statement.h"

namespace varve::sql {
namespace {

// Takes the text up to the next comma that is not in quotes.
std::string TakeName(std::string_view& list) {
  std::string name;
  list = absl::StripLeadingAsciiWhitespace(list);
  while (absl::ConsumePrefix(&list, "\"")) {
    const std::string_view part = list.substr(0, list.find('"'));
    name += part;
    list.remove_prefix(std::min(part.size() + 1, list.size()));
    if (list.starts_with('"')) name += '"';
  }
  const std::string_view rest = list.substr(0, list.find(','));
  list.remove_prefix(std::min(rest.size() + 1, list.size()));
  return name.append(absl::StripTrailingAsciiWhitespace(rest));
}

}  // namespace

bool IsReservedSchema(std::string_view name) {
  static constexpr auto kReserved =
      std::to_array<std::string_view>({kSystemSchema, kDatabaseName, "information_schema", "main", "system", "temp"});
  const std::string lower = Lowercase(name);
  return lower.starts_with("pg_") || std::ranges::contains(kReserved, lower);
}

std::vector<std::string> ParseSearchPath(std::string_view setting) {
  std::vector<std::string> schemas;
  while (!setting.empty()) {
    std::string name = Lowercase(TakeName(setting));
    if (!name.empty() && !std::ranges::contains(schemas, name)) schemas.push_back(std::move(name));
  }
  return schemas;
}

std::string AsItemOfSearchPath(std::string_view schema) {
  const auto is_plain = [](char c) { return absl::ascii_islower(c) || absl::ascii_isdigit(c) || c == '_'; };
  const bool is_word = !schema.empty() && !absl::ascii_isdigit(schema[0]) && std::ranges::all_of(schema, is_plain);
  if (is_word && schema != "default") return std::string(schema);
  return '"' + absl::StrReplaceAll(schema, {{"\"", "\"\""}}) + '"';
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
  std::erase_if(path, [](const std::string& schema) {
    return catalog::IsTemporary(schema) && schema != catalog::kTemporarySchema;
  });
  if (std::string own = TemporarySchemaOf(settings); !own.empty()) {
    const auto named = std::ranges::find(path, catalog::kTemporarySchema);
    path.insert(named == path.end() ? path.begin() : named, std::move(own));
  }
  return path;
}

}  // namespace varve::sql
