#pragma once

#include <duckdb/main/client_context.hpp>

#include <memory>
#include <string>
#include <vector>

#include "base/bounded_map.h"
#include "base/turns.h"
#include "sql/exchange.h"
#include "sql/reuse/fragment_keys.h"

namespace varve::sql {

// The hash of one of FragmentKeys::files. A file's ID does not say which of its rows were read.
using FileDigest = std::pair<uint64_t, uint64_t>;

// What a partial aggregate gave for some files, each counted exactly once.
struct Partial {
  std::vector<std::string> batches;
  std::vector<FileDigest> files;  // Of a roll-up only.
};

// Large partials have their own share of the memory, or a few queries of many groups would push out all others.
// Thread-safe.
class PartialCache {
 public:
  explicit PartialCache(size_t capacity_bytes);

  std::shared_ptr<const Partial> Find(const std::string& key);
  // Unless it is too large.
  void Keep(const std::string& key, std::shared_ptr<const Partial> partial);
  // Marks are kept like partials, and as long.
  bool IsMarked(std::string_view kind, const std::string& key);
  // Returns whether it was marked before.
  bool Mark(std::string_view kind, const std::string& key);

  Turns& turns() { return turns_; }

  // Of one scan's output.
  size_t most_bytes() const;

 private:
  BoundedMap<std::string, Partial> small_;
  BoundedMap<std::string, Partial> large_;
  Turns turns_;
};

// Gives the fragment's batches from `cache` as far as it has them, has `exchange` scan the other files, and keeps what
// they gave once that scan is complete. `connection` runs the statement, and must outlive the stream's reading.
// Returns the number of files that it will not scan in `files_reused`.
std::unique_ptr<BatchStream> StartWithPartials(PartialCache& cache, duckdb::ClientContext& connection,
                                               Exchange& exchange, Fragment fragment, FragmentKeys keys,
                                               uint64_t& files_reused);

}  // namespace varve::sql
