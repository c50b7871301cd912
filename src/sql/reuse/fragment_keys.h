#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/exchange.h"
#include "sql/split/fragment_plan.pb.h"
#include "sql/split/plan_tree.h"

namespace varve::sql {

// What a fragment's partial aggregates are kept under. Equal keys mean equal rows, whichever query asked.
struct FragmentKeys {
  std::string whole;  // Of the fragment with all its conditions, whatever its files.
  // Of each file's share, without the conditions that hold for all its rows.
  std::vector<std::string> files;

  OperatorPtr aggregate;  // For merging; without the driving scan's conditions.
  std::vector<pb::AggregateExport> exports;
};

// Empty unless the fragment is an aggregate of committed rows that would always give the same. Call it on the
// connection, and in the statement, that planned the fragment.
std::optional<FragmentKeys> KeysOf(duckdb::ClientContext& connection, const Fragment& fragment);

}  // namespace varve::sql
