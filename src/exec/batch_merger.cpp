#include "exec/batch_merger.h"

#include <duckdb/main/connection.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <ranges>

#include "embedded/instance.h"
#include "sql/logical/plan_tree.h"
#include "sql/reuse/roll_up.h"

namespace varve::exec {
namespace {

// Sending less costs less than setting a merge up.
constexpr size_t kFewestMergedBytes = 16 << 10;
// Larger outputs are better sent at once.
constexpr size_t kMostHeldBytes = 2 << 20;

// Holds the batches of DuckDB's operators.
class BatchTally : public Tally {
 public:
  BatchTally(OpenFragment& rows, duckdb::DatabaseInstance& database, const sql::pb::FragmentPlan& plan)
      : rows_(rows), database_(database), plan_(plan) {}

  void Add(columns::UnitSource& units) override {
    batches_ += rows_.Run(units);
    ++runs_;
  }

  void Absorb(std::unique_ptr<Tally> other) override {
    batches_ += static_cast<BatchTally&>(*other).batches_;
    ++runs_;
  }

  Hold hold() const override { return batches_.size() <= kMostHeldBytes ? Hold::kBriefly : Hold::kNever; }

  std::string Finish(bool) override {
    // The sets of distinct counts hardly overlap, and the values of quantiles never do.
    const bool collects = std::ranges::any_of(
        plan_.exports(), [](const auto& how) { return how.has_distinct_values() || how.has_value_list(); });
    if (runs_ == 1 || batches_.size() < kFewestMergedBytes || collects) return std::move(batches_);
    return embedded::IntoDuckDb([&] {
      duckdb::Connection connection(database_);
      connection.context->transaction.SetAutoCommit(false);
      sql::FragmentForm partial{.exports = {plan_.exports().begin(), plan_.exports().end()}};
      partial.aggregate = sql::DeserializeNode<duckdb::LogicalOperator>(*connection.context, plan_.operators());
      const std::string_view all = batches_;
      return sql::RollUp(*connection.context, partial, {&all, 1});
    });
  }

 private:
  OpenFragment& rows_;
  duckdb::DatabaseInstance& database_;
  const sql::pb::FragmentPlan& plan_;
  std::string batches_;
  size_t runs_ = 0;
};

class MergingFragment : public OpenFragment {
 public:
  MergingFragment(std::shared_ptr<OpenFragment> rows, duckdb::DatabaseInstance& database, sql::pb::FragmentPlan plan)
      : rows_(std::move(rows)), database_(database), plan_(std::move(plan)) {}

  std::string Run(columns::UnitSource& units) override { return rows_->Run(units); }
  void Prefetch(const columns::Unit& unit) override { rows_->Prefetch(unit); }
  std::vector<uint8_t> FindEmpty(std::span<const columns::Unit> units) override { return rows_->FindEmpty(units); }
  Duration least_work_of_run() const override { return rows_->least_work_of_run(); }

  std::unique_ptr<Tally> NewTally() override {
    std::unique_ptr<Tally> own = rows_->NewTally();
    return own ? std::move(own) : std::make_unique<BatchTally>(*rows_, database_, plan_);
  }

 private:
  const std::shared_ptr<OpenFragment> rows_;
  duckdb::DatabaseInstance& database_;
  const sql::pb::FragmentPlan plan_;
};

}  // namespace

std::shared_ptr<OpenFragment> WithMerging(std::shared_ptr<OpenFragment> rows, duckdb::DatabaseInstance& database,
                                          sql::pb::FragmentPlan plan) {
  if (plan.exports().empty() || plan.routed() || plan.driven_by_partitions() || plan.has_write() ||
      plan.has_leader_lists())
    return rows;
  return std::make_shared<MergingFragment>(std::move(rows), database, std::move(plan));
}

}  // namespace varve::exec
