#include "coordinator/services/copy_locations.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/error.h"
#include "base/in_parallel.h"
#include "base/text.h"
#include "coordinator/services/key_pattern.h"
#include "load/sources/folders.h"
#include "load/sources/table_formats.h"
#include "meta/own_objects.h"

namespace varve::coordinator {
namespace {

using store::ObjectInfo;

constexpr std::string_view kScheme = "s3://";
constexpr size_t kLongestKey = 1024;
constexpr size_t kKeysPerPage = 10'000;
constexpr size_t kMostListedKeys = 1'000'000;
constexpr size_t kLogKeys = 100;
constexpr size_t kRequestsAtOnce = 8;

// Follows listings. Both markers sort before the parts, so a listing that has shown `_SUCCESS` shows all of those.
class UnfinishedExports {
 public:
  void See(std::string_view key) {
    if (NameOf(key) == kStarted) folders_.insert(FolderOf(key));
    if (NameOf(key) == kSuccess) folders_.erase(FolderOf(key));
  }

  void Refuse(std::string_view key) const {
    if (!folders_.contains(FolderOf(key))) return;
    throw Error("55000", "{} is part of an export that has not finished: its folder has {} but no {}", key, kStarted,
                kSuccess);
  }

 private:
  static std::string_view NameOf(std::string_view key) { return key.substr(key.rfind('/') + 1); }
  static std::string FolderOf(std::string_view key) { return std::string(key.substr(0, key.rfind('/') + 1)); }

