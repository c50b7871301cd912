#pragma once

#include <string_view>
#include <vector>

namespace varve::load {

// For each leaf of the schema that Arrow keeps in a Parquet footer, whether it is a timestamp with a zone. INT96 itself
// cannot say so. Empty if `base64` is no such schema.
std::vector<bool> ZonedLeaves(std::string_view base64);

}  // namespace varve::load
