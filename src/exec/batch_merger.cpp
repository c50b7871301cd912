#include "exec/batch_merger.h"

#include <duckdb/main/connection.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <ranges>

#include "embedded/instance.h"
#include "sql/reuse/roll_up.h"
#include "sql/split/plan_tree.h"

namespace varve::exec {
namespace {

// Sending less costs less than setting a merge up.
constexpr size_t kFewestMergedBytes = 16 << 10;

class MergingFragment : public OpenFragment {
 public:
  MergingFragment(std::shared_ptr<OpenFragment> rows, duckdb::DatabaseInstance& database, sql::pb::FragmentPlan plan)
      : rows_(std::move(rows)), database_(database), plan_(std::move(plan)) {}

  std::string Run(columns::UnitSource& units) override { return rows_->Run(units); }
  void Prefetch(const columns::Unit& unit) override { rows_->Prefetch(unit); }
  bool merges() const override { return true; }

  std::string Merge(std::span<const std::string> batches) override {
    std::string in_a_row = OpenFragment::Merge(batches);
    // The sets of distinct counts hardly overlap.
    const bool has_sets = std::ranges::any_of(plan_.exports(), &sql::pb::AggregateExport::has_distinct_values);
    if (in_a_row.size() < kFewestMergedBytes || has_sets) return in_a_row;
    return embedded::IntoDuckDb([&] {
      duckdb::Connection connection(database_);
      connection.context->transaction.SetAutoCommit(false);
      sql::FragmentForm partial{.exports = {plan_.exports().begin(), plan_.exports().end()}};
      partial.aggregate = sql::DeserializeNode<duckdb::LogicalOperator>(*connection.context, plan_.operators());
      const std::string_view all = in_a_row;
      return sql::RollUp(*connection.context, partial, {&all, 1});
    });
  }

 private:
  const std::shared_ptr<OpenFragment> rows_;
  duckdb::DatabaseInstance& database_;
  const sql::pb::FragmentPlan plan_;
};

}  // namespace

std::shared_ptr<OpenFragment> WithMerging(std::shared_ptr<OpenFragment> rows, duckdb::DatabaseInstance& database,
                                          sql::pb::FragmentPlan plan) {
  if (plan.exports().empty() || plan.routed() || plan.driven_by_partitions() || plan.has_write()) return rows;
  return std::make_shared<MergingFragment>(std::move(rows), database, std::move(plan));
}

}  // namespace varve::exec
