#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/scratch_pool.h"

namespace varve::pgwire {

// Messages that wait on disk until it is known that their statement succeeds.
class HeldAnswer {
 public:
  // Without folders, it has no room.
  explicit HeldAnswer(ScratchPool* folders) : folders_(folders) {}

  // False if the disk has no room to spare.
  bool TryAdd(std::string_view messages);
  // The last, which stay in memory.
  void End(std::string_view messages) { end_ = messages; }
  // In the order in which they came.
  std::string Take();
  bool empty() const { return taken_ == added_ && end_.empty(); }

 private:
  std::filesystem::path PathOf(uint64_t piece) const { return folder_->path() / std::to_string(piece); }

  ScratchPool* const folders_;
  std::optional<ScratchPool::Loan> folder_;
  uint64_t bytes_ = 0;
  uint64_t added_ = 0;
  uint64_t taken_ = 0;
  std::string end_;
};

}  // namespace varve::pgwire
