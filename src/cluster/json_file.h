#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/files.h"

namespace varve::cluster {

// A cluster folder's own records: private JSON files that are replaced whole, and begin with their format.
inline constexpr int kJsonFileFormat = 1;

inline void WriteJsonFile(const std::filesystem::path& path, const nlohmann::json& content) {
  ReplaceFile(path, nlohmann::ordered_json{{"format", kJsonFileFormat}, {"content", content}}.dump(2) + "\n");
}

// Throws 0A000 for a newer format, and XX001 for anything else that is not a Content.
template <typename Content>
Content ReadJsonFile(const std::filesystem::path& path) try {
  const nlohmann::json file = nlohmann::json::parse(ReadFile(path));
  if (file.at("format").get<int>() > kJsonFileFormat) {
    throw Error(sqlstate::kNotSupported, "{} was written by a newer Varve", path.string());
  }
  return file.at("content").get<Content>();
} catch (const nlohmann::json::exception&) {
  throw Error(sqlstate::kCorrupt, "{} is damaged", path.string());
}

}  // namespace varve::cluster
