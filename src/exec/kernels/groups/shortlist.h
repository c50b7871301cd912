#pragma once

#include <memory>
#include <vector>

#include "exec/kernels/groups/accumulator.h"

namespace varve::exec::kernels {

// For values that compare as integers, or reals. One that comes earlier in that order never has a lower rank.
void RankValues(const Integers& values, const duckdb::LogicalType& type, bool descends, bool nulls_first, size_t count,
                int64_t* ranks);

// Stand-ins for values of 128 bits, which RankValues orders among those that fit in 64. Near ones may tie.
Integers Squeeze(duckdb::Vector& wide, size_t count, IntegerRoom& room);
// Whether Squeeze would leave them as they are, or they are of a narrower type.
bool NeedNoSqueezing(const Integers& values, const duckdb::LogicalType& type);

using Accumulators = std::span<const std::unique_ptr<Accumulator>>;

// Keeps those of `groups` that may pass the pipeline's shortlist, by their aggregates alone.
void ApplyShortlist(duckdb::ClientContext& context, const sql::kernels::Pipeline& pipeline, Accumulators states,
                    std::vector<int64_t>& groups);

// Keeps the `length` groups whose totals are highest, and gives bounds of the others' totals and 0. A NULL counts as 0,
// or as the greatest integer. A real counts as the integer that has its order. It gives nothing and keeps all if they
// are no more, or have no such totals.
std::optional<simd::Bounds> CutToLeaders(Accumulator& totals, bool is_real, size_t length, bool nulls_first,
                                         std::vector<int64_t>& groups);

}  // namespace varve::exec::kernels
