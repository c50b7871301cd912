#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "columns/unit.h"
#include "sql/wire/overflow.h"

namespace varve::exec {

// The groups or the first rows of some units, which have not become a batch yet. One thread at a time uses it, and it
// must not outlive its fragment.
class Tally {
 public:
  // How long it is worth keeping back, for more units or other tallies.
  enum class Hold : uint8_t { kNever, kBriefly, kForWholeScan };

  virtual ~Tally() = default;

  // Takes units as OpenFragment::Run does.
  virtual void Add(columns::UnitSource& units) = 0;
  // `other` is of the same fragment.
  virtual void Absorb(std::unique_ptr<Tally> other) = 0;
  virtual Hold hold() const = 0;
  // Gives the batch for all its units. `covers_scan` says that the scan has no others, on any worker.
  virtual std::string Finish(bool covers_scan) = 0;
};

// One fragment of one query on one worker. Thread-safe: the worker's threads all call Run, and share the hash tables of
// its joins, which the first of them builds.
class OpenFragment {
 public:
  virtual ~OpenFragment() = default;

  // Scans, on the calling thread, the units that `units` gives, and returns one batch that covers exactly those. It may
  // return before `units` ends: when its output has grown large, or when no further row could matter.
  virtual std::string Run(columns::UnitSource& units) = 0;
  // The same, but the front of a large batch may go to `overflow`, if that is not null.
  virtual std::string RunInPieces(columns::UnitSource& units, sql::Overflow* /*overflow*/) { return Run(units); }
  // Starts fetching what Run will read for `unit`, without blocking.
  virtual void Prefetch(const columns::Unit& unit) = 0;
  // Flags units that add nothing to a batch, so that it covers them though no run takes them. It may give no flags.
  virtual std::vector<uint8_t> FindEmpty(std::span<const columns::Unit> /*units*/) { return {}; }
  // In place of Run, if it is worth making one batch out of the units of several runs. Otherwise null.
  virtual std::unique_ptr<Tally> NewTally() { return nullptr; }
  // After that: a further thread with less scanning than this would spend too much of its time on its own tally.
  virtual Duration least_work_of_run() const { return 0s; }
};

}  // namespace varve::exec
