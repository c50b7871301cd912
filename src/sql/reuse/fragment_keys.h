#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/exchange.h"
#include "sql/logical/plan_tree.h"
#include "sql/wire/fragment_plan.pb.h"

namespace varve::sql {

// A partial aggregate without its scans' conditions and files.
struct FragmentForm {
  std::string digest;
  OperatorPtr aggregate;  // For merging.
  std::vector<pb::AggregateExport> exports;
};

// What a fragment's partial aggregates are kept under. Equal keys mean equal rows, whichever query asked.
struct FragmentKeys {
  std::shared_ptr<const FragmentForm> form;
  std::string whole;  // Of the fragment with all its conditions, whatever its files.
  // Of each file's share, without the conditions that hold for all its rows.
  std::vector<std::string> files;
  bool has_conditions = false;  // On the driving scan.
};

// Empty unless the fragment is an aggregate of committed rows that would always give the same. Call it on the
// connection, and in the statement, that runs the fragment. `root` is its plan.
std::optional<FragmentKeys> KeysOf(duckdb::ClientContext& connection, const Fragment& fragment,
                                   duckdb::LogicalOperator& root);

}  // namespace varve::sql
