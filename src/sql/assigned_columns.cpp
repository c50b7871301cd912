#include "sql/assigned_columns.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/statement/insert_statement.hpp>
#include <duckdb/parser/statement/merge_into_statement.hpp>
#include <duckdb/parser/statement/update_statement.hpp>
#include <optional>
#include <ranges>

#include "catalog/limits.h"

namespace varve::sql {
namespace {

using Names = std::vector<std::string>;

// The history has this in place of the rows of VALUES.
constexpr std::string_view kOmittedRows = "...";

// A comment at the end of one statement would swallow the start of the next.
bool MayHideStatement(std::string_view statements) {
  const std::vector<std::string_view> lines = absl::StrSplit(statements, '\n');
  return std::ranges::any_of(
      lines, [](std::string_view line) { return line.find(';', line.find("--")) != std::string_view::npos; });
}

std::optional<Names> AssignedBy(const duckdb::MergeIntoStatement& merge) {
  Names names;
  for (const auto& action : merge.actions | std::views::values | std::views::join) {
    if (action->action_type != duckdb::MergeActionType::MERGE_UPDATE) continue;
    if (!action->update_info || action->update_info->columns.empty()) return std::nullopt;
    names.append_range(action->update_info->columns);
  }
  return names;
}

std::optional<Names> AssignedBy(const duckdb::SQLStatement& statement) {
  switch (statement.type) {
    case duckdb::StatementType::UPDATE_STATEMENT:
      return statement.Cast<duckdb::UpdateStatement>().set_info->columns;
    case duckdb::StatementType::MERGE_INTO_STATEMENT:
      return AssignedBy(statement.Cast<duckdb::MergeIntoStatement>());
    case duckdb::StatementType::INSERT_STATEMENT:
      return statement.Cast<duckdb::InsertStatement>().on_conflict_info ? std::nullopt : std::optional(Names());
    case duckdb::StatementType::DELETE_STATEMENT:
      return Names();
    default:
      return std::nullopt;
  }
}

}  // namespace

std::vector<catalog::ColumnId> UnassignedColumns(const std::string& statements,
                                                 const std::vector<catalog::pb::Column>& columns) {
  // The history may have cut a text that is this long.
  if (statements.size() >= catalog::kMaxHistoryStatementBytes || MayHideStatement(statements)) return {};
  duckdb::Parser parser;
  try {
    parser.ParseQuery(absl::StrReplaceAll(statements, {{kOmittedRows, "(NULL)"}}));
  } catch (const duckdb::Exception&) {
    return {};
  }
  if (parser.statements.empty()) return {};
  std::vector<catalog::pb::Column> left = columns;
  std::erase_if(left, [](const catalog::pb::Column& column) { return column.name().contains(kOmittedRows); });
  for (const auto& statement : parser.statements) {
    const std::optional<Names> names = AssignedBy(*statement);
    if (!names) return {};
    for (const std::string& name : *names) {
      const auto is_named = [&](const catalog::pb::Column& column) {
        return absl::EqualsIgnoreCase(column.name(), name);
      };
      if (std::ranges::none_of(columns, is_named)) return {};
      std::erase_if(left, is_named);
    }
  }
  return {std::from_range, left | std::views::transform(&catalog::pb::Column::id)};
}

}  // namespace varve::sql
