#pragma once

#include <boost/icl/interval_map.hpp>
#include <boost/icl/interval_set.hpp>
#include <cstddef>
#include <vector>

#include "catalog/checkpoint.pb.h"
#include "catalog/containers/id_set.h"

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

  // Counts a reference for each entry that a table's index got: a file has several once it is cloned or restored.
  void Refer(IdList files);
  // Condemns the file unless it is settled.
  void GiveUp(FileId file);
  void SettleAllOf(LeaseId lease);
  // Takes back a reference for each, and condemns the files that lose their last.
  void Release(IdList files);
  void Forget(FileId file);

 private:
  using Run = boost::icl::right_open_interval<FileId>;
  using Runs = boost::icl::interval_set<FileId, std::less, Run>;
  using Counts = boost::icl::interval_map<FileId, uint64_t, boost::icl::partial_absorber, std::less,
                                          boost::icl::inplace_plus, boost::icl::inter_section, Run>;

  // A file that is listed twice is in two runs.
  static std::vector<Run> RunsOf(IdList files);

  Runs settled_;
  Runs referenced_;
  Runs condemned_;
  Counts shared_;  // The references besides the first.
};

}  // namespace varve::catalog
