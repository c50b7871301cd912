#pragma once

#include <cstddef>
#include <cstdint>

// What one connection may ask of us. docs/clients.md states these.
namespace varve::pgwire {

inline constexpr size_t kMaxLoginMessageBytes = 10'000;
inline constexpr size_t kMaxMessageBytes = size_t{64} << 20;
inline constexpr size_t kMaxPreparedStatements = 2'000;
inline constexpr size_t kMaxPortals = 100;
// The text of all named statements together, and likewise the text and parameters of all named portals.
inline constexpr size_t kMaxRetainedBytes = size_t{128} << 20;

// Output goes to the socket once it is this large, and nothing more is produced until it has gone.
inline constexpr size_t kFlushBytes = size_t{64} << 10;
// PostgreSQL answers a FETCH that fails with the error alone, and ODBC crashes otherwise. So its answer waits until
// it is complete, in memory and then on disk.
inline constexpr size_t kHeldFetchMemoryBytes = size_t{4} << 20;
inline constexpr uint64_t kMaxHeldFetchBytes = uint64_t{8} << 30;
// Larger buffers are freed when the connection falls idle.
inline constexpr size_t kIdleBufferBytes = size_t{16} << 10;

}  // namespace varve::pgwire
