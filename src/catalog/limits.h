#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace varve::catalog {

// Each logged write names the rules that judged it, so that a later release replays it alike. Release 0.1.0 logged 0,
// releases 0.2.0 and 0.3.0 logged 3, 0.4.0 logged 6, and 0.5.0 logged 7. Only builds between the releases logged the
// others.
inline constexpr uint32_t kRules = 8;

// Each changed definition is kept whole while its version is.
inline constexpr uint64_t kMaxDefinitionBytes = uint64_t{512} << 20;
// Beyond that, for those that shorten a retention.
inline constexpr uint64_t kSpareDefinitionBytes = uint64_t{16} << 20;
inline constexpr size_t kMaxNameBytes = 255;
inline constexpr size_t kMaxColumns = 1600;
inline constexpr int kMaxKeys = 256;  // Of one table, with its indexes.
inline constexpr int kMaxKeyColumns = 32;
inline constexpr size_t kMaxTables = 100'000;  // Dropped ones count until they leave retention.
inline constexpr Duration kMaxRetention = std::chrono::days(36'500);

inline constexpr size_t kMaxUsers = 100'000;
inline constexpr size_t kMaxTags = 10'000;
inline constexpr size_t kMaxWarehouses = 256;
inline constexpr size_t kMaxWarehouseNameBytes = 40;
inline constexpr uint32_t kMaxWarehouseSize = 1024;

inline constexpr size_t kMaxRequestIdBytes = 255;
inline constexpr size_t kMaxRequestIds = 5'000'000;
// Of all requests together. Past half of it, no more milestones are kept.
inline constexpr uint64_t kMaxRequestTraceBytes = uint64_t{256} << 20;
inline constexpr uint64_t kMaxLaterMilestoneBytes = uint64_t{32} << 20;
inline constexpr Duration kRequestIdLifetime = std::chrono::days(7);

// sys.history covers the longest retention of any table, but at least this many versions and at most this many rows.
inline constexpr uint64_t kMinHistoryVersions = 10'000;
inline constexpr size_t kMaxHistoryRows = 1'000'000;
// Each node keeps the history in memory, so the statements of one row are cut to this length.
inline constexpr size_t kMaxHistoryStatementBytes = 1000;

inline constexpr size_t kMaxViewBytes = 1 << 20;
inline constexpr size_t kMaxPolicyBytes = 256 << 10;  // Of one table.
inline constexpr size_t kMaxCommentBytes = 4096;
inline constexpr size_t kMaxDefaultBytes = 4096;
inline constexpr size_t kMaxVersionsInChanges = 100'000;
// A rewrite that would have to undo a longer chain of compactions, each of the last one's output, conflicts.
inline constexpr int kMaxCompactionsUndone = 1000;
// A larger or deeper predicate is logged as one that may match anything.
inline constexpr size_t kMaxConditionTerms = 4096;
inline constexpr int kMaxConditionDepth = 16;

// Queries cannot pin while a step of collection is applied. A segment that loses only some files is repacked.
inline constexpr size_t kMaxCondemnedPerStep = 100'000;
inline constexpr size_t kMaxRepacksPerStep = 64;
inline constexpr size_t kMaxForgottenNames = 10'000;
// A family keeps the last definitions of this many expired tables, and the names of this many renamed columns.
inline constexpr size_t kMaxExpiredMembers = 8;
inline constexpr size_t kMaxColumnRenames = 4096;
inline constexpr size_t kMaxOutcomesPerLease = 65'536;

}  // namespace varve::catalog
