#include "sql/engine/summary_pieces.h"

#include <algorithm>
#include <ranges>

#include "catalog/files/file_bounds.h"
#include "catalog/find_column.h"
#include "embedded/column_type.h"
#include "embedded/order_key.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/integer_text.h"
#include "sql/summary/regions.h"

namespace varve::sql {
namespace {

constexpr uint64_t kRowsOfPiece = 1 << 23;
// A query pays for each file of cells, and a key with many values shrinks only large pieces. So pieces grow with their
// table.
constexpr uint64_t kMostPieces = 64;

// Returns nothing for a value near the end of its type, such as an infinite date.
std::optional<int64_t> OrdinaryInteger(std::string_view order_key, const duckdb::LogicalType& type) {
  constexpr int64_t kMostDays = 100'000'000;
  const auto value = embedded::FromOrderKey(std::string(order_key), duckdb::LogicalType::BIGINT);
  if (!value) return std::nullopt;
  const auto integer = value->GetValue<int64_t>();
  const bool is_ordinary =
      IsOrdinaryTime(integer) && (type != duckdb::LogicalType::DATE || std::abs(integer) < kMostDays);
  return is_ordinary ? std::optional(integer) : std::nullopt;
}

// Returns the last value of each range but the last.
std::set<int64_t> EndsOfRanges(const catalog::Table& table, catalog::ColumnId column, const duckdb::LogicalType& type,
                               uint64_t count) {
  auto bounds = catalog::BoundsOfFiles(table, {}, column);
  std::map<int64_t, uint64_t> rows_ending_at;
  int64_t least = INT64_MAX;
  for (const catalog::LiveFile& live : table.Prune({})) {
    const catalog::Bounds& own = bounds[live.file.id()];
    if (!own.Has(catalog::Bounds::kHasMin) || !own.Has(catalog::Bounds::kHasMax)) continue;
    least = std::min(least, OrdinaryInteger(own.min.view(), type).value_or(INT64_MAX));
    if (const auto end = OrdinaryInteger(own.max.view(), type)) rows_ending_at[*end] += live.file.row_count();
  }
  if (rows_ending_at.empty() || least > rows_ending_at.rbegin()->first) return {};
  const int64_t greatest = rows_ending_at.rbegin()->first;
  const uint64_t share = table.row_count() / count;
  std::set<int64_t> ends;
  // Ranges that end where files do read the fewest files twice.
  if (std::ranges::max(rows_ending_at | std::views::values) <= 4 * share) {
    for (uint64_t rows = 0; const auto& [end, more] : rows_ending_at) {
      rows += more;
      if (rows < share) continue;
      ends.insert(end);
      rows = 0;
    }
  } else {
    for (uint64_t i = 1; i < count; ++i)
      ends.insert(least + static_cast<int64_t>((static_cast<__int128>(greatest) - least) * i / count));
  }
  ends.erase(greatest);
  return ends;
}

catalog::ColumnId ColumnToCut(const catalog::TableDefinition& table, const pb::Summary& summary) {
  if (!CountedColumns(summary).empty()) return EnclosingColumn(summary, table);
  catalog::ColumnId best = 0;
  for (int best_merit = 0; const catalog::pb::Column& column : table.columns) {
    const duckdb::LogicalType type = embedded::ParseType(column.type());
    const int merit = !HasIntegers(type)                                               ? 0
                      : column.id() == table.options.period().column_id()              ? 3
                      : !type.IsIntegral()                                             ? 2
                      : std::ranges::contains(table.options.cluster_by(), column.id()) ? 1
                                                                                       : 0;
    if (merit > best_merit) std::tie(best, best_merit) = std::pair(column.id(), merit);
  }
  return best != 0 ? best : EnclosingColumn(summary, table);
}

}  // namespace

std::vector<std::string> RangesOfColumn(const catalog::Table& table, catalog::ColumnId column, uint64_t count,
                                        size_t joined) {
  const duckdb::LogicalType type =
      embedded::ParseType(catalog::ColumnWithId(table.definition().columns, column).type());
  std::set<int64_t> ends;
  for (const int64_t end : count > 1 ? EndsOfRanges(table, column, type, count) : std::set<int64_t>())
    ends.insert(Enclosing(end, end, type).high);
  const std::string value = "facts." + TextOfColumn(column);
  std::vector<std::string> ranges;
  std::string above = "true";
  for (const int64_t end : ends | std::views::stride(joined)) {
    ranges.push_back(fmt::format("{} AND {} <= {}", above, value, LiteralText(end, type)));
    above = fmt::format("{} > {}", value, LiteralText(end, type));
  }
  ranges.push_back(ends.empty() ? above : fmt::format("({} OR {} IS NULL)", above, value));
  return ranges;
}

bool IsOnePiece(const catalog::Table& table) { return table.row_count() < kRowsOfPiece; }

std::vector<std::string> PiecesOfBuild(const catalog::Table& table, const pb::Summary& summary, size_t joined) {
  const catalog::ColumnId column = ColumnToCut(table.definition(), summary);
  if (column == 0) return {"true"};
  return RangesOfColumn(table, column, std::min(table.row_count() / kRowsOfPiece + 1, kMostPieces), joined);
}

}  // namespace varve::sql
