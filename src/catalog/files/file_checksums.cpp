#include "catalog/files/file_checksums.h"

#include "base/block_hash.h"
#include "base/cause.h"
#include "catalog/ids.h"

namespace varve::catalog {

uint64_t ChecksumOf(std::string_view bytes) { return HashBlock(bytes); }

bool Matches(std::string_view bytes, uint64_t checksum) {
  return checksum == kUnchecked || ChecksumOf(bytes) == checksum;
}

Error Damaged(const pb::DataFile& file, std::string_view cause) {
  return Error(sqlstate::kCorrupt, "table file {} is damaged: {}", DataKey(file.id()), cause)
      .Because(Cause::kDataFile, file.id());
}

void AppendChunkChecksum(std::string_view chunk, std::string& list) {
  const ChunkChecksum entry{chunk.size(), ChecksumOf(chunk)};
  list.append(reinterpret_cast<const char*>(&entry), sizeof entry);
}

FooterParts SplitFooter(const pb::DataFile& file, std::string_view footer) {
  if (footer.size() < kTailBytes || !footer.ends_with(kParquetMagic)) {
    throw Damaged(file, "it does not end as a Parquet file does");
  }
  uint32_t length = 0;
  footer.copy(reinterpret_cast<char*>(&length), sizeof length, footer.size() - kTailBytes);
  const size_t list_bytes = footer.size() - kTailBytes - length;
  if (length > footer.size() - kTailBytes || list_bytes % sizeof(ChunkChecksum) != 0) {
    throw Damaged(file, "its footer has another length than it states");
  }
  FooterParts parts{std::vector<ChunkChecksum>(list_bytes / sizeof(ChunkChecksum)), footer.substr(list_bytes)};
  footer.copy(reinterpret_cast<char*>(parts.chunks.data()), list_bytes);
  return parts;
}

bool IsIntact(const pb::DataFile& file, std::string_view content) {
  if (content.size() != file.bytes()) return false;
  if (file.footer_checksum() == kUnchecked) return true;
  if (file.footer_bytes() == file.bytes()) return Matches(content, file.footer_checksum());
  const std::string_view footer = content.substr(file.bytes() - file.footer_bytes());
  if (!content.starts_with(kParquetMagic) || !Matches(footer, file.footer_checksum())) return false;
  uint64_t offset = kParquetMagic.size();
  for (const ChunkChecksum& chunk : SplitFooter(file, footer).chunks) {
    if (!Matches(content.substr(offset, chunk.length), chunk.checksum)) return false;
    offset += chunk.length;
  }
  return true;
}

}  // namespace varve::catalog
