#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstddef>
#include <vector>

#include "catalog/checkpoint.pb.h"
#include "catalog/ids.h"

namespace varve::catalog {

// What has become of each file ID. A lease hands its IDs out in order, so runs describe millions of files in a few
// bytes.
class FileFates {
 public:
  FileFates() = default;
  explicit FileFates(const pb::SavedFileFates& saved);
  void Save(pb::SavedFileFates& saved) const;

  // A file is settled once it is committed or given up, or its lease closes. No commit may name it from then on.
  bool IsSettled(FileId file) const;
  bool IsReferenced(FileId file) const;
  std::vector<FileId> Condemned(size_t limit) const;

  void Commit(FileId file);
  // Condemns the file unless it is settled.
  void GiveUp(FileId file);
  void SettleAllOf(LeaseId lease);
  // No table needs these committed files any more.
  void Condemn(std::vector<FileId> files);
  void Forget(FileId file);

 private:
  using Run = boost::icl::right_open_interval<FileId>;
  using Runs = boost::icl::interval_set<FileId, std::less, Run>;

  Runs settled_;
  Runs referenced_;
  Runs condemned_;
};

}  // namespace varve::catalog
