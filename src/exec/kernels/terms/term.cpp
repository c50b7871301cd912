#include "exec/kernels/terms/term.h"

#include <duckdb/planner/expression_iterator.hpp>

#include "base/fallback.h"
#include "embedded/instance.h"
#include "exec/kernels/terms/growth.h"
#include "exec/kernels/terms/terms.h"

namespace varve::exec::kernels {

using duckdb::Expression;
using duckdb::Vector;

namespace {

bool SparesOperands(const Expression& expression) {
  using enum duckdb::ExpressionType;
  return std::ranges::contains(std::array{CASE_EXPR, OPERATOR_COALESCE, CONJUNCTION_AND, CONJUNCTION_OR},
                               expression.GetExpressionType());
}

}  // namespace

// DuckDB's executor over other terms: the operands of the expression's root, or only its columns.
class Term::Executor {
 public:
  Executor(Terms& terms, const Expression& expression, bool root_only)
      : source_(expression.Copy()), executor_(terms.scan().context) {
    duckdb::vector<duckdb::LogicalType> types;
    const std::function<void(sql::ExpressionPtr&)> bind = [&](sql::ExpressionPtr& operand) {
      if (!sql::kernels::IsSlot(*operand) && (!root_only || sql::kernels::SlotsOf(*operand).empty())) {
        return duckdb::ExpressionIterator::EnumerateChildren(*operand, bind);
      }
      operands_.push_back(&terms.Get(*operand));
      types.push_back(operand->return_type);
      auto reference = duckdb::make_uniq<duckdb::BoundReferenceExpression>(types.back(), types.size() - 1);
      terms.Keep(std::exchange(operand, std::move(reference)));
    };
    duckdb::ExpressionIterator::EnumerateChildren(*source_, bind);
    executor_.AddExpression(*source_);
    if (!types.empty()) input_.InitializeEmpty(types);
  }

  Vector& Execute(const Batch& batch) {
    Vector& result = result_.Fresh(source_->return_type);
    executor_.ExecuteExpression(Input(batch), result);
    return result;
  }

  const int64_t* Select(const Batch& batch, Buffer& room) {
    duckdb::SelectionVector chosen(batch.size);
    const size_t count = executor_.SelectExpression(Input(batch), chosen);
    int64_t* flags = room.Fill(0, batch.size);
    for (size_t i = 0; i < count; ++i) flags[chosen.get_index(i)] = 1;
    return flags;
  }

 private:
  duckdb::DataChunk& Input(const Batch& batch) {
    for (size_t i = 0; i < operands_.size(); ++i) input_.data[i].Reference(operands_[i]->AsVector(batch));
    input_.SetCardinality(batch.size);
    return input_;
  }

  sql::ExpressionPtr source_;
  std::vector<Term*> operands_;
  duckdb::ExpressionExecutor executor_;
  duckdb::DataChunk input_;
  VectorRoom result_;
};

Term::Term(Terms& terms, const Expression& expression)
    : terms_(terms),
      expression_(expression),
      speculates_(!SparesOperands(expression) || !MayGrowWithoutBound(expression)) {}

Term::~Term() = default;

template <typename Attempt>
void Term::Speculate(const Attempt& attempt) {
  if (!speculates_) return;
  try {
    attempt();
  } catch (const duckdb::Exception&) {
    if (sql::kernels::IsSlot(expression_)) throw;
    NoteFallback("computing a term for all rows", embedded::CurrentDuckDbError(), Expected::kFaultsAndRefusals);
    speculates_ = false;
  }
}

Term::Executor& Term::Whole() {
  if (!whole_) whole_ = std::make_unique<Executor>(terms_, expression_, false);
  return *whole_;
}

void Term::TryKernel(const Batch& batch) {
  if (kernel_stamp_ == batch.stamp) return;
  integers_.reset();
  if (MayFitIntegers(type())) Speculate([&] { integers_ = ComputeIntegers(batch); });
  kernel_stamp_ = batch.stamp;
  integers_stamp_ = integers_ ? batch.stamp : 0;
}

const Integers* Term::AsIntegers(const Batch& batch) {
  TryKernel(batch);
  if (integers_stamp_ != batch.stamp) {
    integers_ = ToIntegers(AsVector(batch), batch.size, room_);
    integers_stamp_ = batch.stamp;
  }
  return integers_ ? &*integers_ : nullptr;
}

Vector& Term::AsVector(const Batch& batch) {
  if (vector_stamp_ == batch.stamp) return *vector_;
  vector_stamp_ = 0;
  vector_ = nullptr;
  TryKernel(batch);
  if (integers_) {
    vector_ = &vector_room_.Fresh(type());
    ToVector(*integers_, batch.size, *vector_);
  } else {
    Speculate([&] {
      vector_ = ComputeVector(batch);
      if (vector_ != nullptr) return;
      if (!root_only_) root_only_ = std::make_unique<Executor>(terms_, expression_, true);
      vector_ = &root_only_->Execute(batch);
    });
    if (vector_ == nullptr) vector_ = &Whole().Execute(batch);
  }
  vector_stamp_ = batch.stamp;
  return *vector_;
}

Keys Term::AsKeys(const Batch& batch) {
  if (FitsIntegers(type())) return {.integers = AsIntegers(batch)};
  return {.vector = &AsVector(batch)};
}

// Unlike evaluating AND or OR, selecting by it spares the later operands the rows that the earlier ones have decided.
const int64_t* Term::Truth(const Batch& batch) {
  const Integers* result = nullptr;
  Speculate([&] { result = AsIntegers(batch); });
  if (result == nullptr) return Whole().Select(batch, flags_);
  if (result->nulls == nullptr) return result->values;
  simd::Apply(simd::Operation::kAndNot, result->values, result->nulls, batch.size, flags_.get());
  return flags_.get();
}

const int64_t* Term::Nulls(const Batch& batch) {
  TryKernel(batch);
  return integers_ ? integers_->nulls : NullsOf(AsVector(batch), batch.size, room_.nulls);
}

}  // namespace varve::exec::kernels
