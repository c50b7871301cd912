#include "sql/summary/looked_up.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "embedded/column_type.h"
#include "sql/kernels/pipeline.h"
#include "sql/summary/expression_text.h"
#include "sql/syntax/quoted_name.h"

namespace varve::sql {

using catalog::pb::Column;

std::string LookedUpTables::Add(const SummaryLookUp& look_up, const FindTable& find) {
  constexpr uint64_t kMostRows = 1 << 22;
  const auto table = find(look_up);
  if (!table || table->definition().kind != catalog::pb::TABLE)
    return fmt::format("there is no table \"{}\" to look up", look_up.table());
  if (table->row_count() > kMostRows)
    return fmt::format("the looked-up table \"{}\" has over {} rows", look_up.table(), kMostRows);
  std::set<std::string> names(look_up.columns().begin(), look_up.columns().end());
  names.insert(look_up.key());
  for (const SummaryLookUp& next : look_up.further()) names.insert(next.from());
  Table& added = tables_.emplace_back(&look_up);
  for (const Column& column : table->definition().columns) {
    if (names.erase(Lowercase(column.name())) > 0) added.columns.push_back(column);
  }
  if (!names.empty())
    return fmt::format("the looked-up table \"{}\" has no column \"{}\"", look_up.table(), *names.begin());
  for (catalog::LiveFile& live : table->Prune({})) added.files.push_back(std::move(live.file));
  for (const SummaryLookUp& next : look_up.further()) {
    if (std::string lack = Add(next, find); !lack.empty()) return lack;
  }
  return "";
}

duckdb::LogicalType LookedUpTables::Table::TypeOf(const std::string& column) const {
  const auto name_of = [](const Column& each) { return Lowercase(each.name()); };
  return embedded::ParseType(std::ranges::find(columns, column, name_of)->type());
}

const LookedUpTables::Table& LookedUpTables::TableOf(const SummaryLookUp& look_up) const {
  return *std::ranges::find(tables_, &look_up, &Table::look_up);
}

std::string LookedUpTables::WhyNoClasses(const duckdb::LogicalType& from) const {
  if (!are_whole()) return lack_;
  const auto unfit = [](const Table& table, const std::string& column) {
    return fmt::format("column \"{}\" of the looked-up table \"{}\" has a type that does not suit the summary", column,
                       table.look_up->table());
  };
  std::vector<std::pair<duckdb::LogicalType, const Table*>> joins = {{from, &tables_.front()}};
  for (const Table& table : tables_) {
    // Cells are grouped by the values' equality and classes are compared by their text, so both must agree.
    for (const Column& column : table.columns) {
      if (!kernels::EqualsByBytes(embedded::ParseType(column.type()))) return unfit(table, column.name());
    }
    for (const SummaryLookUp& next : table.look_up->further())
      joins.emplace_back(table.TypeOf(next.from()), &TableOf(next));
  }
  for (const auto& [type, table] : joins) {
    if (!CompareAsTheyAre(type, table->TypeOf(table->look_up->key()))) return unfit(*table, table->look_up->key());
  }
  return "";
}

Probe LookedUpTables::ProbeOf(const std::function<std::string(const TableText&)>& query) const {
  Probe probe;
  probe.text = query([&](const SummaryLookUp& one) {
    const Table& table = TableOf(one);
    probe.inputs.push_back(ProbeInput(table.files, table.columns));
    const auto names = table.columns | std::views::transform(&Column::name) | std::views::transform(QuotedName);
    return fmt::format("(FROM (FROM varve_changed_files({})) AS input({}))", probe.inputs.size() - 1,
                       fmt::join(names, ", "));
  });
  return probe;
}

}  // namespace varve::sql