  std::set<std::string> folders_;
};

// Gives the matches, and adds the folders of the tables whose logs it passes to `table_folders`.
std::vector<ObjectInfo> ListMatches(store::ObjectStore& bucket, const Location& pattern, const Location& database,
                                    std::set<std::string>& table_folders, const Cancellation& cancel) {
  const std::string prefix = pattern.key.substr(0, pattern.key.find_first_of("*?"));
  const size_t searched_from = prefix.rfind('/') + 1;
  std::vector<ObjectInfo> matches;
  UnfinishedExports exports;
  if (prefix != pattern.key && searched_from < prefix.size()) {
    for (const ObjectInfo& marker : bucket.List(prefix.substr(0, searched_from) + "_S", "", kLogKeys)) {
      exports.See(marker.key);
    }
  }
  std::string after;
  for (size_t listed = 0; listed < kMostListedKeys; listed += kKeysPerPage) {
    cancel.ThrowIfCanceled();
    const std::vector<ObjectInfo> page = bucket.List(prefix, after, kKeysPerPage);
    for (const ObjectInfo& object : page) {
      if (const auto folder = load::FolderOfLog(object.key)) table_folders.insert(*folder);
      exports.See(object.key);
      const bool is_file = !object.key.ends_with('/') && !database.Holds({pattern.bucket, object.key});
      // A backup or another database may lie in an allowed folder, and reading its files would get around the grants.
      if (!is_file || meta::IsStoredByDatabase(object.key) || !MatchesPattern(pattern.key, object.key)) continue;
      if (prefix != pattern.key && load::IsBookkeeping(object.key.substr(searched_from))) continue;
      exports.Refuse(object.key);
      matches.push_back(object);
    }
    if (page.size() < kKeysPerPage) return matches;
    after = page.back().key;
  }
  throw Error(sqlstate::kLimitExceeded, "{} or more objects begin like {}; narrow it", kMostListedKeys,
              pattern.ToString());
}

// A pattern may begin inside a table, so that its own listing does not pass the log.
void FindTablesAbove(store::ObjectStore& bucket, const std::string& prefix, size_t allowed_from,
                     std::set<std::string>& table_folders) {
  std::vector<std::string> logs;
  for (size_t end = allowed_from; end <= prefix.size(); ++end) {
    if (end > 0 && prefix[end - 1] != '/') continue;
    for (const std::string_view log : load::LogFoldersFor(std::string_view(prefix).substr(end))) {
      if (std::string key = fmt::format("{}{}/", prefix.substr(0, end), log); !key.starts_with(prefix)) {
        logs.push_back(std::move(key));
      }
    }
  }
  std::vector<std::vector<ObjectInfo>> found(logs.size());
  InParallel(logs.size(), kRequestsAtOnce, [&](size_t i, size_t) { found[i] = bucket.List(logs[i], "", kLogKeys); });
  for (const ObjectInfo& object : found | std::views::join) {
    if (const auto folder = load::FolderOfLog(object.key)) table_folders.insert(*folder);
  }
}

}  // namespace

Location Location::Parse(std::string_view text) {
  const std::string_view path = text.substr(std::min(kScheme.size(), text.size()));
  const std::string_view bucket = path.substr(0, path.find('/'));
  const std::string parts = fmt::format("/{}{}", path, path.ends_with('/') ? "" : "/");
  const bool named = !bucket.empty() && std::ranges::all_of(bucket, [](char c) {
    return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_';
  });
  if (!text.starts_with(kScheme) || !named || path.size() > kLongestKey || parts.contains("//") ||
      parts.contains("/./") || parts.contains("/../") || parts.contains('\0')) {
    throw Error(sqlstate::kInvalidParameter, "\"{:.{}}\" is not a location such as s3://BUCKET/FOLDER/FILE", text,
                kLongestKey);
  }
  return {std::string(bucket), std::string(path.substr(std::min(bucket.size() + 1, path.size())))};
}

bool Location::Holds(const Location& other) const {
  const std::string folder = key.empty() || key.ends_with('/') ? key : key + "/";
  return Lowercase(bucket) == Lowercase(other.bucket) && other.key.starts_with(folder);
}

std::shared_ptr<store::ObjectStore> CopyLocations::OpenForExport(const Location& target) const {
  if (database.Holds(target) || meta::IsStoredByDatabase(target.key)) {
    throw Error(sqlstate::kNotAllowed, "COPY cannot write among a database's own files");
  }
  const auto holds = [&](const Location& folder) { return folder.bucket == target.bucket && folder.Holds(target); };
  if (std::ranges::none_of(for_exports, holds)) {
    throw Error(sqlstate::kNotAllowed, "COPY may not write {}; an operator can allow its folder with --copy-to",
                target.ToString());
  }
  return open_bucket(target.bucket);
}

Listing CopyLocations::List(std::string_view pattern, const Cancellation& cancel) const {
  const Location wanted = Location::Parse(pattern);
  const Location fixed_part{wanted.bucket, wanted.key.substr(0, wanted.key.find_first_of("*?"))};
  const auto holds = [&](const Location& folder) { return folder.bucket == wanted.bucket && folder.Holds(fixed_part); };
  if (database.Holds(fixed_part)) throw Error(sqlstate::kNotAllowed, "COPY cannot read the database's own files");
  if (std::ranges::none_of(allowed, holds)) {
    throw Error(sqlstate::kNotAllowed, "COPY may not read {}; an operator can allow its folder with --copy-from",
                pattern);
  }
  Listing listing{wanted, open_bucket(wanted.bucket)};
  std::set<std::string> table_folders;
  listing.objects = ListMatches(*listing.bucket, wanted, database, table_folders, cancel);
  if (listing.objects.empty()) throw Error(sqlstate::kMissingFile, "no object matches {}", pattern);
  size_t allowed_from = fixed_part.key.size();
  for (const Location& folder : allowed | std::views::filter(holds)) {
    allowed_from = std::min(allowed_from, folder.key.size());
  }
  FindTablesAbove(*listing.bucket, fixed_part.key, allowed_from, table_folders);
  std::vector<ObjectInfo*> untagged;
  for (ObjectInfo& object : listing.objects) {
    load::RefuseTableFormat(object.key, table_folders);
    if (object.etag.empty() && object.bytes > 0) untagged.push_back(&object);
  }
  InParallel(untagged.size(), kRequestsAtOnce, [&](size_t i, size_t) {
    cancel.ThrowIfCanceled();
    untagged[i]->etag = listing.bucket->TagOf(untagged[i]->key);
  });
  return listing;
}

uint64_t Listing::bytes() const {
  uint64_t sum = 0;
  for (const ObjectInfo& object : objects) sum += object.bytes;
  return sum;
}

void FailChanged(std::string_view name) {
  throw Error(sqlstate::kIoError, "{} changed while it was being read; nothing was loaded", name);
}

}  // namespace varve::coordinator
