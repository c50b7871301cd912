#include "exec/kernels/terms/in_list.h"

#include <absl/container/flat_hash_set.h>

#include <bitset>

#include "columns/integers.h"
#include "exec/kernels/terms/terms.h"

namespace varve::exec::kernels {
namespace {

class InList : public Term {
 public:
  InList(Terms& terms, const duckdb::BoundOperatorExpression& test, absl::flat_hash_set<int64_t> members, bool has_null)
      : Term(terms, test), operand_(terms.Get(*test.children[0])), members_(std::move(members)), has_null_(has_null) {
    for (const int64_t member : members_) least_ = std::min(least_, member);
    for (const int64_t member : members_) {
      if (PlaceOf(member) < kNear) near_.set(PlaceOf(member));
    }
    has_far_members_ = near_.count() < members_.size();
  }

 private:
  static constexpr uint64_t kNear = 1 << 16;

  // All values that are not near the least member share the last place, which is never set.
  size_t PlaceOf(int64_t value) const { return std::min(static_cast<uint64_t>(value) - least_, kNear); }

  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    const Integers* operand = operand_.AsIntegers(batch);
    if (operand == nullptr) return std::nullopt;
    int64_t* missing = missing_.get();
    const std::span values(operand->values, batch.size);
    if (has_far_members_) {
      std::ranges::transform(values, missing, [&](int64_t value) { return !members_.contains(value); });
    } else {
      std::ranges::transform(values, missing, [&](int64_t value) { return !near_[PlaceOf(value)]; });
    }
    const int64_t* nulls = Either(operand->nulls, has_null_ ? missing : nullptr, batch.size, room_.nulls);
    if (expression_.GetExpressionType() == duckdb::ExpressionType::COMPARE_NOT_IN)
      return Integers{missing, nulls, 0, 1};
    simd::Apply(simd::Operation::kAndNot, Repeated<1>(), missing, batch.size, room_.values.get());
    return Integers{room_.values.get(), nulls, 0, 1};
  }

  Term& operand_;
  const absl::flat_hash_set<int64_t> members_;
  const bool has_null_;
  int64_t least_ = INT64_MAX;
  std::bitset<kNear + 1> near_;
  bool has_far_members_ = false;
  Buffer missing_;
};

// It lists no NULL.
class UuidList : public Term {
 public:
  UuidList(Terms& terms, const duckdb::BoundOperatorExpression& test)
      : Term(terms, test), operand_(terms.Get(*test.children[0])) {
    for (const sql::ExpressionPtr& listed : test.children | std::views::drop(1)) {
      const auto uuid = listed->Cast<duckdb::BoundConstantExpression>().value.GetValueUnsafe<duckdb::hugeint_t>();
      members_.emplace(uuid.upper, uuid.lower);
    }
  }

  static bool Suits(const duckdb::BoundOperatorExpression& test) {
    return std::ranges::all_of(test.children, [&](const sql::ExpressionPtr& part) {
      const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(part.get());
      return part->return_type == duckdb::LogicalType::UUID &&
             (part == test.children[0] || (constant != nullptr && !constant->value.IsNull()));
    });
  }

 private:
  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    duckdb::Vector& operand = *operand_.AsKeys(batch).vector;
    duckdb::UnifiedVectorFormat format;
    operand.ToUnifiedFormat(batch.size, format);
    const bool wants_members = expression_.GetExpressionType() == duckdb::ExpressionType::COMPARE_IN;
    int64_t* passes = room_.values.get();
    for (size_t i = 0; i < batch.size; ++i) {
      const duckdb::hugeint_t uuid = format.GetData<duckdb::hugeint_t>()[format.sel->get_index(i)];
      passes[i] = members_.contains({uuid.upper, uuid.lower}) == wants_members ? 1 : 0;
    }
    return Integers{passes, NullsOf(operand, batch.size, room_.nulls), 0, 1};
  }

  Term& operand_;
  absl::flat_hash_set<std::pair<int64_t, uint64_t>> members_;
};

}  // namespace

std::unique_ptr<Term> NewInListTerm(Terms& terms, const duckdb::Expression& expression) {
  using enum duckdb::ExpressionType;
  if (expression.GetExpressionType() != COMPARE_IN && expression.GetExpressionType() != COMPARE_NOT_IN) return nullptr;
  const auto& test = expression.Cast<duckdb::BoundOperatorExpression>();
  const duckdb::LogicalType& type = test.children[0]->return_type;
  if (UuidList::Suits(test)) return std::make_unique<UuidList>(terms, test);
  if (!ComparesAsInteger(type)) return nullptr;
  absl::flat_hash_set<int64_t> members;
  bool has_null = false;
  for (const sql::ExpressionPtr& listed : test.children | std::views::drop(1)) {
    if (listed->GetExpressionType() != VALUE_CONSTANT || listed->return_type != type) return nullptr;
    const duckdb::Value& value = listed->Cast<duckdb::BoundConstantExpression>().value;
    has_null |= value.IsNull();
    if (value.IsNull()) continue;
    const columns::Int128 member = columns::ClampedInteger(value);
    if (member < INT64_MIN || member > INT64_MAX) return nullptr;
    members.insert(static_cast<int64_t>(member));
  }
  return std::make_unique<InList>(terms, test, std::move(members), has_null);
}

}  // namespace varve::exec::kernels
