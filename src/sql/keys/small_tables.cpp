#include "sql/keys/small_tables.h"

#include <duckdb/planner/operator/logical_get.hpp>

#include <boost/sort/spreadsort/integer_sort.hpp>

#include "base/crypto.h"
#include "base/hash.h"
#include "base/keyed_hash.h"
#include "base/metrics.h"
#include "embedded/column_type.h"
#include "sql/content_names.h"
#include "sql/logical/statement_state.h"
#include "sql/split/small_sides.h"
#include "sql/split/stage.h"
#include "sql/wire/batch.h"

namespace varve::sql {
namespace {

using RowHash = unsigned __int128;

constexpr size_t kShareOfKeySets = 4;
// One set of columns takes at most this share of the room for all.
constexpr size_t kSetsThatFit = 4;
// Fewer are all tested in a tenth of a millisecond.
constexpr size_t kFewestIndexedChunks = 16;
constexpr size_t kBytesPerEntry = 512;

// Sums the rows' hashes. They are keyed, so that no writer can aim at a sum.
class ContentHasher {
 public:
  void Add(duckdb::DataChunk& chunk) {
    for (size_t row = 0; row < chunk.size(); ++row) {
      bytes_.clear();
      bool has_null = false;
      for (duckdb::Vector& column : chunk.data) has_null |= !Append(column, row);
      const auto hash = std::bit_cast<RowHash>(KeyedHash(bytes_));
      sum_ += hash;
      if (!has_null) without_nulls_.push_back(static_cast<uint64_t>(hash));
    }
  }

  // Two rows that only hash alike count as a repeat, which is the safe side.
  void Finish(HeldRows& rows) {
    rows.content = fmt::format("{:032x}", sum_);
    boost::sort::spreadsort::integer_sort(without_nulls_.begin(), without_nulls_.end());
    rows.is_unique = std::ranges::adjacent_find(without_nulls_) == without_nulls_.end();
  }

 private:
  // False for a NULL.
  bool Append(duckdb::Vector& column, size_t row) {
    const bool is_valid = !duckdb::FlatVector::IsNull(column, row);
    bytes_ += is_valid ? '1' : '0';
    if (!is_valid) return false;
    if (column.GetType().InternalType() == duckdb::PhysicalType::VARCHAR) {
      const duckdb::string_t& text = duckdb::FlatVector::GetData<duckdb::string_t>(column)[row];
      const auto size = static_cast<uint32_t>(text.GetSize());
      bytes_.append(reinterpret_cast<const char*>(&size), sizeof size).append(text.GetData(), size);
    } else {
      const size_t width = duckdb::GetTypeIdSize(column.GetType().InternalType());
      bytes_.append(reinterpret_cast<const char*>(column.GetData()) + row * width, width);
    }
    return true;
  }

