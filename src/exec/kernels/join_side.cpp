#include "exec/kernels/join_side.h"

namespace varve::exec::kernels {

namespace {

constexpr uint64_t kMaxBitsPerRow = 512;
// A hash table of the few rows that pass stays in the cache, and turns the other keys away without comparing them.
constexpr uint32_t kRowsPerReindexedRow = 4;
constexpr uint32_t kMaxReindexedRows = 1 << 15;
constexpr uint64_t kAlwaysBits = 1 << 24;
constexpr uint64_t kMaxBits = 1 << 28;

}  // namespace

std::shared_ptr<const KeyIndex> IndexedTable::NewIndex(const sql::kernels::Relation& relation,
                                                       const RowMask& chosen) const {
  std::vector<KeyIndex::KeyColumn> key;
  key.reserve(relation.key_columns.size());
  for (const uint32_t column : relation.key_columns) key.push_back({columns[column].get(), relation.types[column]});
  return std::make_shared<const KeyIndex>(key, rows, chosen);
}

JoinSide::JoinSide(IndexedTable table, const sql::kernels::Relation& relation, RowMask passing)
    : table_(std::move(table)), passing_(std::move(passing)), passing_rows_(passing_.Count()) {
  const std::vector<uint32_t>& key_columns = relation.key_columns;
  for (const uint32_t column : key_columns) {
    const uint64_t* valid = table_.columns[column]->validity;
    for (size_t word = 0; valid != nullptr && word < passing_.words().size(); ++word) {
      has_null_key_ |= (passing_.words()[word] & ~valid[word]) != 0;
    }
  }
  if (!table_.index->is_dense() && passing_rows_ <= std::min(table_.rows / kRowsPerReindexedRow, kMaxReindexedRows)) {
    table_.index = table_.NewIndex(relation, passing_);
  }
  if (!table_.index->is_unique()) ChainRows();
  if (key_columns.size() != 1) return;
  const columns::Column& key = *table_.columns[key_columns[0]];
  // Most rows find a partner in a whole dimension, so testing a bit first would spare few of them the hashing.
  const bool is_whole = relation.scan != nullptr && relation.join == duckdb::JoinType::INNER && passing_share() > 0.5;
  const bool repays_bits = !is_whole && relation.join != duckdb::JoinType::LEFT &&
                           key.encoding == columns::Encoding::kOffsets &&
                           key.max_code * key.step < std::clamp(kMaxBitsPerRow * table_.rows, kAlwaysBits, kMaxBits);
  if (table_.index->is_dense() || repays_bits) keys_ = CollectKeys(key);
}

void JoinSide::ChainRows() {
  first_passing_.assign(table_.rows, -1);
  next_rows_.assign(table_.rows, -1);
  passing_.ForEach([&](size_t row) {
    const int32_t first = table_.index->first_rows()[row];
    if (first < 0) return;
    next_rows_[row] = std::exchange(first_passing_[first], static_cast<int32_t>(row));
    unique_ = unique_ && next_rows_[row] < 0;
  });
}

IntegerBits JoinSide::CollectKeys(const columns::Column& key) const {
  if (table_.index->counts_up()) return IntegerBits::Of(passing_.words(), key.min());
  std::vector<uint64_t> bits(key.max_code * key.step / 64 + 1);
  passing_.ForEach([&](size_t row) {
    const uint64_t offset = key.StoredCode(row) * key.step;
    bits[offset / 64] |= uint64_t{key.IsValid(row)} << (offset % 64);
  });
  return IntegerBits::Of(std::move(bits), key.min());
}

bool JoinSide::Find(std::span<const Keys> key, size_t count, Buffer& scratch, int64_t* rows) const {
  const bool missing = table_.index->Find(key, count, scratch, rows);
  if (passing_rows_ == table_.rows && first_passing_.empty()) return missing;
  int64_t signs = 0;
  for (size_t i = 0; i < count; ++i) {
    const int64_t row = std::max<int64_t>(rows[i], 0);
    rows[i] = first_passing_.empty() ? rows[i] | (passing_.Has(row) ? 0 : -1) : rows[i] >> 63 | first_passing_[row];
    signs |= rows[i];
  }
  return signs < 0;
}

}  // namespace varve::exec::kernels
