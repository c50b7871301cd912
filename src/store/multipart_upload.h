#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/files.h"
#include "store/s3_caller.h"

namespace varve::store {

inline constexpr uint64_t kPartBytes = 16 << 20;
inline constexpr const char* kOnlyIfAbsent = "If-None-Match: *";

// The most of `file` that is in memory while it is sent, whole or in parts.
uint64_t BytesHeldByUpload(const File& file);

// Stores `file` at `path` (/BUCKET/KEY, escaped), several parts at a time.
void UploadInParts(S3Caller& caller, const std::string& path, const File& file);

enum class Creation {
  kCreated,
  kTaken,
  kTakenMeanwhile,  // Perhaps by an earlier attempt of ours, whose reply was lost.
};

// The same, unless the key exists. Adds the ID of each upload that it begins to `uploads`. It sets `is_in_doubt` once
// an attempt may have made the object unheard.
Creation CreateInParts(S3Caller& caller, const std::string& path, const File& file, std::vector<std::string>& uploads,
                       bool& is_in_doubt);

void AbortUpload(S3Caller& caller, const std::string& path, const std::string& upload);

}  // namespace varve::store
