#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "exec/kernels/groups/group_key.h"

namespace varve::exec::kernels {

// Numbers the groups from 0. Keys are decoded only at the end, and only for the groups that are asked for. A key that
// follows from the others, as a product's name does from its unique ID, is not even read until then.
class Grouping {
 public:
  Grouping(Terms& terms, const std::vector<sql::ExpressionPtr>& keys, const Numberings* numberings);

  // Before the first batch. With `most_direct`, as in KeyTable::AllowDirect, there may be groups without rows.
  void Expect(uint64_t groups, uint64_t most_direct);
  void TradeSizes(SizeNotes& notes);
  bool may_have_empty_groups() const { return table_ && table_->is_direct(); }
  // Each row's group.
  const int64_t* Assign(const Batch& batch);
  // Adds some groups of another run. Gives the number here of each of all its groups, or 0, and padding.
  bool CanAbsorb(const Grouping& other) const;
  std::vector<int64_t> Absorb(Grouping& other, std::span<const int64_t> theirs);
  // Writes the keys of `groups` to the first columns of `out`, which are fresh. They are valid until the next call.
  void Decode(const int64_t* groups, size_t count, duckdb::DataChunk& out);

  // Without keys there is always one.
  size_t size() const;
  size_t bytes() const;

 private:
  static constexpr uint64_t kEntriesPerRow = 16;

  // A joined table whose row is that which has the values of some keys.
  struct LookUp {
    uint32_t relation = 0;
    std::vector<size_t> keys;
    std::shared_ptr<const EqualRows> distinct;  // If the one key is a text that no two rows share.
  };

  std::optional<LookUp> FindLookUp(uint32_t relation) const;
  std::optional<LookUp> FindDistinctText(uint32_t relation) const;
  void FindDependentKeys();
  // The joined table whose row decides all of several keys, if there is one.
  std::optional<uint32_t> FindDecidingTable() const;
  const int64_t* AssignByKeys(const Batch& batch);
  void NoteRowsOfTexts(size_t key, const Integers& texts, size_t count);
  void DecodeDependentKeys(size_t count, duckdb::DataChunk& out);

  const std::vector<sql::ExpressionPtr>& expressions_;
  Terms& terms_;
  // With such a table, the keys are computed once for each of its rows, by terms of their own.
  std::optional<uint32_t> deciding_;
  std::optional<Terms> key_terms_;
  Memo by_row_{kEntriesPerRow};
  Batch missed_;
  std::vector<size_t> positions_;  // Of `keys_` among those.
  std::deque<GroupKey> keys_;
  std::optional<KeyTable> table_;  // Unless one key's own numbers will do.
  std::vector<Integers> integers_;

  std::vector<LookUp> look_ups_;
  std::vector<size_t> dependent_;
  Terms late_terms_;
  Batch late_batch_;
  std::deque<IntegerRoom> rooms_;
  Buffer scratch_;
};

}  // namespace varve::exec::kernels
