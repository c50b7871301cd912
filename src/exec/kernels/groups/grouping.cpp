#include "exec/kernels/groups/grouping.h"

#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <ranges>

namespace varve::exec::kernels {

using sql::kernels::Slot;

Grouping::Grouping(Terms& terms, const std::vector<sql::ExpressionPtr>& keys, const Numberings* numberings)
    : expressions_(keys), terms_(terms), late_terms_(terms.scan(), false), rooms_(std::max<size_t>(keys.size(), 1)) {
  FindDependentKeys();
  for (size_t position = 0; position < keys.size(); ++position) {
    if (std::ranges::contains(dependent_, position)) continue;
    positions_.push_back(position);
  }
  deciding_ = FindDecidingTable();
  if (deciding_) key_terms_.emplace(terms.scan());
  for (const size_t position : positions_) {
    GroupKey& key = keys_.emplace_back(deciding_ ? *key_terms_ : terms, *keys[position], numberings);
    const auto is_by_it = [&](const LookUp& look_up) { return look_up.distinct && look_up.keys[0] == position; };
    const auto found = std::ranges::find_if(look_ups_, is_by_it);
    auto equal_rows = found != look_ups_.end() ? found->distinct : GroupKey::EqualRowsOf(terms.scan(), *keys[position]);
    if (equal_rows) key.UseRows(std::move(equal_rows));
  }
  integers_.resize(keys_.size());
  if (keys_.size() > 1 || (keys_.size() == 1 && !keys_[0].is_numbered())) table_.emplace(keys_.size());
}

std::optional<Grouping::LookUp> Grouping::FindLookUp(uint32_t relation) const {
  const sql::kernels::Relation& side = late_terms_.scan().pipeline.relations[relation];
  LookUp look_up{.relation = relation};
  for (const auto [probe, column] : std::views::zip(side.probe_keys, side.key_columns)) {
    const auto is_probe = [&](const sql::ExpressionPtr& key) { return key->Equals(*probe); };
    const auto is_column = [&](const sql::ExpressionPtr& key) {
      return sql::kernels::IsSlot(*key) && Slot::Of(*key) == Slot{relation, column};
    };
    auto found = std::ranges::find_if(expressions_, is_probe);
    if (found == expressions_.end()) found = std::ranges::find_if(expressions_, is_column);
    if (found == expressions_.end()) return std::nullopt;
    look_up.keys.push_back(found - expressions_.begin());
  }
  return look_up.keys.empty() ? std::nullopt : std::optional(look_up);
}

std::optional<Grouping::LookUp> Grouping::FindDistinctText(uint32_t relation) const {
  for (size_t position = 0; position < expressions_.size(); ++position) {
    const duckdb::Expression& key = *expressions_[position];
    if (!sql::kernels::IsSlot(key) || Slot::Of(key).relation != relation) continue;
    std::shared_ptr<const EqualRows> rows = GroupKey::EqualRowsOf(terms_.scan(), key);
    if (rows && rows->is_distinct()) return LookUp{relation, {position}, std::move(rows)};
  }
  return std::nullopt;
}

void Grouping::FindDependentKeys() {
  const Scan& scan = late_terms_.scan();
  std::vector<uint32_t> known;  // The relations in which each group has one row.
  const auto is_known = [&](const sql::ExpressionPtr& expression) {
    const std::vector<Slot> slots = sql::kernels::SlotsOf(*expression);
    return !slots.empty() && std::ranges::all_of(slots, [&](Slot slot) {
      return slot.column != Slot::kMark && std::ranges::contains(known, slot.relation);
    });
  };
  for (uint32_t relation = 1; relation < scan.sides.size(); ++relation) {
    const bool is_unique = scan.sides[relation]->is_unique();
    if (is_unique && std::ranges::all_of(scan.pipeline.relations[relation].probe_keys, is_known) && !known.empty()) {
      known.push_back(relation);
      continue;
    }
    std::optional<LookUp> look_up = is_unique ? FindLookUp(relation) : std::nullopt;
    if (!look_up) look_up = FindDistinctText(relation);
    if (!look_up) continue;
    known.push_back(relation);
    look_ups_.push_back(std::move(*look_up));
    late_batch_.rows.emplace_back(relation);
  }
  for (size_t position = 0; position < expressions_.size(); ++position) {
    const auto needs_it = [&](const LookUp& look_up) { return std::ranges::contains(look_up.keys, position); };
    const bool is_constant =
        position != 0 && expressions_[position]->GetExpressionClass() == duckdb::ExpressionClass::BOUND_CONSTANT;
    if ((is_constant || is_known(expressions_[position])) && std::ranges::none_of(look_ups_, needs_it))
      dependent_.push_back(position);
  }
}

void Grouping::Expect(uint64_t groups, uint64_t most_direct) {
  if (!table_) return;
  table_->Expect(groups);
  if (!deciding_) table_->AllowDirect(most_direct);
}

void Grouping::TradeSizes(SizeNotes& notes) {
  for (GroupKey& key : keys_) key.TradeSizes(notes);
  if (table_) table_->TradeSizes(notes);
}

std::optional<uint32_t> Grouping::FindDecidingTable() const {
  std::optional<uint32_t> table;
  for (const size_t position : positions_) {
    for (const Slot slot : sql::kernels::SlotsOf(*expressions_[position])) {
      if (slot.relation == 0 || slot.column == Slot::kMark || slot.relation != table.value_or(slot.relation))
        return std::nullopt;
      table = slot.relation;
    }
  }
  return positions_.size() > 1 ? table : std::nullopt;
}

const int64_t* Grouping::Assign(const Batch& batch) {
  if (keys_.empty()) return Repeated<0>();
  if (!deciding_) return AssignByKeys(batch);
  const Integers& rows = terms_.RowsOf(*deciding_, batch);
  if (!by_row_.Accepts(rows.min, rows.max, batch.size)) return AssignByKeys(batch);
  return by_row_.Get({rows}, batch.size, [&](const int64_t* positions, size_t count, int64_t* groups) {
    missed_.Take(batch, positions, count);
    std::copy_n(AssignByKeys(missed_), count, groups);
  });
}

const int64_t* Grouping::AssignByKeys(const Batch& batch) {
  for (size_t i = 0; i < keys_.size(); ++i) integers_[i] = keys_[i].Get(batch);
  return table_ ? table_->Assign(integers_, batch.size) : integers_[0].values;
}

bool Grouping::CanAbsorb(const Grouping& other) const {
  return positions_ == other.positions_ && std::ranges::equal(keys_, other.keys_, &GroupKey::CanAbsorb);
}

std::vector<int64_t> Grouping::Absorb(Grouping& other, std::span<const int64_t> theirs) {
  std::vector<std::vector<int64_t>> numbers;
  for (const auto [own, absorbed] : std::views::zip(keys_, other.keys_)) numbers.push_back(own.Absorb(absorbed));
  std::vector<int64_t> groups = !table_ && !keys_.empty() ? std::move(numbers[0]) : std::vector<int64_t>();
  groups.resize(other.size() + simd::kPadding);
  if (table_) table_->Expect(other.table_->rows_seen());
  for (size_t first = 0; table_ && first < theirs.size(); first += kBatchRows) {
    const size_t count = std::min(kBatchRows, theirs.size() - first);
    std::copy_n(&theirs[first], count, scratch_.get());
    for (size_t i = 0; i < keys_.size(); ++i) {
      integers_[i] = other.table_->KeyOf(i, scratch_.get(), count, rooms_[i]);
      if (!keys_[i].is_numbered()) continue;
      for (int64_t& number : std::span(rooms_[i].values.get(), count)) number = numbers[i][number];
      integers_[i] = keys_[i].Numbers(rooms_[i].values.get());
    }
    const int64_t* own = table_->Assign(integers_, count);
    for (size_t i = 0; i < count; ++i) groups[theirs[first + i]] = own[i];
  }
  return groups;
}

void Grouping::Decode(const int64_t* groups, size_t count, duckdb::DataChunk& out) {
  for (size_t i = 0; i < keys_.size(); ++i) {
    const Integers keys = table_ ? table_->KeyOf(i, groups, count, rooms_[0]) : Integers{groups};
    keys_[i].Decode(keys, count, out.data[positions_[i]]);
    NoteRowsOfTexts(i, keys, count);
  }
  if (!dependent_.empty()) DecodeDependentKeys(count, out);
}

void Grouping::NoteRowsOfTexts(size_t key, const Integers& texts, size_t count) {
  for (size_t i = 0; i < look_ups_.size(); ++i) {
    if (!look_ups_[i].distinct || look_ups_[i].keys[0] != positions_[key]) continue;
    const Integers rows = keys_[key].RowsOf(texts, count);
    simd::Choose(rows.nulls != nullptr ? rows.nulls : Repeated<0>(), Repeated<-1>(), rows.values, count,
                 late_batch_.rows[i + 1].numbers.get());
  }
}

void Grouping::DecodeDependentKeys(size_t count, duckdb::DataChunk& out) {
  std::vector<std::optional<Integers>> integers(expressions_.size());
  for (size_t i = 0; i < look_ups_.size(); ++i) {
    if (look_ups_[i].distinct) continue;
    std::vector<Keys> key;
    for (const size_t position : look_ups_[i].keys) {
      duckdb::Vector& values = out.data[position];
      if (FitsIntegers(values.GetType())) integers[position] = ToIntegers(values, count, rooms_[position]);
      key.push_back(integers[position] ? Keys{.integers = &*integers[position]} : Keys{.vector = &values});
    }
    late_terms_.scan().sides[look_ups_[i].relation]->Find(key, count, false, scratch_,
                                                          late_batch_.rows[i + 1].numbers.get());
  }
  late_batch_.Changed(count);
  for (const size_t position : dependent_) {
    duckdb::VectorOperations::Copy(late_terms_.Get(*expressions_[position]).AsVector(late_batch_), out.data[position],
                                   count, 0, 0);
  }
}

size_t Grouping::size() const {
  if (keys_.empty()) return 1;
  return table_ ? table_->size() : keys_[0].numbers();
}

size_t Grouping::bytes() const {
  size_t total = table_ ? table_->bytes() : 0;
  for (const GroupKey& key : keys_) total += key.bytes();
  return total;
}

}  // namespace varve::exec::kernels
