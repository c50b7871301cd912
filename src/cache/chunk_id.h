#pragma once

#include <string>

#include "cache/entry_folder.h"
#include "cache/entry_name.h"
#include "catalog/ids.h"
#include "store/object_store.h"

namespace varve::cache {

// A column chunk or a footer of a table file. The same chunk is always asked for by the same range.
struct ChunkId {
  catalog::FileId file = 0;
  store::ByteRange range;
  // If set, names an entry that is made from the chunk and serves the reader better: its scan-ready form.
  std::string form;
  Portion needed;  // Of the form, for reading ahead.
  // The file's size if it has no checksums of its own, and otherwise 0. See OldFiles.
  uint64_t old_file_bytes = 0;
};

inline std::string EntryName(const ChunkId& id) {
  static_assert(std::has_unique_object_representations_v<store::ByteRange>);
  return EntryName(EntryKind::kChunk, id.file, {reinterpret_cast<const char*>(&id.range), sizeof id.range});
}

}  // namespace varve::cache
