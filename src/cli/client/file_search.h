#pragma once

#include <filesystem>
#include <string>
#include <vector>

// Which files the arguments of `varve load` stand for.
namespace varve::cli {

struct FoundFiles {
  // As errors, rejects and FILENAME_COLUMN have it: from the folder that holds all arguments, or the first partition.
  std::string NameOf(const std::filesystem::path& file) const;

  std::vector<std::filesystem::path> files;
  std::vector<std::filesystem::path> hidden;  // These are passed over, though they may hold rows.
  std::filesystem::path root;
};

// A folder stands for the files in and below it. Throws if there are none, if it is not clear whether one is meant,
// and for those of a table format or an unfinished export.
FoundFiles FindFiles(const std::vector<std::filesystem::path>& named);

}  // namespace varve::cli
