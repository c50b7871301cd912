#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/error.h"

// COPY table FROM STDIN (FORMAT bundle) carries several files in one stream, so that they load as one commit and sort
// together. Each file is a header, then its bytes. The table is created if it is missing.
namespace varve::coordinator {

// "SIZE NAME", ended by a zero byte, which no file name holds.
inline std::string BundleHeader(std::string_view name, uint64_t size) {
  return fmt::format("{} {}{}", size, name, '\0');
}

}  // namespace varve::coordinator
