#pragma once

#include <cstdint>
#include <string_view>

#include "catalog/snapshot.h"

// The catalog cannot evaluate a CHECK constraint. So each operation that brings rows names the constraints which its
// writer has found them to pass, and one that names others or none is refused.
namespace varve::catalog {

inline constexpr std::string_view kCheckViolation = "23514";

// It is 0 for a table without any.
uint64_t DigestOfChecks(const TableDefinition& table);

// Throws 40001. A compaction brings no new rows.
void RequirePassedChecks(const pb::Operation& operation, const TableDefinition& table);

}  // namespace varve::catalog
