#include "load/write/library_encoder.h"

#include <duckdb/storage/buffer_manager.hpp>

#include <cmath>

#include "embedded/column_type.h"
#include "load/support/vector_leaves.h"
#include "load/write/stored_values.h"

namespace varve::load {
namespace {

// DuckDB's dictionaries would keep only one of 0 and -0.
bool HasNegativeZero(duckdb::DataChunk& chunk) {
  bool found = false;
  const auto look = [&](auto number) { found |= number == 0 && std::signbit(number); };
  for (duckdb::Vector& column : chunk.data) {
    ForEachLeaf(column, chunk.size(), [&](duckdb::Vector& leaf, duckdb::idx_t count) {
      if (leaf.GetType().id() == duckdb::LogicalTypeId::FLOAT) ForEachValue<float>(leaf, count, look);
      if (leaf.GetType().id() == duckdb::LogicalTypeId::DOUBLE) ForEachValue<double>(leaf, count, look);
    });
  }
  return found;
}

}  // namespace

LibraryEncoder::LibraryEncoder(duckdb::ClientContext& context, const std::vector<catalog::pb::Column>& columns,
                               std::filesystem::path scratch_dir, Readers readers)
    : context_(context), columns_(columns), scratch_dir_(std::move(scratch_dir)), readers_(readers) {
  for (const auto& column : columns) stored_types_.push_back(StoredType(embedded::ParseType(column.type()), readers));
}

// A writer has one limit for all its columns.
Dictionaries LibraryEncoder::DictionariesFor(const LibraryRowGroup& group) const {
  if (group.rows < kRowGroupRows / 4) return Dictionaries::kWhereTheyPay;
  for (size_t i = 0; i < columns_.size(); ++i) {
    const duckdb::PhysicalType type = stored_types_[i].InternalType();
    if (type == duckdb::PhysicalType::INT32 || type == duckdb::PhysicalType::INT64) continue;
    const uint64_t distinct = group.summaries[i].distinct_count();
    const bool needs_large = distinct > kSmallDictionaryEntries / 2 && distinct < group.rows / 3;
    if (needs_large || stored_types_[i].IsNested()) return Dictionaries::kWhereTheyPay;
  }
  return Dictionaries::kOnlySmall;
}

duckdb::ParquetWriter& LibraryEncoder::WriterWith(Dictionaries dictionaries) const {
  const std::lock_guard lock(mutex_);
  auto& writer = writers_[dictionaries];
  if (!writer) {
    const auto path = scratch_dir_ / fmt::format("encoder-{}", std::to_underlying(dictionaries));
    writer = NewParquetWriter(context_, columns_, path, dictionaries, readers_);
  }
  return *writer;
}

std::unique_ptr<LibraryRowGroup> LibraryEncoder::Encode(Chunks chunks) const {
  auto group = std::make_unique<LibraryRowGroup>();
  group->summaries.resize(columns_.size());
  group->values = std::make_unique<duckdb::ColumnDataCollection>(duckdb::BufferAllocator::Get(context_), stored_types_);
  bool has_negative_zero = false;
  for (auto& chunk : chunks) {
    chunk->Flatten();
    duckdb::DataChunk stored;
    for (size_t i = 0; i < columns_.size(); ++i) {
      group->summaries[i].Add(chunk->data[i], chunk->size());
      RefuseNulls(columns_[i], group->summaries[i]);
      stored.data.push_back(CastForStorage(context_, columns_[i], chunk->data[i], stored_types_[i], chunk->size()));
    }
    stored.SetCapacity(chunk->size());
    stored.SetCardinality(chunk->size());
    has_negative_zero = has_negative_zero || HasNegativeZero(stored);
    group->values->Append(stored);
    chunk.reset();
  }
  group->rows = group->values->Count();
  WriterWith(has_negative_zero ? Dictionaries::kNever : DictionariesFor(*group))
      .PrepareRowGroup(*group->values, group->pages);
  return group;
}

}  // namespace varve::load
