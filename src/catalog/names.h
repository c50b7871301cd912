#pragma once

#include <string>
#include <utility>

#include "base/hash.h"
#include "base/text.h"
#include "catalog/snapshot.h"

namespace varve::catalog {

// Equal for names that mean the same table.
using NameKey = std::pair<std::string, std::string>;

inline NameKey KeyOf(const TableName& name) {
  return {name.schema.empty() ? kDefaultSchema : Lowercase(name.schema), Lowercase(name.name)};
}

// Checkpoints store this hash, so it may never change.
inline uint64_t HashOfName(const NameKey& name) { return HashBytes(name.first + '\0' + name.second); }

// What SQL calls the session's own. The real names begin like that.
inline constexpr const char* kTemporarySchema = "pg_temp";

inline bool IsTemporary(std::string_view schema) { return schema.starts_with(kTemporarySchema); }

}  // namespace varve::catalog
