#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

namespace varve::catalog {

using Version = uint64_t;  // One sequence for the whole database; 0 is the empty one.
using TableId = uint64_t;
using ColumnId = uint32_t;
using FileId = uint64_t;   // Chosen by the writer under its lease; never reused.
using Slot = uint64_t;     // A position in the log, from 1.
using LeaseId = uint64_t;  // From 1; never reused.

inline constexpr Version kNever = std::numeric_limits<Version>::max();

// The hidden BIGINT column that tells which version first inserted a row. Only rewritten files store it, and a NULL
// there stands for the file's birth version.
inline constexpr ColumnId kLoadedVersionColumn = 2'000'000'000;
inline constexpr const char* kLoadedVersionName = "_loaded_version";
// From here on, up to that one, IDs are those of a summary's measures.
inline constexpr ColumnId kFirstMeasureColumn = 1 << 30;

inline constexpr const char* kDefaultSchema = "public";
inline constexpr const char* kDefaultWarehouse = "main";

inline constexpr int kFileNumberBits = 38;
inline constexpr LeaseId kMaxLease = (LeaseId{1} << (63 - kFileNumberBits)) - 1;  // So that a FileId fits a BIGINT.

// Leases are numbered alike in every database, and again after a restore. Starting each one's files at a random number
// keeps an ID from naming two contents.
constexpr uint64_t FirstFileNumber(uint64_t random) { return random >> (64 - kFileNumberBits + 1); }
// Count `number` up within a lease, and commit or give up each: the catalog stores runs of IDs.
FileId MakeFileId(LeaseId lease, uint64_t number);
constexpr LeaseId LeaseOf(FileId file) { return file >> kFileNumberBits; }

inline constexpr std::string_view kDataPrefix = "data/";

// The file's key in the store: kDataPrefix, hash bits, then its lease and number, ending in ".parquet".
std::string DataKey(FileId file);
// Empty for anything that DataKey does not return.
std::optional<FileId> ParseDataKey(std::string_view key);

}  // namespace varve::catalog
