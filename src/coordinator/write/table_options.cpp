#include "coordinator/write/table_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <ranges>

#include "base/error.h"
#include "base/text.h"
#include "base/units.h"
#include "catalog/find_column.h"
#include "catalog/tables/sort_order.h"
#include "coordinator/settings/option_values.h"
#include "coordinator/write/period_length.h"
#include "load/periods.h"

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

// Takes a leading period(...) from the list, and gives what is in its brackets.
std::optional<std::vector<std::string>> TakePeriod(std::string_view& list) {
  const size_t open = list.find('(');
  if (open == std::string_view::npos || Lowercase(absl::StripAsciiWhitespace(list.substr(0, open))) != "period")
    return std::nullopt;
  bool is_quoted = false;
  for (size_t close = open; close < list.size(); ++close) {
    is_quoted ^= list[close] == '"';
    if (is_quoted || list[close] != ')') continue;
    return SplitNames(std::exchange(list, list.substr(close + 1)).substr(open + 1, close - open - 1));
  }
  return std::nullopt;
}

const catalog::pb::Column& Named(const std::string& name, const std::vector<catalog::pb::Column>& columns) {
  const auto column = std::ranges::find(columns, name, [](const auto& known) { return Lowercase(known.name()); });
  if (column != columns.end()) return *column;
  throw Error(sqlstate::kUndefinedColumn, "cluster_by names \"{}\", which is not a column of the table{}", name,
              name.contains('(') ? "; only period(column) or period(column, days) may come before the columns" : "");
}

// 0 if nothing tells what an integer's values stand for.
uint32_t LengthBySize(const catalog::Table* table, const catalog::pb::Column& column) {
  const std::optional<TimeSpread> spread = table != nullptr ? SpreadOf(*table, column) : std::nullopt;
  if (spread) return PeriodLength(*spread, load::IsInteger(column));
  return load::IsInteger(column) ? 0 : kDaysOfWeek;
}

catalog::pb::TableOptions::Period ParsePeriod(const std::vector<std::string>& arguments,
                                              const std::vector<catalog::pb::Column>& columns,
                                              const catalog::Table* table) {
  if (arguments.empty() || arguments.size() > 2) {
    throw Error(sqlstate::kInvalidParameter, "a period is written as period(column) or period(column, days)");
  }
  const catalog::pb::Column& column = Named(arguments[0], columns);
  if (!load::ValuesPerDay(column)) {
    throw Error(sqlstate::kInvalidParameter, "a period needs a date, timestamp or integer, but \"{}\" is {}",
                column.name(), column.type());
  }
  const uint64_t days =
      arguments.size() == 2 ? ParseCount("a period's length", arguments[1]) : LengthBySize(table, column);
  if (days == 0 || days > UINT32_MAX) {
    throw Error(sqlstate::kInvalidParameter, "this period needs a length from 1 to {}, as in period({}, 7)", UINT32_MAX,
                column.name());
  }
  catalog::pb::TableOptions::Period period;
  period.set_column_id(column.id());
  period.set_days(days);
  return period;
}

catalog::pb::TableOptions ParseClusterBy(std::string_view list, const std::vector<catalog::pb::Column>& columns,
                                         const catalog::Table* table) {
  catalog::pb::TableOptions order;
  if (const auto period = TakePeriod(list)) *order.mutable_period() = ParsePeriod(*period, columns, table);
  for (const std::string& name : SplitNames(list)) {
    const catalog::ColumnId id = Named(name, columns).id();
    if (!std::ranges::contains(order.cluster_by(), id)) order.add_cluster_by(id);
  }
  if (order.has_period() && order.cluster_by().empty()) {
    throw Error(sqlstate::kInvalidParameter,
                "after its period, cluster_by must name the columns by which each is sorted");
  }
  return order;
}

}  // namespace

std::vector<std::string> ClusterKeys(const catalog::TableDefinition& table) {
  std::vector<std::string> names;
  if (!load::LoadsAreSorted(table.options)) return names;
  for (const catalog::ColumnId id : table.options.cluster_by()) {
    names.push_back(Lowercase(catalog::ColumnWithId(table.columns, id).name()));
  }
  return names;
}

std::vector<std::string> ClusterKeys(const sql::OptionList& options,
                                     const std::optional<catalog::TableDefinition>& replaced) {
  for (const auto& [name, value] : options | std::views::reverse) {
    if (name != "cluster_by") continue;
    std::string_view list = value ? *value : std::string_view();
    return TakePeriod(list) ? std::vector<std::string>() : SplitNames(list);
  }
  return replaced ? ClusterKeys(*replaced) : std::vector<std::string>();
}

sql::OptionList OptionsToKeep(const catalog::TableDefinition& replaced,
                              const std::vector<catalog::pb::Column>& columns) {
  const catalog::pb::TableOptions& options = replaced.options;
  const auto name_of = [](const catalog::pb::Column& column) { return Lowercase(column.name()); };
  const std::vector<std::string> items = catalog::OrderItems(options, [&](catalog::ColumnId id) {
    const catalog::pb::Column& old = catalog::ColumnWithId(replaced.columns, id);
    const auto now = std::ranges::find(columns, name_of(old), name_of);
    if (now == columns.end() || (id == options.period().column_id() && !load::ValuesPerDay(*now))) return std::string();
    return fmt::format("\"{}\"", absl::StrReplaceAll(name_of(old), {{"\"", "\"\""}}));
  });
  sql::OptionList kept;
  if (!options.order_is_chosen()) kept.emplace_back("cluster_by", fmt::to_string(fmt::join(items, ",")));
  if (options.has_retention_us()) kept.emplace_back("retention", FormatDuration(Duration(options.retention_us())));
  if (options.file_rows() != 0) kept.emplace_back("file_rows", std::to_string(options.file_rows()));
  if (options.manual_compaction()) kept.emplace_back("auto_compact", "false");
  return kept;
}

catalog::pb::Operation::SetOptions ParseTableOptions(const sql::OptionList& options,
                                                     const std::vector<catalog::pb::Column>& columns,
                                                     const catalog::Table* table) {
  catalog::pb::Operation::SetOptions change;
  catalog::pb::TableOptions& parsed = *change.mutable_options();
  for (const auto& [name, value] : options) {
    if (name == "cluster_by") {
      change.set_cluster_by(true);
      catalog::CopyOrder(ParseClusterBy(value.value_or(""), columns, table), parsed);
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
