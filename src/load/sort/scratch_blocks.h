#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

namespace varve::load {

// Where the blocks of one sort go. Thread-safe.
struct ScratchSpace {
  const std::filesystem::path dir;
  // Blocks stay in memory until they have used this up, so a small sort needs no file.
  std::atomic<int64_t> memory_left;
  std::atomic<uint32_t> files = 0;
};

// A list of byte strings that may not fit in memory. Its file goes when it does. For one thread at a time.
class ScratchBlocks {
 public:
  explicit ScratchBlocks(ScratchSpace& space) : space_(space) {}
  ScratchBlocks(const ScratchBlocks&) = delete;
  ~ScratchBlocks();

  size_t size() const { return blocks_.size(); }
  void Add(std::string_view bytes);
  // Throws XX001 if the disk has changed the block.
  std::shared_ptr<const std::string> Read(size_t number) const;

 private:
  struct Block {
    std::shared_ptr<const std::string> bytes;  // It is null if the block is in the file.
    uint64_t offset = 0;
    uint64_t length = 0;
    uint64_t checksum = 0;
  };

  ScratchSpace& space_;
  std::vector<Block> blocks_;
  std::filesystem::path path_;  // It is empty until a block needs it.
  uint64_t file_bytes_ = 0;
};

}  // namespace varve::load
