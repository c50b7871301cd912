#include "exec/kernels/joins/dimensions.h"

#include "base/require.h"
#include "catalog/files/scan_entry.h"
#include "columns/encoder.h"
#include "embedded/instance.h"
#include "exec/kernels/batches/in_blocks.h"
#include "exec/kernels/batches/whole_column.h"
#include "exec/kernels/joins/kept_partners.h"
#include "sql/content_names.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;
using sql::kernels::Relation;

constexpr size_t kPrefetchedUnits = 32;
constexpr size_t kDerivedShare = 3;

const sql::TableScanData& ScanOf(const Relation& relation) { return *sql::AsTableScan(*relation.scan); }

std::vector<columns::Unit> UnitsOf(const Relation& relation) {
  std::vector<columns::Unit> units;
  for (const catalog::pb::DataFile& file : ScanOf(relation).scan.files()) {
    for (uint32_t group = 0; group < file.row_groups(); ++group) units.push_back(columns::UnitOf(file, group));
  }
  return units;
}

uint32_t Indexable(uint64_t rows) {
  if (rows > INT32_MAX) throw Error(sqlstate::kOutOfMemory, "a join's side has too many rows to index");
  return rows;
}

RowMask AllOf(uint32_t rows) {
  RowMask all;
  all.Reset(rows, true);
  return all;
}

size_t BytesOf(const Column& piece) {
  const size_t text = piece.strings.count != 0 ? piece.strings.offsets[piece.strings.count] : 0;
  return text + (piece.run_ends.empty() ? piece.rows : piece.run_ends.size()) * piece.width;
}

// The only column of a source that has no filter.
Column WithoutExcluded(columns::ColumnSource& source, const duckdb::LogicalType& type) {
  const Column& stored = source.Get(0);
  const std::span<const uint64_t> excluded = source.Excluded();
  if (excluded.empty()) return stored;
  const uint32_t count = stored.rows - simd::CountBits(excluded.data(), excluded.size());
  if (count == 0) return {};
  columns::Encoder encoder(type, count);
  for (columns::Rows rows = source.NextRows(); rows.count != 0; rows = source.NextRows()) {
    duckdb::Vector values(type);
    columns::Decode(stored, rows, values);
    encoder.Append(values, rows.count);
  }
  return *columns::View(encoder.Finish());
}

// For no rows it makes one NULL, so that a row without a partner has something to read.
WholeColumn Join(std::vector<Column> pieces, const duckdb::LogicalType& type, bool wants_dictionary, const Kept& room) {
  std::erase_if(pieces, [](const Column& piece) { return piece.rows == 0; });
  if (pieces.empty()) pieces.push_back(columns::ConstantColumn(duckdb::Value(type), 1));
  WholeColumn whole = WholeColumn::Of(pieces, type, wants_dictionary, room.capacity_bytes());
  room.RequireRoom(whole.bytes());
  return whole;
}

// Names the columns and indexes of one set of files.
class Names {
 public:
  Names(const Relation& relation, std::string files) : relation_(relation), files_(std::move(files)) {
    for (const uint32_t column : relation.key_columns) index_ += Describe(column);
    index_ = fmt::format("index {}{}", index_, files_);
  }

  const std::string& OfIndex() const { return index_; }
  std::string OfColumn(size_t column, bool reordered) const { return Describe(column) + (reordered ? index_ : files_); }

 private:
  std::string Describe(size_t position) const { return sql::ContentName(relation_.columns[position]); }

  const Relation& relation_;
  std::string files_;
  std::string index_;
};

bool IsCountingKey(const KeyIndex& index, const Relation& relation, size_t column) {
  return index.counts_up() && column == relation.key_columns[0];
}

// The files under whose names a table is kept. With those of an earlier version, `parts` has all that the query needs,
// since nothing can be read of them any more.
struct Source {
  size_t bytes() const { return files.size(); }

  std::string files;
  std::map<std::string, std::shared_ptr<const void>> parts;
};

// Empty unless all are kept.
decltype(Source::parts) PartsUnder(const Names& names, const Relation& relation, Kept& tables) {
  const auto index = tables.Find<KeyIndex>(names.OfIndex());
  if (!index) return {};
  decltype(Source::parts) parts = {{names.OfIndex(), index}};
  for (size_t i = 0; i < relation.columns.size(); ++i) {
    const std::string name = names.OfColumn(i, index->reorders());
    parts[name] = tables.Find<void>(name);
    if (!parts[name] && !IsCountingKey(*index, relation, i)) return {};
  }
  return parts;
}

