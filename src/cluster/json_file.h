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

inline nlohmann::json ReadJsonFile(const std::filesystem::path& path) {
  const nlohmann::json file = nlohmann::json::parse(ReadFile(path), nullptr, /*allow_exceptions=*/false);
  if (!file.contains("format")) throw Error(sqlstate::kCorrupt, "{} is damaged", path.string());
  if (file["format"] != kJsonFileFormat) {
    throw Error(sqlstate::kNotSupported, "{} was written by a newer Varve", path.string());
  }
  return file.at("content");
}

}  // namespace varve::cluster
