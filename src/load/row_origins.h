#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace varve::load {

// Records where a sort's rows came from: for each, in the new order, its position in the input files, counted
// through all of them and with their deleted rows.
class RowOrigins {
 public:
  explicit RowOrigins(size_t most_bytes) : most_bytes_(most_bytes) {}

  void Add(std::span<const int64_t> origins);
  // Empty if it would take too many bytes.
  std::string Finish() &&;

 private:
  void EndRun();

  const size_t most_bytes_;
  std::string bytes_;  // For each run of consecutive rows, its distance from the last one's end, and its length.
  int64_t last_end_ = 0;
  int64_t begin_ = 0;
  int64_t end_ = 0;
};

// The new numbers of the rows that had these, through the outputs of several sorts. Both ascend.
std::vector<uint64_t> FollowRows(std::span<const std::string> origins, std::span<const uint64_t> rows);

}  // namespace varve::load
