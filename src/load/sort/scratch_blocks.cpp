#include "load/sort/scratch_blocks.h"

#include <fmt/format.h>

#include "base/block_hash.h"
#include "base/files.h"
#include "base/scratch_checksums.h"

namespace varve::load {

ScratchBlocks::~ScratchBlocks() {
  // What is left goes with the sort's folder.
  if (std::error_code ignored; !path_.empty()) std::filesystem::remove(path_, ignored);
}

void ScratchBlocks::Add(std::string_view bytes) {
  if (space_.memory_left.fetch_sub(std::ssize(bytes)) >= std::ssize(bytes)) {
    blocks_.push_back({.bytes = std::make_shared<const std::string>(bytes)});
    return;
  }
  if (path_.empty()) path_ = space_.dir / fmt::format("blocks-{}", space_.files++);
  // A table may have more columns than a process has descriptors, so no file stays open.
  File(path_, O_WRONLY | O_CREAT | (file_bytes_ == 0 ? O_TRUNC : O_APPEND)).Write(bytes);
  blocks_.push_back({.offset = file_bytes_, .length = bytes.size(), .checksum = HashBlock(bytes)});
  file_bytes_ += bytes.size();
}

std::shared_ptr<const std::string> ScratchBlocks::Read(size_t number) const {
  const Block& block = blocks_.at(number);
  if (block.bytes) return block.bytes;
  auto bytes = std::make_shared<std::string>();
  bytes->resize_and_overwrite(block.length, [&](char*, size_t) { return block.length; });
  File(path_, O_RDONLY).ReadAt(block.offset, *bytes);
  if (HashBlock(*bytes) != block.checksum) throw DamagedOnDisk(path_);
  return bytes;
}

}  // namespace varve::load
