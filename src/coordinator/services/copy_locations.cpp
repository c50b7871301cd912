#include "coordinator/services/copy_locations.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/error.h"
#include "base/in_parallel.h"
#include "base/text.h"
#include "catalog/access/rights.h"
#include "coordinator/services/key_pattern.h"
#include "load/sources/export_markers.h"
#include "load/sources/folders.h"
#include "load/sources/stream_log.h"
#include "load/sources/table_formats.h"
#include "meta/own_objects.h"

namespace varve::coordinator {
namespace {

using load::kStarted;
using load::kSuccess;
using store::ObjectInfo;

constexpr std::string_view kScheme = "s3://";
constexpr size_t kKeysPerPage = 10'000;
constexpr size_t kMostListedKeys = 1'000'000;
constexpr size_t kLogKeysPerPage = 1000;
constexpr size_t kRequestsAtOnce = 8;

std::string FolderOf(std::string_view key) { return std::string(key.substr(0, key.rfind('/') + 1)); }

// A test of an operator's folder.
auto Allows(const Location& wanted) {
  return [&wanted](const Location& folder) { return folder.bucket == wanted.bucket && folder.Holds(wanted); };
}

// It comes before every other check, so that a user without a grant learns nothing about the folders.
void RequireGrant(const std::string& user, std::string_view privilege, const std::vector<Location>& granted,
                  const Location& wanted) {
  if (std::ranges::any_of(granted, Allows(wanted))) return;
  throw Error(sqlstate::kNotAllowed, "permission denied: user \"{}\" needs {} ON LOCATION '{}'", user, privilege,
              Location(wanted.bucket, FolderOf(wanted.key)).ToString());
}

// Finds the objects that a pattern stands for. Each listing goes on until its question is answered, and a match is
// left out without a word only if it is a job's marker or provably a database's.
class Search {
 public:
  // `allowed_from` is the length of the outermost allowed folder that holds the pattern.
  Search(Listing& listing, const Location& database, size_t allowed_from, bool all_are_parquet,
         const Cancellation& cancel)
      : listing_(listing),
        database_(database),
        allowed_from_(allowed_from),
        all_are_parquet_(all_are_parquet),
        cancel_(cancel) {}

  void Run() {
    // The listing may not pass the markers of these. Looking for the last one before it and for the first after it also
    // catches an export that runs meanwhile.
    std::vector<std::string> above = has_wildcard() ? PossibleExportsOf(prefix_) : std::vector<std::string>();
    std::erase_if(above, [&](const std::string& folder) { return folder == prefix_ || Exists(folder + kSuccess); });
    ListMatches();
    if (has_late_marker_) ListMatchesAgain();
    for (const std::string& folder : above) {
      if (Exists(folder + kStarted)) unfinished_exports_.insert(folder);
    }
    DropObjectsOfDatabases();
    if (!listing_.objects.empty()) FindTablesAbove();
    for (const ObjectInfo& object : listing_.objects) {
      load::RefuseTableFormat(object.key, table_folders_);
      if (has_wildcard() && IsOfUnfinishedExport(object.key)) load::RefuseUnfinishedExport(object.key);
    }
    if (has_wildcard()) AddStreamLogsAbove();
    if (!has_wildcard() && is_folder_ && listing_.bytes() == 0) {
      throw Error(sqlstate::kMissingFile, "{} is a folder and no file; end it with / to load all that lies in it",
                  listing_.pattern.ToString());
    }
    if (hidden_ == 0) return;
    listing_.notice = fmt::format(
        "{}{} left out, since wildcards pass over names that start with _ or a dot; to load one, spell such a name "
        "before any wildcard",
        first_hidden_, hidden_ > 1 ? fmt::format(" and {} more are", hidden_ - 1) : " is");
  }

 private:
  bool has_wildcard() const { return prefix_ != listing_.pattern.key; }

  bool Exists(const std::string& key) const {
    return std::ranges::contains(bucket_.List(key, "", 1), key, &ObjectInfo::key);
  }

  std::vector<std::string> PossibleExportsOf(std::string_view key) const {
    std::vector<std::string> folders = load::PossibleExportsOf(key);
    std::erase_if(folders, [&](const std::string& folder) { return folder.size() < allowed_from_; });
    return folders;
  }

  bool IsOfUnfinishedExport(const std::string& key) const {
    const auto is_unfinished = [&](const std::string& folder) { return unfinished_exports_.contains(folder); };
    return !unfinished_exports_.empty() && std::ranges::any_of(PossibleExportsOf(key), is_unfinished);
  }

  // Partitions such as Day=1 sort before the markers, so an export may have added some since their page was listed.
  void ListMatchesAgain() {
    finished_earlier_ = std::exchange(finished_exports_, {});
    listing_.objects.clear();
    hidden_ = 0;
    ListMatches();
  }

