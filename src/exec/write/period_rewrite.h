#pragma once

#include "exec/write/write_plan.pb.h"
#include "load/loader.h"
#include "scan/file_scanner.h"

namespace varve::exec {

// Runs a plan with period_cuts. Several threads read its inputs, if they are large.
pb::Written RewritePeriods(duckdb::DatabaseInstance& database, scan::FileScanner& scanner, const pb::WritePlan& plan,
                           const std::shared_ptr<cache::ReadContext>& reads, load::Loader& loader,
                           const load::WriteTarget& target);

}  // namespace varve::exec
