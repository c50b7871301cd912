#pragma once

#include <cstdint>

#include "sql/logical/plan_tree.h"
#include "sql/wire/operators.h"

namespace varve::sql {

// What an earlier step of the query computed. It travels as an empty result, which a note in the plan replaces on the
// worker.
class LogicalEarlierResult : public LogicalStandIn {
 public:
  using LogicalStandIn::LogicalStandIn;

  void Serialize(duckdb::Serializer& serializer) const override {
    duckdb::LogicalEmptyResult(types, bindings()).Serialize(serializer);
  }
  // Another reader of the same rows.
  virtual OperatorPtr Alias(Bindings bindings) const = 0;
  virtual uint64_t bytes() const = 0;
  // The subplan whose first columns these are, for estimates.
  virtual duckdb::LogicalOperator* origin() const = 0;
  // Where one of its columns is in the origin.
  virtual size_t PositionInOrigin(size_t position) const { return position; }
};

}  // namespace varve::sql
