#pragma once

#include <duckdb.hpp>

#include <cstdint>
#include <filesystem>
#include <memory>

#include "base/error.h"

namespace varve::sql {

struct KernelOptions {
  std::filesystem::path scratch_dir;  // For spilling.
  uint64_t memory_bytes = 0;
  size_t threads = 1;  // With one, each calling thread runs its own query and DuckDB starts none.
};

// The configuration that all our DuckDB instances share: no extension loading, no invalidation after an internal error.
std::unique_ptr<duckdb::DBConfig> KernelConfig(const KernelOptions& options);

// DuckDB flattens an exception that passes through it. This one keeps its SQLSTATE for ToError.
[[noreturn]] void ThrowThroughKernel(const Error& error);
Error ToError(const duckdb::ErrorData& error);
// Like CurrentError, and it also understands DuckDB's exceptions.
Error CurrentKernelError();

}  // namespace varve::sql
