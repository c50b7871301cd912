#include "cli/client/file_search.h"

#include <algorithm>
#include <map>
#include <optional>
#include <regex>
#include <set>

#include "base/error.h"
#include "base/files.h"
#include "load/sources/export_markers.h"
#include "load/sources/folders.h"
#include "load/sources/stream_log.h"
#include "load/sources/table_formats.h"

namespace varve::cli {
namespace {

// Looks for a log in every folder above the files, since a shell's * passes over hidden ones.
void RefuseTableFormats(const std::vector<std::filesystem::path>& files) {
  std::set<std::filesystem::path> seen;
  std::set<std::string> table_folders;
  for (const auto& file : files) {
    const std::filesystem::path path = weakly_canonical(absolute(file));
    for (auto folder = path.parent_path(); seen.insert(folder).second; folder = folder.parent_path()) {
      for (const std::string_view log : load::LogPrefixesFor("")) {
        std::error_code absent;
        for (const auto& entry : std::filesystem::directory_iterator(folder / log, absent)) {
          if (const auto table = load::FolderOfLog(entry.path().string())) table_folders.insert(*table);
        }
      }
    }
    load::RefuseTableFormat(path.string(), table_folders);
  }
}

void RefuseUncommittedParts(const std::vector<std::filesystem::path>& files) {
  std::map<std::string, std::vector<std::string>> by_log;
  for (const auto& file : files)
    by_log[load::PossibleStreamLogOf(weakly_canonical(absolute(file)).native())].push_back(file);
  by_log.erase("");
  for (const auto& [folder, parts] : by_log) {
    std::vector<std::string> log;
    std::error_code absent;
    for (const auto& entry : std::filesystem::directory_iterator(folder, absent)) log.push_back(entry.path());
    if (!absent) load::RefuseUncommittedParts(parts, log, ReadFile);
  }
}

// Without a slash at its end.
std::filesystem::path Whole(const std::filesystem::path& path) {
  return (absolute(path) / "").lexically_normal().parent_path();
}

// Spark and Hadoop keep no committed rows in these, nor in the tasks of their numbered attempts.
bool IsOfJobFolder(const std::filesystem::path& path) {
  static const std::regex kJobs(
      "(^|/)((_temporary|_spark_metadata)/*$|_temporary/+[0-9]+/+(_temporary/|_?(task|attempt)_[0-9]+_[0-9]+_))");
  return std::regex_search(path.native(), kJobs);
}

// The _temporary in a path that goes on as a job's attempt would, though not into a task.
std::optional<std::filesystem::path> FolderOfPossibleAttempt(const std::filesystem::path& file) {
  static const std::regex kAttempt("(^|/)_temporary(?=/+[0-9]{1,2}/)");
  std::smatch found;
  if (!std::regex_search(file.native(), found, kAttempt)) return std::nullopt;
  return std::string(file.native().begin(), found[0].second);
}

bool IsJobHistory(const std::filesystem::path& file) {
  return ("/" + file.native()).contains("/_logs/history") && !load::HasDataEnding(file.native());
}

// Such as _SUCCESS, but not _late.csv.xz.
bool IsMarker(const std::filesystem::path& file) {
  const std::string name = file.filename();
  return name.starts_with('_') && load::IsBookkeeping(name) && !load::HasDataEnding(file.stem().native());
}

// Whether a search would pass over the folder, and the arguments are just what a shell makes of * or */ there.
bool MayBeUnmeant(const std::filesystem::path& folder, const std::set<std::filesystem::path>& named) {
  const bool has_slash = !folder.has_filename();
  const std::string name = (has_slash ? folder.parent_path() : folder).filename();
  if (!name.starts_with('_') || !load::IsBookkeeping(name + "/")) return false;
  size_t matches = 0;
  std::error_code unreadable;
  for (const auto& entry : std::filesystem::directory_iterator(Whole(folder).parent_path(), unreadable)) {
    if (entry.path().filename().native().starts_with('.') || (has_slash && !entry.is_directory())) continue;
    if (!named.contains(entry.path())) return false;
    ++matches;
  }
  return matches > (has_slash ? 1 : 0);
}

// Whether the arguments have all that a shell makes of a pattern such as *.json in the file's folder.
bool MayBeFoundByShell(const std::filesystem::path& file, const std::set<std::filesystem::path>& named) {
  std::error_code unreadable;
  for (const auto& entry : std::filesystem::directory_iterator(Whole(file).parent_path(), unreadable)) {
    if (entry.path().filename().native().starts_with('.') || entry.path().extension() != file.extension()) continue;
    if (!named.contains(entry.path())) return false;
  }
  return named.size() > 1;
}

// `below` is its path from where the search began.
void PassOver(const std::filesystem::path& file, const std::string& below, FoundFiles& found) {
  std::error_code unreadable;
  if (!load::IsLeftByJob(below) && file_size(file, unreadable) > 0) found.hidden.push_back(file);
}

std::vector<std::filesystem::path> FilesBelow(const std::filesystem::path& folder, FoundFiles& found) {
  std::vector<std::filesystem::path> files;
  constexpr auto kOptions = std::filesystem::directory_options::follow_directory_symlink;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder, kOptions)) {
    if (entry.is_directory() || IsOfJobFolder(entry)) continue;
    const std::string below = entry.path().lexically_relative(folder);
    load::IsBookkeeping(below) ? PassOver(entry, below, found) : files.push_back(entry);
  }
  std::ranges::sort(files);
  return files;
}

