#include "load/write/row_group_encoder.h"

#include <deque>
#include <ranges>

#include "base/files.h"
#include "embedded/column_type.h"
#include "load/write/library_encoder.h"
#include "load/write/scalar_encoder.h"
#include "load/write/stored_values.h"
#include "scan/footer.h"

namespace varve::load {

RowGroupEncoder::RowGroupEncoder(duckdb::ClientContext& context, const std::vector<catalog::pb::Column>& columns,
                                 std::filesystem::path scratch_dir)
    : context_(context), columns_(columns), scratch_dir_(std::move(scratch_dir)) {
  for (const auto& column : columns) stored_types_.push_back(StoredType(embedded::ParseType(column.type())));
}

EncodedRowGroup RowGroupEncoder::Encode(Chunks chunks) const {
  EncodedRowGroup group;
  for (const auto& chunk : chunks) group.rows += chunk->size();
  const std::vector<size_t> all(std::from_range, std::views::iota(size_t{0}, columns_.size()));
  group.columns = EncodeColumns(all, std::move(chunks));
  return group;
}

std::vector<EncodedColumn> RowGroupEncoder::EncodeColumns(std::span<const size_t> positions, Chunks chunks) const {
  for (const auto& chunk : chunks) chunk->Flatten();
  std::vector<EncodedColumn> encoded(positions.size());
  std::vector<size_t> left;
  std::vector<catalog::pb::Column> left_columns;
  for (size_t i = 0; i < positions.size(); ++i) {
    if (!HasScalarEncoder(stored_types_[positions[i]])) {
      left.push_back(i);
      left_columns.push_back(columns_[positions[i]]);
      continue;
    }
    std::vector<ColumnPiece> pieces;
    pieces.reserve(chunks.size());
    for (const auto& chunk : chunks) pieces.emplace_back(chunk->data[i], chunk->size());
    encoded[i] = EncodeScalar(positions[i], pieces);
  }
  if (left.empty()) return encoded;

  for (const auto& chunk : chunks) {
    duckdb::vector<duckdb::Vector> vectors;
    for (const size_t i : left) vectors.push_back(std::move(chunk->data[i]));
    chunk->data = std::move(vectors);
  }
  std::vector<EncodedColumn> others = EncodeByLibrary(left_columns, std::move(chunks));
  for (auto [i, column] : std::views::zip(left, others)) encoded[i] = std::move(column);
  return encoded;
}

EncodedColumn RowGroupEncoder::EncodeColumn(size_t position, duckdb::Vector& values, size_t rows) const {
  if (values.GetType() == stored_types_[position] && HasScalarEncoder(stored_types_[position]))
    return EncodeScalar(position, std::array{ColumnPiece{values, rows}});
  // DuckDB's casts and its writer take no more than a chunk at once.
  Chunks chunks;
  for (size_t first = 0; first < rows; first += STANDARD_VECTOR_SIZE) {
    const size_t end = std::min<size_t>(rows, first + STANDARD_VECTOR_SIZE);
    duckdb::DataChunk& chunk = *chunks.emplace_back(duckdb::make_uniq<duckdb::DataChunk>());
    chunk.data.emplace_back(values, first, end);
    chunk.SetCapacity(end - first);
    chunk.SetCardinality(end - first);
  }
  return std::move(EncodeColumns({&position, 1}, std::move(chunks)).front());
}

EncodedColumn RowGroupEncoder::EncodeScalar(size_t position, std::span<const ColumnPiece> pieces) const {
  const duckdb::LogicalType& stored = stored_types_[position];
  EncodedColumn encoded;
  if (pieces.front().values.GetType() == stored) {
    encoded = EncodeScalars(stored, pieces);
  } else {
    ColumnSummary summary;
    std::deque<duckdb::Vector> casts;
    std::vector<ColumnPiece> cast_pieces;
    for (const auto& [values, rows] : pieces) {
      summary.Add(values, rows);
      casts.push_back(CastForStorage(context_, columns_[position], values, stored, rows));
      cast_pieces.emplace_back(casts.back(), rows);
    }
    encoded = EncodeScalars(stored, cast_pieces);
    encoded.summary = std::move(summary);
  }
  RefuseNulls(columns_[position], encoded.summary);
  return encoded;
}

// DuckDB's writer does not show its pages, so they are taken from a file of their own.
std::vector<EncodedColumn> RowGroupEncoder::EncodeByLibrary(const std::vector<catalog::pb::Column>& columns,
                                                            Chunks chunks) const {
  const std::filesystem::path dir = EmptiedDir(scratch_dir_ / fmt::format("nested-{}", library_calls_++));
  std::vector<EncodedColumn> encoded;
  std::shared_ptr<const std::string> file;
  {
    const LibraryEncoder encoder(context_, columns, dir);
    const std::unique_ptr<LibraryRowGroup> group = encoder.Encode(std::move(chunks));
    const auto writer = NewParquetWriter(context_, columns, dir / "pages");
    writer->FlushRowGroup(group->pages);
    group->values.reset();
    file = std::make_shared<const std::string>(TakeFile(*writer));
    for (ColumnSummary& summary : group->summaries) encoded.push_back({.owner = file, .summary = std::move(summary)});
  }
  std::filesystem::remove_all(dir);
  const std::vector<std::string> names = NamesInFile(columns);
  size_t column = 0;
  for (auto metadata = MetadataOf(*file); duckdb_parquet::ColumnChunk& leaf : metadata.row_groups.at(0).columns) {
    while (leaf.meta_data.path_in_schema.at(0) != names.at(column)) ++column;
    const store::ByteRange range = scan::RangeOf(leaf.meta_data);
    encoded[column].leaves.emplace_back(std::move(leaf), std::string_view(*file).substr(range.offset, range.length));
  }
  return encoded;
}

}  // namespace varve::load
