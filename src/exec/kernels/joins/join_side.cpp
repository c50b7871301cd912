#include "exec/kernels/joins/join_side.h"

#include "base/require.h"

namespace varve::exec::kernels {
namespace {

constexpr uint64_t kMaxBitsPerRow = 512;
// A hash table of the few rows that pass stays in the cache, and turns the other keys away without comparing them.
constexpr uint32_t kRowsPerReindexedRow = 4;
constexpr uint32_t kMaxReindexedRows = 1 << 15;
constexpr uint64_t kAlwaysBits = 1 << 24;
constexpr uint64_t kMaxBits = 1 << 28;

IndexedTable TableOfOneRow(const sql::kernels::Relation& relation) {
  IndexedTable table{.rows = 1, .index = std::make_shared<KeyIndex>(0, 1)};
  table.columns.resize(relation.types.size());
  return table;
}

// The one row stands for all the keys, so it is not unique.
std::shared_ptr<const PassingRows> StandIn(const IndexedTable& table, const sql::kernels::Relation& relation,
                                           bool has_keys, std::optional<IntegerBits> range) {
  RowMask row;
  row.Reset(1, has_keys);
  auto passing = std::make_shared<PassingRows>(table, relation, std::move(row));
  passing->unique = false;
  passing->keys = range;
  return passing;
}

}  // namespace

PassingRows::PassingRows(const IndexedTable& table, const sql::kernels::Relation& relation, RowMask rows)
    : mask(std::move(rows)), count(mask.Count()) {
  const KeyIndex& index = *table.index;
  if (index.counts_up()) {
    keys = IntegerBits::Of(mask.words(), index.first_key());
    return;
  }
  for (const uint32_t column : relation.key_columns) {
    const uint64_t* valid = table.column(column).validity;
    for (size_t word = 0; valid != nullptr && word < mask.words().size(); ++word) {
      has_null_key |= (mask.words()[word] & ~valid[word]) != 0;
    }
  }
  const bool gives_rows = relation.join == duckdb::JoinType::INNER || relation.join == duckdb::JoinType::LEFT;
  if (!index.is_unique()) gives_rows ? ChainRows(index) : KeepFirstRows(index);
  if (relation.key_columns.size() != 1) return;
  const columns::Column& key = table.column(relation.key_columns[0]);
  // Most rows find a partner in a whole dimension, so testing a bit first would spare few of them the hashing.
  const bool is_whole = relation.scan != nullptr && relation.join == duckdb::JoinType::INNER && 2 * count > table.rows;
  const bool repays_bits = !is_whole && key.encoding == columns::Encoding::kOffsets &&
                           key.max_code * key.step < std::clamp(kMaxBitsPerRow * table.rows, kAlwaysBits, kMaxBits);
  if (relation.join != duckdb::JoinType::LEFT && (index.is_dense() || repays_bits)) CollectKeys(key);
}

void PassingRows::ChainRows(const KeyIndex& index) {
  first_passing.assign(index.rows(), -1);
  next_rows.assign(index.rows() + 1 + simd::kPadding, -1);
  mask.ForEach([&](size_t row) {
    const int32_t first = index.first_rows()[row];
    if (first < 0) return;
    next_rows[row] = std::exchange(first_passing[first], static_cast<int32_t>(row));
    unique = unique && next_rows[row] < 0;
  });
}

void PassingRows::KeepFirstRows(const KeyIndex& index) {
  RowMask firsts;
  firsts.Reset(index.rows(), false);
  mask.ForEach([&](size_t row) {
    if (const int32_t first = index.first_rows()[row]; first >= 0) firsts.Add(first);
  });
  mask = std::move(firsts);
}

void PassingRows::CollectKeys(const columns::Column& key) {
  key_bits.resize(key.max_code * key.step / 64 + 1);
  mask.ForEach([&](size_t row) {
    const uint64_t offset = key.StoredCode(row) * key.step;
    key_bits[offset / 64] |= uint64_t{key.IsValid(row)} << (offset % 64);
  });
  keys = IntegerBits::Of(key_bits, key.min());
}

size_t PassingRows::bytes() const {
  return (mask.words().size() + key_bits.size()) * sizeof(uint64_t) + 2 * next_rows.size() * sizeof(int32_t);
}

JoinSide::JoinSide(const sql::kernels::Relation& relation, KeyPrints prints, bool has_keys,
                   std::optional<IntegerBits> range)
    : table_(TableOfOneRow(relation)),
      relation_(relation),
      passing_(StandIn(table_, relation, has_keys, range)),
      has_only_prints_(true) {
  std::call_once(printing_, [&] { prints_.emplace(std::move(prints)); });
}

const KeyIndex* JoinSide::SmallIndex() const {
  const KeyIndex& whole = *table_.index;
  if (whole.is_dense() || !whole.is_unique() ||
      passing_->count > std::min(table_.rows / kRowsPerReindexedRow, kMaxReindexedRows)) {
    return nullptr;
  }
  std::call_once(indexing_, [&] { small_index_.emplace(table_.KeyOf(relation_), table_.rows, passing_->mask, false); });
  return &*small_index_;
}

const KeyPrints& JoinSide::PrintsOf(size_t part) const {
  std::call_once(printing_, [&] { prints_.emplace(table_.KeyOf(relation_)[part], passing_->mask); });
  return *prints_;
}

bool JoinSide::Find(std::span<const Keys> key, size_t count, bool matched, Buffer& scratch, int64_t* rows) const {
  VARVE_REQUIRE(!has_only_prints_);
  if (const KeyIndex* small = SmallIndex()) return small->Find(key, count, scratch, rows);
  const bool missing = table_.index->Find(key, count, scratch, rows);
  return Filter(count, matched, rows) || missing;
}

bool JoinSide::Filter(size_t count, bool matched, int64_t* rows) const {
  const std::vector<int32_t>& first_passing = passing_->first_passing;
  if ((matched || is_whole()) && first_passing.empty()) return false;
  int64_t signs = 0;
  for (size_t i = 0; i < count; ++i) {
    const int64_t row = std::max<int64_t>(rows[i], 0);
    rows[i] = first_passing.empty() ? rows[i] | (passing_->mask.Has(row) ? 0 : -1) : rows[i] >> 63 | first_passing[row];
    signs |= rows[i];
  }
  return signs < 0;
}

size_t JoinSide::NextPartners(int64_t* rows, size_t count, Buffer& scratch, int64_t* positions) const {
  if (passing_->unique) return 0;
  const std::vector<int32_t>& next = passing_->next_rows;
  simd::Offsets(rows, 0, table_.rows, table_.rows, count, scratch.get());
  simd::LookUp(next.data(), table_.rows + 1, 0, scratch.get(), count, rows);
  simd::Apply(simd::Operation::kLess, rows, Repeated<0>(), count, scratch.get());
  return simd::ListFlags(scratch.get(), 0, count, positions);
}

void JoinSide::FlagPartnered(const EntryRows& entries, size_t count, uint8_t* __restrict flags) const {
  if (is_empty()) return static_cast<void>(std::fill_n(flags, count, 0));
  const int32_t* rows = entries.rows.data();
  const auto flag = [&](const auto& passes) {
    for (size_t i = 0; i < count; ++i) flags[i] = static_cast<uint8_t>(passes(std::max(rows[i], 0))) & ~rows[i] >> 31;
  };
  if (passing_->first_passing.empty()) return flag([&](int32_t row) { return passing_->mask.Has(row); });
  flag([&](int32_t row) { return passing_->first_passing[row] >= 0; });
}

}  // namespace varve::exec::kernels
