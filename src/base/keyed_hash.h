#pragma once

#include <xxhash.h>

#include <string>
#include <string_view>

#include "base/crypto.h"

namespace varve {

// It may stand for the bytes within one process. Its secret is the process's own, so nobody can aim at a collision.
inline XXH128_hash_t KeyedHash(std::string_view bytes) {
  static const std::string kSecret = RandomBytes(XXH3_SECRET_SIZE_MIN);
  return XXH3_128bits_withSecret(bytes.data(), bytes.size(), kSecret.data(), kSecret.size());
}

}  // namespace varve
