#pragma once

#include <memory>
#include <optional>
#include <span>

#include "cache/chunk_reader.h"
#include "catalog/write.pb.h"

namespace varve::exec {

// One scan's access to one table file. A small file is fetched and cached as a single chunk, which saves a round trip
// to the store and a request for each column; any other by its footer and its column chunks. For one thread.
class FileBytes {
 public:
  FileBytes(cache::ChunkReader& reader, const catalog::pb::DataFile& file, std::shared_ptr<cache::ReadContext> reads)
      : reader_(reader), file_(file), reads_(std::move(reads)) {}

  const catalog::pb::DataFile& file() const { return file_; }
  bool is_one_chunk() const { return file_.bytes() <= kOneChunkBytes; }
  store::ByteRange footer_range() const { return {file_.bytes() - file_.footer_bytes(), file_.footer_bytes()}; }

  // `range` is the footer or a column chunk.
  cache::Chunk Read(store::ByteRange range);
  // Never blocks.
  void Prefetch(std::span<const store::ByteRange> ranges);

 private:
  static constexpr uint64_t kOneChunkBytes = 128 << 10;

  cache::ChunkId WholeFile() const { return {file_.id(), {0, file_.bytes()}}; }

  cache::ChunkReader& reader_;
  catalog::pb::DataFile file_;
  std::shared_ptr<cache::ReadContext> reads_;
  std::optional<cache::Chunk> whole_file_;
};

}  // namespace varve::exec
