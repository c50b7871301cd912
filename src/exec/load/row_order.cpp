#include "exec/load/row_order.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "exec/load/column_match.h"
#include "exec/load/vector_leaves.h"
#include "sql/column_type.h"

namespace varve::exec {
namespace {

// For a sort's own keys and pointers, and for strings that are not inlined.
constexpr uint64_t kRowOverheadBytes = 64;

std::vector<size_t> KeyPositions(const catalog::TableDefinition& table) {
  std::vector<size_t> positions;
  for (const catalog::ColumnId id : table.options.cluster_by()) {
    const auto column = std::ranges::find(table.columns, id, &catalog::pb::Column::id);
    VARVE_CHECK(column != table.columns.end());
    positions.push_back(column - table.columns.begin());
  }
  return positions;
}

// Files whose keys lie between those of the piece before and the piece after.
struct Piece {
  std::vector<SourceFile> files;
  std::string lowest;  // Sort keys, which compare as bytes.
  std::string highest;
  uint64_t rows = 0;
  bool in_order = true;

  void Add(Piece next) {
    in_order = in_order && next.in_order && highest <= next.lowest;
    files.append_range(next.files);
    highest = std::max(highest, next.highest);
    rows += next.rows;
  }
};

// The statistics in a user's file may be wrong, and say nothing of its order.
Piece Survey(LoadSession& session, const SourceFile& file, const catalog::TableDefinition& table, bool is_alone) {
  const std::vector<std::string> values = ValuesSql(file, table.columns);
  std::vector<std::string> keys;
  for (const size_t position : KeyPositions(table)) keys.push_back(values[position] + ", 'ASC NULLS LAST'");
  const std::string query =
      fmt::format("SELECT create_sort_key({}) FROM {}", fmt::join(keys, ", "), ScanSql(file.layout, {{file.path}}));
  Piece piece{.files = {file}};
  struct SeenEnough {};
  try {
    session.Stream(query, [&](auto chunk) {
      ForEachValue<duckdb::string_t>(chunk->data[0], chunk->size(), [&](const duckdb::string_t& bytes) {
        const std::string_view key(bytes.GetData(), bytes.GetSize());
        const std::strong_ordering order = key <=> piece.highest;
        if (order > 0) piece.highest = key;
        if (order < 0) piece.in_order = false;
        if (piece.rows++ == 0 || (order < 0 && key < piece.lowest)) piece.lowest = key;
      });
      if (is_alone && !piece.in_order) throw SeenEnough();
    });
  } catch (const SeenEnough&) {
    return piece;
  }
  return piece;
}

// Joins each piece to the one before it if `belong_together` says so.
std::vector<Piece> Joined(std::vector<Piece> pieces, const auto& belong_together) {
  std::vector<Piece> joined;
  for (Piece& piece : pieces) {
    if (!joined.empty() && belong_together(joined.back(), piece)) {
      joined.back().Add(std::move(piece));
    } else {
      joined.push_back(std::move(piece));
    }
  }
  return joined;
}

}  // namespace

std::string Sorted(const std::string& query, const catalog::TableDefinition& table) {
  std::vector<std::string> keys;
  for (const size_t position : KeyPositions(table)) {
    const std::string key = fmt::format("#{}", position + 1);
    // DuckDB rebuilds a column that is itself a key from its sort key, which has no -0.
    const bool has_floats =
        duckdb::TypeVisitor::Contains(sql::ParseType(table.columns[position].type()),
                                      [](const duckdb::LogicalType& part) { return part.IsFloating(); });
    keys.push_back(has_floats ? "[" + key + "]" : key);
  }
  return keys.empty() ? query : fmt::format("FROM ({}) ORDER BY {}", query, fmt::join(keys, ", "));
}

std::vector<std::string> SortedPieces(LoadSession& session, const std::vector<SourceFile>& files,
                                      const catalog::TableDefinition& table, uint64_t piece_bytes) {
  // Parsing CSV a second time costs more than a sort in memory.
  uint64_t bytes = 0;
  for (const SourceFile& file : files) bytes += file_size(file.path);
  if (bytes <= piece_bytes && std::ranges::none_of(files, &SourceLayout::is_parquet, &SourceFile::layout)) {
    return {Sorted(SelectSql(files, table.columns), table)};
  }

  uint64_t row_bytes = kRowOverheadBytes;
  for (const auto& column : table.columns) row_bytes += GetTypeIdSize(sql::ParseType(column.type()).InternalType());

  std::vector<Piece> pieces;
  pieces.reserve(files.size());
  for (const SourceFile& file : files) pieces.push_back(Survey(session, file, table, files.size() == 1));
  std::ranges::stable_sort(pieces, {}, [](const Piece& piece) { return std::tie(piece.lowest, piece.highest); });
  pieces = Joined(std::move(pieces), [](const Piece& one, const Piece& next) { return next.lowest < one.highest; });
  // Few large queries keep the threads busier. One scan keeps the order of its files only if they share a layout.
  pieces = Joined(std::move(pieces), [&](const Piece& one, const Piece& next) {
    if (one.in_order && next.in_order) return one.files.back().layout == next.files.front().layout;
    return (one.rows + next.rows) * row_bytes <= piece_bytes;
  });

  std::vector<std::string> queries;
  for (const Piece& piece : pieces) {
    const std::string query = SelectSql(piece.files, table.columns);
    queries.push_back(piece.in_order ? query : Sorted(query, table));
  }
  return queries;
}

}  // namespace varve::exec
