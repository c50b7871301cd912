#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/time.h"
#include "catalog/ids.h"
#include "catalog/write.pb.h"

namespace varve::scan {

// The columns whose forms scans have lately read again, among the files of one schema. Thread-safe.
class HotColumns {
 public:
  void NoteReuse(catalog::ColumnId id, const std::string& type, Instant now) {
    const std::lock_guard lock(mutex_);
    Use& use = uses_[id];
    if (use.type != type) use.type = type;
    use.at = now;
  }

  size_t size() {
    const std::lock_guard lock(mutex_);
    return uses_.size();
  }

  std::vector<catalog::pb::Column> List(Instant now) {
    const std::lock_guard lock(mutex_);
    std::erase_if(uses_, [&](const auto& entry) { return now - entry.second.at > kHotFor; });
    std::vector<catalog::pb::Column> columns;
    for (const auto& [id, use] : uses_) {
      columns.emplace_back().set_id(id);
      columns.back().set_type(use.type);
    }
    return columns;
  }

 private:
  static constexpr Duration kHotFor = 10min;

  struct Use {
    std::string type;
    Instant at;
  };

  std::mutex mutex_;
  std::map<catalog::ColumnId, Use> uses_;  // At most the schema's columns.
};

}  // namespace varve::scan