// A marker that is named is loaded if it may hold rows and no shell's pattern can have found it.
void TakeNamedFile(const std::filesystem::path& file, const std::set<std::filesystem::path>& named, FoundFiles& found) {
  const std::string name = file.filename();
  if (!IsMarker(file) || !exists(file)) return found.files.push_back(file);
  if (!load::HasDataEnding(name) || file_size(file) == 0) return PassOver(file, name, found);
  if (file.parent_path().filename() == "." || !MayBeFoundByShell(file, named)) return found.files.push_back(file);
  if (load::IsLeftByJob(name)) return;
  throw Error(sqlstate::kInvalidParameter,
              "{} may be a job's marker that a shell's * has found, or be meant; name its folder to leave it out, or "
              "write {} to load it",
              file.string(), (file.parent_path() / "." / name).string());
}

void RefuseUnfinishedExports(const std::vector<std::filesystem::path>& files) {
  std::set<std::string> seen;
  for (const auto& file : files) {
    for (const std::string& folder : load::PossibleExportsOf(weakly_canonical(absolute(file)).native())) {
      if (seen.insert(folder).second && std::filesystem::exists(folder + load::kStarted) &&
          !std::filesystem::exists(folder + load::kSuccess)) {
        load::RefuseUnfinishedExport(file.native());
      }
    }
  }
}

std::filesystem::path FolderOfAll(const std::set<std::filesystem::path>& named) {
  std::filesystem::path root = is_directory(*named.begin()) ? *named.begin() : named.begin()->parent_path();
  for (const auto& path : named) {
    while (std::ranges::mismatch(root, path).in1 != root.end()) root = root.parent_path();
  }
  return root;
}

}  // namespace

std::string FoundFiles::NameOf(const std::filesystem::path& file) const {
  const std::filesystem::path whole = Whole(file);
  return std::ranges::max(load::FromFirstPartition(whole.native()), whole.lexically_relative(root).string(), {},
                          &std::string::size);
}

FoundFiles FindFiles(const std::vector<std::filesystem::path>& named) {
  std::set<std::filesystem::path> whole_paths;
  for (const auto& path : named) whole_paths.insert(Whole(path));
  FoundFiles found{.root = FolderOfAll(whole_paths)};
  std::vector<std::filesystem::path>& files = found.files;
  std::optional<std::filesystem::path> doubtful;
  for (const auto& path : named) {
    if (exists(path) && IsOfJobFolder(path)) continue;
    if (!std::filesystem::is_directory(path)) {
      TakeNamedFile(path, whole_paths, found);
      continue;
    }
    const std::vector<std::filesystem::path> below = FilesBelow(path, found);
    if (MayBeUnmeant(path, whole_paths)) {
      if (std::ranges::all_of(below, IsJobHistory)) continue;
      doubtful = path;
    }
    files.insert(files.end(), below.begin(), below.end());
  }
  if (files.empty()) throw Error(sqlstate::kMissingFile, "there is no file to load in {}", named.front().string());
  RefuseTableFormats(files);
  RefuseUnfinishedExports(files);
  RefuseUncommittedParts(files);
  std::ranges::sort(found.hidden);
  for (const auto& file : files) {
    if (!doubtful && exists(file)) doubtful = FolderOfPossibleAttempt(file);
  }
  if (doubtful) {
    throw Error(sqlstate::kInvalidParameter,
                "{} may hold a job's unfinished files that a shell's * has found, or be meant; name the folder above "
                "it to leave it out, or write {} to load it",
                doubtful->string(), (*doubtful / ".").string());
  }
  return found;
}

}  // namespace varve::cli
