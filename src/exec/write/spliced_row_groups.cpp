#include "exec/write/spliced_row_groups.h"

#include <algorithm>

#include "base/require.h"
#include "embedded/column_type.h"
#include "load/support/vector_leaves.h"
#include "load/write/parquet_format.h"
#include "scan/footer.h"

namespace varve::exec {
namespace {

constexpr size_t kPrefetchedRowGroups = 16;

enum class Touch : uint8_t { kNone, kUpdates, kDeletes };

// A spliced file keeps its order and its row groups, so one that has outgrown its limits is cut anew instead.
bool KeepsItsShape(const pb::WritePlan& plan) {
  if (plan.inputs_size() != 1 || !plan.options().cluster_by().empty()) return false;
  const pb::RewriteInput& input = plan.inputs(0);
  const catalog::pb::DataFile& file = input.file();
  const uint64_t most_rows = plan.options().file_rows();
  return !file.has_mask() && !input.changes().empty() && input.begin_row() == 0 &&
         input.end_row() == file.row_count() && !scan::IsOneChunk(file) && file.bytes() < 2 * load::kFileBytes &&
         (most_rows == 0 || file.row_count() <= most_rows);
}

bool HasOutgrown(const scan::RowGroupInfo& group) {
  uint64_t bytes = 0;
  for (const scan::ChunkInfo& chunk : group.chunks) bytes += chunk.uncompressed_bytes;
  return bytes > 2 * load::kRowGroupBytes;
}

std::vector<Touch> TouchesOf(const pb::WritePlan& plan, const scan::Footer& footer) {
  std::vector<Touch> touches(footer.row_groups.size());
  size_t at = 0;
  ForEachChange(plan, plan.inputs(0), [&](uint64_t row, const sql::pb::ChangeShape::Action& action) {
    while (row >= footer.row_groups.at(at).first_row + footer.row_groups[at].rows) ++at;
    touches[at] = std::max(touches[at], action.deletes() ? Touch::kDeletes : Touch::kUpdates);
  });
  return touches;
}

// Version 0.1.0 wrote the deltas of 32-bit values that lie far apart in 33 bits, which only DuckDB can read.
bool MayHaveWideDeltas(const duckdb_parquet::ColumnMetaData& pages, const duckdb::LogicalType& type) {
  const duckdb_parquet::Statistics& bounds = pages.statistics;
  if (pages.type != duckdb_parquet::Type::INT32 || bounds.max_value.size() != sizeof(int32_t) ||
      bounds.min_value.size() != sizeof(int32_t) ||
      !std::ranges::contains(pages.encodings, duckdb_parquet::Encoding::DELTA_BINARY_PACKED)) {
    return false;
  }
  const int64_t min = duckdb::Load<int32_t>(duckdb::const_data_ptr_cast(bounds.min_value.data()));
  const int64_t max = duckdb::Load<int32_t>(duckdb::const_data_ptr_cast(bounds.max_value.data()));
  return type.IsUnsigned() ? max < 0 : max - min > INT32_MAX;
}

// Only a chunk that is stored as the column would be now, and whose statistics can stand in for reading it.
std::optional<load::KeptChunk> Keep(const catalog::pb::Column& column, const duckdb::LogicalType& type,
                                    const scan::FileSchema& schema, const scan::RowGroupInfo& group,
                                    const duckdb_parquet::RowGroup& metadata) {
  const scan::FileColumn* source = schema.Find(column.id());
  if (source == nullptr || type.IsNested() || source->schema->type != type) return std::nullopt;
  const scan::ChunkInfo& chunk = group.chunks[source->first_leaf];
  if (!chunk.null_count || MayHaveWideDeltas(metadata.columns[source->first_leaf].meta_data, type)) return std::nullopt;
  // A NULL in _loaded_version stands for the old file's own version.
  const bool takes_nulls = !column.not_null() && column.id() != catalog::kLoadedVersionColumn;
  const auto bounds = scan::ValueRange(chunk, *source->schema);
  if ((*chunk.null_count > 0 && !takes_nulls) || (*chunk.null_count < group.rows && !bounds)) return std::nullopt;
  return load::KeptChunk{.metadata = metadata.columns[source->first_leaf],
                         .checksum = chunk.checksum,
                         .summary = load::ColumnSummary(group.rows, *chunk.null_count, bounds)};
}

RewrittenRows::UnreadColumns UnreadColumnsOf(const SplicedRowGroups::Kept& kept) {
  RewrittenRows::UnreadColumns unread(kept.size());
  for (size_t group = 0; group < kept.size(); ++group) {
    for (size_t column = 0; column < kept[group].size(); ++column) {
      if (kept[group][column]) unread[group].push_back(column);
    }
  }
  return unread;
}

void AddFreshValues(const duckdb::DataChunk& rows, load::SplicedRowGroup& group) {
  group.rows += rows.size();
  auto copy = duckdb::make_uniq<duckdb::DataChunk>();
  for (size_t i = 0; i < rows.ColumnCount(); ++i) {
    if (group.kept[i]) continue;
    duckdb::Vector& values = copy->data.emplace_back(rows.data[i].GetType(), rows.size());
    duckdb::VectorOperations::Copy(rows.data[i], values, rows.size(), 0, 0);
    group.bytes += load::DecodedBytes(values, rows.size());
  }
  copy->SetCapacity(rows.size());
  copy->SetCardinality(rows.size());
  group.fresh.push_back(std::move(copy));
}

}  // namespace

std::unique_ptr<SplicedRowGroups> SplicedRowGroups::For(duckdb::DatabaseInstance& database, scan::FileScanner& scanner,
                                                        const pb::WritePlan& plan,
                                                        const std::shared_ptr<cache::ReadContext>& reads) {
  if (!KeepsItsShape(plan)) return nullptr;
  scan::FileBytes bytes = scanner.BytesOf(plan.inputs(0).file(), reads);
  const std::shared_ptr<const scan::Footer> footer = scanner.FooterOf(bytes);
  if (std::ranges::any_of(footer->row_groups, HasOutgrown)) return nullptr;
  const auto metadata = scan::DecodeFooter(bytes.file(), bytes.ReadFooter().bytes);
  const std::vector<Touch> touches = TouchesOf(plan, *footer);

  Kept kept(touches.size(), Kept::value_type(plan.columns_size()));
  uint64_t kept_bytes = 0;
  for (int column = 0; column < plan.columns_size(); ++column) {
    const duckdb::LogicalType type = embedded::ParseType(plan.columns(column).type());
    const Touch mildest = std::ranges::contains(plan.shape().columns(), column) ? Touch::kUpdates : Touch::kDeletes;
    for (size_t i = 0; i < touches.size(); ++i) {
      if (touches[i] >= mildest) continue;
      std::optional<load::KeptChunk>& chunk = kept[i][column];
      chunk = Keep(plan.columns(column), type, *footer->schema, footer->row_groups[i], metadata.row_groups[i]);
      if (chunk) kept_bytes += chunk->metadata.meta_data.total_compressed_size;
    }
  }
  // Writing anew also fills up the row groups that deletes have thinned.
  if (kept_bytes < bytes.file().bytes() / 4) return nullptr;
  return std::make_unique<SplicedRowGroups>(database, scanner, plan, reads, std::move(kept));
}

SplicedRowGroups::SplicedRowGroups(duckdb::DatabaseInstance& database, scan::FileScanner& scanner,
                                   const pb::WritePlan& plan, const std::shared_ptr<cache::ReadContext>& reads,
                                   Kept kept)
    : kept_(std::move(kept)),
      bytes_(scanner.BytesOf(plan.inputs(0).file(), reads)),
      footer_(scanner.FooterOf(bytes_)),
      rows_(database, scanner, plan, reads, UnreadColumnsOf(kept_)),
      next_(rows_.Next()) {}

std::optional<load::SplicedRowGroup> SplicedRowGroups::Next() {
  if (next_ == nullptr) return std::nullopt;
  const uint32_t row_group = rows_.row_group();
  load::SplicedRowGroup group;
  ReadKept(row_group, group);
  for (; next_ != nullptr && rows_.row_group() == row_group; next_ = rows_.Next()) AddFreshValues(*next_, group);
  const bool keeps_any = std::ranges::any_of(group.kept, [](const auto& chunk) { return chunk.has_value(); });
  VARVE_REQUIRE(!keeps_any || group.rows == footer_->row_groups[row_group].rows);
  return group;
}

std::vector<cache::ChunkId> SplicedRowGroups::KeptIds(size_t row_group) const {
  std::vector<cache::ChunkId> ids;
  for (const std::optional<load::KeptChunk>& chunk : kept_[row_group]) {
    if (chunk) ids.push_back({bytes_.file().id(), scan::RangeOf(chunk->metadata.meta_data)});
  }
  return ids;
}

void SplicedRowGroups::ReadKept(size_t row_group, load::SplicedRowGroup& group) {
  const size_t horizon = std::min(kept_.size(), row_group + kPrefetchedRowGroups);
  for (prefetched_ = std::max(prefetched_, row_group); prefetched_ < horizon; ++prefetched_) {
    bytes_.Prefetch(KeptIds(prefetched_));
  }
  const std::vector<cache::ChunkId> ids = KeptIds(row_group);
  bytes_.Reach(footer_->row_groups[row_group].range(), ids);
  group.kept = std::move(kept_[row_group]);
  auto id = ids.begin();
  for (std::optional<load::KeptChunk>& chunk : group.kept) {
    if (!chunk) continue;
    cache::Found found = bytes_.Read(*id++, chunk->checksum);
    VARVE_REQUIRE(!found.is_form);
    chunk->bytes = found.bytes;
    chunk->owner = std::move(found.owner);
    group.bytes += found.bytes.size();
  }
}

}  // namespace varve::exec
