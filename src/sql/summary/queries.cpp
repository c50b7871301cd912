#include "sql/summary/queries.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "catalog/find_column.h"
#include "sql/hidden_columns.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/sign_grain.h"
#include "sql/summary/time_grain.h"
#include "sql/syntax/quoted_name.h"

namespace varve::sql {
namespace {

using Texts = std::vector<std::string>;

// A FROM clause that grows by look-ups.
struct Joins {
  // Adds to `found` what it and its further ones find. Without a `value`, its table begins the clause.
  void Add(const SummaryLookUp& look_up, const std::string& value, Texts& found) {
    const std::string alias = fmt::format("d{}", tables++);
    const auto column = [&](const std::string& name) { return alias + "." + QuotedName(name); };
    from += value.empty() ? fmt::format("{} AS {}", table_text(look_up), alias)
                          : fmt::format(" LEFT JOIN {} AS {} ON {} = {}", table_text(look_up), alias, value,
                                        column(look_up.key()));
    found.push_back(fmt::format("({} IS NULL)", column(look_up.key())));
    for (const std::string& name : look_up.columns()) found.push_back(column(name));
    for (const SummaryLookUp& next : look_up.further()) Add(next, column(next.from()), found);
  }

  // What tells the key's classes apart.
  Texts ClassesOf(const SummaryKey& key) {
    const std::string column = "facts." + TextOfColumn(key.column_id());
    if (key.is_whole()) return {column};
    Texts parts;
    if (key.grain() == kNullGrain) {
      parts = {fmt::format("({} IS NULL)", column)};
    } else if (key.grain() == kSignGrain) {
      parts = {fmt::format("({} < 0)", column), fmt::format("({} > 0)", column)};
    } else if (key.grain() != 0) {
      parts = {fmt::format("date_trunc('{}', {})", UnitOfGrain(key.grain()), column)};
    }
    // Numbered first, so that each fact takes one join, and is grouped by one small integer.
    for (const SummaryLookUp& look_up : key.look_ups()) {
      Joins own{table_text};
      Texts found;
      own.Add(look_up, "", found);
      from += fmt::format(
          " LEFT JOIN (SELECT d0.{0} AS member, (dense_rank() OVER (ORDER BY {1}))::INTEGER AS number FROM {2}) AS "
          "d{3} ON {4} = d{3}.member",
          QuotedName(look_up.key()), fmt::join(found, ", "), own.from, tables, column);
      parts.push_back(fmt::format("d{}.number", tables++));
    }
    return parts;
  }

  TableText table_text;
  std::string from;
  size_t tables = 0;
};

Joins FromFacts(const catalog::TableDefinition& table) {
  const auto ids =
      table.columns | std::views::transform(&catalog::pb::Column::id) | std::views::transform(TextOfColumn);
  return {TableByName, fmt::format("{}.{} AS facts({})", QuotedName(table.name.schema), QuotedName(table.name.name),
                                   fmt::join(ids, ", "))};
}

}  // namespace

std::string TableByName(const SummaryLookUp& look_up) {
  return QuotedName(look_up.schema()) + "." + QuotedName(look_up.table());
}

std::string CallOf(const Measure& measure) {
  constexpr std::array kOpenings{"count(", "sum(", "min(", "max(", "count(DISTINCT "};
  return kOpenings.at(measure.kind()) + (measure.argument().empty() ? "*" : measure.argument()) + ")";
}

catalog::TableDefinition LayoutOfCells(const pb::Summary& summary, const catalog::TableDefinition& table) {
  catalog::TableDefinition layout{.name = table.name};
  const auto add = [&](catalog::ColumnId id, const std::string& type) {
    catalog::pb::Column& column = layout.columns.emplace_back();
    column.set_id(id);
    column.set_name(fmt::format("c{}", id));
    column.set_type(type);
  };
  add(kIsCellColumn, "BOOLEAN");
  // In the table's own order first, so that its usual filters skip cells too.
  for (const catalog::ColumnId id : table.options.cluster_by()) {
    if (FindKey(summary.keys(), id)) layout.options.add_cluster_by(id);
  }
  for (const SummaryKey& key : summary.keys()) {
    add(key.column_id(), catalog::ColumnWithId(table.columns, key.column_id()).type());
    if (!std::ranges::contains(layout.options.cluster_by(), key.column_id()))
      layout.options.add_cluster_by(key.column_id());
  }
  for (const Measure& measure : summary.measures()) add(FieldOf(measure), measure.type());
  return layout;
}

std::string CellsQuery(const pb::Summary& summary, const catalog::TableDefinition& table,
                       const std::string& condition) {
  Joins joins = FromFacts(table);
  Texts columns = {"true"};
  Texts groups;
  for (const SummaryKey& key : summary.keys()) {
    groups.append_range(joins.ClassesOf(key));
    // The member that stands for a class is one of the cell's own, so the table's statistics hold for it.
    columns.push_back(key.is_whole() ? groups.back() : fmt::format("min(facts.{})", TextOfColumn(key.column_id())));
  }
  for (const Measure& measure : summary.measures()) columns.push_back(CallOf(measure) + "::" + measure.type());
  for (const catalog::TableDefinition layout = LayoutOfCells(summary, table);
       auto [text, column] : std::views::zip(columns, layout.columns))
    text += " AS " + column.name();
  const std::string ending =
      groups.empty() ? "HAVING count(*) > 0" : fmt::format("GROUP BY {}", fmt::join(groups, ", "));
  return fmt::format("SELECT {} FROM {} WHERE {} {}", fmt::join(columns, ", "), joins.from, condition, ending);
}

std::string SpreadsQuery(const pb::Summary& summary, const catalog::TableDefinition& table, catalog::ColumnId counted) {
  const std::string count = fmt::format("SELECT count(DISTINCT facts.{}) AS n FROM ", TextOfColumn(counted));
  Texts tests;
  for (const SummaryKey& key : summary.keys()) {
    Joins joins = FromFacts(table);
    const Texts groups = joins.ClassesOf(key);
    tests.push_back(fmt::format("(SELECT coalesce(sum(n), 0) FROM ({}{} GROUP BY {})) > n", count, joins.from,
                                fmt::join(groups, ", ")));
  }
  return fmt::format("SELECT {} FROM ({}{})", fmt::join(tests, ", "), count, FromFacts(table).from);
}

std::string ClassesQuery(const SummaryLookUp& look_up, const TableText& table_text) {
  Joins joins{table_text};
  Texts found;
  joins.Add(look_up, "", found);
  // With their lengths, the texts of two rows are equal only if their values are.
  for (std::string& value : found) value = fmt::format("strlen({0}::VARCHAR), ':', {0}::VARCHAR, ','", value);
  return fmt::format("SELECT d0.{0} AS member, concat({1}) AS class FROM {2} WHERE d0.{0} IS NOT NULL",
                     QuotedName(look_up.key()), fmt::join(found, ", "), joins.from);
}

}  // namespace varve::sql
