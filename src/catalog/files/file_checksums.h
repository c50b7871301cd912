#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "catalog/write.pb.h"

// A table file is Parquet with a list of its column chunks' lengths and checksums just before Parquet's own footer,
// where other readers pass over it. The list counts as part of the footer, whose checksum is in the catalog. Files of
// release 0.1.0 have neither.
namespace varve::catalog {

inline constexpr std::string_view kParquetMagic = "PAR1";
inline constexpr uint32_t kTailBytes = 8;  // The length of Parquet's footer, and the magic.

// Stands for the checksum of what has none.
inline constexpr uint64_t kUnchecked = 0;

struct ChunkChecksum {
  uint64_t length = 0;
  uint64_t checksum = kUnchecked;
};

struct FooterParts {
  std::vector<ChunkChecksum> chunks;  // In the order of the file.
  std::string_view parquet;           // With the tail.
};

uint64_t ChecksumOf(std::string_view bytes);
bool Matches(std::string_view bytes, uint64_t checksum);
Error Damaged(const pb::DataFile& file, std::string_view cause);

void AppendChunkChecksum(std::string_view chunk, std::string& list);
// `footer` is the last footer_bytes of `file`. Throws XX001 if it is malformed.
FooterParts SplitFooter(const pb::DataFile& file, std::string_view footer);
// Whether nothing shows that `content` differs from what was committed as `file`.
bool IsIntact(const pb::DataFile& file, std::string_view content);

}  // namespace varve::catalog
