#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace varve::load::iceberg {

// Of a metadata file, a manifest, or one of its blocks unpacked.
inline constexpr size_t kMostMetadataBytes = size_t{256} << 20;

// `codec` is "gzip" or one that Avro names. Throws 0A000 for another, 22P04 for damage and 54000 for too much.
std::string Unpack(std::string_view codec, std::string_view packed);

}  // namespace varve::load::iceberg
