#include "sql/syntax/quoted_name.h"

#include <duckdb/parser/keyword_helper.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>

namespace varve::sql {
namespace {

constexpr auto kReservedOnlyByPostgres = std::to_array<std::string_view>(
    {"current_catalog", "current_date", "current_role", "current_schema", "current_time", "current_timestamp",
     "current_user", "grant", "greatest", "json", "least", "localtime", "localtimestamp", "normalize", "session_user",
     "system_user", "user"});

}  // namespace

std::string QuotedName(const std::string& name) {
  using enum duckdb::KeywordCategory;
  const auto is_plain = [](char c) { return absl::ascii_islower(c) || absl::ascii_isdigit(c) || c == '_'; };
  const auto category = duckdb::KeywordHelper::KeywordCategoryType(name);
  const bool is_bare = !name.empty() && !absl::ascii_isdigit(name[0]) && std::ranges::all_of(name, is_plain) &&
                       (category == KEYWORD_NONE || category == KEYWORD_UNRESERVED) &&
                       !std::ranges::contains(kReservedOnlyByPostgres, name);
  return is_bare ? name : duckdb::KeywordHelper::WriteQuoted(name, '"');
}

std::string FoldedName(const std::string& written) {
  if (written.size() < 2 || !written.starts_with('"') || !written.ends_with('"')) return absl::AsciiStrToLower(written);
  return absl::StrReplaceAll(written.substr(1, written.size() - 2), {{"\"\"", "\""}});
}

}  // namespace varve::sql
