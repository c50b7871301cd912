#include "exec/kernels/terms/partners.h"

#include <duckdb/planner/expression/bound_operator_expression.hpp>

namespace varve::exec::kernels {
namespace {

using sql::kernels::Slot;

constexpr uint64_t kEntriesPerRow = 4;
constexpr int64_t kMaxAncestorRows = 1 << 16;  // Each run starts afresh.

std::optional<Slot> KeySlotOf(const Scan& scan, uint32_t relation) {
  const std::vector<sql::ExpressionPtr>& key = scan.pipeline.relations[relation].probe_keys;
  if (key.size() != 1 || !sql::kernels::IsSlot(*key[0]) || Slot::Of(*key[0]).column == Slot::kMark) return std::nullopt;
  return Slot::Of(*key[0]);
}

// It only shows what the parts of a key depend on, as a rate's do on a currency and a day, and is never evaluated.
sql::ExpressionPtr Together(const std::vector<sql::ExpressionPtr>& parts) {
  auto all = duckdb::make_uniq<duckdb::BoundOperatorExpression>(duckdb::ExpressionType::ARRAY_CONSTRUCTOR,
                                                                duckdb::LogicalType::SQLNULL);
  for (const sql::ExpressionPtr& part : parts) all->children.push_back(part->Copy());
  return all;
}

}  // namespace

// The first table of a chain of joins. Its row decides the partner, so the chain is followed once for each.
struct Partners::Ancestor {
  Ancestor(const Scan& scan, uint32_t first) : relation(first), misses(scan, false) {}

  const uint32_t relation;
  Memo partners{1};
  Terms misses;
  Batch missed;
};

Partners::Partners(Terms& terms, uint32_t relation) : terms_(terms), relation_(relation) {
  const Scan& scan = terms.scan();
  if (relation == scan.relation) return;
  hashes_scanned_columns_ = !side().table().index->is_dense() && scan.HasOwnKey(relation);
  if (probe_keys().size() > 1) memo_.emplace(terms, terms.Keep(Together(probe_keys())), kEntriesPerRow);
  if (probe_keys().size() != 1) return;
  key_slot_ = KeySlotOf(scan, relation);
  if (!side().table().index->is_dense()) memo_.emplace(terms, *probe_keys()[0], kEntriesPerRow);
  uint32_t first = relation;
  for (auto slot = key_slot_; slot && slot->relation != scan.relation; slot = KeySlotOf(scan, first))
    first = slot->relation;
  if (first != relation && terms.memoizes()) ancestor_ = std::make_unique<Ancestor>(scan, first);
}

Partners::~Partners() = default;

const Integers& Partners::Get(const Batch& batch) {
  if (stamp_ == batch.stamp) return rows_;
  const auto carried = std::ranges::find(batch.rows, relation_, &Batch::Rows::relation);
  if (carried == batch.rows.begin()) {
    rows_ = {carried->numbers.get(), nullptr, 0, terms_.scan().rows - 1, batch.ascends};
  } else if (carried != batch.rows.end()) {
    SetRows(carried->numbers.get(), true, batch);
  } else if (!ByDistance(batch) && !ByAncestor(batch) && !ByKeptRows(batch) && !ByEntries(batch) && !ByMemo(batch)) {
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

bool Partners::ByAncestor(const Batch& batch) {
  // A row that has been repeated may have another partner on the way.
  if (!ancestor_ || batch.rows.size() != 1 || batch.rows[0].relation != terms_.scan().relation) return false;
  const Integers& from = terms_.RowsOf(ancestor_->relation, batch);
  if (from.max >= kMaxAncestorRows || !ancestor_->partners.Accepts(from.min, from.max, batch.size)) return false;
  // It remembers no negative number. A join that matches NULLs asks both before and after its rows are chosen.
  const int64_t shift = IsMatched(batch) && !terms_.scan().pipeline.relations[relation_].matches_nulls ? 0 : 1;
  const int64_t* found = ancestor_->partners.Get({from, static_cast<uint64_t>(shift)}, batch.size,
                                                 [&](const int64_t* positions, size_t count, int64_t* results) {
                                                   ancestor_->missed.Take(batch, positions, count);
                                                   Find(ancestor_->misses, ancestor_->missed, results);
                                                   simd::Scale(results, 1, shift, count, results);
                                                 });
  if (shift != 0) simd::Scale(found, 1, -shift, batch.size, found_.get());
  SetRows(shift != 0 ? found_.get() : found, true, batch);
  return true;
}

void Partners::StartUnit(const Batch& batch) {
  const Scan& scan = terms_.scan();
  if (scan.origin == nullptr || std::exchange(unit_, scan.unit) == scan.unit) return;
  const size_t wanted = batch.size * scan.rows / (terms_.RowsOf(scan.relation, batch).values[batch.size - 1] + 1);
  kept_rows_ = scan.PartnersOf(relation_, wanted);
  entries_ = kept_rows_ ? nullptr : scan.EntryRowsOf(relation_, wanted);
}

bool Partners::ByKeptRows(const Batch& batch) {
  if (!hashes_scanned_columns_) return false;
  StartUnit(batch);
  if (!kept_rows_) return false;
  int64_t* found = found_.get();
  ReadDistances(*kept_rows_, 0, terms_.RowsOf(terms_.scan().relation, batch), batch.size, found_);
  const uint32_t rows = side().table().rows;
  bool may_miss = kept_rows_->max_code == rows && simd::Offsets(found, 0, rows, -1, batch.size, found);
  may_miss |= side().Filter(batch.size, IsMatched(batch), found);
  SetRows(found, may_miss, batch);
  return true;
}

bool Partners::ByEntries(const Batch& batch) {
  if (!entries_) return false;
  const Scan& scan = terms_.scan();
  const Integers& rows = terms_.RowsOf(scan.relation, batch);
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
