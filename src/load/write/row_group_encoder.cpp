#include "load/write/row_group_encoder.h"

#include <duckdb/storage/buffer_manager.hpp>

#include <cmath>

#include "base/error.h"
#include "embedded/column_type.h"
#include "embedded/stored_cast.h"
#include "load/support/vector_leaves.h"

namespace varve::load {
namespace {

// Whether a scan would give the same values again.
bool CastsAndBack(duckdb::ClientContext& context, duckdb::Vector& values, duckdb::Vector& stored,
                  duckdb::idx_t count) try {
  if (count == 0) return true;
  duckdb::Vector back(values.GetType(), count);
  embedded::CastStored(context, values, stored, count);
  embedded::CastStored(context, stored, back, count);
  duckdb::SelectionVector same(count);
  return duckdb::VectorOperations::NotDistinctFrom(values, back, nullptr, count, &same, nullptr) == count;
} catch (const duckdb::OutOfMemoryException&) {
  throw;
} catch (const duckdb::InterruptException&) {
  throw;
} catch (const duckdb::Exception&) {
  return false;
}

}  // namespace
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

RowGroupEncoder::RowGroupEncoder(duckdb::ClientContext& context, const std::vector<catalog::pb::Column>& columns,
                                 std::filesystem::path scratch_dir, Readers readers)
    : context_(context), columns_(columns), scratch_dir_(std::move(scratch_dir)), readers_(readers) {
  for (const auto& column : columns) stored_types_.push_back(StoredType(embedded::ParseType(column.type()), readers));
}

// A writer has one limit for all its columns.
Dictionaries RowGroupEncoder::DictionariesFor(const EncodedRowGroup& group) const {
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

duckdb::ParquetWriter& RowGroupEncoder::WriterWith(Dictionaries dictionaries) const {
  const std::lock_guard lock(mutex_);
  auto& writer = writers_[dictionaries];
  if (!writer) {
    const auto path = scratch_dir_ / fmt::format("encoder-{}", std::to_underlying(dictionaries));
    writer = NewParquetWriter(context_, columns_, path, dictionaries, readers_);
  }
  return *writer;
}

void RowGroupEncoder::CastForStorage(duckdb::DataChunk& chunk) const {
  duckdb::vector<duckdb::Vector> stored;
  stored.reserve(columns_.size());
  for (size_t i = 0; i < columns_.size(); ++i) {
    if (chunk.data[i].GetType() == stored_types_[i]) {
      stored.push_back(std::move(chunk.data[i]));
    } else if (!CastsAndBack(context_, chunk.data[i], stored.emplace_back(stored_types_[i]), chunk.size())) {
      throw Error(sqlstate::kOutOfRange, "column \"{}\" has a value too extreme to be stored", columns_[i].name());
    }
  }
  chunk.data = std::move(stored);
}

std::unique_ptr<EncodedRowGroup> RowGroupEncoder::Encode(Chunks chunks) const {
  auto group = std::make_unique<EncodedRowGroup>();
  group->summaries.resize(columns_.size());
  group->values = std::make_unique<duckdb::ColumnDataCollection>(duckdb::BufferAllocator::Get(context_), stored_types_);
  bool has_negative_zero = false;
  for (auto& chunk : chunks) {
    chunk->Flatten();
    for (size_t i = 0; i < columns_.size(); ++i) {
      group->summaries[i].Add(chunk->data[i], chunk->size());
      if (columns_[i].not_null() && group->summaries[i].null_count() > 0) {
        throw Error(sqlstate::kNotNullViolation, "null value in column \"{}\" violates not-null constraint",
                    columns_[i].name());
      }
    }
    CastForStorage(*chunk);
    has_negative_zero = has_negative_zero || HasNegativeZero(*chunk);
    group->values->Append(*chunk);
    chunk.reset();
  }
  group->rows = group->values->Count();
  WriterWith(has_negative_zero ? Dictionaries::kNever : DictionariesFor(*group))
      .PrepareRowGroup(*group->values, group->pages);
  return group;
}

}  // namespace varve::load