  std::string bytes_;
  RowHash sum_ = 0;
  std::vector<uint64_t> without_nulls_;
};

// Null if a column is nested.
OperatorPtr ScanOf(const catalog::Table& table, const std::vector<catalog::LiveFile>& files,
                   const TableColumns& columns) {
  auto data = duckdb::make_uniq<TableScanData>();
  data->scan.set_table_id(table.definition().id);
  data->scan.set_table_name(table.definition().name.name);
  for (const catalog::LiveFile& live : files) *data->scan.add_files() = live.file;
  Types types;
  duckdb::vector<std::string> names;
  for (const catalog::pb::Column& column : columns) {
    *data->scan.add_columns() = column;
    names.push_back(column.name());
    types.push_back(embedded::ParseType(column.type()));
    if (types.back().IsNested()) return nullptr;
  }
  auto scan = duckdb::make_uniq<duckdb::LogicalGet>(0, TableScanFunction(), std::move(data), types, names);
  for (size_t i = 0; i < columns.size(); ++i) scan->AddColumnId(i);
  return scan;
}

// Returns the memory that the rows take. It leaves them without content if that would be over `most_bytes`.
size_t Fetch(duckdb::ClientContext& connection, OperatorPtr scan, bool keeps_chunks, size_t most_bytes,
             HeldRows& rows) {
  static metrics::Counter fetches("small_table_fetches_total",
                                  "Times that a coordinator fetched a small table's columns");
  fetches.Add();
  Stage stage(0, connection, std::move(scan), Stage::Output::kGathered,
              StatementState::Find(connection)->context.exchange.get());
  const Types& types = stage.plan().types;
  ContentHasher hasher;
  duckdb::DataChunk chunk;
  chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types);
  size_t bytes = 0;
  while (const std::optional<std::string> batch = stage.NextBatch()) {
    if (keeps_chunks) bytes += batch->size();
    if (bytes > most_bytes) {
      rows.chunks.clear();
      return 0;
    }
    for (BatchReader reader(*batch); reader.Next(chunk); chunk.Reset()) {
      chunk.Flatten();
      hasher.Add(chunk);
      if (!keeps_chunks || chunk.size() == 0) continue;
      const memory::WorkingFor shared(memory::kNobody);
      duckdb::DataChunk& kept = rows.chunks.emplace_back();
      kept.Initialize(duckdb::Allocator::DefaultAllocator(), types, chunk.size());
      chunk.Copy(kept);
      bytes += kept.GetAllocationSize();
    }
  }
  const memory::WorkingFor shared(memory::kNobody);
  hasher.Finish(rows);
  for (size_t column = 0; rows.chunks.size() >= kFewestIndexedChunks && column < types.size(); ++column) {
    rows.indexes.emplace_back(rows.chunks, column);
    bytes += rows.chunks.size() * STANDARD_VECTOR_SIZE * RowIndex::kBytesPerRow;
  }
  return bytes;
}

}  // namespace

SmallTables::SmallTables(size_t capacity_bytes)
    : rows_(capacity_bytes - capacity_bytes / kShareOfKeySets), key_sets_(capacity_bytes / kShareOfKeySets) {}

SmallTables* SmallTables::Of(duckdb::ClientContext& connection) {
  return HoldsSmallTables(connection) ? StatementState::Find(connection)->context.small_tables.get() : nullptr;
}

std::shared_ptr<const HeldRows> SmallTables::Hold(duckdb::ClientContext& connection,
                                                  std::shared_ptr<const catalog::Table> table,
                                                  const TableColumns& columns, bool needs_chunks) {
  if (columns.empty() || table->row_count() > kMostTestedRows || table->file_count() > kMostSmallFiles) return nullptr;
  const auto watched = std::dynamic_pointer_cast<const WatchedContent>(table);
  if (watched) table = watched->unwatched();
  const std::vector<catalog::LiveFile> files = table->Prune({});
  const bool keeps_chunks = needs_chunks || IsSmall(*table);
  std::string name = keeps_chunks ? "rows " : "digest ";
  for (const catalog::pb::Column& column : columns) name += ContentName(column);
  for (const catalog::LiveFile& live : files) name += ContentName(live.file);

  std::shared_ptr<const HeldRows> rows = rows_.Find(name);
  std::shared_ptr<void> turn;
  for (int waits = 0; !rows && !turn && waits < Turns::kMostWaits; ++waits) {
    turn = turns_.Take(name, *StatementState::Find(connection)->context.cancel);
    rows = rows_.Find(name);
  }
  if (!rows) {
    auto fetched = [] {
      const memory::WorkingFor shared(memory::kNobody);
      return std::make_shared<HeldRows>();
    }();
    size_t bytes = kBytesPerEntry + 2 * name.size();
    if (OperatorPtr scan = ScanOf(*table, files, columns)) {
      bytes += Fetch(connection, std::move(scan), keeps_chunks, rows_.capacity_bytes() / kSetsThatFit, *fetched);
    }
    rows_.Insert(name, rows = std::move(fetched), bytes);
  }
  if (rows->content.empty()) return nullptr;
  if (watched) watched->NoteContent(columns, rows->content);
  return rows;
}

}  // namespace varve::sql
