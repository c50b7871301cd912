#pragma once

#include "exec/kernels/groups/accumulator.h"
#include "exec/kernels/groups/group_key.h"
#include "exec/kernels/groups/pair_set.h"
#include "sql/aggregates/stored_set.h"
#include "sql/wire/set_encoding.h"

namespace varve::exec::kernels {

// The first half of count(DISTINCT x), which may also take the stored sets of x.
class DistinctSets : public Accumulator {
 public:
  DistinctSets(Terms& terms, const duckdb::BoundAggregateExpression& call, const sql::pb::IntegerDomain& domain,
               const Numberings* numberings);

  void Add(const Batch& batch, const simd::Groups& groups) override;
  bool CanAbsorb(const Accumulator& other) const override;
  void Absorb(Accumulator& other, std::span<const int64_t> groups) override;
  void Close(size_t groups, bool is_whole) override;
  void Finalize(const int64_t* groups, size_t count, duckdb::Vector& out) override;
  void GiveResults(const int64_t* groups, size_t count, duckdb::Vector& out) override;
  size_t bytes() const override { return key_.bytes() + pairs_.bytes(); }

 private:
  void AddValues(const Batch& batch, const simd::Groups& groups);
  void AddOffsets(const simd::Groups& groups, const int64_t* values, size_t count);
  void AddSets(const Batch& batch, const simd::Groups& groups);
  void AddMembers(int64_t group, std::span<const int64_t> members);
  void FlushMembers();
  // What these two give is valid until the next call. The second encodes the values that the numbers stand for.
  std::string_view Encode(size_t group);
  std::string_view EncodeNumbered(std::span<const uint32_t> numbers);

  const duckdb::BoundAggregateExpression& call_;
  const sql::pb::IntegerDomain& domain_;
  GroupKey key_;
  Term* const sets_;  // Of the cells of a summary, or null.
  std::vector<sql::StoredSet> stored_;
  size_t waiting_ = 0;  // So many members are in `values_`, and their groups in `groups_`.
  TakenRows taken_;
  PairSet pairs_;
  bool is_whole_ = false;
  sql::SetWriter writer_{domain_};
  VectorRoom decoded_;
  IntegerRoom integers_;
  std::vector<uint32_t> listed_;
  Buffer groups_, values_, offsets_, rows_;
};

}  // namespace varve::exec::kernels
