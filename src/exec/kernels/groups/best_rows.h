#pragma once

#include <vector>

#include "exec/kernels/groups/accumulator.h"

namespace varve::exec::kernels {

// For arg_min and arg_max: drops the rows that another row of their group has beaten, before their values are read.
class BestRows {
 public:
  static bool Suits(const duckdb::BoundAggregateExpression& call) {
    if (!DirectionOf(call) || call.children.size() != 2 || call.IsDistinct()) return false;
    const duckdb::LogicalType& rank = call.children[1]->return_type;
    return FitsIntegers(rank) && (ComparesAsInteger(rank) || rank.IsFloating());
  }

  BestRows(Terms& terms, const duckdb::BoundAggregateExpression& call)
      : call_(call),
        reduction_(*DirectionOf(call)),
        value_(terms.Get(*call.children[0])),
        rank_(terms.Get(*call.children[1])),
        taken_(terms, call),
        terms_(terms.scan(), false) {}

  // Gives the groups of the rows that are left, and adds the two arguments of those to `arguments`.
  std::span<const int64_t> Filter(const Batch& batch, const simd::Groups& groups,
                                  std::vector<duckdb::Vector>& arguments) {
    const Integers& all = *rank_.AsIntegers(batch);
    const size_t count = taken_.Choose(batch, Either(value_.Nulls(batch), all.nulls, batch.size, flags_));
    const int64_t* ids = taken_.Of(groups.ids, groups_);
    const int64_t* ranks = taken_.Of(all.values, ranks_);
    if (call_.children[1]->return_type.IsFloating()) {
      simd::OrderReals(ranks, true, count, ranks_.get());
      ranks = ranks_.get();
    }
    best_.resize(std::max(best_.size(), groups.bounds.max + 1 + simd::kPadding), IdentityOf(reduction_));
    simd::ReduceToGroups(reduction_, {ids, groups.bounds}, ranks, count, best_.data());
    simd::LookUp(best_.data(), groups.bounds.max + 1, ids, count, flags_.get());
    simd::Apply(simd::Operation::kEqual, flags_.get(), ranks, count, flags_.get());
    int64_t* positions = positions_.get();
    const size_t left = simd::ListFlags(flags_.get(), 1, count, positions);
    if (left == 0) return {};
    const int64_t* in_batch = taken_.Of(Counting(), ranks_);
    for (size_t i = 0; i < left; ++i) positions[i] = in_batch[positions[i]];
    left_.Take(batch, positions, left);
    for (const sql::ExpressionPtr& argument : call_.children)
      arguments.emplace_back(terms_.Get(*argument).AsVector(left_));
    simd::LookUp(groups.ids, kBatchRows, positions, left, groups_.get());
    return {groups_.get(), left};
  }

 private:
  static std::optional<simd::Reduction> DirectionOf(const duckdb::BoundAggregateExpression& call) {
    const std::string& name = call.function.name;
    if (name == "arg_min" || name == "argmin" || name == "min_by") return simd::Reduction::kMin;
    if (name == "arg_max" || name == "argmax" || name == "max_by") return simd::Reduction::kMax;
    return std::nullopt;
  }

  const duckdb::BoundAggregateExpression& call_;
  const simd::Reduction reduction_;
  Term& value_;
  Term& rank_;
  TakenRows taken_;
  Terms terms_;
  std::vector<int64_t> best_;  // By group, and padded.
  Batch left_;
  Buffer flags_, groups_, ranks_, positions_;
};

}  // namespace varve::exec::kernels
