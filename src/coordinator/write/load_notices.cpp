#include "coordinator/write/load_notices.h"

#include <fmt/ranges.h>

#include <map>
#include <ranges>

namespace varve::coordinator {

std::string CreationNotice(const catalog::TableDefinition& table) {
  const auto spell = [](const catalog::pb::Column& column) { return column.name() + " " + column.type(); };
  return fmt::format("created table \"{}\" ({})", catalog::DisplayName(table.name),
                     fmt::join(table.columns | std::views::transform(spell), ", "));
}

std::string KeptObjectsNotice(const catalog::TableDefinition& table) {
  return fmt::format(
      "table \"{}\" keeps its record of loaded objects, as after TRUNCATE; WITH NO DATA would start a new one",
      catalog::DisplayName(table.name));
}

std::string EndedByReplacementNotice(const catalog::TableDefinition& replaced) {
  std::vector<std::string> ended;
  for (const catalog::pb::Column& column : replaced.columns) {
    if (column.has_default_value() || !column.default_expression().empty())
      ended.push_back(fmt::format("the default of \"{}\"", column.name()));
    if (column.not_null()) ended.push_back(fmt::format("NOT NULL on \"{}\"", column.name()));
  }
  for (const auto& key : replaced.options.keys()) ended.push_back(fmt::format("the key \"{}\"", key.name()));
  for (const auto& declared : replaced.options.derived()) {
    const bool is_summary = declared.definition().kind() == catalog::pb::DerivedDefinition::SUMMARY;
    ended.push_back(fmt::format("the {} \"{}\"", is_summary ? "summary" : "sorted copy", declared.name()));
  }
  if (ended.empty()) return "";
  return fmt::format("replacing table \"{}\" ends {}; declare again what you still need, before the next load",
                     catalog::DisplayName(replaced.name), fmt::join(ended, ", "));
}

void NoticeRepeats(std::span<const std::string> names, std::span<const uint64_t> fingerprints,
                   const LoadHistory& history, const load::Notify& notify) {
  constexpr size_t kMostNamed = 10;
  size_t repeats = 0;
  std::map<uint64_t, std::string_view> first_names;
  for (const auto& [name, fingerprint] : std::views::zip(names, fingerprints)) {
    const auto [first, is_first] = first_names.emplace(fingerprint, name);
    const auto version = history.FindContent(fingerprint);
    if ((is_first && !version) || ++repeats > kMostNamed) continue;
    notify(version ? fmt::format("{}: the same content was loaded before, in version {}; its rows are added again",
                                 name, *version)
                   : fmt::format("{} has the same content as {}; the rows of both are added", name, first->second));
  }
  if (repeats > kMostNamed)
    notify(fmt::format("{} more files have content that was loaded before", repeats - kMostNamed));
}

}  // namespace varve::coordinator
