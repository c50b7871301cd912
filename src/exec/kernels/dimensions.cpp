#include "exec/kernels/dimensions.h"

#include <duckdb/storage/buffer_manager.hpp>

#include <deque>

#include "columns/encoder.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;
using sql::kernels::Relation;

constexpr size_t kPrefetchedUnits = 16;

[[noreturn]] void ThrowTooLarge() { throw Error(sqlstate::kOutOfMemory, "a join's side is too large to index"); }

// Takes any number of rows. For none it makes one NULL, so that a row without a partner has something to read.
class Encoders {
 public:
  Encoders(const duckdb::vector<duckdb::LogicalType>& types, uint64_t rows, size_t max_bytes) : max_bytes_(max_bytes) {
    if (rows > INT32_MAX) ThrowTooLarge();
    for (const duckdb::LogicalType& type : types) Count(rows * duckdb::GetTypeIdSize(type.InternalType()));
    for (const duckdb::LogicalType& type : types) {
      encoders_.emplace_back(type, std::max<uint32_t>(rows, 1));
      if (rows != 0) continue;
      duckdb::Vector null{duckdb::Value(type)};
      encoders_.back().Append(null, 1);
    }
  }

  void ForgoDictionaries() { std::ranges::for_each(encoders_, &columns::Encoder::ForgoDictionary); }

  void Append(duckdb::DataChunk& chunk) {
    for (size_t i = 0; i < encoders_.size(); ++i) {
      if (chunk.data[i].GetType().InternalType() == duckdb::PhysicalType::VARCHAR)
        CountText(chunk.data[i], chunk.size());
      encoders_[i].Append(chunk.data[i], chunk.size());
    }
  }

  std::vector<cache::Chunk> Finish() {
    std::vector<cache::Chunk> entries;
    for (; !encoders_.empty(); encoders_.pop_front()) entries.push_back(encoders_.front().Finish());
    return entries;
  }

 private:
  // An encoder's memory is not counted against the worker's, so this bounds it.
  void Count(size_t bytes) {
    bytes_ += bytes;
    if (bytes_ > max_bytes_) ThrowTooLarge();
  }

  void CountText(duckdb::Vector& texts, size_t count) {
    duckdb::UnifiedVectorFormat format;
    texts.ToUnifiedFormat(count, format);
    for (size_t row = 0; row < count; ++row) {
      const size_t at = format.sel->get_index(row);
      if (format.validity.RowIsValid(at)) Count(format.GetData<duckdb::string_t>()[at].GetSize());
    }
  }

  const size_t max_bytes_;
  size_t bytes_ = 0;
  std::deque<columns::Encoder> encoders_;
};

// A look-up reads rows in any order, for which runs would have to be searched.
size_t RemoveRuns(Column& column) {
  if (column.run_ends.empty()) return 0;
  const size_t bytes = size_t{column.rows} * column.width + columns::kSlackBytes;
  auto owner = std::make_shared<std::pair<std::shared_ptr<const void>, std::vector<char>>>(column.owner, bytes);
  for (uint32_t row = 0, run = 0; row < column.rows; ++row) {
    run += column.run_ends[run] == row ? 1 : 0;
    std::copy_n(column.data_as<char>() + size_t{run} * column.width, column.width,
                owner->second.data() + size_t{row} * column.width);
  }
  column.data = owner->second.data();
  column.run_ends = {};
  column.owner = std::move(owner);
  return bytes;
}

const sql::TableScanData& ScanOf(const Relation& relation) { return *sql::AsTableScan(*relation.scan); }

std::vector<columns::Unit> UnitsOf(const Relation& relation) {
  std::vector<columns::Unit> units;
  for (const catalog::pb::DataFile& file : ScanOf(relation).scan.files()) {
    for (uint32_t group = 0; group < file.row_groups(); ++group) units.push_back({file, group});
  }
  return units;
}

// Names the columns and indexes of one set of files.
class Names {
 public:
  explicit Names(const Relation& relation) : relation_(relation) {
    sql::pb::TableScan files;
    *files.mutable_files() = ScanOf(relation).scan.files();
    files_ = files.SerializeAsString();
  }

  std::string OfColumn(size_t column) const { return Of('c', std::array{static_cast<uint32_t>(column)}); }
  std::string OfIndex() const { return Of('i', relation_.key_columns); }

 private:
  std::string Of(char kind, std::span<const uint32_t> columns) const {
    sql::pb::TableScan scan;
    for (const uint32_t column : columns) *scan.add_columns() = relation_.columns[column];
    return kind + scan.SerializeAsString() + files_;
  }

  const Relation& relation_;
  std::string files_;
};

}  // namespace

Dimensions::Dimensions(duckdb::DatabaseInstance& database, scan::FileScanner& scanner, size_t capacity_bytes)
    : memory_(duckdb::BufferManager::GetBufferManager(database)),
      scanner_(scanner),
      capacity_bytes_(capacity_bytes),
      kept_(capacity_bytes) {}

