#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "cache/chunk_reader.h"
#include "catalog/files/file_checksums.h"
#include "catalog/write.pb.h"
#include "columns/part.h"

namespace varve::scan {

inline bool IsOneChunk(const catalog::pb::DataFile& file) {
  constexpr uint64_t kOneChunkBytes = 128 << 10;
  return file.bytes() <= kOneChunkBytes;
}

inline store::ByteRange FooterRange(const catalog::pb::DataFile& file) {
  return {file.bytes() - file.footer_bytes(), file.footer_bytes()};
}

// One scan's access to one table file. A small file is fetched and cached as a single chunk, which saves a round trip
// to the store and a request for each column; any other by its footer and its column chunks. For one thread.
class FileBytes {
 public:
  FileBytes(cache::ChunkReader& reader, const catalog::pb::DataFile& file, std::shared_ptr<cache::ReadContext> reads)
      : reader_(reader), file_(file), reads_(std::move(reads)) {}

  const catalog::pb::DataFile& file() const { return file_; }
  cache::DiskCache& cache() const { return reader_.cache(); }
  bool is_one_chunk() const { return IsOneChunk(file_); }
  cache::ChunkId footer() const { return Marked({file_.id(), FooterRange(file_)}); }

  // `id` is a column chunk. These two throw XX001 if the store's bytes are not those that were committed.
  cache::Found Read(const cache::ChunkId& id, uint64_t checksum);
  cache::Found ReadFooter() { return Read(footer(), file_.footer_checksum()); }
  // The form of `id` if this worker has it, and of one on its disk perhaps only these rows.
  struct FormPart : cache::Found {
    bool is_whole = true;
  };
  std::optional<FormPart> ReadOwnForm(const cache::ChunkId& id, columns::RowRange rows);
  // These never block. The first is for a later row group, and the others for the one that the scan has come to.
  void Prefetch(std::span<const cache::ChunkId> ids);
  void Reach(store::ByteRange row_group, std::span<const cache::ChunkId> wanted);
  void FetchTogether(std::span<const cache::ChunkId> wanted);
  // This one blocks. The file is not one chunk.
  void FetchHere(std::span<const cache::ChunkId> ids) { reader_.FetchHere(AllMarked(ids), *reads_); }
  // The forms of a small file's columns are kept in memory only: each would take a block of the disk, and is quickly
  // made again.
  void Keep(const cache::ChunkId& id, const cache::Chunk& form);
  // Counts a use without reading, so that the entry stays cached, and is handed over, with those that were read.
  void Touch(const cache::ChunkId& id) {
    if (!is_one_chunk()) reader_.Touch(id, *reads_);
  }

 private:
  cache::Found ReadUnchecked(const cache::ChunkId& id);
  cache::Found PartOfWholeFile(store::ByteRange range) const;
  cache::ChunkId WholeFile() const { return Marked({file_.id(), {0, file_.bytes()}}); }
  // Whatever may be fetched must say if the file has only late checksums.
  cache::ChunkId Marked(cache::ChunkId id) const;
  std::vector<cache::ChunkId> AllMarked(std::span<const cache::ChunkId> ids) const;
  bool is_old() const { return file_.footer_checksum() == catalog::kUnchecked; }

  cache::ChunkReader& reader_;
  catalog::pb::DataFile file_;
  std::shared_ptr<cache::ReadContext> reads_;
  std::optional<cache::Found> whole_file_;
  bool whole_file_counted_ = false;
  cache::Lookahead::Held read_ahead_;
};

}  // namespace varve::scan
