#include "exec/kernels/grouping.h"

#include <numeric>

namespace varve::exec::kernels {
namespace {

// Clearing this many entries of an array costs less than hashing a row.
constexpr uint64_t kEntriesPerRow = 16;
constexpr int kPairBits = 32;

}  // namespace

class Grouping::Key {
 public:
  Key(Terms& terms, const duckdb::Expression& expression)
      : expression_(expression), term_(terms.Get(expression)), by_column_(terms, expression, kEntriesPerRow) {}

  const int64_t* Assign(const Batch& batch) {
    const int64_t* known = by_column_.Get(batch, [&](Terms& terms, const Batch& missed, int64_t* results) {
      const Keys keys = terms.Get(expression_).AsKeys(missed);
      const bool are_new = sql::kernels::IsSlot(expression_) && by_column_.has_lasting_codes();
      are_new ? ids.Append(keys, missed.size, results) : ids.Assign(keys, missed.size, results);
    });
    if (known != nullptr) return known;
    const Keys keys = term_.AsKeys(batch);
    if (keys.integers == nullptr || !by_value_.Accepts(keys.integers->min, keys.integers->max, batch.size)) {
      ids.Assign(keys, batch.size, assigned_.get());
      return assigned_.get();
    }
    return by_value_.Get({*keys.integers}, batch.size, [&](const int64_t* positions, size_t count, int64_t* results) {
      Integers missed{.values = room_.values.get()};
      simd::LookUp(keys.integers->values, kBatchRows, positions, count, room_.values.get());
      if (keys.integers->nulls != nullptr) {
        simd::LookUp(keys.integers->nulls, kBatchRows, positions, count, room_.nulls.get());
        missed.nulls = room_.nulls.get();
      }
      ids.Assign({.integers = &missed}, count, results);
    });
  }

  ValueIds ids;

 private:
  const duckdb::Expression& expression_;
  Term& term_;
  ColumnMemo by_column_;
  Memo by_value_{kEntriesPerRow};
  Buffer assigned_;
  IntegerRoom room_;
};

class Grouping::Pairs {
 public:
  const int64_t* Assign(const int64_t* left, size_t left_ids, const int64_t* right, size_t right_ids, size_t count) {
    const int bits = std::bit_width(right_ids - 1);
    const auto last = static_cast<int64_t>((left_ids << bits) - 1);
    const bool is_dense = memo_.Accepts(0, last, count);
    int64_t* packed = packed_.get();
    simd::Scale(left, int64_t{1} << (is_dense ? bits : kPairBits), 0, count, packed);
    simd::Apply(simd::Operation::kOr, packed, right, count, packed);
    if (!is_dense) {
      const Integers pairs{.values = packed};
      ids.Assign({.integers = &pairs}, count, scratch_.get());
      return scratch_.get();
    }
    const Codes codes{{packed, nullptr, 0, last}, static_cast<uint64_t>(bits)};
    return memo_.Get(codes, count, [&](const int64_t* positions, size_t misses, int64_t* results) {
      int64_t* missed = scratch_.get();
      for (size_t i = 0; i < misses; ++i) missed[i] = left[positions[i]] << kPairBits | right[positions[i]];
      const Integers pairs{.values = missed};
      ids.Assign({.integers = &pairs}, misses, results);
    });
  }

  ValueIds ids;

 private:
  Memo memo_{kEntriesPerRow};
  Buffer packed_, scratch_;
};

Grouping::Grouping(Terms& terms, const std::vector<sql::ExpressionPtr>& keys) {
  for (const sql::ExpressionPtr& key : keys) {
    if (!keys_.empty()) pairs_.push_back(std::make_unique<Pairs>());
    keys_.push_back(std::make_unique<Key>(terms, *key));
  }
}

Grouping::~Grouping() = default;

const int64_t* Grouping::Assign(const Batch& batch) {
  if (keys_.empty()) return Repeated<0>();
  const int64_t* groups = keys_[0]->Assign(batch);
  for (size_t i = 1; i < keys_.size(); ++i) {
    const size_t known = (i == 1 ? keys_[0]->ids : pairs_[i - 2]->ids).size();
    const int64_t* next = keys_[i]->Assign(batch);
    groups = pairs_[i - 1]->Assign(groups, known, next, keys_[i]->ids.size(), batch.size);
  }
  return groups;
}

void Grouping::Decode(size_t first, size_t count, duckdb::DataChunk& out) const {
  if (keys_.empty()) return;
  Buffer left, right;
  IntegerRoom room;
  std::iota(left.get(), left.get() + count, static_cast<int64_t>(first));
  for (size_t key = keys_.size() - 1; key > 0; --key) {
    const int64_t* pairs = pairs_[key - 1]->ids.IntegersOf(left.get(), count, room.values, room.nulls).values;
    for (size_t i = 0; i < count; ++i) {
      left.get()[i] = pairs[i] >> kPairBits;
      right.get()[i] = static_cast<uint32_t>(pairs[i]);
    }
    keys_[key]->ids.Decode(right.get(), count, out.data[key]);
  }
  keys_[0]->ids.Decode(left.get(), count, out.data[0]);
}

size_t Grouping::size() const {
  if (keys_.empty()) return 1;
  return pairs_.empty() ? keys_[0]->ids.size() : pairs_.back()->ids.size();
}

size_t Grouping::bytes() const {
  size_t total = 0;
  for (const auto& key : keys_) total += key->ids.bytes();
  for (const auto& pairs : pairs_) total += pairs->ids.bytes();
  return total;
}

}  // namespace varve::exec::kernels
