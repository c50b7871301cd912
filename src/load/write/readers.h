#pragma once

namespace varve::load {

// Whom a Parquet file is for. Iceberg has fewer types, and some of its engines lack the newer encodings and LZ4_RAW.
enum class Readers { kVarve, kIceberg };

}  // namespace varve::load
