#pragma once

#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "catalog/ids.h"

// Every cache entry belongs to one table file, and its name says which. So handover moves entries of any kind to their
// next owner without knowing what they hold.
namespace varve::cache {

enum class EntryKind : char {
  kChunk = 'c',
  kColumn = 's',
  kRowOrder = 'o',
  kBucketRuns = 'b',
  kBloom = 'n',
  kPlaces = 'p'
};

// `part` tells apart the entries of one kind and file.
inline std::string EntryName(EntryKind kind, catalog::FileId file, std::string_view part) {
  std::string name(1, static_cast<char>(kind));
  return name.append(reinterpret_cast<const char*>(&file), sizeof file).append(part);
}

inline std::optional<catalog::FileId> FileOfEntry(std::string_view name) {
  catalog::FileId file = 0;
  if (name.size() < sizeof(EntryKind) + sizeof file) return std::nullopt;
  std::memcpy(&file, name.data() + sizeof(EntryKind), sizeof file);
  return file;
}

inline bool IsColumnEntry(std::string_view name) {
  return name.starts_with(static_cast<char>(EntryKind::kColumn)) && FileOfEntry(name);
}

}  // namespace varve::cache
