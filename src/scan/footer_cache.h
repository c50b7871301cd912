#pragma once

#include <memory>

#include "base/bounded_map.h"
#include "scan/file_bytes.h"
#include "scan/footer.h"
#include "scan/heat_map.h"
#include "scan/masks.h"

namespace varve::scan {

// Parsed footers of the files scanned most recently. Files never change, so none goes stale. Thread-safe.
class FooterCache {
 public:
  FooterCache(duckdb::DatabaseInstance& database, cache::ChunkReader& chunks)
      : schemas_(database),
        masks_(chunks),
        heat_(std::max(kLeastHeatBytes, chunks.cache().OwnMemory() / kHeatDivisor)),
        footers_(std::max(kLeastCapacityBytes, chunks.cache().OwnMemory() / kMemoryDivisor)) {}

  Masks& masks() { return masks_; }
  HeatMap& heat() { return heat_; }

  // Null if it would have to be read.
  std::shared_ptr<const Footer> Find(catalog::FileId file) {
    // A thread asks several times for each row group of a file, and all threads share the map's lock.
    thread_local std::pair<const FooterCache*, catalog::FileId> asked;
    thread_local std::weak_ptr<const Footer> found;
    std::shared_ptr<const Footer> footer = asked == decltype(asked)(this, file) ? found.lock() : nullptr;
    asked = {this, file};
    if (!footer) found = footer = footers_.Find(file);
    return footer;
  }

  std::shared_ptr<const Footer> Get(FileBytes& bytes) {
    const catalog::pb::DataFile& file = bytes.file();
    if (auto footer = Find(file.id())) {
      if (footer->resident->CountFooterUse(Now())) {
        bytes.Touch(bytes.footer());
        footer->order->KeepNote(bytes.cache());
      }
      return footer;
    }
    const memory::WorkingFor shared(memory::kNobody);
    auto footer = std::make_shared<const Footer>(ParseFooter(file, bytes.ReadFooter().bytes, schemas_));
    footers_.Insert(file.id(), footer, footer->memory_bytes);
    return footer;
  }

 private:
  static constexpr size_t kLeastCapacityBytes = 96 << 20;  // About 33,000 row groups of 14 columns.
  // A group's worker reads a little of nearly every file, so the footers that it needs grow with the whole table.
  static constexpr size_t kMemoryDivisor = 3;
  // Heat does not give way to queries as footers do, so a small worker must keep little.
  static constexpr size_t kLeastHeatBytes = 8 << 20;
  static constexpr size_t kHeatDivisor = 5;

  FileSchemas schemas_;
  Masks masks_;
  HeatMap heat_;
  BoundedMap<catalog::FileId, Footer> footers_;
};

}  // namespace varve::scan
