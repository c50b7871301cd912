#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace varve::load::iceberg {

// Gives each position in a Puffin blob of the type deletion-vector-v1. Throws 22P04 for a damaged one.
void ReadDeletionVector(std::string_view blob, const std::function<void(uint64_t)>& take);

}  // namespace varve::load::iceberg
