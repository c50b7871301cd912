#pragma once

#include <mutex>
#include <set>

#include "catalog/derived/derived_files.h"
#include "meta/client.h"

namespace varve::coordinator {

// Whether the error says that a data file, of a table or a derived one, is missing or has other bytes.
bool IsDamage(const Error& error);

// Gathers the derived files that queries could not read, so that their parts are dropped and built again. Only an
// object that is missing or has other bytes is damaged: an outage or a refusal says nothing about it. Thread-safe.
class DamageReports {
 public:
  explicit DamageReports(meta::Client& meta) : meta_(meta) {}

  // Ignores an error that is not about one of the derived files. It does not block.
  void Note(const Error& error);
  // Drops the parts that were reported since the last call.
  void DropParts(const Cancellation& cancel);

 private:
  meta::Client& meta_;
  std::mutex mutex_;  // It guards all that follows.
  std::set<catalog::PartId> damaged_;
};

}  // namespace varve::coordinator
