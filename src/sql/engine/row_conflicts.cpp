#include "sql/engine/row_conflicts.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "catalog/stored_places.h"
#include "catalog/tables/definition.h"
#include "sql/engine/changed_rows.h"
#include "sql/hidden_columns.h"

namespace varve::sql {
namespace {

using catalog::ColumnId;
using catalog::pb::Column;

// No version is as high as this, so one number can name a revision and a load.
constexpr int64_t kLoadsPerStep = int64_t{1} << 36;

pb::TableScan ScanOfRows(const catalog::TableName& name, std::vector<Column> columns) {
  columns.push_back(HiddenColumn(catalog::kLoadedVersionColumn));
  return ScanOfChanges({.name = name, .columns = std::move(columns)});
}

std::vector<ColumnId> IdsOf(const pb::TableScan& scan) {
  return {std::from_range,
          scan.columns() | std::views::take(scan.columns_size() - 1) | std::views::transform(&Column::id)};
}

size_t PlaceOf(const pb::TableScan& scan, ColumnId id) {
  return std::ranges::find(scan.columns(), id, &Column::id) - scan.columns().begin();
}

std::string LoadOf(const pb::TableScan& scan) {
  return fmt::format("c{}", PlaceOf(scan, catalog::kLoadedVersionColumn));
}

// Lists the values of these columns, and then the texts that tell look-alikes apart. A query that makes the texts gives
// them names, by which the queries around it list them.
enum class Texts { kMade, kNamed };

std::string ListOf(const pb::TableScan& scan, const std::vector<ColumnId>& ids, Texts texts) {
  std::vector<std::string> values;
  std::vector<std::string> others;
  for (const ColumnId id : ids) {
    const std::vector<std::string> compared = ComparedAt(scan, PlaceOf(scan, id));
    values.push_back(compared.front());
    if (compared.size() == 1) continue;
    others.push_back(texts == Texts::kMade ? fmt::format("{} AS t{}", compared.back(), id) : fmt::format("t{}", id));
  }
  values.append_range(others);
  return fmt::to_string(fmt::join(values, ", "));
}

// Gives the SQL for each distinct row of each step, with how often it went and came.
std::string CountsOf(const pb::TableScan& scan, int input) {
  return fmt::format(
      "(SELECT {}, abs(change) AS step, sum((change < 0)::INTEGER)::BIGINT AS gone, "
      "sum((change > 0)::INTEGER)::BIGINT AS came FROM varve_changed_files({}) GROUP BY ALL)",
      ListOf(scan, IdsOf(scan), Texts::kMade), input);
}

// Lists the step, the load, and each column that the step is known not to have assigned.
std::string KeptValuesOf(const pb::TableScan& scan, std::span<const Revision> revisions) {
  std::string kept = "step, " + LoadOf(scan);
  for (const ColumnId id : IdsOf(scan)) {
    std::vector<int64_t> steps;
    for (const auto [index, revision] : revisions | std::views::enumerate) {
      if (std::ranges::contains(revision.unassigned, id)) steps.push_back(index + 1);
    }
    if (!steps.empty())
      kept += fmt::format(", CASE WHEN step IN ({}) THEN c{} END", fmt::join(steps, ", "), PlaceOf(scan, id));
  }
  return kept;
}

bool HaveSameColumns(const Revision& a, const Revision& b) {
  return std::ranges::equal(a.after->definition().columns, b.after->definition().columns, catalog::SameColumn);
}

}  // namespace

// Some revisions of one table, which are numbered from 1 as its steps.
struct RowConflicts::Side {
  pb::TableScan scan;
  std::string kept;           // An updated row has kept the values of these expressions.
  std::set<int64_t> doubted;  // In each of these steps and loads, a row may have taken another's values.
};

pb::TableScan RowConflicts::ScanOfSteps(std::span<const Revision> revisions, std::vector<Column> columns) const {
  pb::TableScan scan = ScanOfRows(base_->definition().name, std::move(columns));
  for (const auto [index, revision] : revisions | std::views::enumerate)
    AddChanges(scan, *revision.before, *revision.after, index + 1);
  return scan;
}

RowConflicts::Side RowConflicts::Read(std::span<const Revision> revisions, std::vector<Column> columns) const {
  // Without a column of the base, rows that have exchanged their values look unchanged, so any load may be in doubt.
  const bool sees_all = std::ranges::all_of(base_->definition().columns, [&](const Column& column) {
    return std::ranges::contains(columns, column.id(), &Column::id);
  });
  Side side{.scan = ScanOfSteps(revisions, std::move(columns))};
  side.kept = KeptValuesOf(side.scan, revisions);
  const std::string text = fmt::format(
      "SELECT step, coalesce({}, 0), sum(greatest(gone - came, 0))::BIGINT FROM {} WHERE gone > {} GROUP BY ALL",
      LoadOf(side.scan), CountsOf(side.scan, 0), sees_all ? "came" : "0");
  const auto visible = RowsOf(engine_, {text, {side.scan}}, new_context_());
  std::map<int64_t, uint64_t> visibly_removed;
  for (const auto& row : visible) visibly_removed[row[0].GetValue<int64_t>()] += row[2].GetValue<int64_t>();
  for (const auto& row : visible) {
    const auto step = row[0].GetValue<int64_t>();
    if (revisions[step - 1].removed_rows.value_or(UINT64_MAX) > visibly_removed[step])
      side.doubted.insert(step * kLoadsPerStep + row[1].GetValue<int64_t>());
  }
  return side;
}

// A step has taken a row of the base if it took more copies than the earlier steps had added. A row can only have got
// the values of another that agreed with it in all that the step kept, so it is in no doubt if there was none.
std::string RowConflicts::ChangedRowsOf(const Side& side, int input, const std::vector<ColumnId>& ids) const {
  const std::string is_doubted =
      side.doubted.empty()
          ? "false"
          : fmt::format("step * {} + {} IN ({}) AND sum((gone > 0)::INTEGER) OVER (PARTITION BY {}) > 1", kLoadsPerStep,
                        LoadOf(side.scan), fmt::join(side.doubted, ", "), side.kept);
  return fmt::format(
      "SELECT {listed} FROM (SELECT *, sum(came - gone) OVER (PARTITION BY {all} ORDER BY step) - came + gone AS added "
      "FROM (SELECT *, CASE WHEN {is_doubted} THEN gone ELSE gone - came END AS taken FROM {counts} "
      "WHERE {load} <= {base}) WHERE taken > 0 OR came > gone) WHERE taken > greatest(added, 0)",
      fmt::arg("listed", ListOf(side.scan, ids, Texts::kNamed)),
      fmt::arg("all", ListOf(side.scan, IdsOf(side.scan), Texts::kNamed)), fmt::arg("is_doubted", is_doubted),
      fmt::arg("counts", CountsOf(side.scan, input)), fmt::arg("load", LoadOf(side.scan)),
      fmt::arg("base", base_version_));
}

Probe RowConflicts::ChangedRows(std::span<const Revision> revisions, std::vector<Column> columns) const {
  const Side side = Read(revisions, std::move(columns));
  return {ChangedRowsOf(side, 0, IdsOf(side.scan)), {side.scan}};
}

// Files that follow a drop lack the column, so the altered table's revisions are read by their own columns. A statement
// that follows the drop cannot tell rows apart by that column either, so it takes all that are otherwise equal.
std::optional<RowConflicts::SharedRows> RowConflicts::FindChangedByBoth(std::span<const Revision> steady,
                                                                        std::span<const Revision> altered) const {
  if (steady.empty()) return std::nullopt;
  for (const auto alike : altered | std::views::chunk_by(HaveSameColumns)) {
    const std::vector<Column>& own = alike.front().after->definition().columns;
    std::vector<Column> of_base = base_->definition().columns;
    std::vector<Column> shared;
    for (Column& column : of_base) {
      const auto same = std::ranges::find(own, column.id(), &Column::id);
      if (same != own.end()) shared.push_back(column = *same);  // It may be wider.
    }
    const Side one = Read(steady, std::move(of_base));
    const Side other = Read(alike, own);
    const std::vector<ColumnId> ids = IdsOf(ScanOfRows({}, shared));
    const std::string text = fmt::format("SELECT *, count(*) OVER () FROM ({} INTERSECT {}) ORDER BY 1 LIMIT 1",
                                         ChangedRowsOf(one, 0, ids), ChangedRowsOf(other, 1, ids));
    const auto rows = RowsOf(engine_, {text, {one.scan, other.scan}}, new_context_());
    if (rows.empty()) continue;
    if (shared.empty()) shared.push_back(HiddenColumn(catalog::kLoadedVersionColumn));
    return SharedRows{.count = rows[0].back().GetValue<int64_t>(),
                      .example = DescribeRow(shared, rows[0]),
                      .may_be_carried = !one.doubted.empty() || !other.doubted.empty()};
  }
  return std::nullopt;
}

pb::TableScan RowConflicts::ScanSinceBase(const catalog::Table& steady, std::vector<Column> columns) const {
  pb::TableScan scan = ScanOfRows(base_->definition().name, std::move(columns));
  AddChanges(scan, *base_, steady);
  return scan;
}

std::optional<std::string> RowConflicts::FindWritten(const catalog::Table& steady, std::span<const Revision> revisions,
                                                     const std::vector<Column>& columns) const {
  const auto has_any = [&](const pb::TableScan& scan, const std::string& clauses) {
    const std::string text = fmt::format("SELECT 1 FROM {} {} LIMIT 1", CountsOf(scan, 0), clauses);
    return !scan.files().empty() && !RowsOf(engine_, {text, {scan}}, new_context_()).empty();
  };
  // The column is c0 in these scans, and the load c1.
  const std::string in_new_row =
      fmt::format("WHERE came > gone AND c0 IS NOT NULL AND (c1 IS NULL OR c1 > {})", base_version_);
  // A NULL that replaces no value is that of a new row, which a publication or a restore has brought.
  const std::string in_old_row = fmt::format(
      "WHERE came <> gone AND c1 <= {} GROUP BY step, c1 "
      "HAVING bool_or(came > gone) AND bool_or(came < gone OR c0 IS NOT NULL)",
      base_version_);
  for (const Column& column : columns) {
    if (has_any(ScanSinceBase(steady, {column}), in_new_row) || has_any(ScanOfSteps(revisions, {column}), in_old_row))
      return column.name();
  }
  // A value may have gone from one row and come to another. So a step that may have assigned the column has written it,
  // if it updated one of several rows that differ there and that its unassigned columns do not tell apart.
  for (const Column& column : columns) {
    std::vector<Revision> assigning(std::from_range, revisions);
    std::erase_if(assigning, [&](const Revision& one) { return std::ranges::contains(one.unassigned, column.id()); });
    if (assigning.empty()) continue;
    const Side side = Read(assigning, base_->definition().columns);
    std::vector<ColumnId> ids = IdsOf(side.scan);
    std::erase_if(ids, [&](ColumnId id) { return catalog::ListedId(id) != column.id(); });
    const std::string among_like_rows = fmt::format(
        "WHERE {load} <= {base} AND (came <> gone OR list_contains([{doubted}]::BIGINT[], step * {loads} + {load})) "
        "GROUP BY {kept} HAVING bool_or(came > gone) AND bool_or(gone > 0) AND count(DISTINCT row({values})) > 1",
        fmt::arg("load", LoadOf(side.scan)), fmt::arg("base", base_version_), fmt::arg("loads", kLoadsPerStep),
        fmt::arg("doubted", fmt::to_string(fmt::join(side.doubted, ", "))), fmt::arg("kept", side.kept),
        fmt::arg("values", ListOf(side.scan, ids, Texts::kNamed)));
    if (has_any(side.scan, among_like_rows)) return column.name();
  }
  return std::nullopt;
}

// Published and restored rows keep an earlier _loaded_version, so every load counts that has grown.
int64_t RowConflicts::CountNewRows(const catalog::Table& steady) const {
  const std::string text =
      "SELECT coalesce(sum(gained), 0)::BIGINT FROM (SELECT sum(change) AS gained FROM varve_changed_files(0) "
      "GROUP BY c0) WHERE gained > 0";
  return RowsOf(engine_, {text, {ScanSinceBase(steady, {})}}, new_context_()).at(0).at(0).GetValue<int64_t>();
}

}  // namespace varve::sql
