#pragma once

#include <cstdint>
#include <string>

#include "base/files.h"
#include "store/s3_caller.h"

namespace varve::store {

inline constexpr uint64_t kPartBytes = 16 << 20;

// Stores `file` at `path` (/BUCKET/KEY, escaped), several parts at a time.
void UploadInParts(S3Caller& caller, const std::string& path, const File& file);

}  // namespace varve::store
