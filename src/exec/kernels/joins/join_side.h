#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "exec/kernels/joins/bands.h"
#include "exec/kernels/joins/indexed_table.h"
#include "exec/kernels/joins/key_prints.h"

namespace varve::exec::kernels {

// The rows of a joined table that its filters leave. Immutable, and apart from the table, so that it can be kept.
struct PassingRows {
  PassingRows(const IndexedTable& table, const sql::kernels::Relation& relation, RowMask rows);
  PassingRows(PassingRows&&) = default;

  size_t bytes() const;

  RowMask mask;
  size_t count = 0;
  bool unique = true;
  bool has_null_key = false;
  // Both are by row, and empty if the whole table's keys are unique or one partner is enough.
  std::vector<int32_t> first_passing;
  std::vector<int32_t> next_rows;
  std::optional<IntegerBits> keys;  // It points into `mask` or `key_bits`.
  std::vector<uint64_t> key_bits;

 private:
  void ChainRows(const KeyIndex& index);
  // For a join that only tests for a partner: a key's first row stands for all that pass.
  void KeepFirstRows(const KeyIndex& index);
  void CollectKeys(const columns::Column& key);
};

// One query's view of a joined table. Its threads share it.
class JoinSide {
 public:
  JoinSide(IndexedTable table, const sql::kernels::Relation& relation, std::shared_ptr<const PassingRows> passing,
           std::optional<Bands> bands = std::nullopt)
      : table_(std::move(table)), relation_(relation), passing_(std::move(passing)), bands_(std::move(bands)) {}
  // Of a key filter that has only the prints of its keys, and their `range` if they are integers. It can find no row.
  JoinSide(const sql::kernels::Relation& relation, KeyPrints prints, bool has_keys, std::optional<IntegerBits> range);

  // Gives each key's first partner, or -1. Says whether it may have given -1. If the keys are known to be `matched`,
  // it need not look at the filters.
  bool Find(std::span<const Keys> key, size_t count, bool matched, Buffer& scratch, int64_t* rows) const;
  // Turns what the table's index gave into first partners. Says whether it may have put in a further -1.
  bool Filter(size_t count, bool matched, int64_t* rows) const;
  // Sets a flag for each of the first `count` entries that has a partner.
  void FlagPartnered(const EntryRows& entries, size_t count, uint8_t* flags) const;
  // Moves each of `rows` but -1 on to the next partner, and lists those that have one.
  size_t NextPartners(int64_t* rows, size_t count, Buffer& scratch, int64_t* positions) const;

  const IndexedTable& table() const { return table_; }
  const PassingRows& passing() const { return *passing_; }
  // Whether a row's key tells its one partner.
  bool is_unique() const { return passing_->unique && !relation_.needs_more_than_keys(); }
  bool is_empty() const { return passing_->count == 0; }
  bool is_whole() const { return passing_->count == table_.rows; }
  bool has_null_key() const { return passing_->has_null_key; }
  double passing_share() const { return static_cast<double>(passing_->count) / std::max(table_.rows, 1U); }
  // The keys that have a partner, if they are integers that lie close enough together.
  const std::optional<IntegerBits>& keys() const { return passing_->keys; }
  // If the relation is joined by ranges.
  const std::optional<Bands>& bands() const { return bands_; }
  bool has_only_prints() const { return has_only_prints_; }
  // Of the passing rows' values in one part of the key. All callers must name the same part.
  const KeyPrints& PrintsOf(size_t part) const;

 private:
  // Null unless few rows pass.
  const KeyIndex* SmallIndex() const;

  const IndexedTable table_;
  const sql::kernels::Relation& relation_;
  const std::shared_ptr<const PassingRows> passing_;
  const std::optional<Bands> bands_;
  const bool has_only_prints_ = false;
  mutable std::once_flag printing_;
  mutable std::optional<KeyPrints> prints_;
  mutable std::once_flag indexing_;
  mutable std::optional<KeyIndex> small_index_;
};

}  // namespace varve::exec::kernels
