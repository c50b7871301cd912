#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "catalog/write.pb.h"

namespace varve::load {

// Where a sort's rows came from: for each, in the new order, its position in the input files, counted through all of
// them and with their deleted rows. Rows in no order take four or five bytes each, and only a sort that users' changes
// have overtaken needs them. So all but a short end waits in the store, in parts that no commit names.
struct Origins {
  bool are_known() const { return !parts.empty() || !end.empty(); }

  std::vector<catalog::pb::DataFile> parts;
  std::string end;
};

// Records the Origins of one sort.
class RowOrigins {
 public:
  // Returns the stored object's ID, size and checksum.
  using StorePart = std::function<catalog::pb::DataFile(std::string_view bytes)>;

  // A part has about `part_bytes`, and the end at most a sixteenth of that.
  RowOrigins(size_t part_bytes, StorePart store) : part_bytes_(part_bytes), store_(std::move(store)) {}

  void Add(std::span<const int64_t> origins);
  Origins Finish() &&;

 private:
  void EndRun();
  void EndPart();

  const size_t part_bytes_;
  const StorePart store_;
  // For each run of consecutive rows, it has the run's distance from the last one's end, and its length.
  Origins recorded_;
  int64_t last_end_ = 0;
  int64_t begin_ = 0;
  int64_t end_ = 0;
};

using ReadPart = std::function<std::string(const catalog::pb::DataFile& part)>;

// The new numbers of the rows that had these, through the outputs of several sorts. Both ascend.
std::vector<uint64_t> FollowRows(std::span<const Origins> origins, std::span<const uint64_t> rows,
                                 const ReadPart& read_part);

}  // namespace varve::load