  void ListMatches() {
    std::string after;
    for (size_t listed = 0; listed < kMostListedKeys; listed += kKeysPerPage) {
      cancel_.ThrowIfCanceled();
      const std::vector<ObjectInfo> page = bucket_.List(prefix_, after, kKeysPerPage);
      for (const ObjectInfo& object : page) See(object);
      if (page.size() < kKeysPerPage) return;
      after = page.back().key;
    }
    throw Error(sqlstate::kLimitExceeded, "{} or more objects begin like {}; narrow it", kMostListedKeys,
                listing_.pattern.ToString());
  }

  void See(const ObjectInfo& object) {
    const std::string& key = object.key;
    if (const auto table = load::FolderOfLog(key)) table_folders_.insert(*table);
    // A listing that has shown the second marker shows all the parts that sort after it.
    const std::string folder = FolderOf(key);
    if (folder.ends_with(load::kStreamLog)) listing_.stream_logs.insert(folder);
    if (key == folder + kStarted) {
      unfinished_exports_.insert(folder);
      has_late_marker_ |= last_key_.starts_with(folder) && last_key_ != folder;
    }
    if (key == folder + kSuccess && (!finished_earlier_ || finished_earlier_->contains(folder))) {
      unfinished_exports_.erase(folder);
      finished_exports_.insert(folder);
    }
    last_key_ = key;
    is_folder_ |= std::string_view(key).substr(prefix_.size()).starts_with('/');

    const Location& pattern = listing_.pattern;
    if (key == folder || database_.Holds({pattern.bucket, key}) || !MatchesPattern(pattern.key, key)) return;
    const std::string_view below = std::string_view(key).substr(folder_.size());
    if (!has_wildcard() || !load::IsBookkeeping(below)) {
      listing_.objects.push_back(object);
    } else if (object.bytes > 0 && !load::IsLeftByJob(below) && ++hidden_ == 1) {
      first_hidden_ = listing_.NameOf(object);
    }
  }

  // The listing cannot have passed these.
  void AddStreamLogsAbove() {
    for (size_t end = allowed_from_; end < prefix_.size(); ++end) {
      if (end == 0 || prefix_[end - 1] == '/')
        listing_.stream_logs.insert(prefix_.substr(0, end).append(load::kStreamLog));
    }
  }

  // A backup or another database may lie in an allowed folder, and reading its files would get around the grants.
  void DropObjectsOfDatabases() {
    std::map<std::string, bool> is_database;
    for (const ObjectInfo& object : listing_.objects) {
      if (const auto folder = meta::FolderOfPossibleOwner(object.key)) is_database.emplace(*folder, false);
    }
    const auto folders = is_database | std::views::keys | std::ranges::to<std::vector<std::string>>();
    InParallel(folders.size(), kRequestsAtOnce, [&](size_t i, size_t) {
      cancel_.ThrowIfCanceled();
      is_database.at(folders[i]) = meta::HoldsDatabase(bucket_, folders[i]);
    });
    std::erase_if(listing_.objects, [&](const ObjectInfo& object) {
      const auto folder = meta::FolderOfPossibleOwner(object.key);
      return folder && is_database.at(*folder);
    });
  }

  // A pattern may begin inside a table, so that its own listing does not pass the log.
  void FindTablesAbove() {
    std::vector<std::pair<std::string, std::string>> logs;
    for (size_t end = 0; end <= prefix_.size(); ++end) {
      if (end > 0 && prefix_[end - 1] != '/') continue;
      const std::string_view below = std::string_view(prefix_).substr(end);
      for (const std::string_view log : load::LogPrefixesFor(below)) {
        if (!log.starts_with(below)) logs.emplace_back(prefix_.substr(0, end), log);
      }
    }
    std::vector<std::set<std::string>> found(logs.size());
    InParallel(logs.size(), kRequestsAtOnce, [&](size_t i, size_t) {
      const auto& [folder, log] = logs[i];
      try {
        found[i] = TablesOfLog(folder + log);
      } catch (const Error& error) {
        // The cluster's keys need not reach above the allowed folder.
        if (folder.size() >= allowed_from_ || error.code() != sqlstate::kIoError) throw;
        for (const ObjectInfo& object : listing_.objects) {
          if (all_are_parquet_ || load::HasParquetEnding(Lowercase(object.key)))
            load::RefuseLikelyTable(object.key, folder, log);
        }
      }
    });
    for (std::set<std::string>& tables : found) table_folders_.merge(tables);
  }

  std::set<std::string> TablesOfLog(const std::string& start) const {
    std::set<std::string> tables;
    const auto holds_every_match = [&](const std::string& table) { return prefix_.starts_with(table); };
    for (std::string after;;) {
      cancel_.ThrowIfCanceled();
      const std::vector<ObjectInfo> page = bucket_.List(start, after, kLogKeysPerPage);
      for (const ObjectInfo& object : page) {
        if (const auto table = load::FolderOfLog(object.key)) tables.insert(*table);
      }
      if (page.size() < kLogKeysPerPage || std::ranges::any_of(tables, holds_every_match)) return tables;
      after = page.back().key;
    }
  }

