#include "coordinator/write/copy_locations.h"

#include <absl/strings/ascii.h>
#include <fnmatch.h>

#include <algorithm>

#include "base/error.h"
#include "base/text.h"
#include "catalog/ids.h"
#include "load/folders.h"

namespace varve::coordinator {
namespace {

using store::ObjectInfo;

constexpr std::string_view kScheme = "s3://";
constexpr size_t kLongestKey = 1024;
constexpr size_t kKeysPerPage = 10'000;
constexpr size_t kMostListedKeys = 1'000'000;

bool Matches(const std::string& pattern, const std::string& key) {
  std::string literal_brackets;
  for (const char c : pattern) literal_brackets += c == '[' || c == '\\' ? std::string{'\\', c} : std::string{c};
  // With **, every * may cross folders, and a/**/b also matches a/b.
  const size_t any_folders = literal_brackets.find("**");
  if (any_folders == std::string::npos) return fnmatch(literal_brackets.c_str(), key.c_str(), FNM_PATHNAME) == 0;
  if (fnmatch(literal_brackets.c_str(), key.c_str(), 0) == 0) return true;
  return literal_brackets.compare(any_folders, 3, "**/") == 0 &&
         fnmatch(literal_brackets.erase(any_folders, 3).c_str(), key.c_str(), FNM_PATHNAME) == 0;
}

// A backup or another database may lie in an allowed folder, and reading its files would get around the grants.
bool IsTableFile(std::string_view key) {
  const size_t start = key.rfind(catalog::kDataPrefix);
  return start != std::string_view::npos && catalog::ParseDataKey(key.substr(start));
}

std::vector<ObjectInfo> ListMatches(store::ObjectStore& bucket, const Location& pattern, const Location& database,
                                    const Cancellation& cancel) {
  const std::string prefix = pattern.key.substr(0, pattern.key.find_first_of("*?"));
  const size_t searched_from = prefix.rfind('/') + 1;
  std::vector<ObjectInfo> matches;
  std::string after;
  for (size_t listed = 0; listed < kMostListedKeys; listed += kKeysPerPage) {
    cancel.ThrowIfCanceled();
    const std::vector<ObjectInfo> page = bucket.List(prefix, after, kKeysPerPage);
    for (const ObjectInfo& object : page) {
      const bool is_file = !object.key.ends_with('/') && !database.Holds({pattern.bucket, object.key});
      if (!is_file || IsTableFile(object.key) || !Matches(pattern.key, object.key)) continue;
      if (prefix == pattern.key || !load::IsBookkeeping(object.key.substr(searched_from))) matches.push_back(object);
    }
    if (page.size() < kKeysPerPage) return matches;
    after = page.back().key;
  }
  throw Error(sqlstate::kLimitExceeded, "{} or more objects begin like {}; narrow it", kMostListedKeys,
              pattern.ToString());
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
  if (database.Holds(target) || IsTableFile(target.key)) {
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
  Listing listing{wanted, database, open_bucket(wanted.bucket)};
  listing.objects = ListMatches(*listing.bucket, wanted, database, cancel);
  if (listing.objects.empty()) throw Error(sqlstate::kMissingFile, "no object matches {}", pattern);
  return listing;
}

uint64_t Listing::bytes() const {
  uint64_t sum = 0;
  for (const ObjectInfo& object : objects) sum += object.bytes;
  return sum;
}

void Listing::RequireUnchanged(const Cancellation& cancel) const {
  const std::vector<ObjectInfo> now = ListMatches(*bucket, pattern, database, cancel);
  for (const ObjectInfo& object : objects) {
    const auto same_key = std::ranges::lower_bound(now, object.key, {}, &ObjectInfo::key);
    if (same_key == now.end() || *same_key != object) {
      throw Error(sqlstate::kIoError, "{} changed while it was being read; nothing was loaded", NameOf(object));
    }
  }
}

}  // namespace varve::coordinator
