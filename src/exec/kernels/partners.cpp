#include "exec/kernels/partners.h"

namespace varve::exec::kernels {
namespace {

using sql::kernels::Slot;

constexpr uint64_t kEntriesPerRow = 4;

}  // namespace

Partners::Partners(Terms& terms, uint32_t relation) : terms_(terms), relation_(relation) {
  if (relation == terms.scan().relation || probe_keys().size() != 1) return;
  const duckdb::Expression& key = *probe_keys()[0];
  if (sql::kernels::IsSlot(key) && Slot::Of(key).column != Slot::kMark) key_slot_ = Slot::Of(key);
  if (!side().table().index->is_dense()) memo_.emplace(terms, key, kEntriesPerRow);
}

const Integers& Partners::Get(const Batch& batch) {
  if (stamp_ == batch.stamp) return rows_;
  const auto carried = std::ranges::find(batch.rows, relation_, &Batch::Rows::relation);
  if (carried == batch.rows.begin()) {
    rows_ = {carried->numbers.get(), nullptr, 0, terms_.scan().rows - 1, batch.ascends};
  } else if (carried != batch.rows.end()) {
    SetRows(carried->numbers.get(), true, batch);
  } else if (!ByDistance(batch) && !ByEntries(batch) && !ByMemo(batch)) {
    SetRows(found_.get(), Find(terms_, batch, found_.get()), batch);
  }
  stamp_ = batch.stamp;
  return rows_;
}

bool Partners::ByDistance(const Batch& batch) {
  const KeyIndex& index = *side().table().index;
  if (!key_slot_ || !IsMatched(batch) || !index.counts_up()) return false;
  const columns::Column& key = terms_.scan().ColumnAt(*key_slot_);
  if (key.encoding != columns::Encoding::kOffsets) return false;
  SetRows(ReadDistances(key, index.first_key(), terms_.RowsOf(key_slot_->relation, batch), batch.size, found_), false,
          batch);
  return true;
}

bool Partners::ByEntries(const Batch& batch) {
  const Scan& scan = terms_.scan();
  if (!memo_ || !key_slot_ || key_slot_->relation != scan.relation) return false;
  const Integers& rows = terms_.RowsOf(scan.relation, batch);
  if (std::exchange(entries_unit_, scan.unit) != scan.unit) {
    entries_ = scan.EntryRowsOf(relation_, batch.size * scan.rows / (rows.values[batch.size - 1] + 1));
  }
  if (!entries_) return false;
  const Integers codes = ReadCodes(scan.ColumnAt(*key_slot_), rows, batch.size, room_);
  int64_t* found = found_.get();
  bool may_miss = simd::LookUp(entries_->rows.data(), codes.max + 1, 0, codes.values, batch.size, found);
  if (codes.nulls != nullptr) simd::Choose(codes.nulls, Repeated<-1>(), found, batch.size, found);
  may_miss |= side().Filter(batch.size, IsMatched(batch), found);
  SetRows(found, may_miss || codes.nulls != nullptr, batch);
  return true;
}

bool Partners::ByMemo(const Batch& batch) {
  if (!memo_) return false;
  const int64_t* numbers = memo_->Get(batch, [&](Terms& terms, const Batch& missed, int64_t* results) {
    Find(terms, missed, results);
    simd::Scale(results, 1, 1, missed.size, results);
  });
  if (numbers == nullptr) return false;
  simd::Scale(numbers, 1, -1, batch.size, found_.get());
  SetRows(found_.get(), true, batch);
  return true;
}

bool Partners::Find(Terms& terms, const Batch& batch, int64_t* rows) {
  key_.clear();
  for (const sql::ExpressionPtr& part : probe_keys()) key_.push_back(terms.Get(*part).AsKeys(batch));
  return side().Find(key_, batch.size, IsMatched(batch), scratch_, rows);
}

void Partners::SetRows(const int64_t* found, bool may_miss, const Batch& batch) {
  rows_ = {found, nullptr, 0, std::max(side().table().rows, 1U) - 1};
  if (!may_miss || IsMatched(batch)) return;
  if (!simd::Offsets(found, 0, side().table().rows, 0, batch.size, room_.values.get())) return;
  simd::Apply(simd::Operation::kLess, found, Repeated<0>(), batch.size, room_.nulls.get());
  rows_.values = room_.values.get();
  rows_.nulls = room_.nulls.get();
}

}  // namespace varve::exec::kernels