// Other files serve if they have the same content. All that was derived under their names then stays in use too.
Source SourceOf(const Relation& relation, Kept& tables) {
  Source own;
  for (const catalog::pb::DataFile& file : ScanOf(relation).scan.files()) own.files += sql::ContentName(file);
  if (ScanOf(relation).scan.content().empty()) return own;
  std::string name = "content " + Names(relation, ScanOf(relation).scan.content()).OfIndex();
  for (const catalog::pb::Column& column : relation.columns) name += sql::ContentName(column);
  if (const auto earlier = tables.Find<Source>(name)) {
    if (earlier->files == own.files) return own;
    auto parts = PartsUnder(Names(relation, earlier->files), relation, tables);
    if (!parts.empty()) return {earlier->files, std::move(parts)};
  }
  IfRoom([&] { return tables.Insert(name, own); });
  return own;
}

}  // namespace

// Reads what one query finds missing of one table.
class Dimensions::Loading {
 public:
  Loading(Dimensions& owner, duckdb::ClientContext& context, const Relation& relation,
          std::shared_ptr<cache::ReadContext> reads)
      : owner_(owner), context_(context), relation_(relation), reads_(std::move(reads)) {
    for (const std::string& name : owner.versions_.NoteUse(ScanOf(relation).scan.table_id(), source_.files, Now()))
      owner.tables_.Drop(name);
  }

  const Names& names() const { return names_; }

  std::shared_ptr<const KeyIndex> Index() {
    return Get(names_.OfIndex(), [&] {
      std::vector<KeyColumn> key;
      for (const uint32_t column : relation_.key_columns) {
        // An index of one integer may turn out to stand in for its column.
        const bool may_go = relation_.key_columns.size() == 1 && sql::kernels::IsNarrowInteger(relation_.types[column]);
        key.push_back({may_go ? IntegerKey() : ColumnAt(column, false), relation_.types[column]});
      }
      owner_.tables_.RequireRoom(KeyIndex::BytesToMake(key, rows_));
      return KeyIndex(std::move(key), rows_, AllOf(rows_), true);
    });
  }

  std::shared_ptr<const Column> ColumnAt(size_t column, bool reordered) {
    return Get(names_.OfColumn(column, reordered), [&] {
      if (!reordered) return integer_key_ && column == relation_.key_columns[0] ? *integer_key_ : Read(column);
      if (sources_.empty()) sources_ = KeyIndex::RowsByKey(*IntegerKey(), AllOf(rows_));
      return Read(column).Reordered(sources_);
    });
  }

 private:
  template <typename Make, typename Part = std::invoke_result_t<Make>>
  std::shared_ptr<const Part> Get(const std::string& name, const Make& make) {
    if (!source_.parts.empty()) return std::static_pointer_cast<const Part>(source_.parts.at(name));
    return owner_.tables_.Get(name, reads_->cancel, [&] {
      Part part = make();
      owner_.versions_.NotePart(ScanOf(relation_).scan.table_id(), source_.files, name, Now());
      return part;
    });
  }

  const std::shared_ptr<const WholeColumn>& IntegerKey() {
    if (!integer_key_) integer_key_ = owner_.tables_.Counted(Read(relation_.key_columns[0]));
    return integer_key_;
  }

  uint64_t CountRows() const {
    if (std::ranges::all_of(ScanOf(relation_).scan.files(), catalog::IsWhole))
      return sql::RowsInFiles(ScanOf(relation_));
    const auto source =
        owner_.scanner_.NewColumnSource(context_, {.columns = {catalog::pb::Column()}, .reads = reads_});
    uint64_t rows = 0;
    for (const columns::Unit& unit : UnitsOf(relation_)) {
      rows += source->Start(unit);
      rows -= simd::CountBits(source->Excluded().data(), source->Excluded().size());
    }
    return rows;
  }

  WholeColumn Read(size_t column) {
    const scan::ScanRequest request{.columns = {relation_.columns[column]}, .reads = reads_};
    const std::vector<columns::Unit> units = UnitsOf(relation_);
    std::vector<Column> pieces(units.size());
    std::vector<std::unique_ptr<columns::ColumnSource>> sources(ThreadsFor(rows_));
    std::atomic<size_t> bytes = 0;
    InParallel(units.size(), sources.size(), [&](size_t i, size_t thread) {
      reads_->cancel.ThrowIfCanceled();
      if (i + kPrefetchedUnits < units.size()) owner_.scanner_.Prefetch(request, units[i + kPrefetchedUnits]);
      if (!sources[thread]) sources[thread] = owner_.scanner_.NewColumnSource(context_, request);
      if (sources[thread]->Start(units[i]) != 0) pieces[i] = WithoutExcluded(*sources[thread], relation_.types[column]);
      owner_.tables_.RequireRoom(bytes += BytesOf(pieces[i]));
    });
    WholeColumn whole = Join(std::move(pieces), relation_.types[column], true, owner_.tables_);
    VARVE_REQUIRE(whole.rows == std::max(rows_, 1U));
    return whole;
  }

