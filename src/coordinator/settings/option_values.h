#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"

// The values of settings and of statements' options. The Parse functions throw 22023, naming the option.
namespace varve::coordinator {

std::optional<uint64_t> AsCount(std::string_view text);
uint64_t ParseCount(std::string_view option, std::string_view text);

}  // namespace varve::coordinator
