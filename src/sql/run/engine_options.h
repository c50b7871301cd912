#pragma once

#include <cstdint>
#include <filesystem>

#include "sql/split/options.h"

namespace varve::sql {

struct EngineOptions {
  std::filesystem::path scratch_dir;
  uint64_t memory_bytes = 0;  // For the steps that finish on the coordinator; past it they spill or get 53200.
  SplitOptions split;
  uint64_t reuse_bytes = 0;  // For whole and partial results.
};

}  // namespace varve::sql