  Dimensions& owner_;
  duckdb::ClientContext& context_;
  const Relation& relation_;
  const std::shared_ptr<cache::ReadContext> reads_;
  const Source source_ = SourceOf(relation_, owner_.tables_);
  const Names names_{relation_, source_.files};
  const uint32_t rows_ = Indexable(CountRows());
  std::shared_ptr<const WholeColumn> integer_key_;
  std::vector<int32_t> sources_;
};

Dimensions::Dimensions(duckdb::DatabaseInstance& database, scan::FileScanner& scanner, size_t capacity_bytes)
    : scanner_(scanner),
      tables_(duckdb::BufferManager::GetBufferManager(database), capacity_bytes),
      derived_(duckdb::BufferManager::GetBufferManager(database), capacity_bytes / kDerivedShare) {}

bool Dimensions::Prefetch(const Relation& relation, const std::shared_ptr<cache::ReadContext>& reads) {
  const Names names(relation, SourceOf(relation, tables_).files);
  const auto index = tables_.Find<KeyIndex>(names.OfIndex());
  scan::ScanRequest request{.reads = reads};
  for (size_t i = 0; i < relation.columns.size(); ++i) {
    if (relation.columns[i].id() == 0 || (index && IsCountingKey(*index, relation, i))) continue;
    if (!tables_.Find<void>(names.OfColumn(i, index && index->reorders())))
      request.columns.push_back(relation.columns[i]);
  }
  if (request.columns.empty()) return false;
  for (const columns::Unit& unit : UnitsOf(relation) | std::views::take(kPrefetchedUnits))
    scanner_.Prefetch(request, unit);
  return true;
}

IndexedTable Dimensions::Load(duckdb::ClientContext& context, const Relation& relation,
                              const std::shared_ptr<cache::ReadContext>& reads) {
  Loading loading(*this, context, relation, reads);
  const std::shared_ptr<const KeyIndex> index = loading.Index();
  IndexedTable table{.rows = index->rows(),
                     .index = index,
                     .name = loading.names().OfIndex(),
                     .derived = &derived_,
                     .cancel = &reads->cancel};
  for (size_t i = 0; i < relation.columns.size(); ++i) {
    const bool is_read = relation.columns[i].id() != 0 && !IsCountingKey(*index, relation, i);
    table.columns.push_back(is_read ? loading.ColumnAt(i, index->reorders()) : nullptr);
  }
  using Once = std::pair<std::once_flag, std::shared_ptr<const Column>>;
  table.counting_key = [this, index, reads, once = std::make_shared<Once>()]() -> const Column& {
    std::call_once(once->first, [&] {
      once->second = tables_.Get(fmt::format("{} keys from {}", index->rows(), index->first_key()), reads->cancel,
                                 [&] { return WholeColumn::Counting(index->first_key(), index->rows()); });
    });
    return *once->second;
  };
  table.value_index = [this, index, reads, names = loading.names(), columns = table.columns](uint32_t column) {
    return IfRoom([&] {
      derived_.RequireRoom(size_t{index->rows()} * std::min<uint64_t>(columns[column]->max_code + 1, 32) / 8);
      return derived_.Get("values " + names.OfColumn(column, index->reorders()), reads->cancel,
                          [&] { return ValueIndex(*columns[column]); });
    });
  };
  table.equal_rows = [this, index, reads, names = loading.names(), columns = table.columns](uint32_t column) {
    return IfRoom([&] {
      derived_.RequireRoom(EqualRows::BytesToMake(columns[column]->rows));
      return derived_.Get("equal " + names.OfColumn(column, index->reorders()), reads->cancel,
                          [&] { return EqualRows(*columns[column], index->present()); });
    });
  };
  table.entry_rows = std::bind_front(RowsOfEntries, std::ref(derived_), index);
  table.partner_rows = std::bind_front(RowsOfPartners, std::ref(derived_), index);
  return table;
}

IndexedTable Dimensions::Index(const Relation& relation, duckdb::ColumnDataCollection& rows) {
  tables_.RequireRoom(rows.SizeInBytes());
  IndexedTable table{.rows = Indexable(rows.Count())};
  for (const auto [position, type] : std::views::enumerate(relation.types)) {
    std::vector<Column> pieces;
    if (table.rows != 0) {
      columns::Encoder encoder(type, table.rows);
      encoder.ForgoDictionary();
      for (duckdb::DataChunk& chunk : rows.Chunks({static_cast<duckdb::column_t>(position)}))
        encoder.Append(chunk.data[0], chunk.size());
      pieces.push_back(*columns::View(encoder.Finish()));
    }
    table.columns.push_back(tables_.Counted(Join(std::move(pieces), type, false, tables_)));
  }
  table.index = tables_.Counted(KeyIndex(table.KeyOf(relation), table.rows, AllOf(table.rows), false));
  return table;
}

}  // namespace varve::exec::kernels
