#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace varve::load {

// What only the schema that Arrow keeps in a Parquet footer says of a leaf.
struct ArrowLeaf {
  bool has_zone = false;                    // Of a timestamp. INT96 itself cannot say so.
  std::optional<uint32_t> duration_places;  // Of a second. Parquet has a plain integer.
  std::optional<bool> int128_is_signed;     // Of Polars' integers of 128 bits. Parquet has plain bytes.
  std::string pandas_period;                // The note of that type, if it has it. Parquet has a plain integer.
};

// Empty if `base64` is no such schema.
std::vector<ArrowLeaf> ArrowLeaves(std::string_view base64);

}  // namespace varve::load
