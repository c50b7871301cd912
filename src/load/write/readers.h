#pragma once

namespace varve::load {

// Whom a Parquet file is for. Spark lacks some of the newer encodings. Iceberg also has fewer types, and some of its
// engines lack LZ4_RAW.
enum class Readers { kVarve, kOthers, kIceberg };

}  // namespace varve::load
