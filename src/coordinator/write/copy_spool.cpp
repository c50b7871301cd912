#include "coordinator/write/copy_spool.h"

#include "base/crypto.h"
#include "base/hash.h"
#include "base/in_parallel.h"
#include "coordinator/copy/new_objects.h"
#include "coordinator/lake/iceberg_listing.h"
#include "coordinator/settings/option_values.h"
#include "coordinator/settings/settings.h"
#include "load/iceberg/share.h"
#include "load/sources/fetch.h"

namespace varve::coordinator {
namespace {

constexpr size_t kLongestHeader = 8192;
constexpr size_t kFileThreads = 8;
constexpr uint64_t kBytesInFlight = 128 << 20;
// Less takes a coordinator a fraction of a second.
constexpr uint64_t kLeastBulkBytes = 32 << 20;

void CheckFileCount(size_t files) {
  if (files <= CopySpool::kMostFiles) return;
  throw Error(sqlstate::kLimitExceeded, "a load takes at most {} files", CopySpool::kMostFiles);
}

std::string DigestOf(const std::vector<std::string>& fingerprints) {
  std::string digest;
  for (const std::string& fingerprint : fingerprints) digest = Sha256(digest + fingerprint);
  return digest;
}

}  // namespace

CopySpool::CopySpool(const sql::CopyIn& statement, const std::map<std::string, std::string>& settings,
                     ScratchPool& folders)
    : dir_(folders), location_(statement.location), options_{statement.format, statement.columns} {
  if (const auto zone = settings.find(sql::kTimeZoneSetting); zone != settings.end()) options_.time_zone = zone->second;
  using enum pgtypes::CopyFormat::Kind;
  pgtypes::CopyFormat& format = options_.format;
  if (!location_ && (format.kind == kText || format.kind == kCsv || format.kind == kJson) && format.encoding.empty()) {
    format.encoding = settings.at(kClientEncodingSetting);
  }
}

CopySpool::~CopySpool() { Clear(); }

// Freeing gigabytes takes one thread a good part of a second, which the client would wait for.
void CopySpool::Clear() {
  options_.head_start.reset();
  InParallel(files_.size(), kFileThreads, [this](size_t file, size_t) {
    std::error_code ignored;
    std::filesystem::remove(files_[file].path, ignored);
  });
  files_.clear();
  fingerprints_.clear();
  bulk_.reset();
}

void CopySpool::Fill(const pgwire::CopySource& source, const CopyLocations& locations, const Cancellation& cancel,
                     const EarlyStart& start_early) {
  locations_ = locations;
  if (depends_on_table()) return;
  if (options_.format.kind == pgtypes::CopyFormat::Kind::kIceberg) {
    Listing listing = ListIcebergTable(locations, *location_, cancel);
    digest_ = listing.snapshot_digest;
    digest_ += Take(std::move(listing), cancel);
    return;
  }
  if (location_) {
    Listing listing = locations.List(*location_, cancel, options_.format.kind == pgtypes::CopyFormat::Kind::kParquet);
    objects_ = RecordOf(listing);
    digest_ = Take(std::move(listing), cancel);
    return;
  }
  if (options_.format.kind == pgtypes::CopyFormat::Kind::kBundle) {
    ReadBundle(source, start_early);
  } else {
    File file = AddFile("stdin");
    while (const auto data = source()) file.Write(*data);
  }
  digest_ = TakeFingerprints();
}

void CopySpool::FillFor(const LoadHistory& history, const Cancellation& cancel, const load::Notify& notify) {
  Clear();
  const bool is_parquet = options_.format.kind == pgtypes::CopyFormat::Kind::kParquet;
  Listing listing = options_.format.objects.mark_loaded ? locations_.List(*location_, cancel, is_parquet)
                                                        : locations_.ListAny(*location_, cancel, is_parquet);
  objects_ = ChooseObjects(listing, history, options_.format.objects, cancel, notify);
  options_.is_share = true;
  Take(std::move(listing), cancel);
}

std::string CopySpool::Take(Listing listing, const Cancellation& cancel) {
  listing.RefuseUncommittedParts(cancel);
  CheckFileCount(listing.objects.size());
  notice_ = listing.notice;
  if (listing.bytes() < kLeastBulkBytes) {
    Download(listing, cancel);
    return TakeFingerprints();
  }
  std::string digest;
  for (const store::ObjectInfo& object : listing.objects) {
    digest = Sha256(fmt::format("{}{:?} {} {}", digest, object.key, object.bytes, object.etag));
  }
  bulk_ = std::move(listing);
  return digest;
}

void CopySpool::FetchBulk(const Cancellation& cancel) {
  Download(*bulk_, cancel);
  bulk_.reset();
  TakeFingerprints();
}

void CopySpool::Download(const Listing& listing, const Cancellation& cancel) {
  const auto add_file = [&](const store::ObjectInfo& object) { return AddFile(listing.NameOf(object)); };
  if (const auto changed = load::Download(*listing.bucket, listing.objects, add_file, kBytesInFlight, cancel)) {
    FailChanged(listing.NameOf(listing.objects[*changed]));
  }
  if (!listing.snapshot) return;
  const auto share = load::iceberg::FetchDeletes(load::iceberg::Narrow(*listing.snapshot, listing.objects),
                                                 *listing.bucket, dir_.path(), cancel);
  if (!share) FailChanged(share.error());
  options_.iceberg = *share;
}

std::string CopySpool::TakeFingerprints() {
  std::vector<std::string> fingerprints(files_.size());
  InParallel(files_.size(), kFileThreads,
             [&](size_t file, size_t) { fingerprints[file] = load::Fingerprint(files_[file]); });
  for (const std::string& fingerprint : fingerprints) fingerprints_.push_back(HashBytes(fingerprint));
  return DigestOf(fingerprints);
}

std::string CopySpool::DigestOfContent(const Cancellation& cancel) const {
  if (!bulk_) return digest_;
  const auto name_of = std::bind_front(&Listing::NameOf, &*bulk_);
  const auto fingerprints = load::Fingerprints(*bulk_->bucket, bulk_->objects, name_of, kBytesInFlight, cancel);
  if (!fingerprints) FailChanged(name_of(bulk_->objects[fingerprints.error()]));
  return DigestOf(*fingerprints);
}

void CopySpool::ReadBundle(const pgwire::CopySource& source, const EarlyStart& start_early) {
  uint64_t whole_bytes = 0;
  std::string header;
  std::optional<File> file;
  uint64_t missing = 0;
  while (const auto data = source()) {
    for (std::string_view rest = *data; !rest.empty();) {
      if (missing > 0) {
        const std::string_view part = rest.substr(0, missing);
        file->Write(part);
        missing -= part.size();
        rest.remove_prefix(part.size());
        continue;
      }
      const char next = rest.front();
      rest.remove_prefix(1);
      if (next != '\0' && header.size() < kLongestHeader) {
        header += next;
        continue;
      }
      const size_t space = header.find(' ');
      const auto size = AsCount(header.substr(0, space));
      if (next != '\0' || space == std::string::npos || !size) {
        throw Error(sqlstate::kBadFile, "file {} of the bundle has a malformed header", files_.size() + 1);
      }
      if (start_early && !options_.head_start) options_.head_start = start_early(whole_bytes, options_);
      if (options_.head_start) options_.head_start->Offer(files_);
      whole_bytes += *size;
      file.emplace(AddFile(header.substr(space + 1)));
      missing = *size;
      header.clear();
    }
  }
  if (missing > 0 || !header.empty() || files_.empty()) throw Error(sqlstate::kBadFile, "the bundle ends early");
}

File CopySpool::AddFile(std::string name) {
  CheckFileCount(files_.size() + 1);
  files_.push_back({dir_.path() / std::to_string(files_.size()), std::move(name)});
  return File::Scratch(files_.back().path);
}

}  // namespace varve::coordinator
