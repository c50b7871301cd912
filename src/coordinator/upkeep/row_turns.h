#pragma once

#include <map>
#include <mutex>
#include <string>

#include "catalog/derived/derived_files.h"

namespace varve::coordinator {

// Decides when a query that lacks a lagging summary may read rows in its place. Together such queries get a share of
// the warehouse's threads, so a lone one begins at once, and a crowd cannot starve the step that would serve it. It
// does no I/O and reads no clock. Thread-safe.
class RowTurns {
 public:
  // Fewer rows are read about as soon as a wait would end, and their estimate may be far too high.
  static constexpr double kFewestRows = 8e6;
  // A summary whose latest state has lagged for so long may never get another.
  static constexpr Duration kLongestLag = 1min;

  // Returns whether a step from this latest state of the table's summary, which lags, is still worth waiting for.
  bool IsExpected(catalog::DefinitionId summary, catalog::TableId table, catalog::PartId latest, Instant now);
  // Returns whether a query may read so many rows now, and if so counts them. `threads` are this coordinator's share.
  bool TryToTake(const std::string& warehouse, double rows, double threads, Instant now);

 private:
  struct Lag {
    catalog::PartId latest = 0;
    Instant since;
    Instant last_asked;
  };

  std::mutex mutex_;  // It guards all that follows.
  std::map<std::pair<catalog::DefinitionId, catalog::TableId>, Lag> lags_;
  std::map<std::string, Instant> taken_until_;
};

}  // namespace varve::coordinator
