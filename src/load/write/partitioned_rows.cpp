#include "load/write/partitioned_rows.h"

#include <duckdb.hpp>

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/text.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"

namespace varve::load {

using catalog::pb::Column;

std::vector<size_t> PartitionKeys(const std::vector<Column>& columns, const std::vector<std::string>& names) {
  std::vector<size_t> keys;
  for (const std::string& name : names) {
    const auto column =
        std::ranges::find(columns, Lowercase(name), [](const Column& c) { return Lowercase(c.name()); });
    if (column == columns.end()) throw Error(sqlstate::kUndefinedColumn, "the export has no column \"{}\"", name);
    if (const auto type = embedded::ParseType(column->type()); type.IsNested() || type == duckdb::LogicalType::BLOB) {
      throw Error(sqlstate::kNotSupported, "column \"{}\" is a {}, which cannot name a folder", name, column->type());
    }
    const size_t position = column - columns.begin();
    if (std::ranges::contains(keys, position)) {
      throw Error(sqlstate::kDuplicateColumn, "PARTITION_BY names \"{}\" more than once", name);
    }
    keys.push_back(position);
  }
  if (keys.size() == columns.size())
    throw Error(sqlstate::kInvalidParameter, "PARTITION_BY leaves no column for the files");
  return keys;
}

PartitionedRows::PartitionedRows(RowSource rows, const std::vector<Column>& columns, std::vector<size_t> keys)
    : rows_(std::move(rows)),
      keys_(std::move(keys)),
      key_texts_(std::make_unique<duckdb::DataChunk>()),
      piece_(std::make_unique<duckdb::DataChunk>()) {
  for (const size_t key : keys_) partition_.push_back({columns[key].name()});
  for (size_t i = 0; i < columns.size(); ++i) {
    if (std::ranges::contains(keys_, i)) continue;
    kept_.push_back(i);
    kept_columns_.push_back(columns[i]);
  }
  // The places follow the listed columns. No key has any, since such a number arrives as text.
  const auto with_places = std::ranges::count_if(columns, &Column::keeps_places);
  kept_.append_range(std::views::iota(columns.size(), columns.size() + with_places));
}

PartitionedRows::~PartitionedRows() = default;

std::optional<std::vector<PartitionValue>> PartitionedRows::NextPartition() {
  if (!embedded::IntoDuckDb([&] { return HasRow(); })) return std::nullopt;
  for (size_t key = 0; key < keys_.size(); ++key) partition_[key].value = KeyText(key, next_row_);
  return partition_;
}

duckdb::DataChunk* PartitionedRows::NextChunk() {
  if (!HasRow()) return nullptr;
  const size_t first = next_row_;
  while (next_row_ < chunk_->size() && IsInPartition(next_row_)) ++next_row_;
  if (next_row_ == first) return nullptr;
  piece_->data.clear();
  duckdb::SelectionVector rows(first, next_row_ - first);
  for (const size_t column : kept_) piece_->data.emplace_back(chunk_->data[column], rows, next_row_ - first);
  piece_->SetCardinality(next_row_ - first);
  return piece_.get();
}

bool PartitionedRows::HasRow() {
  while (!has_ended_ && (chunk_ == nullptr || next_row_ == chunk_->size())) {
    chunk_ = rows_();
    next_row_ = 0;
    has_ended_ = chunk_ == nullptr;
    if (has_ended_ || chunk_->size() == 0) continue;
    key_texts_->data.clear();
    for (const size_t key : keys_) {
      duckdb::Vector& texts = key_texts_->data.emplace_back(duckdb::LogicalType::VARCHAR, chunk_->size());
      duckdb::VectorOperations::DefaultCast(chunk_->data[key], texts, chunk_->size());
      texts.Flatten(chunk_->size());
    }
  }
  return !has_ended_;
}

bool PartitionedRows::IsInPartition(size_t row) const {
  for (size_t key = 0; key < keys_.size(); ++key) {
    if (KeyText(key, row) != partition_[key].value) return false;
  }
  return true;
}

std::optional<std::string_view> PartitionedRows::KeyText(size_t key, size_t row) const {
  if (duckdb::FlatVector::IsNull(key_texts_->data[key], row)) return std::nullopt;
  const duckdb::string_t& text = duckdb::FlatVector::GetData<duckdb::string_t>(key_texts_->data[key])[row];
  return std::string_view(text.GetData(), text.GetSize());
}

}  // namespace varve::load
