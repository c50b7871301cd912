#include "sql/summary/queries.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "catalog/find_column.h"
#include "embedded/column_type.h"
#include "sql/aggregates/set_functions.h"
#include "sql/hidden_columns.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/integer_text.h"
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
    // These must stay plain joins, which workers look up in place. A subquery that numbers the classes would end on the
    // coordinator, and one that is too large to send back would draw all of the facts there.
    for (const SummaryLookUp& look_up : key.look_ups()) Add(look_up, column, parts);
    return parts;
  }

  TableText table_text;
  std::string from;
  size_t tables = 0;
};

// Gives a cell for each class of the rows of `joins` that meet the condition. `measure_text` gives each measure.
std::string GroupedByKeys(const pb::Summary& summary, const catalog::TableDefinition& table, Joins joins,
                          const std::string& condition,
                          const std::function<std::string(const Measure&)>& measure_text) {
  Texts columns = {"true"};
  Texts groups;
  for (const SummaryKey& key : summary.keys()) {
    groups.append_range(joins.ClassesOf(key));
    // The member that stands for a class is one of the cell's own, so the table's statistics hold for it.
    columns.push_back(key.is_whole() ? groups.back() : fmt::format("min(facts.{})", TextOfColumn(key.column_id())));
  }
  for (const Measure& measure : summary.measures()) columns.push_back(measure_text(measure) + "::" + measure.type());
  for (const catalog::TableDefinition layout = LayoutOfCells(summary, table);
       auto [text, column] : std::views::zip(columns, layout.columns))
    text += " AS " + column.name();
  const std::string ending =
      groups.empty() ? "HAVING count(*) > 0" : fmt::format("GROUP BY {}", fmt::join(groups, ", "));
  return fmt::format("SELECT {} FROM {} WHERE {} {}", fmt::join(columns, ", "), joins.from, condition, ending);
}

std::string FieldText(const Measure& measure) { return "facts." + TextOfColumn(FieldOf(measure)); }

// Gives the measure of a cell from those of its pieces.
std::string MergeText(const Measure& measure, const std::string& value) {
  constexpr std::array kMerges{"sum", "sum", "min", "max", "sum", kDistinctSet};
  return fmt::format("{}({})", kMerges.at(measure.kind()), value);
}

Texts ClassesOfCells(const pb::Summary& summary, Joins& joins) {
  Texts classes;
  for (const SummaryKey& key : summary.keys()) classes.append_range(joins.ClassesOf(key));
  return classes;
}

}  // namespace

std::string TableByName(const SummaryLookUp& look_up) {
  return QuotedName(look_up.schema()) + "." + QuotedName(look_up.table());
}

