#include "sql/engine/row_balance.h"

#include <duckdb/parser/keyword_helper.hpp>

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "catalog/stored_places.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "embedded/order_key.h"
#include "sql/engine/changed_rows.h"
#include "sql/hidden_columns.h"

namespace varve::sql {
namespace {

// No table has this column, so each row of its own files counts once.
constexpr catalog::ColumnId kCountColumn = catalog::kFirstPlacesColumn - 1;
// Each key of a join costs a filter of the scan.
constexpr size_t kKeysWithMostValues = 2;

std::string Quoted(const std::string& name) { return duckdb::KeywordHelper::WriteQuoted(name, '"'); }

std::vector<std::string> Aliases(std::ranges::range auto&& places) {
  std::vector<std::string> aliases;
  aliases.reserve(std::ranges::size(places));
  for (const size_t place : places) aliases.push_back(fmt::format("c{}", place));
  return aliases;
}

// The constant of such a value means the same under any settings.
bool MayBound(const duckdb::LogicalType& type) {
  using enum duckdb::LogicalTypeId;
  return type.IsIntegral() || std::ranges::contains(std::array{DATE, TIMESTAMP, TIMESTAMP_TZ}, type.id());
}

// These are the columns by which files are sorted, and those with the most values.
std::set<catalog::ColumnId> KeysOf(const catalog::Table& table) {
  std::vector<catalog::ColumnId> ids;
  for (const catalog::pb::Column& column : table.definition().columns) ids.push_back(column.id());
  std::ranges::stable_sort(ids, std::greater(), [&](auto id) { return table.Summarize(id).distinct_count(); });
  std::set<catalog::ColumnId> keys = {catalog::kLoadedVersionColumn};
  keys.insert_range(ids | std::views::take(kKeysWithMostValues));
  keys.insert_range(table.definition().options.cluster_by());
  return keys;
}

}  // namespace

RowBalance::RowBalance(const catalog::Table& table) : written_(table.definition()), keys_(KeysOf(table)) {
  written_.columns.push_back(HiddenColumn(catalog::kLoadedVersionColumn));
  condensed_ = {.name = written_.name, .columns = written_.columns};
  condensed_.columns.emplace_back(HiddenColumn(kCountColumn)).set_absent_value("1");
  for (catalog::pb::Column& column : condensed_.columns) column.clear_not_null();
  scan_ = ScanOfChanges(condensed_);
}

void RowBalance::Add(const catalog::Table& before, const catalog::Table& after) {
  AddChanges(scan_, before, after);
  has_removals_ |= std::ranges::contains(scan_.files(), -1, &catalog::pb::DataFile::change);
  net_rows_ += static_cast<int64_t>(after.row_count()) - static_cast<int64_t>(before.row_count());
}

std::vector<size_t> RowBalance::ValuePlaces() const {
  std::vector<size_t> places(std::from_range, std::views::iota(0, scan_.columns_size() - 1));
  std::erase(places, count_place());
  return places;
}

std::string RowBalance::Balances() const {
  std::vector<std::string> compared;
  for (const size_t place : ValuePlaces()) compared.append_range(ComparedAt(scan_, place));
  return fmt::format("(SELECT {}, sum(change * c{})::BIGINT AS net FROM varve_changed_files(0) GROUP BY ALL)",
                     fmt::join(compared, ", "), count_place());
}

Probe RowBalance::Condensation() const {
  std::vector<std::string> columns = Aliases(std::views::iota(0, scan_.columns_size() - 1));
  columns[count_place()] = "net";
  return {fmt::format("SELECT {} FROM {} WHERE net <> 0", fmt::join(columns, ", "), Balances()), {scan_}};
}

void RowBalance::Condense(const std::vector<catalog::pb::NewFile>& files) {
  scan_.clear_files();
  scan_.set_estimated_rows(0);
  for (const catalog::pb::NewFile& written : files) {
    (*scan_.add_files() = written.file()).set_change(1);
    scan_.set_estimated_rows(scan_.estimated_rows() + written.file().row_count());
  }
}

uint64_t RowBalance::CountRemoved(Engine& engine, StatementContext context) const {
  const std::string text =
      fmt::format("SELECT coalesce(sum(-c{0}), 0)::BIGINT FROM varve_changed_files(0) WHERE c{0} < 0", count_place());
  return RowsOf(engine, {text, {scan_}}, std::move(context)).at(0).at(0).GetValue<int64_t>();
}

Probe RowBalance::RemovedAndAdded(Probe rows) const {
  std::vector<std::string> columns = Aliases(std::views::iota(0, scan_.columns_size() - 2));
  columns.insert(columns.begin() + static_cast<ptrdiff_t>(count_place()), "unnest([-1, 1]::BIGINT[])");
  rows.text = fmt::format("SELECT {} FROM ({})", fmt::join(columns, ", "), rows.text);
  return rows;
}

std::optional<Change> RowBalance::Removal(Engine& engine, StatementContext context) const {
  return embedded::IntoDuckDb([&]() -> std::optional<Change> {
    const std::string gone = fmt::format("(FROM varve_changed_files(0) WHERE change * c{} < 0)", count_place());
    std::vector<std::string> conditions;
    std::vector<std::string> bounded;
    std::vector<std::string> hashed_own;
    std::vector<std::string> hashed_gone;
    std::vector<std::string> aggregates = {"count(*)"};
    for (const auto [place, column] : written_.columns | std::views::enumerate) {
      const duckdb::LogicalType type = embedded::ParseType(column.type());
      if (!embedded::HasOrderKeys(type) || column.is_padded()) continue;
      const std::string own = "own." + Quoted(column.name());
      hashed_own.push_back(own);
      hashed_gone.push_back(fmt::format("gone.c{}", place));
      if (keys_.contains(column.id()))
        conditions.push_back(fmt::format("{} IS NOT DISTINCT FROM gone.c{}", own, place));
      if (!MayBound(type)) continue;
      bounded.push_back(own);
      aggregates.push_back(fmt::format("count(c{0}) = count(*), min(c{0}), max(c{0})", place));
    }
    conditions.push_back(fmt::format("hash({}) = hash({})", fmt::join(hashed_own, ", "), fmt::join(hashed_gone, ", ")));
    // The bounds skip files however many rows go, and keep the DELETE from conflicting with later loads.
    const std::vector<duckdb::Value> found =
        RowsOf(engine, {fmt::format("SELECT {} FROM {}", fmt::join(aggregates, ", "), gone), {scan_}},
               std::move(context))
            .at(0);
    if (found[0].GetValue<int64_t>() == 0) return std::nullopt;
    for (const auto& [own, bounds] : std::views::zip(bounded, found | std::views::drop(1) | std::views::chunk(3))) {
      if (!bounds[0].GetValue<bool>()) continue;
      conditions.push_back(fmt::format("{0} BETWEEN '{1}'::{3} AND '{2}'::{3}", own, bounds[1].ToString(),
                                       bounds[2].ToString(), bounds[1].type().ToString()));
    }
    const std::string text =
        fmt::format("DELETE FROM {}.{} AS own USING {} AS gone WHERE {}", Quoted(written_.name.schema),
                    Quoted(written_.name.name), gone, fmt::join(conditions, " AND "));
    return std::get<Change>(Parse(text).at(0).body);
  });
}

Probe RowBalance::Additions() const {
  const std::vector<std::string> aliases = Aliases(ValuePlaces());
  std::vector<std::string> named;
  for (const size_t place : ValuePlaces())
    named.push_back(fmt::format("c{} AS {}", place, Quoted(scan_.columns(static_cast<int>(place)).name())));
  const std::string rows = has_removals_ ? fmt::format("(SELECT {}, unnest(range(net)) FROM {} WHERE net > 0)",
                                                       fmt::join(aliases, ", "), Balances())
                                         : "varve_changed_files(0)";
  return {fmt::format("SELECT {} FROM {}", fmt::join(named, ", "), rows), {scan_}};
}

}  // namespace varve::sql
