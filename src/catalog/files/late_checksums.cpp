#include "catalog/files/late_checksums.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/cancel_scope.h"
#include "catalog/files/file_checksums.h"

namespace varve::catalog {
namespace {

// These two are part of the stored format.
constexpr std::string_view kSuffix = ".xxh3";
constexpr uint64_t kBlockBytes = 64 << 10;
constexpr uint64_t kBytesReadAtOnce = 64 * kBlockBytes;

uint64_t BlocksIn(uint64_t bytes) { return (bytes + kBlockBytes - 1) / kBlockBytes; }

void AppendNumber(uint64_t number, std::string& out) {
  out.append(reinterpret_cast<const char*>(&number), sizeof number);
}

}  // namespace

std::string LateChecksumsKey(FileId file) { return DataKey(file).append(kSuffix); }

std::optional<FileId> FileOfKey(std::string_view key) {
  if (key.ends_with(kSuffix)) key.remove_suffix(kSuffix.size());
  return ParseDataKey(key);
}

std::optional<LateChecksums> LateChecksums::Load(store::ObjectStore& store, FileId file, uint64_t file_bytes) {
  const std::optional<std::string> stored = store.Get(LateChecksumsKey(file));
  if (!stored) return std::nullopt;
  LateChecksums loaded;
  loaded.file_bytes_ = file_bytes;
  loaded.blocks_.resize(BlocksIn(file_bytes));
  stored->copy(reinterpret_cast<char*>(loaded.blocks_.data()), loaded.blocks_.size() * sizeof(uint64_t));
  if (loaded.Encode() == *stored) return loaded;
  spdlog::warn("{} is damaged, so its table file goes unchecked; delete it and restart a coordinator",
               LateChecksumsKey(file));
  return std::nullopt;
}

void LateChecksums::Record(store::ObjectStore& store, FileId file, uint64_t file_bytes) {
  const std::string key = LateChecksumsKey(file);
  if (store.Get(key)) return;
  LateChecksums made;
  made.file_bytes_ = file_bytes;
  for (uint64_t offset = 0; offset < file_bytes; offset += kBytesReadAtOnce) {
    CancelScope::ThrowIfCanceled();
    const store::ByteRange range{offset, std::min(kBytesReadAtOnce, file_bytes - offset)};
    const std::string bytes = store.GetRange(DataKey(file), range);
    // Damage on the way would condemn a sound file for good.
    if (bytes != store.GetRange(DataKey(file), range)) throw Error(sqlstate::kCorrupt, "two reads of it differ");
    for (size_t at = 0; at < bytes.size(); at += kBlockBytes) {
      made.blocks_.push_back(ChecksumOf(std::string_view(bytes).substr(at, kBlockBytes)));
    }
  }
  // The first record stands: a later one could be of damaged bytes.
  if (store.Create(key, made.Encode()) != store::CreateOutcome::kCreated && !store.Get(key)) {
    throw Error(sqlstate::kUnavailable, "the store does not take {}", key);
  }
}

store::ByteRange LateChecksums::Covering(store::ByteRange range) const {
  const uint64_t begin = range.offset / kBlockBytes * kBlockBytes;
  return {begin, std::min(BlocksIn(range.offset + range.length) * kBlockBytes, file_bytes_) - begin};
}

bool LateChecksums::Match(uint64_t offset, std::string_view blocks) const {
  for (size_t at = 0; at < blocks.size(); at += kBlockBytes) {
    if (ChecksumOf(blocks.substr(at, kBlockBytes)) != blocks_.at((offset + at) / kBlockBytes)) return false;
  }
  return true;
}

std::string LateChecksums::Encode() const {
  std::string out;
  for (const uint64_t checksum : blocks_) AppendNumber(checksum, out);
  AppendNumber(file_bytes_, out);
  AppendNumber(ChecksumOf(out), out);
  return out;
}

}  // namespace varve::catalog