std::string CallOf(const Measure& measure) {
  constexpr std::array kOpenings{"count(", "sum(", "min(", "max(", "count(DISTINCT ", "distinct_set("};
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

std::string CellsQuery(const pb::Summary& summary, const catalog::TableDefinition& table, const std::string& condition,
                       const std::string& facts) {
  return GroupedByKeys(summary, table, {TableByName, facts.empty() ? FactsText(table) : facts}, condition, CallOf);
}

std::string MergedCellsQuery(const pb::Summary& summary, const catalog::TableDefinition& table,
                             const std::string& pieces) {
  const auto merged = [](const Measure& measure) { return MergeText(measure, FieldText(measure)); };
  const std::string from = fmt::format("({}) AS facts({})", pieces, NamesOf(LayoutOfCells(summary, table).columns));
  return GroupedByKeys(summary, table, {TableByName, from}, "true", merged);
}

std::string DifferingCellsQuery(const pb::Summary& summary, const catalog::TableDefinition& table,
                                const std::string& cells, const std::string& condition,
                                const std::string& condition_of_rows) {
  // The order of adding changes a sum of floats by far less than this share of the sum of their magnitudes.
  constexpr double kRounding = 1e-6;
  pb::Summary fresh = summary;
  std::string padding;
  Texts tests = {"min(facts.side) = max(facts.side)"};
  for (const Measure& measure : summary.measures()) {
    const auto of_side = [&](int side) {
      return MergeText(measure, fmt::format("CASE WHEN facts.side = {} THEN {} END", side, FieldText(measure)));
    };
    if (measure.kind() == Measure::DISTINCT_SET) {
      tests.push_back(fmt::format("coalesce({0}({1}, {2}, NULL), {0}({2}, {1}, NULL)) IS NOT NULL", kChangedSet,
                                  of_side(0), of_side(1)));
      continue;
    }
    std::string& test = tests.emplace_back(fmt::format("{} IS DISTINCT FROM {}", of_side(0), of_side(1)));
    if (measure.kind() != Measure::SUM || !embedded::ParseType(measure.type()).IsFloating()) continue;
    Measure& magnitudes = *fresh.add_measures() = measure;
    magnitudes.set_argument(fmt::format("abs({})", measure.argument()));
    padding += ", NULL";
    test += fmt::format(" AND (abs({0} - {1}) <= {2}::DOUBLE * max({3}) OR NOT isfinite(max({3}))) IS NOT true",
                        of_side(0), of_side(1), kRounding, FieldText(magnitudes));
  }
  std::string sides = fmt::format("SELECT *, 0 FROM ({})",
                                  CellsQuery(fresh, table, fmt::format("{} AND {}", condition, condition_of_rows)));
  if (!cells.empty()) sides += fmt::format(" UNION ALL SELECT *{}, 1 FROM ({})", padding, cells);
  Joins joins{TableByName, fmt::format("({}) AS facts({}, side)", sides, NamesOf(LayoutOfCells(fresh, table).columns))};
  const Texts classes = ClassesOfCells(summary, joins);
  return fmt::format("SELECT count(*) FROM (SELECT (({})) AS differs FROM {} WHERE {} GROUP BY ({})) WHERE differs",
                     fmt::join(tests, ") OR ("), joins.from, condition, fmt::join(classes, ", "));
}

std::string SliceOfCellsText(const pb::Summary& summary, uint64_t count, uint64_t slice) {
  Joins joins{TableByName};
  const Texts classes = ClassesOfCells(summary, joins);
  return count == 1 || classes.empty() ? "true"
                                       : fmt::format("hash({}) % {} = {}", fmt::join(classes, ", "), count, slice);
}

std::string NamesOf(const std::vector<catalog::pb::Column>& columns) {
  const auto ids = columns | std::views::transform(&catalog::pb::Column::id);
  return fmt::to_string(fmt::join(ids | std::views::transform(TextOfColumn), ", "));
}

std::string FactsText(const catalog::TableDefinition& table) {
  return fmt::format("{}.{} AS facts({})", QuotedName(table.name.schema), QuotedName(table.name.name),
                     NamesOf(table.columns));
}

std::string SpreadText(const SummaryKey& key) {
  if (!key.look_ups().empty()) return "facts." + TextOfColumn(key.column_id());
  const Texts parts = Joins{TableByName}.ClassesOf(key);
  return key.grain() == kSignGrain ? fmt::format("({}::INTEGER - {}::INTEGER)", parts[1], parts[0]) : parts.at(0);
}

std::string DiffersText(const std::string& text) {
  return fmt::format("(min({0}) <> max({0}) OR count({0}) BETWEEN 1 AND count(*) - 1)", text);
}

std::string SpreadsQuery(const catalog::TableDefinition& table, catalog::ColumnId counted, const Texts& texts,
                         catalog::ColumnId enclosing, const std::string& condition, const std::string& from) {
  const duckdb::LogicalType type = enclosing == 0
                                       ? duckdb::LogicalType::BIGINT
                                       : embedded::ParseType(catalog::ColumnWithId(table.columns, enclosing).type());
  const std::string place = enclosing == 0 ? "NULL" : "facts." + TextOfColumn(enclosing);
  Texts bits = {"0::BIGINT"};
  for (const auto& [bit, text] : std::views::enumerate(texts)) {
    bits.push_back(fmt::format("CASE WHEN {} THEN {} ELSE 0 END", DiffersText(text), int64_t{1} << bit));
  }
  // A NULL makes the least integer kNoInteger. Times are told apart by about a week, so that two odd values on days far
  // apart do not spoil the days between them.
  const std::string least = fmt::format("CASE WHEN count({0}) = count(*) THEN min({0}) END", place);
  const char* stretch = IsTimestamp(type) ? "least >> 39" : type == duckdb::LogicalType::DATE ? "least >> 3" : "0";
  return fmt::format(R"(
      SELECT bits, count(*), min(least), max(greatest) FROM (
        SELECT {} AS bits, CASE WHEN {} = '{}'::BIGINT THEN '{}'::BIGINT ELSE {} END AS least, {} AS greatest
        FROM {} WHERE facts.{} IS NOT NULL AND {} GROUP BY facts.{})
      GROUP BY bits, CASE WHEN bits <> 0 THEN {} END)",
                     fmt::join(bits, " + "), IntegerText(fmt::format("max({})", place), type), kNoInteger, kNoInteger,
                     IntegerText(least, type), IntegerText(fmt::format("max({})", place), type),
                     from.empty() ? FactsText(table) : from, TextOfColumn(counted), condition, TextOfColumn(counted),
                     stretch);
}

std::string NoNullQuery(const SummaryLookUp& look_up, const TableText& table_text) {
  Joins joins{table_text};
  Texts found;
  joins.Add(look_up, "", found);
  return fmt::format("SELECT count(*) = 0 FROM {} WHERE d0.{} IS NOT NULL AND ({} IS NULL)", joins.from,
                     QuotedName(look_up.key()), fmt::join(found, " IS NULL OR "));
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
