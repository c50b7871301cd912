#pragma once

#include <memory>
#include <string>
#include <vector>

#include "catalog/snapshot.h"
#include "sql/table_scan.pb.h"

namespace varve::sql {

class FetchedRows;
using Held = std::shared_ptr<const FetchedRows>;

// A query over given files. It reads its nth input as varve_changed_files(n), whose columns are c0, c1 and so on.
struct Probe {
  std::string text;
  std::vector<pb::TableScan> inputs;
  std::vector<Held> held;  // It may read these too.
};

pb::TableScan ProbeInput(const std::vector<catalog::pb::DataFile>& files,
                         const std::vector<catalog::pb::Column>& columns);
// Returns a text that two probes share only if they give the same rows.
std::string NameOf(const Probe& probe);

}  // namespace varve::sql