template <typename T>
std::shared_ptr<const T> Dimensions::Counted(std::shared_ptr<const T> object, size_t bytes) {
  memory_.ReserveMemory(bytes);
  const T* address = object.get();
  return {address,
          [&memory = memory_, bytes, object = std::move(object)](const T*) { memory.FreeReservedMemory(bytes); }};
}

std::shared_ptr<const Column> Dimensions::Finish(cache::Chunk entry, size_t& bytes) {
  bytes = entry.bytes.size();
  Column column = *columns::View(std::move(entry));
  bytes += RemoveRuns(column);
  return Counted(std::make_shared<const Column>(std::move(column)), bytes);
}

std::shared_ptr<const KeyIndex> Dimensions::NewIndex(const Relation& relation, const IndexedTable& table) {
  RowMask all;
  all.Reset(table.rows, true);
  const std::shared_ptr<const KeyIndex> index = table.NewIndex(relation, all);
  return Counted(index, index->bytes());
}

std::vector<cache::Chunk> Dimensions::ReadColumns(duckdb::ClientContext& context, const Relation& relation,
                                                  const std::vector<size_t>& wanted,
                                                  const std::shared_ptr<cache::ReadContext>& reads) {
  scan::ScanRequest request{.reads = reads};
  duckdb::vector<duckdb::LogicalType> types;
  for (const size_t column : wanted) {
    request.columns.push_back(relation.columns[column]);
    types.push_back(relation.types[column]);
  }
  Encoders encoders(types, sql::RowsInFiles(ScanOf(relation)), capacity_bytes_);
  const std::unique_ptr<scan::UnitReader> reader = scanner_.NewReader(context, request);
  duckdb::DataChunk chunk;
  chunk.Initialize(context, types);
  const std::vector<columns::Unit> units = UnitsOf(relation);
  for (size_t i = 0; i < units.size(); ++i) {
    if (i + kPrefetchedUnits < units.size()) scanner_.Prefetch(request, units[i + kPrefetchedUnits]);
    for (reader->Start(units[i]); reader->Next(chunk);) encoders.Append(chunk);
  }
  return encoders.Finish();
}

void Dimensions::Prefetch(const Relation& relation, const std::shared_ptr<cache::ReadContext>& reads) {
  const Names names(relation);
  scan::ScanRequest request{.reads = reads};
  for (size_t i = 0; i < relation.columns.size(); ++i) {
    if (relation.columns[i].id() != 0 && !kept_.Find(names.OfColumn(i))) request.columns.push_back(relation.columns[i]);
  }
  if (request.columns.empty()) return;
  for (const columns::Unit& unit : UnitsOf(relation) | std::views::take(kPrefetchedUnits))
    scanner_.Prefetch(request, unit);
}

IndexedTable Dimensions::Load(duckdb::ClientContext& context, const Relation& relation,
                              const std::shared_ptr<cache::ReadContext>& reads) {
  const Names names(relation);
  IndexedTable table{.rows = static_cast<uint32_t>(sql::RowsInFiles(ScanOf(relation)))};
  std::vector<size_t> missing;
  for (size_t i = 0; i < relation.columns.size(); ++i) {
    table.columns.push_back(std::static_pointer_cast<const Column>(kept_.Find(names.OfColumn(i))));
    if (!table.columns[i] && relation.columns[i].id() != 0) missing.push_back(i);
  }
  if (!missing.empty()) {
    for (auto [column, entry] : std::views::zip(missing, ReadColumns(context, relation, missing, reads))) {
      size_t bytes = 0;
      table.columns[column] = Finish(std::move(entry), bytes);
      const std::string name = names.OfColumn(column);
      kept_.Insert(name, table.columns[column], bytes + name.size());
    }
  }
  const std::string name = names.OfIndex();
  table.index = std::static_pointer_cast<const KeyIndex>(kept_.Find(name));
  if (!table.index) {
    table.index = NewIndex(relation, table);
    kept_.Insert(name, table.index, table.index->bytes() + name.size());
  }
  return table;
}

IndexedTable Dimensions::Index(const Relation& relation, duckdb::ColumnDataCollection& rows) {
  Encoders encoders(relation.types, rows.Count(), capacity_bytes_);
  if (rows.Count() != 0) encoders.ForgoDictionaries();
  for (duckdb::DataChunk& chunk : rows.Chunks()) encoders.Append(chunk);
  IndexedTable table{.rows = static_cast<uint32_t>(rows.Count())};
  for (cache::Chunk& entry : encoders.Finish()) {
    size_t bytes = 0;
    table.columns.push_back(Finish(std::move(entry), bytes));
  }
  table.index = NewIndex(relation, table);
  return table;
}

}  // namespace varve::exec::kernels
