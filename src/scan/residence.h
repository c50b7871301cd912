#pragma once

#include <memory>
#include <vector>

#include "cache/chunk_reader.h"
#include "columns/unit.h"
#include "scan/heat_map.h"

namespace duckdb {
class DatabaseInstance;
}

namespace varve::scan {

class FooterCache;
class Reorderer;

// The steps that make columns of a file ready for scans before any asks for them. Each blocks, skips what is done
// already, and throws only varve::Error. Files must have no mask. Thread-safe.
class Residence {
 public:
  using Columns = std::vector<catalog::pb::Column>;
  using Reads = std::shared_ptr<cache::ReadContext>;

  Residence(duckdb::DatabaseInstance& database, cache::ChunkReader& chunks, FooterCache& footers, Reorderer& reorderer)
      : database_(database), chunks_(chunks), footers_(footers), reorderer_(reorderer) {}

  HeatMap& heat();
  // Reads the footer, which of a small file is all. Gives its kind, as in pb::HotFile.
  uint64_t Open(const catalog::pb::DataFile& file, const Reads& reads);
  // Waits for the store, in as few requests as pay. Gives the columns that still lack a scan-ready form. With `heat`,
  // what it has fetched or found on the disk inherits that.
  Columns Fetch(const columns::Unit& unit, const Columns& columns, const Reads& reads,
                std::optional<cache::Heat> heat = {});
  // Computes.
  void Convert(const columns::Unit& unit, const Columns& columns, const Reads& reads);

 private:
  duckdb::DatabaseInstance& database_;
  cache::ChunkReader& chunks_;
  FooterCache& footers_;
  Reorderer& reorderer_;
};

}  // namespace varve::scan
