#include "sql/engine/summary_check.h"

#include <fmt/ranges.h>

#include "catalog/files/table_files.h"
#include "sql/engine/summary_pieces.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/regions.h"

namespace varve::sql {
namespace {

// These bound the groups of one query.
constexpr uint64_t kCellsOfSlice = 1 << 20;
constexpr uint64_t kCountedRowsOfSlice = 1 << 25;

int64_t DifferingCells(const SummaryTarget& target, const pb::Summary& summary, const catalog::pb::DerivedPart& state,
                       const CheckedPiece& piece, const std::string& is_summed) {
  Probe query;
  const std::vector<catalog::pb::DataFile> files(std::from_range,
                                                 state.files() | std::views::transform(&catalog::pb::NewFile::file));
  if (!files.empty()) query.inputs.push_back(ProbeInput(files, LayoutOfCells(summary, target.definition()).columns));
  query.text = DifferingCellsQuery(
      summary, target.definition(), files.empty() ? "" : "FROM varve_changed_files(0)",
      fmt::format("{} AND {}", piece.range, SliceOfCellsText(summary, piece.slices, piece.slice)), is_summed);
  return target.Fetch(query).at(0);
}

// Counts the values that span a key within the piece, though the facts deny that for one of their rows.
int64_t UnknownSpreads(const SummaryTarget& target, const pb::Summary& summary, const pb::SummaryFacts& facts,
                       catalog::ColumnId counted, const CheckedPiece& piece, const std::string& is_summed) {
  std::vector<std::string> tests;
  for (const SummaryKey& key : summary.keys()) {
    const IntegerSet known = SpreadOf(facts, counted, key.column_id());
    if (IsEverywhere(known)) continue;
    std::string& test = tests.emplace_back(DiffersText(SpreadText(key)));
    if (known.ranges.empty()) continue;
    const std::string within =
        WithinText("facts." + TextOfColumn(facts.enclosing_id()), target.TypeOf(facts.enclosing_id()), known);
    test += fmt::format(" AND bool_or({} IS NOT true)", within);
  }
  if (tests.empty()) return 0;
  return target
      .Fetch({fmt::format("SELECT count(*) FROM (SELECT 1 FROM {0} WHERE facts.{1} IS NOT NULL AND {2} AND {3} AND "
                          "hash(facts.{1}) % {4} = {5} GROUP BY facts.{1} HAVING {6})",
                          FactsText(target.definition()), TextOfColumn(counted), piece.range, is_summed, piece.slices,
                          piece.slice, fmt::join(tests, " OR "))})
      .at(0);
}

}  // namespace

std::vector<CheckedPiece> PiecesToCheck(const catalog::Table& table, const pb::Summary& summary,
                                        const catalog::pb::DerivedPart& state) {
  // A build may divide cells, but only a key's column can find both a cell and its rows.
  const catalog::ColumnId column = EnclosingColumn(summary, table.definition());
  const std::vector<std::string> ranges = column == 0
                                              ? std::vector<std::string>{"true"}
                                              : RangesOfColumn(table, column, PiecesOfBuild(table, summary).size());
  uint64_t cells = 0;
  for (const catalog::pb::NewFile& file : state.files()) cells += file.file().row_count();
  const uint64_t rows = table.row_count() / ranges.size();
  const uint64_t slices = 1 + std::max(cells / ranges.size() / kCellsOfSlice,
                                       CountedColumns(summary).empty() ? 0 : rows / kCountedRowsOfSlice);
  std::vector<CheckedPiece> pieces;
  for (const std::string& range : ranges) {
    for (uint64_t slice = 0; slice < slices; ++slice) pieces.emplace_back(range, slices, slice, rows);
  }
  return pieces;
}

std::string FindDifference(const SummaryTarget& target, const pb::Summary& summary, const catalog::DerivedPart& state,
                           const CheckedPiece& piece) {
  // A state of uncommitted rows has no tail yet.
  const std::string is_summed = target.table().files().committed ? "NOT " + TailText(state.stored.state()) : "true";
  if (const int64_t cells = DifferingCells(target, summary, state.stored, piece, is_summed); cells > 0)
    return fmt::format("{} cells differ from their rows", cells);
  for (const catalog::ColumnId counted : CountedColumns(summary)) {
    if (const int64_t values = UnknownSpreads(target, summary, FactsOf(state), counted, piece, is_summed); values > 0)
      return fmt::format("{} counted values span a key where its facts say that none does", values);
  }
  return "";
}

}  // namespace varve::sql
