#pragma once

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <optional>
#include <vector>

#include "sql/logical/conclusions.h"
#include "sql/logical/partitioning.h"

namespace varve::sql {

// The joins under an aggregate that only supply columns to group by, such as a product's name. They can wait until the
// rows have been summed by the join's keys, or shuffled, so that no text is hashed for each row or travels. That is
// exact also if the side's keys repeat: the join then repeats sums as it would have repeated their rows.
class LateJoins {
 public:
  // The child of `aggregate` is placed. It passes over a join whose keys have over `most_growth` times as many values
  // as the groups that it supplies.
  LateJoins(duckdb::Binder& binder, duckdb::LogicalAggregate& aggregate, double most_growth);

  // Finds a join right under `aggregate` that has only inequalities, as between sales and the days whose last week they
  // fall in. It gives each row many partners, so grouping by its keys first spares more than a look-up would.
  static LateJoins OnRanges(duckdb::Binder& binder, duckdb::LogicalAggregate& aggregate);

  bool empty() const { return joins_.empty(); }
  // How many times as many groups there are before these joins.
  double growth() const { return growth_; }
  // About how many values the keys take that RoutingKeys will give.
  double EstimateRoutes() const;

  // Takes the joins out, and groups by their keys instead. A join on equal keys still drops the rows without a partner.
  void Postpone();
  // In between: the aggregate's groups in which any two rows agree that end up in one group.
  Keys RoutingKeys() const;
  // Puts the joins right under the aggregate, which gets its own groups back.
  void Restore();

 private:
  struct Join {
    OperatorPtr* place = nullptr;
    OperatorPtr taken;
    Bindings columns;  // Of its side.
    double routes = 1;
  };

  LateJoins(duckdb::Binder& binder, duckdb::LogicalAggregate& aggregate) : binder_(binder), aggregate_(aggregate) {}

  // Whether the aggregate and its input allow any join to wait.
  bool MayWait() const;
  // Returns the groups that read `columns`, or nothing if one of them reads other columns too.
  std::optional<Keys> GroupsSuppliedBy(const Bindings& columns) const;
  void Consider(OperatorPtr& op, const Bindings& needed, double most_growth);
  bool IsSupplied(const duckdb::Expression& group) const;

  duckdb::Binder& binder_;
  duckdb::LogicalAggregate& aggregate_;
  std::vector<Join> joins_;  // The highest first.
  double growth_ = 1;

  Expressions own_groups_;
  KeyStatistics own_statistics_;
  duckdb::vector<duckdb::GroupingSet> own_sets_;
  std::vector<size_t> routing_;
};

// Puts a projection under `aggregate` that leaves out the columns that it does not read.
void DropUnreadColumns(duckdb::Binder& binder, duckdb::LogicalAggregate& aggregate);

}  // namespace varve::sql
