#include "exec/kernels/groups/group_key.h"

#include <bit>

#include "base/require.h"
#include "exec/kernels/terms/operators.h"
#include "sql/content_names.h"

namespace varve::exec::kernels {
namespace {

using sql::kernels::Slot;

// Clearing this many entries of an array costs less than hashing a row.
constexpr uint64_t kEntriesPerRow = 16;

// Otherwise remembering a number for each code of its column saves evaluating it.
bool IsCheapInteger(Terms& terms, const duckdb::Expression& expression) {
  if (!FitsIntegers(expression.return_type)) return false;
  if (expression.return_type.IsFloating() && RoundedNumberIn(expression) != nullptr) return false;
  return sql::kernels::IsSlot(expression) || sql::kernels::SlotsOf(expression).size() != 1 ||
         NewOperatorTerm(terms, expression) != nullptr;
}

}  // namespace

GroupKey::GroupKey(Terms& terms, const duckdb::Expression& expression, const Numberings* numberings, Wanted wanted)
    : terms_(terms), expression_(expression), term_(terms.Get(expression)) {
  if (sql::kernels::IsSlot(expression)) {
    const Slot slot = Slot::Of(expression);
    if (wanted != Wanted::kValues) looked_up_ = LookedUpNumbers::For(terms, slot);
    if (looked_up_) {
      number_of_null_ = LookedUpNumbers::kNumberOfNull;
      return;
    }
    if (slot.relation != terms.scan().relation && !FitsIntegers(expression.return_type)) {
      const columns::Column& column = terms.scan().ColumnAt(slot);
      if (column.encoding == columns::Encoding::kDictionary) dictionary_ = &column;
    }
    if (dictionary_ != nullptr) return;
    if (numberings != nullptr && numberings->contains(slot.index())) vocabulary_ = numberings->at(slot.index());
    if (vocabulary_ && vocabulary_->is_overgrown()) vocabulary_ = nullptr;
  }
  if (vocabulary_) {
    number_of_null_ = Vocabulary::kNumberOfNull;
  } else if (wanted == Wanted::kSmallNumbers || (wanted == Wanted::kCheapest && !IsCheapInteger(terms, expression))) {
    by_column_.emplace(terms, expression, kEntriesPerRow);
  }
}

std::shared_ptr<const EqualRows> GroupKey::EqualRowsOf(const Scan& scan, const duckdb::Expression& expression) {
  if (!sql::kernels::IsSlot(expression) || expression.return_type.InternalType() != duckdb::PhysicalType::VARCHAR)
    return nullptr;
  const Slot slot = Slot::Of(expression);
  if (slot.relation == scan.relation || scan.ColumnAt(slot).encoding != columns::Encoding::kPlain) return nullptr;
  const IndexedTable& table = scan.sides[slot.relation]->table();
  return table.equal_rows ? table.equal_rows(slot.column) : nullptr;
}

void GroupKey::UseRows(std::shared_ptr<const EqualRows> equal_rows) {
  equal_rows_ = std::move(equal_rows);
  vocabulary_ = nullptr;
  by_column_.reset();
  number_of_null_.reset();
}

Integers GroupKey::FirstEqualRows(const Batch& batch) {
  const Integers& rows = terms_.RowsOf(Slot::Of(expression_).relation, batch);
  if (equal_rows_->is_distinct()) return rows;
  const std::vector<int32_t>& first = equal_rows_->first();
  simd::LookUp(first.data(), first.size() - simd::kPadding, 0, rows.values, batch.size, found_.get());
  return {found_.get(), term_.Nulls(batch), rows.min, rows.max};
}

void GroupKey::Number(const Keys& keys, size_t count, int64_t* out) {
  if (keys.integers == nullptr) {
    texts_.Assign(keys, count, out, expected_numbers_);
  } else {
    std::copy_n(integers_.Assign({keys.integers, 1}, count), count, out);
  }
  if (number_of_null_) return;
  const int64_t* nulls = keys.integers != nullptr ? keys.integers->nulls : NullsOf(*keys.vector, count, found_);
  const size_t first = nulls != nullptr ? std::find(nulls, nulls + count, 1) - nulls : count;
  if (first < count) number_of_null_ = out[first];
}

void GroupKey::LookUpInVocabulary(const Batch& batch, int64_t* out) {
  const Scan& scan = terms_.scan();
  const Slot slot = Slot::Of(expression_);
  const columns::Column& column = scan.ColumnAt(slot);
  const Integers& rows = terms_.RowsOf(slot.relation, batch);
  if (std::exchange(unit_, scan.unit) != scan.unit && (slot.relation == 0 || !column_numbers_)) {
    const size_t wanted = batch.size * scan.rows / (terms_.RowsOf(0, batch).values[batch.size - 1] + 1);
    const std::string name = sql::ContentName(scan.pipeline.relations[slot.relation].columns[slot.column]);
    if (slot.relation == 0) {
      const UnitOrigin& origin = *scan.origin;
      column_numbers_ = vocabulary_->NumbersOf(column, fmt::format("{} {} {}", origin.file, origin.row_group, name),
                                               origin.part, wanted);
    } else {
      column_numbers_ =
          vocabulary_->NumbersOf(column, fmt::format("{} {}", scan.sides[slot.relation]->table().name, name),
                                 {.group_rows = column.rows, .is_whole = true}, wanted);
    }
  }
  if (!column_numbers_) return vocabulary_->Number(term_.AsKeys(batch), batch.size, out);
  const bool by_entry = column.encoding == columns::Encoding::kDictionary;
  const auto numbers =
      std::span(column_numbers_->numbers).subspan(by_entry || slot.relation != 0 ? 0 : scan.origin->part.first_row);
  const Integers places = by_entry ? ReadCodes(column, rows, batch.size, room_) : rows;
  if (places.ascends) {
    simd::Gather({numbers.data(), sizeof(int32_t)}, 0, 1, places.values, batch.size, out);
  } else {
    simd::LookUp(numbers.data(), numbers.size() - simd::kPadding, 0, places.values, batch.size, out);
  }
  static_assert(Vocabulary::kNumberOfNull == 0);
  if (places.nulls != nullptr) simd::Apply(simd::Operation::kAndNot, out, places.nulls, batch.size, out);
}

Integers GroupKey::Get(const Batch& batch) {
  if (looked_up_) return looked_up_->Get(batch);
  if (dictionary_ != nullptr) {
    return ReadCodes(*dictionary_, terms_.RowsOf(Slot::Of(expression_).relation, batch), batch.size, room_);
  }
  if (equal_rows_) return FirstEqualRows(batch);
  if (vocabulary_) {
    LookUpInVocabulary(batch, found_.get());
    return {found_.get(), nullptr, 0, static_cast<int64_t>(vocabulary_->size()) - 1};
  }
  if (!by_column_) return *term_.AsIntegers(batch);
  const int64_t* found = by_column_->Get(batch, [&](Terms& terms, const Batch& missed, int64_t* results) {
    Number(terms.Get(expression_).AsKeys(missed), missed.size, results);
  });
  if (found == nullptr) Number(term_.AsKeys(batch), batch.size, room_.values.get());
  return Numbers(found != nullptr ? found : room_.values.get());
}

Integers GroupKey::Numbers(const int64_t* items) const {
  return {items, nullptr, 0, static_cast<int64_t>(std::bit_ceil(std::max(numbers(), expected_numbers_)) - 1)};
}

Integers GroupKey::NumbersOf(const Integers& values, size_t count) {
  VARVE_REQUIRE(is_numbered());
  Number({.integers = &values}, count, room_.values.get());
  return Numbers(room_.values.get());
}

std::vector<int64_t> GroupKey::Absorb(GroupKey& other) {
  std::vector<int64_t> own;
  VectorRoom vector;
  Buffer theirs, found;
  for (size_t first = 0; first < other.numbers(); first += kBatchRows) {
    const size_t count = std::min(kBatchRows, other.numbers() - first);
    simd::Scale(Counting(), 1, static_cast<int64_t>(first), count, theirs.get());
    if (FitsIntegers(expression_.return_type)) {
      const Integers values = other.integers_.KeyOf(0, theirs.get(), count, room_);
      Number({.integers = &values}, count, found.get());
    } else {
      const Keys values{.vector = &vector.Fresh(expression_.return_type)};
      other.texts_.Decode(theirs.get(), count, *values.vector);
      Number(values, count, found.get());
    }
    own.append_range(std::span(found.get(), count));
  }
  return own;
}

void GroupKey::TradeSizes(SizeNotes& notes) {
  expected_numbers_ = notes.Trade(numbers());
  integers_.TradeSizes(notes);
}

size_t GroupKey::bytes() const {
  // The run then ends, as one with too many values of its own would.
  constexpr size_t kBeyondAnyLimit = size_t{1} << 40;
  return vocabulary_ && vocabulary_->is_overgrown() ? kBeyondAnyLimit : integers_.bytes() + texts_.bytes();
}

void GroupKey::Decode(const Integers& keys, size_t count, duckdb::Vector& out) {
  if (looked_up_ || equal_rows_) {
    ReadVector(terms_.scan().ColumnAt(Slot::Of(expression_)), RowsOf(keys, count), count, room_, out);
  } else if (dictionary_ != nullptr) {
    auto* strings = duckdb::FlatVector::GetData<duckdb::string_t>(out);
    for (size_t i = 0; i < count; ++i) {
      const bool is_null = keys.nulls != nullptr && keys.nulls[i] != 0;
      const std::string_view text = is_null ? "" : dictionary_->strings[keys.values[i]];
      strings[i] = duckdb::string_t(text.data(), text.size());
      if (is_null) duckdb::FlatVector::Validity(out).SetInvalid(i);
    }
  } else if (vocabulary_) {
    vocabulary_->Decode(keys.values, count, out);
  } else if (!FitsIntegers(expression_.return_type)) {
    texts_.Decode(keys.values, count, out);
  } else {
    ToVector(by_column_ ? integers_.KeyOf(0, keys.values, count, room_) : keys, count, out);
  }
}

}  // namespace varve::exec::kernels
