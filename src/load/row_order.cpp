#include "load/row_order.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "embedded/column_type.h"
#include "load/sources/column_match.h"
#include "load/support/vector_leaves.h"

namespace varve::load {

duckdb::vector<duckdb::LogicalType> ColumnTypes(const catalog::TableDefinition& table) {
  duckdb::vector<duckdb::LogicalType> types;
  for (const catalog::pb::Column& column : table.columns) types.push_back(embedded::ParseType(column.type()));
  return types;
}

std::vector<size_t> KeyPositions(const catalog::TableDefinition& table) {
  std::vector<size_t> positions;
  for (const catalog::ColumnId id : table.options.cluster_by()) {
    const auto column = std::ranges::find(table.columns, id, &catalog::pb::Column::id);
    VARVE_CHECK(column != table.columns.end());
    positions.push_back(column - table.columns.begin());
  }
  return positions;
}

namespace {

// Files whose keys lie between those of the group before and the group after.
struct FileGroup {
  std::vector<SourceFile> files;
  std::string lowest;  // Sort keys, which compare as bytes.
  std::string highest;
  uint64_t rows = 0;
  bool in_order = true;

  void Add(FileGroup next) {
    // One scan keeps the order of its files only if they share a layout.
    in_order = in_order && next.in_order && highest <= next.lowest && files.back().layout == next.files.front().layout;
    files.append_range(next.files);
    highest = std::max(highest, next.highest);
    rows += next.rows;
  }
};

// The statistics in a user's file may be wrong, and say nothing of its order.
FileGroup Survey(LoadSession& session, const SourceFile& file, const catalog::TableDefinition& table, bool is_alone) {
  const std::vector<std::string> values = ValuesSql({&file, 1}, table.columns);
  std::vector<std::string> keys;
  for (const size_t position : KeyPositions(table)) keys.push_back(values[position] + ", 'ASC NULLS LAST'");
  // Without a part of varying length, a short key would come as a number.
  const std::string query = fmt::format("SELECT create_sort_key({}, '', 'ASC NULLS LAST') FROM {}",
                                        fmt::join(keys, ", "), ScanSql({&file, 1}));
  FileGroup group{.files = {file}};
  struct SeenEnough {};
  try {
    session.Stream(query, [&](auto chunk) {
      ForEachValue<duckdb::string_t>(chunk->data[0], chunk->size(), [&](const duckdb::string_t& bytes) {
        const std::string_view key(bytes.GetData(), bytes.GetSize());
        const std::strong_ordering order = key <=> group.highest;
        if (order > 0) group.highest = key;
        if (order < 0) group.in_order = false;
        if (group.rows++ == 0 || (order < 0 && key < group.lowest)) group.lowest = key;
      });
      if (is_alone && !group.in_order) throw SeenEnough();
    });
  } catch (const SeenEnough&) {
    return group;
  }
  return group;
}

// Joins each group to the one before it if `belong_together` says so.
std::vector<FileGroup> Joined(std::vector<FileGroup> groups, const auto& belong_together) {
  std::vector<FileGroup> joined;
  for (FileGroup& group : groups) {
    if (!joined.empty() && belong_together(joined.back(), group)) {
      joined.back().Add(std::move(group));
    } else {
      joined.push_back(std::move(group));
    }
  }
  return joined;
}

}  // namespace

Sorter SorterFor(const catalog::TableDefinition& table, const SortLimits& limits, ThreadPool& pool,
                 const std::filesystem::path& scratch_dir, const Cancellation& cancel) {
  return {ColumnTypes(table), KeyPositions(table), limits, pool, scratch_dir, cancel};
}

std::vector<Piece> CutIntoPieces(LoadSession& session, const std::vector<SourceFile>& files,
                                 const catalog::TableDefinition& table, uint64_t piece_bytes, size_t threads) {
  // Parsing CSV a second time costs more than sorting it, which takes less disk than the CSV does.
  if (!std::ranges::all_of(files, &SourceLayout::is_parquet, &SourceFile::layout)) {
    return {{SelectSql(files, table.columns)}};
  }
  uint64_t row_bytes = 0;
  for (const auto& column : table.columns)
    row_bytes += GetTypeIdSize(embedded::ParseType(column.type()).InternalType());

  std::vector<FileGroup> groups(files.size());
  session.InParallel(files.size(), threads, [&](size_t file, size_t, LoadSession& own) {
    groups[file] = Survey(own, files[file], table, files.size() == 1);
  });
  std::ranges::stable_sort(groups, {}, [](const FileGroup& group) { return std::tie(group.lowest, group.highest); });
  groups =
      Joined(std::move(groups), [](const FileGroup& one, const FileGroup& next) { return next.lowest < one.highest; });
  // Few large queries keep the threads busier.
  groups = Joined(std::move(groups), [&](const FileGroup& one, const FileGroup& next) {
    if (one.in_order && next.in_order) return one.files.back().layout == next.files.front().layout;
    return (one.rows + next.rows) * row_bytes <= piece_bytes;
  });

  std::vector<Piece> pieces;
  pieces.reserve(groups.size());
  for (const FileGroup& group : groups) pieces.push_back({SelectSql(group.files, table.columns), group.in_order});
  return pieces;
}

}  // namespace varve::load
