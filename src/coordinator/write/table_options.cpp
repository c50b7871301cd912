#include "coordinator/write/table_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <ranges>

#include "base/error.h"
#include "base/text.h"
#include "base/units.h"
#include "coordinator/settings/option_values.h"

namespace varve::coordinator {
namespace {

// Only quotes around a whole name count, since a name may also be given as it is.
std::vector<std::string> SplitNames(std::string_view list) {
  std::vector<std::string> names;
  while (!(list = absl::StripLeadingAsciiWhitespace(list)).empty()) {
    size_t end = 0;
    while (list.substr(end).starts_with('"') && list.find('"', end + 1) != std::string_view::npos) {
      end = list.find('"', end + 1) + 1;
    }
    end = std::min(list.find(',', end), list.size());
    const std::string_view item = absl::StripTrailingAsciiWhitespace(list.substr(0, end));
    list.remove_prefix(std::min(end + 1, list.size()));
    if (item.size() > 1 && item.starts_with('"') && item.ends_with('"')) {
      names.push_back(Lowercase(absl::StrReplaceAll(item.substr(1, item.size() - 2), {{"\"\"", "\""}})));
    } else if (!item.empty()) {
      names.push_back(Lowercase(item));
    }
  }
  return names;
}

void ParseClusterBy(const std::string& list, const std::vector<catalog::pb::Column>& columns,
                    catalog::pb::TableOptions& options) {
  for (const std::string& name : SplitNames(list)) {
    const auto column = std::ranges::find(columns, name, [](const auto& known) { return Lowercase(known.name()); });
    if (column == columns.end()) {
      throw Error(sqlstate::kUndefinedColumn, "cluster_by names \"{}\", which is not a column of the table", name);
    }
    if (!std::ranges::contains(options.cluster_by(), column->id())) options.add_cluster_by(column->id());
  }
}

}  // namespace

std::vector<std::string> ClusterKeys(const catalog::TableDefinition& table) {
  std::vector<std::string> names;
  for (const catalog::ColumnId id : table.options.cluster_by()) {
    names.push_back(Lowercase(std::ranges::find(table.columns, id, &catalog::pb::Column::id)->name()));
  }
  return names;
}

std::vector<std::string> ClusterKeys(const sql::OptionList& options,
                                     const std::optional<catalog::TableDefinition>& replaced) {
  for (const auto& [name, value] : options | std::views::reverse) {
    if (name == "cluster_by") return SplitNames(value.value_or(""));
  }
  return replaced ? ClusterKeys(*replaced) : std::vector<std::string>();
}

sql::OptionList OptionsToKeep(const catalog::TableDefinition& replaced,
                              const std::vector<catalog::pb::Column>& columns) {
  const catalog::pb::TableOptions& options = replaced.options;
  const auto name_of = [](const catalog::pb::Column& column) { return Lowercase(column.name()); };
  std::vector<std::string> keys = ClusterKeys(replaced);
  std::erase_if(keys, [&](const std::string& name) { return !std::ranges::contains(columns, name, name_of); });
  for (std::string& key : keys) key = fmt::format("\"{}\"", absl::StrReplaceAll(key, {{"\"", "\"\""}}));
  sql::OptionList kept = {{"cluster_by", fmt::to_string(fmt::join(keys, ","))}};
  if (options.has_retention_us()) kept.emplace_back("retention", FormatDuration(Duration(options.retention_us())));
  if (options.file_rows() != 0) kept.emplace_back("file_rows", std::to_string(options.file_rows()));
  if (options.manual_compaction()) kept.emplace_back("auto_compact", "false");
  return kept;
}

catalog::pb::Operation::SetOptions ParseTableOptions(const sql::OptionList& options,
                                                     const std::vector<catalog::pb::Column>& columns) {
  catalog::pb::Operation::SetOptions change;
  catalog::pb::TableOptions& parsed = *change.mutable_options();
  for (const auto& [name, value] : options) {
    if (name == "cluster_by") {
      change.set_cluster_by(true);
      parsed.clear_cluster_by();
      ParseClusterBy(value.value_or(""), columns, parsed);
    } else if (name == "retention") {
      change.set_retention(true);
      parsed.clear_retention_us();
      if (value) parsed.set_retention_us(ParseDuration(*value).count());
    } else if (name == "file_rows") {
      change.set_file_rows(true);
      parsed.set_file_rows(value ? ParseCount(name, *value) : 0);
      if (value && (parsed.file_rows() == 0 || parsed.file_rows() > INT64_MAX)) {
        throw Error(sqlstate::kInvalidParameter, "file_rows must be from 1 to {}", INT64_MAX);
      }
    } else if (name == "auto_compact") {
      change.set_manual_compaction(true);
      parsed.set_manual_compaction(value && !ParseSwitch(name, *value));
    } else {
      throw Error(sqlstate::kInvalidParameter,
                  "unknown table option \"{}\"; there are cluster_by, retention, file_rows and auto_compact", name);
    }
  }
  return change;
}

}  // namespace varve::coordinator
