#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>
#include <string>

#include "base/time.h"
#include "catalog/files/file_fates.h"
#include "meta/client.h"
#include "net/server.h"

namespace varve::coordinator {

// Tells a worker which of its files are *retired*: they were written, but neither a table's newest version nor a
// derived set has them. Retention may keep them for days, yet few queries will read them again, however hot they were.
// The answer is a hint for caches, and may be some seconds old. Thread-safe.
class RetiredFiles {
 public:
  explicit RetiredFiles(const meta::Client& meta) : meta_(meta) {}

  void Serve(net::Server& server);

 private:
  std::string Answer(const std::string& request);
  // This needs the lock.
  void Refresh();

  const meta::Client& meta_;
  std::mutex mutex_;
  catalog::Slot slot_ = 0;
  Instant fresh_until_;
  catalog::FileFates fates_;
  absl::flat_hash_set<catalog::FileId> current_;
};

}  // namespace varve::coordinator
