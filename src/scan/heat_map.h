#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <mutex>
#include <string>
#include <vector>

#include "base/time.h"
#include "catalog/ids.h"
#include "scan/heat.pb.h"

namespace varve::scan {

// What decides the part's owner: its placement key, or else its file's ID.
uint64_t KeyOf(const pb::HotFile& part);
std::vector<uint32_t> RowGroupsOf(const pb::HotFile& part);
// Roughly what its columns take in those row groups, as stored.
uint64_t BytesOf(const pb::HotFile& part);
// A fetch spares a wait for each read, and costs its bytes.
double ReadsPerByte(const pb::HotFile& file);

// How often statements have read each column of each file here, apart for each placement key. A column is hot once
// that is more than one scan of the same row groups would. No I/O. Thread-safe.
class HeatMap {
 public:
  static constexpr size_t kMostFiles = 32'768;

  // It forgets the colder half of its files when they are that many, or take about `most_bytes` of memory.
  explicit HeatMap(uint64_t most_bytes = UINT64_MAX) : most_bytes_(most_bytes) {}

  struct Read {
    uint32_t row_group = 0;
    uint64_t placement_key = 0;
    bool joined = false;
  };

  // Of one chunk. `bytes` gives the size of the whole column.
  void NoteRead(const catalog::pb::DataFile& file, uint64_t kind, catalog::ColumnId column, const std::string& type,
                Read read, absl::FunctionRef<uint64_t()> bytes);
  // From an earlier process or another worker.
  void Inherit(const pb::HotFile& file);
  void Forget(catalog::FileId file);
  // Halves all counts if most are from since the last time, so that an idle night forgets nothing.
  void Cool();

  // With their hot columns only.
  std::vector<pb::HotFile> HotFiles() const;
  // Those that are hot in a good part of the hot files of that kind.
  std::vector<catalog::pb::Column> HotColumnsOf(uint64_t kind) const;
  // Grows with every read.
  uint64_t edition() const;

 private:
  // A file has a few at one worker.
  using Parts = std::vector<pb::HotFile>;

  pb::HotFile& PartOf(const catalog::pb::DataFile& file, uint64_t kind, uint64_t placement_key);
  void DropColderHalf();
  void CountBytes();

  const uint64_t most_bytes_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<catalog::FileId, Parts> files_;
  uint64_t bytes_ = 0;
  double reads_when_cooled_ = 0;
  uint64_t edition_ = 0;
  uint64_t edition_when_cooled_ = 0;
};

// Gives `into` the row groups of both, and each of its columns the larger of the two counts.
void MergeHeat(const pb::HotFile& from, pb::HotFile& into);
catalog::pb::Column AsColumn(const pb::HotColumn& hot);

}  // namespace varve::scan
