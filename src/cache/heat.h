#pragma once

#include <cstdint>

namespace varve::cache {

// How an entry has been used. It travels with the entry to another worker.
struct Heat {
  static constexpr uint32_t kHotUses = 2;

  bool hot() const { return uses >= kHotUses; }
  // An entry that was merely found on the disk after a restart counts as hot, but not as this.
  bool in_use() const { return uses > kHotUses; }

  uint32_t uses = 0;    // Older ones count for less.
  bool joined = false;  // Last read for a joined table, which every worker reads, and not only its owner.
  // The placement::Key under which a scan last read it, unless that was its file's ID. Handover goes by this.
  uint64_t placement_key = 0;
};

}  // namespace varve::cache
