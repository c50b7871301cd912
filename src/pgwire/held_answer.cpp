#include "pgwire/held_answer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "pgwire/limits.h"

namespace varve::pgwire {

bool HeldAnswer::TryAdd(std::string_view messages) {
  if (folders_ == nullptr) return false;
  try {
    if (!folder_) folder_.emplace(*folders_);
    // Most of the disk is left to work that cannot do without it.
    const uint64_t room = std::min<uint64_t>(kMaxHeldFetchBytes, std::filesystem::space(folder_->path()).available / 4);
    if (bytes_ + messages.size() > room) return false;
    File::Scratch(PathOf(added_)).Write(messages);
  } catch (const std::exception& error) {
    spdlog::warn("the rest of a FETCH is sent as it comes: {}", error.what());
    return false;
  }
  bytes_ += messages.size();
  ++added_;
  return true;
}

std::string HeldAnswer::Take() { return taken_ < added_ ? ReadFile(PathOf(taken_++)) : std::exchange(end_, {}); }

}  // namespace varve::pgwire
