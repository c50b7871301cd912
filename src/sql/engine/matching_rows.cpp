#include "sql/engine/matching_rows.h"

#include <duckdb/common/types/data_chunk.hpp>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>

#include "catalog/sorted_ranges.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "embedded/order_key.h"
#include "sql/summary/probe.h"

namespace varve::sql {
namespace {

using catalog::Predicate;
using Kind = Predicate::Kind;
// The order key of each column that can be judged. NULL has none.
using Row = std::map<catalog::ColumnId, std::optional<std::string>>;

bool Names(const Predicate& predicate, catalog::ColumnId column) {
  return predicate.column == column ||
         std::ranges::any_of(predicate.children, [&](const Predicate& child) { return Names(child, column); });
}

bool IsAbove(const std::string& key, const Predicate& range) {
  return range.upper && (range.upper->inclusive ? key > range.upper->key : key >= range.upper->key);
}

bool IsBelow(const std::string& key, const Predicate& range) {
  return range.lower && (range.lower->inclusive ? key < range.lower->key : key <= range.lower->key);
}

bool MayHold(const Predicate& predicate, const Row& row) {
  if (catalog::IsGroup(predicate)) {
    const auto holds = [&](const Predicate& child) { return MayHold(child, row); };
    return predicate.kind == Kind::kAnd ? std::ranges::all_of(predicate.children, holds)
                                        : std::ranges::any_of(predicate.children, holds);
  }
  const auto column = row.find(predicate.column);
  if (predicate.kind == Kind::kOpaque || column == row.end()) return true;
  const std::optional<std::string>& key = column->second;
  if (!key) return predicate.kind == Kind::kIsNull;
  if (predicate.kind == Kind::kRange) return !IsBelow(*key, predicate) && !IsAbove(*key, predicate);
  if (predicate.kind != Kind::kOr) return predicate.kind == Kind::kIsNotNull;
  const auto range =
      std::ranges::partition_point(predicate.children, [&](const Predicate& each) { return IsAbove(*key, each); });
  return range != predicate.children.end() && !IsBelow(*key, *range);
}

}  // namespace

bool MayAnyRowMatch(Engine& engine, const catalog::TableDefinition& table,
                    const std::vector<catalog::pb::DataFile>& files, const Predicate& predicate,
                    StatementContext context) {
  return embedded::IntoDuckDb([&] {
    std::vector<catalog::pb::Column> columns = table.columns;
    std::erase_if(columns, [&](const catalog::pb::Column& column) {
      return !Names(predicate, column.id()) || !embedded::HasOrderKeys(embedded::ParseType(column.type()));
    });
    Row row;
    if (files.empty() || !MayHold(predicate, row)) return false;
    if (columns.empty()) return true;
    const auto rows =
        engine.Execute(Probe{"FROM varve_changed_files(0)", {ProbeInput(files, columns)}}, std::move(context));
    while (const duckdb::DataChunk* chunk = rows->NextChunk()) {
      for (size_t index = 0; index < chunk->size(); ++index) {
        for (const auto [place, column] : std::views::enumerate(columns)) {
          const duckdb::Value value = chunk->GetValue(place, index);
          row[column.id()] = value.IsNull() ? std::nullopt : std::optional(embedded::OrderKey(value));
        }
        if (MayHold(predicate, row)) return true;
      }
    }
    return false;
  });
}

}  // namespace varve::sql