  Listing& listing_;
  const Location& database_;
  const size_t allowed_from_;
  const bool all_are_parquet_;  // Hive's files have no ending.
  const Cancellation& cancel_;
  store::ObjectStore& bucket_ = *listing_.bucket;
  const std::string prefix_ = listing_.pattern.key.substr(0, listing_.pattern.key.find_first_of("*?"));
  const std::string folder_ = FolderOf(prefix_);
  std::set<std::string> table_folders_;
  std::set<std::string> unfinished_exports_;
  std::set<std::string> finished_exports_;
  std::optional<std::set<std::string>> finished_earlier_;  // By the end of the first listing, during a second.
  std::string last_key_;
  bool has_late_marker_ = false;
  bool is_folder_ = false;  // Some key goes on with a slash after the pattern's fixed part.
  size_t hidden_ = 0;
  std::string first_hidden_;
};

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

CopyLocations CopyLocations::For(const catalog::Rights& rights) const {
  CopyLocations own = *this;
  if (rights.is_admin()) return own;
  const auto folders = [&](catalog::pb::Action action) {
    return rights.LocationsWith(action) | std::views::transform(Location::Parse) | std::ranges::to<std::vector>();
  };
  own.grants = {rights.user_name(), folders(catalog::pb::READ_FILES), folders(catalog::pb::WRITE_FILES)};
  return own;
}

std::shared_ptr<store::ObjectStore> CopyLocations::OpenForExport(const Location& target) const {
  if (grants) RequireGrant(grants->user, "WRITE FILES", grants->to_write, target);
  const auto refusal = [] { return Error(sqlstate::kNotAllowed, "COPY cannot write among a database's own files"); };
  if (database.Holds(target)) throw refusal();
  if (std::ranges::none_of(for_exports, Allows(target))) {
    throw Error(sqlstate::kNotAllowed, "COPY may not write {}; an operator can allow its folder with --copy-to",
                target.ToString());
  }
  std::shared_ptr<store::ObjectStore> bucket = open_bucket(target.bucket);
  const auto owner = meta::FolderOfPossibleOwner(target.key);
  if (owner && meta::HoldsDatabase(*bucket, *owner)) throw refusal();
  return bucket;
}

// Each log is listed after its parts, so that it has the batches that were committed meanwhile.
void Listing::RefuseUncommittedParts(const Cancellation& cancel) const {
  std::map<std::string, std::vector<std::string>> by_log;
  for (const ObjectInfo& object : objects) {
    if (const std::string log = load::PossibleStreamLogOf(object.key); stream_logs.contains(log))
      by_log[log].push_back(object.key);
  }
  for (const auto& [folder, parts] : by_log) {
    std::vector<std::string> log;
    for (size_t asked = 0; log.size() == asked; asked += kKeysPerPage) {
      cancel.ThrowIfCanceled();
      for (const ObjectInfo& object : bucket->List(folder, log.empty() ? "" : log.back(), kKeysPerPage))
        log.push_back(object.key);
    }
    if (log.empty()) continue;
    load::RefuseUncommittedParts(parts, log, [&](const std::string& key) {
      cancel.ThrowIfCanceled();
      return bucket->Get(key).value_or("");
    });
  }
}

void CopyLocations::RequireReadable(const Location& start, std::string_view as_written) const {
  if (grants) RequireGrant(grants->user, "READ FILES", grants->to_read, start);
  if (database.Holds(start)) throw Error(sqlstate::kNotAllowed, "COPY cannot read the database's own files");
  if (std::ranges::any_of(allowed, Allows(start))) return;
  throw Error(sqlstate::kNotAllowed, "COPY may not read {}; an operator can allow its folder with --copy-from",
              as_written);
}

Listing CopyLocations::List(std::string_view pattern, const Cancellation& cancel, bool all_are_parquet) const {
  Listing listing = ListAny(pattern, cancel, all_are_parquet);
  if (listing.objects.empty()) {
    throw Error(sqlstate::kMissingFile, "no object matches {}{}", pattern,
                listing.notice ? ": " + *listing.notice : "");
  }
  return listing;
}

Listing CopyLocations::ListAny(std::string_view pattern, const Cancellation& cancel, bool all_are_parquet) const {
  Location wanted = Location::Parse(pattern);
  // A folder stands for all that lies in it, as it does for varve load.
  if (wanted.key.empty() || wanted.key.ends_with('/')) wanted.key += "**";
  const Location fixed_part{wanted.bucket, wanted.key.substr(0, wanted.key.find_first_of("*?"))};
  RequireReadable(fixed_part, pattern);
  Listing listing{wanted, open_bucket(wanted.bucket)};
  size_t allowed_from = fixed_part.key.size();
  for (const Location& folder : allowed | std::views::filter(Allows(fixed_part))) {
    allowed_from = std::min(allowed_from, folder.key.size());
  }
  Search(listing, database, allowed_from, all_are_parquet, cancel).Run();
  std::vector<ObjectInfo*> untagged;
  for (ObjectInfo& object : listing.objects) {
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
