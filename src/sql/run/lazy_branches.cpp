#include "sql/run/lazy_branches.h"

#include <algorithm>
#include <string>
#include <string_view>

#include "base/fallback.h"
#include "embedded/instance.h"

namespace varve::sql {
namespace {

// Each subquery that is read costs a run, also in a statement that is bound to fail.
constexpr size_t kMostRunsForPlainSubqueries = 8;

std::string ErrorFor(uint64_t subquery) { return fmt::format("a row needs subquery {} of its branch", subquery); }

// These classes are a second row of a scalar subquery, and bad values.
bool IsOfValues(const Error& error) { return error.code().starts_with("21") || error.code().starts_with("22"); }

}  // namespace

BoundQuery LazyBranches::Plan(StatementState& statement, const std::function<BoundQuery()>& plan) {
  if (!first_error_) {
    BoundQuery query = plan();
    has_subqueries_ = query.has_branch_subquery;
    if (has_subqueries_) types_ = query.types;
    return query;
  }
  statement.error_for_subquery = [this](uint64_t subquery, bool is_in_branch) {
    if (!is_in_branch && reached_.size() >= kMostRunsForPlainSubqueries) reached_.insert(subquery);
    left_out_.insert(subquery);
    return reached_.contains(subquery) ? std::string() : ErrorFor(subquery);
  };
  std::optional<BoundQuery> query;
  try {
    query = plan();
  } catch (...) {
    statement.error_for_subquery = nullptr;
    if (IsRefusal(embedded::CurrentDuckDbError())) throw Error(*first_error_);
    throw;
  }
  statement.error_for_subquery = nullptr;
  // With all its subqueries back, the plan is the one that failed.
  if (query->types != types_ || left_out_ == reached_) throw Error(*first_error_);
  return *std::move(query);
}

bool LazyBranches::MayAvoid(const Error& error) {
  if (!has_subqueries_ || !IsOfValues(error)) return false;
  if (!first_error_) {
    first_error_ = error;
    return true;
  }
  const std::optional<uint64_t> reached = ReachedBy(error);
  return reached && reached_.insert(*reached).second;
}

void LazyBranches::HideStandIn(const Error& error) const {
  if (first_error_ && ReachedBy(error)) throw Error(*first_error_);
}

std::optional<uint64_t> LazyBranches::ReachedBy(const Error& error) const {
  const auto reached = std::ranges::find_if(
      left_out_, [&](uint64_t subquery) { return std::string_view(error.what()).contains(ErrorFor(subquery)); });
  return reached == left_out_.end() ? std::nullopt : std::optional(*reached);
}

}  // namespace varve::sql
