#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/time.h"

namespace varve::exec::kernels {

// Knows what is kept of each version of a joined table. Each write makes a new one, and the old ones would otherwise
// take their whole room from the cache of columns. Thread-safe.
class KeptVersions {
 public:
  // `files` names the version. It gives the names of all that belongs to the table's others that have gone out of use.
  std::vector<std::string> NoteUse(uint64_t table, const std::string& files, Instant now);
  void NotePart(uint64_t table, const std::string& files, const std::string& name, Instant now);

 private:
  struct Version {
    Instant used;
    std::vector<std::string> names;
  };

  std::mutex mutex_;
  std::map<uint64_t, std::map<std::string, Version>> tables_;
};

}  // namespace varve::exec::kernels
