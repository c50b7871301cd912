#include "exec/kernels/group_key.h"

#include <bit>

#include "exec/kernels/operators.h"

namespace varve::exec::kernels {
namespace {

using sql::kernels::Slot;

// Clearing this many entries of an array costs less than hashing a row.
constexpr uint64_t kEntriesPerRow = 16;

// Otherwise remembering a number for each code of its column saves evaluating it.
bool IsCheapInteger(Terms& terms, const duckdb::Expression& expression) {
  if (!FitsIntegers(expression.return_type)) return false;
  return sql::kernels::IsSlot(expression) || sql::kernels::SlotsOf(expression).size() != 1 ||
         NewOperatorTerm(terms, expression) != nullptr;
}

}  // namespace

GroupKey::GroupKey(Terms& terms, const duckdb::Expression& expression)
    : terms_(terms), expression_(expression), term_(terms.Get(expression)) {
  if (IsCheapInteger(terms, expression)) return;
  if (sql::kernels::IsSlot(expression) && Slot::Of(expression).relation != terms.scan().relation) {
    const columns::Column& column = terms.scan().ColumnAt(Slot::Of(expression));
    if (column.encoding == columns::Encoding::kDictionary) dictionary_ = &column;
  }
  if (dictionary_ == nullptr) by_column_.emplace(terms, expression, kEntriesPerRow);
}

void GroupKey::Number(const Keys& keys, size_t count, int64_t* out) {
  if (keys.integers == nullptr) return texts_.Assign(keys, count, out);
  std::copy_n(integers_.Assign({keys.integers, 1}, count), count, out);
}

Integers GroupKey::Get(const Batch& batch) {
  if (dictionary_ != nullptr) {
    return ReadCodes(*dictionary_, terms_.RowsOf(Slot::Of(expression_).relation, batch), batch.size, room_);
  }
  if (!by_column_) return *term_.AsIntegers(batch);
  const int64_t* found = by_column_->Get(batch, [&](Terms& terms, const Batch& missed, int64_t* results) {
    Number(terms.Get(expression_).AsKeys(missed), missed.size, results);
  });
  if (found == nullptr) Number(term_.AsKeys(batch), batch.size, room_.values.get());
  return {found != nullptr ? found : room_.values.get(), nullptr, 0,
          static_cast<int64_t>(std::bit_ceil(numbers()) - 1)};
}

void GroupKey::Decode(const Integers& keys, size_t count, duckdb::Vector& out) {
  if (dictionary_ != nullptr) {
    auto* strings = duckdb::FlatVector::GetData<duckdb::string_t>(out);
    for (size_t i = 0; i < count; ++i) {
      const bool is_null = keys.nulls != nullptr && keys.nulls[i] != 0;
      const std::string_view text = is_null ? "" : dictionary_->strings[keys.values[i]];
      strings[i] = duckdb::string_t(text.data(), text.size());
      if (is_null) duckdb::FlatVector::Validity(out).SetInvalid(i);
    }
  } else if (!FitsIntegers(expression_.return_type)) {
    texts_.Decode(keys.values, count, out);
  } else {
    ToVector(by_column_ ? integers_.KeyOf(0, keys.values, count, room_) : keys, count, out);
  }
}

}  // namespace varve::exec::kernels
