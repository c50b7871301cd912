#pragma once

#include <cstdint>
#include <vector>

#include "catalog/ids.h"
#include "catalog/predicate.h"

namespace varve::catalog {

// A lease hands its file IDs out in order, so a few runs stand for millions of files.
struct IdRun {
  FileId begin = 0;
  FileId end = 0;
};

// Files in any order. One may be listed twice.
class IdList {
 public:
  void Add(FileId file) { Add({file, file + 1}); }
  void Add(IdRun run);
  void AddAll(const IdList& other);
  // Orders the runs, and joins those that meet.
  void Sort();

  bool empty() const { return runs_.empty(); }
  uint64_t size() const { return size_; }
  const std::vector<IdRun>& runs() const { return runs_; }

 private:
  std::vector<IdRun> runs_;
  uint64_t size_ = 0;
};

class IdSet {
 public:
  IdSet() = default;
  explicit IdSet(IdList files);

  bool empty() const { return files_.empty(); }
  uint64_t size() const { return files_.size(); }
  const std::vector<IdRun>& runs() const { return files_.runs(); }
  FileId front() const { return files_.runs().front().begin; }
  bool Has(FileId file) const { return Covers(IdRun{file, file + 1}) == Match::kAll; }
  // Whether it has all of them, some or none.
  Match Covers(IdRun run) const;
  Match Covers(const IdList& files) const;
  IdSet Without(const IdSet& other) const;

 private:
  IdList files_;  // Sorted, with a gap between any two runs.
};

}  // namespace varve::catalog
