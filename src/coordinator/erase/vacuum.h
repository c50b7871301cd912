#pragma once

#include <span>
#include <string>

#include "coordinator/erase/report.h"
#include "coordinator/services/services.h"
#include "sql/statement.h"

namespace varve::coordinator {

// These are what one VACUUM works with.
struct VacuumTools {
  const Services& services;
  const catalog::Principal& user;
  std::string warehouse;
  sql::Exchange& exchange;  // It runs the rewrites on that warehouse.
  QueryRun& run;
};

// Runs VACUUM ... RETAIN, and gives its report with the newest version that it has seen or made. `candidates` are what
// the table's name may mean. The caller must hold no snapshot, whose pin would keep the old files.
//
// It makes several commits, and may be run again after any error. Once it has succeeded with RETAIN 0, no version of
// those tables that a new statement can read has a file with a row that was deleted, or a column that was dropped,
// before it began.
std::pair<ReportRows, catalog::Version> RunVacuum(const VacuumTools& tools, const sql::Vacuum& statement,
                                                  std::span<const catalog::TableName> candidates);

}  // namespace varve::coordinator
