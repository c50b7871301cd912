#include "exec/kernels/groups/distinct_rows.h"

#include <duckdb/planner/expression/bound_constant_expression.hpp>

#include <bit>

namespace varve::exec::kernels {

class DistinctRows::Filter : public Term {
 public:
  Filter(Terms& terms, std::vector<size_t> arguments, Term* own_filter)
      : Term(terms, terms.Keep(duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::BOOLEAN(true)))),
        arguments_(std::move(arguments)),
        own_filter_(own_filter),
        table_(arguments_.size() + (own_filter != nullptr ? 2 : 1)) {}

  bool IsFor(const std::vector<size_t>& arguments, const Term* own_filter) const {
    return arguments == arguments_ && own_filter == own_filter_;
  }

  void Prepare(const Batch& batch, const Integers& groups, std::span<const Integers> values) {
    tuples_.assign({groups});
    for (const size_t argument : arguments_) tuples_.push_back(values[argument]);
    const int64_t* passing = own_filter_ != nullptr ? own_filter_->Truth(batch) : Repeated<1>();
    if (own_filter_ != nullptr) tuples_.push_back({passing, nullptr, 0, 1});
    if (tuples_.size() == 2) return PrepareOneKey(batch.size);
    table_.Assign(tuples_, batch.size);
    int64_t* firsts = firsts_.Fill(0, batch.size);
    for (const int64_t row : table_.new_rows()) firsts[row] = passing[row];
  }

  KeyTable& table() { return table_; }
  size_t bytes() const { return table_.bytes() + first_values_.capacity() * sizeof(int64_t); }

 private:
  // A row that has this very value goes to the table, as a NULL does.
  static constexpr int64_t kNoValue = INT64_MIN;

  std::optional<Integers> ComputeIntegers(const Batch&) override { return Integers{firsts_.get(), nullptr, 0, 1}; }

  // Where groups are many, most have only one value. So a group's first one stays out of the table.
  void PrepareOneKey(size_t count) {
    const int64_t* groups = tuples_[0].values;
    const int64_t* values = tuples_[1].values;
    if (tuples_[1].nulls != nullptr) {
      simd::Choose(tuples_[1].nulls, Repeated<kNoValue>(), values, count, rooms_[1].values.get());
      values = rooms_[1].values.get();
    }
    first_values_.resize(tuples_[0].max + 1, kNoValue);
    int64_t* __restrict known = first_values_.data();
    int64_t* __restrict firsts = firsts_.get();
    int64_t* __restrict is_other = flags_.get();
    for (size_t i = 0; i < count; ++i) __builtin_prefetch(known + groups[i], 1);
    for (size_t i = 0; i < count; ++i) {
      const int64_t before = known[groups[i]];
      const int64_t is_first = before == kNoValue ? 1 : 0;
      const int64_t after = before ^ ((before ^ values[i]) & -is_first);
      known[groups[i]] = after;
      is_other[i] = (after != values[i] ? 1 : 0) | (values[i] == kNoValue ? 1 : 0);
      firsts[i] = is_first & ~is_other[i];
    }
    int64_t* others = others_.get();
    const size_t left = simd::ListFlags(is_other, 1, count, others);
    if (left == 0) return;
    for (size_t i = 0; i < tuples_.size(); ++i) {
      Integers& part = tuples_[i];
      simd::Take(std::exchange(part.values, rooms_[i].values.get()), others, left, rooms_[i].values.get());
      if (part.nulls != nullptr)
        simd::Take(std::exchange(part.nulls, rooms_[i].nulls.get()), others, left, rooms_[i].nulls.get());
    }
    table_.Assign(tuples_, left);
    for (const int64_t row : table_.new_rows()) firsts[others[row]] = 1;
  }

  const std::vector<size_t> arguments_;
  Term* const own_filter_;
  KeyTable table_;
  std::vector<Integers> tuples_;
  std::vector<int64_t> first_values_;  // By group.
  std::array<IntegerRoom, 2> rooms_;
  Buffer firsts_, flags_, others_;
};

DistinctRows::DistinctRows(Terms& terms) : terms_(terms) {}

DistinctRows::~DistinctRows() = default;

Term& DistinctRows::FilterFor(const duckdb::BoundAggregateExpression& call) {
  std::vector<size_t> arguments;
  for (const duckdb::Expression* part : sql::kernels::DistinctParts(call)) {
    const auto known = std::ranges::find_if(arguments_, [&](const auto* other) { return other->Equals(*part); });
    arguments.push_back(known - arguments_.begin());
    if (known != arguments_.end()) continue;
    arguments_.push_back(part);
    keys_.emplace_back(terms_, *part);
  }
  Term* own_filter = call.filter ? &terms_.Get(*call.filter) : nullptr;
  for (const std::unique_ptr<Filter>& filter : filters_) {
    if (filter->IsFor(arguments, own_filter)) return *filter;
  }
  return *filters_.emplace_back(std::make_unique<Filter>(terms_, std::move(arguments), own_filter));
}

void DistinctRows::Prepare(const Batch& batch, const simd::Groups& groups, size_t all_groups) {
  groups_ = all_groups;
  const auto most = static_cast<int64_t>(std::bit_ceil(std::max(all_groups, expected_groups_)) - 1);
  values_.clear();
  for (GroupKey& key : keys_) values_.push_back(key.Get(batch));
  for (const std::unique_ptr<Filter>& filter : filters_)
    filter->Prepare(batch, {groups.ids, nullptr, 0, most}, values_);
}

void DistinctRows::TradeSizes(SizeNotes& notes) {
  expected_groups_ = notes.Trade(groups_);
  for (GroupKey& key : keys_) key.TradeSizes(notes);
  for (const std::unique_ptr<Filter>& filter : filters_) filter->table().TradeSizes(notes);
}

size_t DistinctRows::bytes() const {
  size_t total = 0;
  for (const GroupKey& key : keys_) total += key.bytes();
  for (const std::unique_ptr<Filter>& filter : filters_) total += filter->bytes();
  return total;
}

}  // namespace varve::exec::kernels
