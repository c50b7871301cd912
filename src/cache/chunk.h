#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace varve::cache {

// Verified bytes, which stay valid while `owner` is held, even if the cache evicts them.
struct Chunk {
  static Chunk Of(std::string bytes) {
    auto owner = std::make_shared<const std::string>(std::move(bytes));
    return {*owner, owner};
  }

  std::string_view bytes;
  std::shared_ptr<const void> owner;
};

}  // namespace varve::cache
