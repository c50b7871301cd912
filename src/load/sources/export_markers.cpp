#include "load/sources/export_markers.h"

#include "base/error.h"
#include "load/sources/folders.h"

namespace varve::load {

std::vector<std::string> PossibleExportsOf(std::string_view path) {
  const auto folder_of = [](std::string_view inner) { return inner.substr(0, inner.rfind('/') + 1); };
  std::string_view folder = folder_of(path);
  const std::string_view above = folder.empty() ? folder : folder_of(folder.substr(0, folder.size() - 1));
  const std::string_view name = folder.substr(above.size());
  if (name == kIcebergData || name == kIcebergMetadata) return {std::string(folder), std::string(above)};
  std::vector<std::string> folders{std::string(folder)};
  for (const size_t shortest = AbovePartitions(folder).size(); folder.size() > shortest;) {
    folder = folder_of(folder.substr(0, folder.size() - 1));
    folders.emplace_back(folder);
  }
  return folders;
}

void RefuseUnfinishedExport(std::string_view path) {
  throw Error("55000", "{} is part of an export that has not finished: its folder has {} but no {}", path, kStarted,
              kSuccess);
}

}  // namespace varve::load
