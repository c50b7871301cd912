#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "catalog/blobs.h"
#include "catalog/containers/id_set.h"
#include "catalog/write.pb.h"

namespace varve::catalog {

// Live in the versions [added, removed).
struct IndexedFile {
  FileId id = 0;
  uint64_t row_count = 0;
  uint64_t bytes = 0;
  uint32_t row_groups = 0;
  uint32_t footer_bytes = 0;
  Version born = 0;
  Version added = 0;
  Version removed = kNever;
  uint64_t footer_checksum = 0;
  // As in pb::DataFile, and all 0 without one.
  struct {
    FileId data_id = 0;
    uint32_t dead_rows = 0;
    uint32_t bytes = 0;
    uint64_t checksum = 0;
  } mask;

  static IndexedFile From(const pb::DataFile& file, Version added);
  pb::DataFile ToDataFile() const;
  FileId data_id() const { return mask.data_id != 0 ? mask.data_id : id; }
  bool IsLiveAt(Version version) const { return added <= version && version < removed; }
};

// The files that a change of an index has touched.
struct FileTally {
  IdList ids;
  IdList masked_data;  // The data files of the masked ones, which they refer to as well.
  uint64_t rows = 0;

  void Add(const IndexedFile& file) {
    ids.Add(file.id);
    if (file.mask.data_id != 0) masked_data.Add(file.mask.data_id);
    rows += file.row_count;
  }
};

// What never changes about a segment's files, in about 23 bytes each. Their IDs and total rows come first, so that work
// on a whole segment need not unpack it.
class FileBlock {
 public:
  FileBlock() = default;
  explicit FileBlock(std::span<const IndexedFile> files);
  explicit FileBlock(Blob blob) : blob_(std::move(blob)) {}
  const Blob& blob() const { return blob_; }

  // Without `added` and `removed`.
  std::vector<IndexedFile> Unpack() const;
  void AddTo(FileTally& tally) const;

 private:
  Blob blob_;
};

}  // namespace varve::catalog
