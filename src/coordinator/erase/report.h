#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/access/visibility.h"
#include "coordinator/erase/erasure.h"
#include "coordinator/system/activity.pb.h"

// VACUUM answers with a row for each thing that it expires or rewrites, and for each that may still hold deleted rows.
namespace varve::coordinator {

using ReportRows = std::vector<std::vector<std::string>>;

inline std::vector<std::string> ReportColumns() { return {"action", "kind", "name", "detail"}; }

// This is what one VACUUM has done, or what a dry run would do.
struct ErasureOutcome {
  bool is_dry_run = false;
  catalog::Version through = 0;  // See pb::Expiry.
  size_t masked_files = 0;
  size_t files_of_dropped_columns = 0;  // These have no mask.
  size_t derived_parts = 0;
  std::optional<std::vector<pb::Activity>> pins;  // It is empty if some coordinator did not answer.
};

// `before` is the catalog from before the statement, and `after` that at its end. The report names only the tables and
// pins that the user may see, and tells that there are others.
ReportRows Report(const catalog::Catalog& before, const catalog::Catalog& after, const Erasure& erasure,
                  const ErasureOutcome& outcome, catalog::Visibility& visibility);

}  // namespace varve::coordinator
