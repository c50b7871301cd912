#include "cache/old_files.h"

#include "base/error.h"

namespace varve::cache {
namespace {

// For how long a file is taken to have none yet.
constexpr Duration kAbsenceLifetime = 1s;
constexpr size_t kEntryBytes = 200;
constexpr uint64_t kFileBytesPerChecksumByte = 8 << 10;

}  // namespace

std::shared_ptr<const OldFiles::Known> OldFiles::LookUp(store::ObjectStore& store, const ChunkId& id) {
  const auto known = std::make_shared<const Known>(catalog::LateChecksums::Load(store, id.file, id.old_file_bytes));
  known_.Insert(id.file, known, kEntryBytes + (id.old_file_bytes / kFileBytesPerChecksumByte));
  return known;
}

std::string OldFiles::Fetch(store::ObjectStore& store, const ChunkId& id) {
  const std::string key = catalog::DataKey(id.file);
  std::shared_ptr<const Known> known = known_.Find(id.file);
  if (!known || (!known->checksums && Now() - known->since > kAbsenceLifetime)) known = LookUp(store, id);
  // The damage may have come on the way, or the record may have been deleted since.
  for (const bool is_last : {false, true}) {
    if (is_last) known = LookUp(store, id);
    if (!known->checksums) return store.GetRange(key, id.range);
    const store::ByteRange range = known->checksums->Covering(id.range);
    const std::string blocks = store.GetRange(key, range);
    if (known->checksums->Match(range.offset, blocks)) {
      return blocks.substr(id.range.offset - range.offset, id.range.length);
    }
  }
  throw Error(sqlstate::kCorrupt, "table file {} is damaged: it does not match its checksums in {}", key,
              catalog::LateChecksumsKey(id.file));
}

}  // namespace varve::cache
