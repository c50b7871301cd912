#pragma once

#include <optional>
#include <span>

#include "sql/kernels/pipeline.h"
#include "sql/wire/fragment_plan.pb.h"

// What a worker may do with an aggregate's groups if one batch covers its whole scan.
namespace varve::sql {

// For the aggregate at the end of `path`, whose input is placed. Nothing unless the kernels run it over one scan, and
// tell its groups apart exactly as it does.
std::optional<pb::WholeScan> DescribeWholeScan(duckdb::ClientContext& context,
                                               std::span<duckdb::LogicalOperator* const> path);

kernels::Shortlist ShortlistOf(duckdb::ClientContext& context, const pb::WholeScan& whole_scan);

}  // namespace varve::sql
