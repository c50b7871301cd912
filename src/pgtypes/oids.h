#pragma once

#include <cstdint>

#include "pgtypes/values.h"

// PostgreSQL's numbers for its built-in types.
namespace varve::pgtypes::oid {

inline constexpr TypeOid kOpen = 0;
inline constexpr TypeOid kBool = 16;
inline constexpr TypeOid kBytea = 17;
inline constexpr TypeOid kChar = 18;
inline constexpr TypeOid kName = 19;
inline constexpr TypeOid kInt8 = 20;
inline constexpr TypeOid kInt2 = 21;
inline constexpr TypeOid kInt2Vector = 22;
inline constexpr TypeOid kInt4 = 23;
inline constexpr TypeOid kText = kTextOid;
inline constexpr TypeOid kOid = 26;
inline constexpr TypeOid kJson = 114;
inline constexpr TypeOid kFloat4 = 700;
inline constexpr TypeOid kFloat8 = 701;
inline constexpr TypeOid kUnknown = 705;
inline constexpr TypeOid kBpchar = 1042;
inline constexpr TypeOid kVarchar = 1043;
inline constexpr TypeOid kDate = 1082;
inline constexpr TypeOid kTime = 1083;
inline constexpr TypeOid kTimestamp = 1114;
inline constexpr TypeOid kTimestampTz = 1184;
inline constexpr TypeOid kInterval = 1186;
inline constexpr TypeOid kTimeTz = 1266;
inline constexpr TypeOid kNumeric = 1700;
inline constexpr TypeOid kUuid = 2950;
inline constexpr TypeOid kJsonb = 3802;

constexpr bool IsOpen(TypeOid type) { return type == kOpen || type == kUnknown; }

}  // namespace varve::pgtypes::oid

namespace varve::pgtypes {

// Empty unless `type` is an array type.
std::optional<TypeOid> ElementOid(TypeOid type);

}  // namespace varve::pgtypes
