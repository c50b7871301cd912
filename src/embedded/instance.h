#pragma once

#include <duckdb.hpp>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <utility>

#include "base/error.h"

namespace varve::embedded {

struct InstanceOptions {
  std::filesystem::path scratch_dir;  // For spilling.
  uint64_t memory_bytes = 0;
  size_t threads = 1;  // With one, each calling thread runs its own query and DuckDB starts none.
};

// The configuration that all our DuckDB instances share: no extension loading, no invalidation after an internal error,
// and UTC whatever the host's time zone.
std::unique_ptr<duckdb::DBConfig> InstanceConfig(const InstanceOptions& options);

// DuckDB flattens an exception that passes through it. This one keeps its SQLSTATE for ToError.
[[noreturn]] void ThrowThroughDuckDb(const Error& error);
Error ToError(const duckdb::ErrorData& error);
// Like CurrentError, and it also understands DuckDB's exceptions.
Error CurrentDuckDbError();

// Calls into DuckDB; throws nothing but Error.
template <typename Function>
decltype(auto) IntoDuckDb(Function&& function) {
  try {
    return std::forward<Function>(function)();
  } catch (...) {
    throw CurrentDuckDbError();
  }
}

// Wraps our code where DuckDB calls it, so that an Error keeps its SQLSTATE.
template <typename Function>
decltype(auto) FromDuckDb(Function&& function) {
  try {
    return std::forward<Function>(function)();
  } catch (const Error& error) {
    ThrowThroughDuckDb(error);
  }
}

}  // namespace varve::embedded
