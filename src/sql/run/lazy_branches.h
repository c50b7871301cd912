#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>

#include "base/error.h"
#include "sql/bind/bound_query.h"
#include "sql/logical/statement_state.h"

namespace varve::sql {

// A subquery that is uncorrelated, or in a branch of CASE or COALESCE, runs before any row asks for it, so it can fail
// a statement that does not need it. A statement that meets a bad value is therefore planned again, with an error in
// the place of each such subquery, and gets back those whose error a row reaches. A run that ends has read none that
// was left out, so its answer is the statement's.
class LazyBranches {
 public:
  BoundQuery Plan(StatementState& statement, const std::function<BoundQuery()>& plan);
  // Notes why a run failed, and tells whether the next plan may do better.
  bool MayAvoid(const Error& error);
  // While this holds, a later row may yet make the run start again, so none may leave.
  bool MayLackSubquery() const { return !is_settled_ && left_out_.size() > reached_.size(); }
  // Notes that a run has come to its end with the subqueries that it has.
  void Settle() { is_settled_ = true; }
  // For a run that cannot start again. If it has still reached a subquery that was left out, as by a random choice,
  // throws the first run's error.
  void HideStandIn(const Error& error) const;

 private:
  std::optional<uint64_t> ReachedBy(const Error& error) const;

  bool has_subqueries_ = false;
  bool is_settled_ = false;
  std::optional<Error> first_error_;
  duckdb::vector<duckdb::LogicalType> types_;  // Of the first plan, which the client may have been told.
  std::set<uint64_t> left_out_;
  std::set<uint64_t> reached_;
};

}  // namespace varve::sql
