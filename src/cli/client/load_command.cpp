#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <regex>

#include "base/files.h"
#include "cli/client/commands.h"
#include "cli/client/pg_client.h"
#include "cli/client/progress_bar.h"
#include "coordinator/write/bundle.h"
#include "load/sources/folders.h"
#include "load/sources/table_formats.h"

namespace varve::cli {
namespace {

constexpr size_t kPieceBytes = size_t{256} << 10;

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

std::vector<std::filesystem::path> FilesBelow(const std::filesystem::path& folder) {
  std::vector<std::filesystem::path> files;
  constexpr auto kOptions = std::filesystem::directory_options::follow_directory_symlink;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder, kOptions)) {
    if (!entry.is_directory() && !load::IsBookkeeping(entry.path().lexically_relative(folder).string()))
      files.push_back(entry);
  }
  std::ranges::sort(files);
  return files;
}

// A folder stands for the files in and below it. Markers are passed over, also those that a shell's * has found.
std::vector<std::filesystem::path> FindFiles(const std::vector<std::filesystem::path>& named) {
  std::set<std::filesystem::path> whole_paths;
  for (const auto& path : named) whole_paths.insert(Whole(path));
  std::vector<std::filesystem::path> files;
  std::optional<std::filesystem::path> doubtful;
  for (const auto& path : named) {
    if (exists(path) && IsOfJobFolder(path)) continue;
    if (!std::filesystem::is_directory(path)) {
      if (!IsMarker(path) || !exists(path)) files.push_back(path);
      continue;
    }
    std::vector<std::filesystem::path> below = FilesBelow(path);
    std::erase_if(below, IsOfJobFolder);
    if (MayBeUnmeant(path, whole_paths)) {
      if (std::ranges::all_of(below, IsJobHistory)) continue;
      doubtful = path;
    }
    files.insert(files.end(), below.begin(), below.end());
  }
  if (files.empty()) throw Error(sqlstate::kMissingFile, "there is no file to load in {}", named.front().string());
  RefuseTableFormats(files);
  for (const auto& file : files) {
    if (!doubtful && exists(file)) doubtful = FolderOfPossibleAttempt(file);
  }
  if (doubtful) {
    throw Error(sqlstate::kInvalidParameter,
                "{} may hold a job's unfinished files that a shell's * has found, or be meant; name the folder above "
                "it to leave it out, or write {} to load it",
                doubtful->string(), (*doubtful / ".").string());
  }
  return files;
}

// Finds a mistyped name before anything is sent.
uint64_t TotalBytes(const std::vector<std::filesystem::path>& paths) {
  uint64_t total = 0;
  for (const auto& path : paths) {
    if (std::filesystem::exists(path) && !std::filesystem::is_regular_file(path)) {
      throw Error(sqlstate::kIoError, "cannot load {}: not a regular file", path.string());
    }
    total += File(path, O_RDONLY).Size();
  }
  return total;
}

std::string QuoteTable(PgClient& client, std::string_view table) {
  std::vector<std::string> parts = absl::StrSplit(table, '.');
  for (std::string& part : parts) part = client.QuoteName(part);
  return fmt::to_string(fmt::join(parts, "."));
}

void SendFile(PgClient& client, const std::filesystem::path& path, ProgressBar& progress) {
  const File file(path, O_RDONLY);
  const uint64_t size = file.Size();
  const std::string name = load::FromFirstPartition(absolute(path).lexically_normal().string());
  client.SendCopyData(coordinator::BundleHeader(name, size));
  std::string piece;
  for (uint64_t offset = 0; offset < size; offset += piece.size()) {
    piece.resize(std::min<uint64_t>(kPieceBytes, size - offset));
    file.ReadAt(offset, piece);
    client.SendCopyData(piece);
    progress.Advance(piece.size());
  }
}

// Returns the command tag. Once the end of the data is on its way, the server may commit without us hearing of it.
std::string Commit(PgClient& client, bool has_request_id) {
  try {
    client.EndCopy();
    const PgResult result = client.Next();
    client.Finish();
    return PQcmdStatus(result.get());
  } catch (const Error& error) {
    if (error.code() != sqlstate::kConnectionFailure && error.code() != sqlstate::kShutdown) throw;
    throw Error(sqlstate::kOutcomeUnknown, "the load may or may not have committed; {}. The connection was lost: {}",
                has_request_id ? "repeat it with the same --request-id" : "look in sys.history before repeating it",
                error.what());
  }
}

}  // namespace

int RunLoad(const std::string& dsn, const std::string& table, const std::vector<std::filesystem::path>& paths,
            const std::optional<std::string>& request_id, const std::map<std::string, std::string>& copy_options) {
  return ReportFailure([&] {
    const std::vector<std::filesystem::path> files = FindFiles(paths);
    const uint64_t total_bytes = TotalBytes(files);
    PgClient client(dsn);
    // In one message with the COPY, since a pooler may reset or swap the connection between two.
    const std::string set_id =
        request_id ? fmt::format("SET LOCAL request_id = {};", client.QuoteText(*request_id)) : "";
    std::string options;
    for (const auto& [name, value] : copy_options) options += fmt::format(", {} {}", name, client.QuoteText(value));
    client.Send(fmt::format("{}COPY {} FROM STDIN (FORMAT bundle{})", set_id, QuoteTable(client, table), options));
    if (request_id) client.Next();
    if (PQresultStatus(client.Next().get()) != PGRES_COPY_IN) {
      throw Error(sqlstate::kProtocolViolation, "the server did not ask for the data");
    }
    std::optional<ProgressBar> progress(total_bytes);
    for (const auto& path : files) SendFile(client, path, *progress);
    const std::string tag = Commit(client, request_id.has_value());
    progress.reset();
    client.PrintNotices();
    const auto version = client.Setting("varve.version");
    if (!version) throw Error(sqlstate::kProtocolViolation, "the load committed, but the server named no version");
    fmt::print("{}\n{}\n", tag, *version);
  });
}

}  // namespace varve::cli
