#include "scan/file_bytes.h"

#include <array>

namespace varve::scan {

cache::ChunkId FileBytes::Marked(cache::ChunkId id) const {
  if (is_old()) id.old_file_bytes = file_.bytes();
  return id;
}

std::vector<cache::ChunkId> FileBytes::AllMarked(std::span<const cache::ChunkId> ids) const {
  std::vector<cache::ChunkId> marked;
  marked.reserve(ids.size());
  for (const cache::ChunkId& id : ids) marked.push_back(Marked(id));
  return marked;
}

// The damage may have come from a peer, or on the way, or have been mended in the store since.
cache::Found FileBytes::Read(const cache::ChunkId& id, uint64_t checksum) {
  cache::Found found = ReadUnchecked(id);
  if (found.is_form || catalog::Matches(found.bytes, checksum)) return found;
  const cache::ChunkId stored = is_one_chunk() ? WholeFile() : id;
  std::optional<cache::Found> again = reader_.ReadAgain(stored, *reads_, [&](std::string_view bytes) {
    return catalog::Matches(bytes.substr(id.range.offset - stored.range.offset, id.range.length), checksum);
  });
  if (!again) throw catalog::Damaged(file_, "it does not match its checksum");
  if (!is_one_chunk()) return std::move(*again);
  whole_file_ = std::move(again);
  return PartOfWholeFile(id.range);
}

cache::Found FileBytes::ReadUnchecked(const cache::ChunkId& id) {
  if (!is_one_chunk()) return is_old() ? reader_.Read(Marked(id), reads_) : reader_.Read(id, reads_);
  if (std::optional<cache::Chunk> form = reader_.cache().Get(id.form)) {
    reader_.cache().Touch(id.form);
    if (!std::exchange(whole_file_counted_, true)) {
      reader_.Touch(WholeFile(), *reads_);
      reads_->bytes_from_cache += file_.bytes();
    }
    return {std::move(*form), true, true};
  }
  if (!whole_file_) whole_file_ = reader_.Read(WholeFile(), reads_);
  whole_file_counted_ = true;
  return PartOfWholeFile(id.range);
}

cache::Found FileBytes::PartOfWholeFile(store::ByteRange range) const {
  return {{whole_file_->bytes.substr(range.offset, range.length), whole_file_->owner}, false, whole_file_->reused};
}

std::optional<FileBytes::FormPart> FileBytes::ReadOwnForm(const cache::ChunkId& id, columns::RowRange rows) {
  std::optional<cache::DiskCache::Part> part;
  if (!id.needed.is_whole()) {
    part = cache().GetPart(id.form, id.needed, [&](cache::BlockReader& entry) { columns::ReadPart(entry, rows); });
  } else if (std::optional<cache::Chunk> whole = cache().Get(id.form)) {
    part = {std::move(*whole)};
  }
  if (!part) return std::nullopt;
  const bool reused = reader_.Touch(id, *reads_);
  if (reused) reads_->bytes_from_cache += id.range.length;
  return FormPart{{*part, true, reused}, part->is_whole};
}

void FileBytes::Prefetch(std::span<const cache::ChunkId> ids) {
  if (!is_one_chunk()) return is_old() ? reader_.Prefetch(AllMarked(ids), reads_) : reader_.Prefetch(ids, reads_);
  if (!ids.empty() && !whole_file_) reader_.Prefetch(std::array{WholeFile()}, reads_);
}

void FileBytes::FetchTogether(std::span<const cache::ChunkId> wanted) {
  // A single chunk is fetched when it is read.
  if (wanted.size() > 1 && !is_one_chunk()) {
    is_old() ? reader_.FetchNow(AllMarked(wanted), reads_) : reader_.FetchNow(wanted, reads_);
  }
}

void FileBytes::Reach(store::ByteRange row_group, std::span<const cache::ChunkId> wanted) {
  FetchTogether(wanted);
  read_ahead_ = reader_.Pass(file_.id(), is_one_chunk() ? WholeFile().range : row_group, reads_);
}

void FileBytes::Keep(const cache::ChunkId& id, const cache::Chunk& form) {
  if (!is_one_chunk()) return reader_.Replace(id, form);
  reader_.cache().KeepInMemory(id.form, form, {.uses = 1});
}

}  // namespace varve::scan
