#include "exec/scan/file_bytes.h"

#include <vector>

namespace varve::exec {

cache::Chunk FileBytes::Read(store::ByteRange range) {
  if (!is_one_chunk()) return reader_.Read({file_.id(), range}, reads_);
  if (!whole_file_) whole_file_ = reader_.Read(WholeFile(), reads_);
  return {whole_file_->bytes.substr(range.offset, range.length), whole_file_->owner};
}

void FileBytes::Prefetch(std::span<const store::ByteRange> ranges) {
  if (ranges.empty() || whole_file_) return;
  std::vector<cache::ChunkId> ids;
  if (is_one_chunk()) {
    ids.push_back(WholeFile());
  } else {
    for (const store::ByteRange& range : ranges) ids.push_back({file_.id(), range});
  }
  reader_.Prefetch(ids, reads_);
}

}  // namespace varve::exec
