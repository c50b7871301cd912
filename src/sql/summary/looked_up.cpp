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

bool LookedUpTables::Add(const SummaryLookUp& look_up, const FindTable& find) {
  constexpr uint64_t kMostRows = 1 << 22;
  const auto table = find(look_up);
  if (!table || table->definition().kind != catalog::pb::TABLE || table->row_count() > kMostRows) return false;
  std::set<std::string> names(look_up.columns().begin(), look_up.columns().end());
  names.insert(look_up.key());
  for (const SummaryLookUp& next : look_up.further()) names.insert(next.from());
  Table& added = tables_.emplace_back(&look_up);
  for (const Column& column : table->definition().columns) {
    if (names.contains(Lowercase(column.name()))) added.columns.push_back(column);
    if (tables_.size() == 1 && Lowercase(column.name()) == look_up.key()) key_ = column;
  }
  for (catalog::LiveFile& live : table->Prune({})) added.files.push_back(std::move(live.file));
  return added.columns.size() == names.size() &&
         std::ranges::all_of(look_up.further(), [&](const auto& next) { return Add(next, find); });
}

bool LookedUpTables::CanClassify(const duckdb::LogicalType& from) const {
  const auto equals_by_bytes = [](const Column& column) {
    return kernels::EqualsByBytes(embedded::ParseType(column.type()));
  };
  return CompareAsTheyAre(from, embedded::ParseType(key_.type())) &&
         std::ranges::all_of(tables_ | std::views::transform(&Table::columns) | std::views::join, equals_by_bytes);
}

Probe LookedUpTables::ProbeOf(const std::function<std::string(const TableText&)>& query) const {
  Probe probe;
  probe.text = query([&](const SummaryLookUp& one) {
    const Table& table = *std::ranges::find(tables_, &one, &Table::look_up);
    probe.inputs.push_back(ProbeInput(table.files, table.columns));
    const auto names = table.columns | std::views::transform(&Column::name) | std::views::transform(QuotedName);
    return fmt::format("(FROM (FROM varve_changed_files({})) AS input({}))", probe.inputs.size() - 1,
                       fmt::join(names, ", "));
  });
  return probe;
}

}  // namespace varve::sql
