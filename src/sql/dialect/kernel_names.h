#pragma once

// Functions of text and times that PostgreSQL's dialect leaves in a plan, and that kernels look for.
namespace varve::sql::dialect {

// True for a finite date or time, and an error for any other.
constexpr const char* kRequireFields = "pg_require_fields";
constexpr const char* kUpper = "pg_upper";

}  // namespace varve::sql::dialect
