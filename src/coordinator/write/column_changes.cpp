#include "coordinator/write/column_changes.h"

#include <algorithm>

#include "base/error.h"
#include "base/text.h"

namespace varve::coordinator {
namespace {

using catalog::pb::Column;
using Verb = sql::ColumnChange::Verb;

// Unlike a rebuild of the table, this keeps the other columns' defaults and constraints.
constexpr std::string_view kWayRound =
    "in one transaction, add a column of the new type with the same default and constraints, fill it by UPDATE, drop "
    "this one and rename the new one, which then comes last among the columns";

void Widen(Column& column, const Column& to) {
  const std::string& type = to.type();
  const auto limit = [](const Column& of) { return of.max_characters() == 0 ? UINT32_MAX : of.max_characters(); };
  // The files of an array or a bpchar hold the padding.
  const bool stores_padding =
      type.ends_with("[]") || limit(column) == UINT32_MAX || (to.is_padded() && limit(to) == UINT32_MAX);
  const bool repads =
      column.is_padded() ? stores_padding && (!to.is_padded() || limit(to) != limit(column)) : to.is_padded();
  if (limit(to) < limit(column) || repads) {
    throw Error(sqlstate::kNotSupported, "column \"{}\" cannot get a shorter length or another padding in place; {}",
                column.name(), kWayRound);
  }
  const auto places = [](const Column& of) { return of.has_time_places() ? of.time_places() : UINT32_MAX; };
  if (type == column.type() && places(to) < places(column)) {
    throw Error(sqlstate::kNotSupported, "column \"{}\" cannot get fewer places in place; {}", column.name(),
                kWayRound);
  }
  to.has_time_places() ? column.set_time_places(to.time_places()) : column.clear_time_places();
  column.set_max_characters(to.max_characters());
  column.set_is_padded(to.is_padded());
  if (!sql::IsWidening(column.type(), type) || (to.keeps_places() && !column.keeps_places())) {
    throw Error(sqlstate::kNotSupported,
                "column \"{}\" cannot change from {} to {}: only integers, FLOAT and the precision of a DECIMAL can be "
                "widened in place; {}",
                column.name(), column.type(), type, kWayRound);
  }
  if (to.keeps_places() && type == column.type()) return;
  column.clear_keeps_places();
  sql::SetColumnType(column, type);
}

bool IsInPrimaryKey(const catalog::TableDefinition& table, catalog::ColumnId column) {
  return std::ranges::any_of(table.options.keys(), [&](const catalog::pb::Key& key) {
    return key.kind() == catalog::pb::Key::PRIMARY && std::ranges::contains(key.column_ids(), column);
  });
}

void Apply(const sql::ColumnChange& change, catalog::TableDefinition& table) {
  const auto column = std::ranges::find(table.columns, Lowercase(change.name),
                                        [](const Column& known) { return Lowercase(known.name()); });
  const bool exists = column != table.columns.end();
  if (exists == (change.verb == Verb::kAdd)) {
    if (change.optional) return;
    throw Error(exists ? sqlstate::kDuplicateColumn : sqlstate::kUndefinedColumn, "column \"{}\" of table \"{}\" {}",
                change.name, table.name.name, exists ? "already exists" : "does not exist");
  }
  switch (change.verb) {
    case Verb::kAdd:
      table.columns.emplace_back(change.to).set_id(++table.last_column_id);
      sql::SetAbsentToDefault(table.columns.back());
      if (!change.to.default_expression().empty()) table.columns.back().clear_default_value();
      return;
    case Verb::kSetDefault:
      return sql::SetColumnDefault(*column, change.to);
    case Verb::kRename:
      return column->set_name(change.to.name());
    case Verb::kSetType:
      return Widen(*column, change.to);
    case Verb::kSetNotNull:
      if (!change.to.not_null() && IsInPrimaryKey(table, column->id())) {
        throw Error("42P16", "column \"{}\" is in a primary key", column->name());
      }
      return column->set_not_null(change.to.not_null());
    case Verb::kDropKey:
      std::unreachable();
    case Verb::kDrop:
      if (change.optional && change.dialect == sql::Dialect::kPostgres && column->name() != change.name) return;
      table.columns.erase(column);
  }
}

}  // namespace

catalog::ColumnId IdOfColumn(const catalog::TableDefinition& table, const std::string& name) {
  for (const Column& column : table.columns) {
    if (Lowercase(column.name()) == Lowercase(name)) return column.id();
  }
  throw Error(sqlstate::kUndefinedColumn, "column \"{}\" of table \"{}\" does not exist", name, table.name.name);
}

std::vector<Column> ChangedColumns(const catalog::TableDefinition& table,
                                   const std::vector<sql::ColumnChange>& changes) {
  catalog::TableDefinition changed = table;
  for (const sql::ColumnChange& change : changes) Apply(change, changed);
  return std::move(changed.columns);
}

ColumnDrops DropsOfColumns(const catalog::TableDefinition& table, const std::vector<sql::ColumnChange>& changes) {
  ColumnDrops drops;
  catalog::TableDefinition changed = table;
  for (const sql::ColumnChange& change : changes) {
    const std::vector ids(std::from_range, changed.columns | std::views::transform(&Column::id));
    Apply(change, changed);
    const auto lost = std::ranges::mismatch(ids, changed.columns, {}, {}, &Column::id).in1;
    if (lost != ids.end() && *lost <= table.last_column_id) drops.emplace_back(*lost, change);
  }
  return drops;
}

}  // namespace varve::coordinator
