#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>
#include <vector>

namespace varve::catalog {

// The bulk of a catalog is byte strings that never change, and are the same in memory as in a checkpoint. Copies of the
// catalog, clones of a table and a checkpoint that is being written all share them.
using Blob = std::shared_ptr<const std::string_view>;
using Blobs = std::vector<Blob>;

Blob MakeBlob(std::string_view bytes);

// Numbers the blobs of a checkpoint, so that a shared one is saved once and is shared again when it is loaded.
class BlobNumbers {
 public:
  uint32_t Of(const Blob& blob) {
    const auto [entry, is_new] = numbers_.try_emplace(blob.get(), blobs_.size());
    if (is_new) blobs_.push_back(blob);
    return entry->second;
  }

  Blobs Finish() && { return std::move(blobs_); }

 private:
  absl::flat_hash_map<const std::string_view*, uint32_t> numbers_;
  Blobs blobs_;
};

}  // namespace varve::catalog
