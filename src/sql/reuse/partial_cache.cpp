#include "sql/reuse/partial_cache.h"

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "base/keyed_hash.h"
#include "embedded/instance.h"
#include "sql/logical/statement_state.h"
#include "sql/reuse/roll_up.h"

namespace varve::sql {
namespace {

// A smaller file costs less to scan than to send a batch for, so only a few of them get their own in one scan.
constexpr uint64_t kLargeFileRows = 100'000;
constexpr size_t kMostSmallFilesApart = 64;
// A fragment that runs again rolls its batches up once it has merged this many.
constexpr size_t kBatchesWorthRollingUp = 8;
// One scan's output is kept only if it takes at most this share of the cache.
constexpr size_t kScansThatFit = 16;
constexpr size_t kLargePartialBytes = 64 << 10;
constexpr size_t kBulkyBytes = 256 << 10;
constexpr std::string_view kBulky = "bulky ";    // Of a form whose partials are large.
constexpr std::string_view kAsked = "asked ";    // Of a file's key.
constexpr std::string_view kFutile = "futile ";  // Of a roll-up that hardly shrank.
constexpr size_t kBytesPerEntry = 256;

using PartialPtr = std::shared_ptr<const Partial>;

// Large and small files are rolled up apart, since compaction soon replaces the small ones.
struct Tier {
  std::string key;
  bool ran_before = false;
  bool has_mixed_group = false;
  std::vector<PartialPtr> partials;
  std::vector<FileDigest> files;
};

FileDigest DigestOf(std::string_view key) {
  const XXH128_hash_t hash = KeyedHash(key);
  return {hash.low64, hash.high64};
}

size_t TierOf(const catalog::pb::DataFile& file) { return file.row_count() >= kLargeFileRows ? 0 : 1; }

size_t BytesOf(const Partial& partial) {
  size_t bytes = std::span(partial.files).size_bytes();
  for (const std::string& batch : partial.batches) bytes += sizeof(std::string) + batch.capacity();
  return bytes;
}

class PartialStream : public BatchStream {
 public:
  PartialStream(PartialCache& cache, duckdb::ClientContext& connection, FragmentKeys keys, Exchange& exchange,
                Fragment fragment)
      : cache_(cache), connection_(connection), keys_(std::move(keys)) {
    const std::vector<catalog::pb::DataFile> files = std::exchange(fragment.files, {});
    std::vector<size_t> missing = TakeKept(files);
    // Queries that differ only above the aggregate may ask for the same files at once.
    const auto is_large = [&](size_t i) { return TierOf(files[i]) == 0; };
    for (int waits = 0; !keys_.has_conditions && waits < Turns::kMostWaits && std::ranges::any_of(missing, is_large);
         ++waits) {
      turn_ = cache_.turns().Take(keys_.whole, *StatementState::Find(connection_)->context.cancel);
      if (turn_) break;
      missing = TakeKept(files);
    }
    files_reused_ = files.size() - missing.size();
    for (const Tier& tier : tiers_) {
      for (const PartialPtr& partial : tier.partials) kept_batches_.append_range(partial->batches);
    }
    FormGroups(files, missing, fragment);
    scan_ = exchange.Start(std::move(fragment));
  }

  std::optional<std::string> Next() override {
    if (next_kept_ < kept_batches_.size()) return std::string(kept_batches_[next_kept_++]);
    std::optional<std::string> batch = scan_->Next();
    if (!keeping_) return batch;
    if (batch) {
      groups_.at(scan_->last_group()).partial->batches.push_back(*batch);
      scanned_bytes_ += batch->size();
      keeping_ = scanned_bytes_ <= cache_.most_bytes();
      if (!keeping_) {
        groups_.clear();
        cache_.Mark(kBulky, keys_.form->digest);
      }
    } else {
      keeping_ = false;
      KeepScanned();
      turn_.reset();
    }
    return batch;
  }

  ScanCounters counters() const override {
    ScanCounters counters = scan_->counters();
    counters.files_total += files_reused_;
    counters.files_counted += files_reused_;
    counters.files_reused = files_reused_;
    return counters;
  }

 private:
  // Files whose batches are not mixed with others'.
  struct Group {
    std::string key;  // Empty for one that holds several.
    size_t tier = 0;
    std::shared_ptr<Partial> partial = std::make_shared<Partial>();
  };

  // Returns the positions of the files that are left to scan.
  std::vector<size_t> TakeKept(const std::vector<catalog::pb::DataFile>& files) {
    tiers_ = {};
    absl::flat_hash_map<FileDigest, size_t> uncovered;
    for (size_t i = 0; i < files.size(); ++i) {
      auto& listed = tiers_[TierOf(files[i])].files;
      uncovered[listed.emplace_back(DigestOf(keys_.files[i]))] = i;
    }
    for (size_t i = 0; i < tiers_.size(); ++i) {
      Tier& tier = tiers_[i];
      tier.key = fmt::format("{}:{}", i, keys_.whole);
      const PartialPtr rolled = cache_.Find(tier.key);
      tier.ran_before = rolled != nullptr;
      if (!rolled || !std::ranges::all_of(rolled->files, [&](const auto& file) { return uncovered.contains(file); })) {
        continue;
      }
      for (const auto& file : rolled->files) uncovered.erase(file);
      tier.partials.push_back(rolled);
    }
    std::vector<size_t> missing;
    for (const auto& [file, i] : uncovered) {
      if (PartialPtr partial = cache_.Find(keys_.files[i])) {
        tiers_[TierOf(files[i])].partials.push_back(Condensed(keys_.files[i], std::move(partial)));
      } else {
        missing.push_back(i);
      }
    }
    std::ranges::sort(missing);
    return missing;
  }

  // Each thread that scanned a file gave a batch.
  PartialPtr Condensed(const std::string& key, PartialPtr partial) {
    if (partial->batches.size() < 2) return partial;
    std::optional<std::string> rolled = TryRollUp({std::from_range, partial->batches});
    if (!rolled) return partial;
    partial = std::make_shared<Partial>(std::vector{std::move(*rolled)});
    cache_.Keep(key, partial);
    return partial;
  }

  // Most constants never come again, so a large partial is only made of a file that has been asked for before.
  void FormGroups(const std::vector<catalog::pb::DataFile>& files, const std::vector<size_t>& missing,
                  Fragment& fragment) {
    const size_t small = std::ranges::count_if(missing, [&](size_t i) { return TierOf(files[i]) == 1; });
    const bool bulky = keys_.has_conditions && cache_.IsMarked(kBulky, keys_.form->digest);
    std::array<std::vector<size_t>, 2> mixed;
    for (const size_t i : missing) {
      const size_t tier = TierOf(files[i]);
      if (tier == 0 ? bulky && !cache_.Mark(kAsked, keys_.files[i]) : small > kMostSmallFilesApart) {
        mixed[tier].push_back(i);
        continue;
      }
      fragment.files.push_back(files[i]);
      fragment.file_groups.push_back(groups_.size());
      groups_.push_back({std::move(keys_.files[i]), tier});
    }
    for (size_t tier = 0; tier < mixed.size(); ++tier) {
      if (mixed[tier].empty()) continue;
      for (const size_t i : mixed[tier]) {
        fragment.files.push_back(files[i]);
        fragment.file_groups.push_back(groups_.size());
      }
      groups_.push_back({.tier = tier});
      tiers_[tier].has_mixed_group = true;
    }
  }

  void KeepScanned() {
    for (const Group& group : groups_) {
      if (BytesOf(*group.partial) > kBulkyBytes && !group.key.empty()) cache_.Mark(kBulky, keys_.form->digest);
      if (!group.key.empty()) cache_.Keep(group.key, group.partial);
      tiers_[group.tier].partials.push_back(group.partial);
    }
    if (!tiers_[0].has_mixed_group && !cache_.IsMarked(kFutile, tiers_[0].key)) RollUpIfDue(tiers_[0]);
    RollUpIfDue(tiers_[1]);
  }

  void RollUpIfDue(Tier& tier) {
    std::vector<std::string_view> batches;
    size_t bytes = 0;
    for (const PartialPtr& partial : tier.partials) batches.append_range(partial->batches);
    for (const std::string_view batch : batches) bytes += batch.size();
    if (!tier.has_mixed_group && batches.size() < kBatchesWorthRollingUp) return;
    // Most queries never come again, so the first run only leaves a mark.
    if (!tier.has_mixed_group && !tier.ran_before) return cache_.Keep(tier.key, std::make_shared<Partial>());
    if (bytes > kScansThatFit / 2 * cache_.most_bytes()) return;
    std::optional<std::string> rolled = TryRollUp(batches);
    if (!rolled) return;
    if (bytes > kLargePartialBytes && 2 * rolled->size() > bytes) cache_.Mark(kFutile, tier.key);
    cache_.Keep(tier.key, std::make_shared<Partial>(std::vector{std::move(*rolled)}, std::move(tier.files)));
  }

  std::optional<std::string> TryRollUp(const std::vector<std::string_view>& batches) {
    try {
      return embedded::IntoDuckDb([&] { return RollUp(connection_, *keys_.form, batches); });
    } catch (const Error& error) {
      if (error.code() != sqlstate::kOutOfMemory) throw;
      return std::nullopt;  // The query itself does not need it.
    }
  }

  PartialCache& cache_;
  duckdb::ClientContext& connection_;
  FragmentKeys keys_;
  std::array<Tier, 2> tiers_;
  uint64_t files_reused_ = 0;
  std::vector<std::string_view> kept_batches_;  // Of the tiers' partials.
  size_t next_kept_ = 0;

  std::shared_ptr<void> turn_;
  std::unique_ptr<BatchStream> scan_;
  std::vector<Group> groups_;
  size_t scanned_bytes_ = 0;
  bool keeping_ = true;
};

}  // namespace

PartialCache::PartialCache(size_t capacity_bytes)
    : small_(capacity_bytes / 3), large_(capacity_bytes - capacity_bytes / 3) {}

PartialPtr PartialCache::Find(const std::string& key) {
  PartialPtr partial = large_.Find(key);
  return partial ? partial : small_.Find(key);
}

// What a key had in the other share is still right for its own files, and serves until it is pushed out.
void PartialCache::Keep(const std::string& key, PartialPtr partial) {
  const size_t bytes = kBytesPerEntry + 2 * key.size() + BytesOf(*partial);
  if (bytes > most_bytes()) return;
  const memory::WorkingFor shared(memory::kNobody);
  if (bytes <= kLargePartialBytes) partial = std::make_shared<Partial>(*partial);  // Out of the nursery.
  (bytes > kLargePartialBytes || large_.Find(key) ? large_ : small_).Insert(key, std::move(partial), bytes);
}

bool PartialCache::IsMarked(std::string_view kind, const std::string& key) {
  return small_.Find(std::string(kind) + key) != nullptr;
}

bool PartialCache::Mark(std::string_view kind, const std::string& key) {
  if (IsMarked(kind, key)) return true;
  Keep(std::string(kind) + key, std::make_shared<Partial>());
  return false;
}

size_t PartialCache::most_bytes() const { return (small_.capacity_bytes() + large_.capacity_bytes()) / kScansThatFit; }

std::unique_ptr<BatchStream> StartWithPartials(PartialCache& cache, duckdb::ClientContext& connection,
                                               Exchange& exchange, Fragment fragment, FragmentKeys keys,
                                               uint64_t& files_reused) {
  auto stream = std::make_unique<PartialStream>(cache, connection, std::move(keys), exchange, std::move(fragment));
  files_reused += stream->counters().files_reused;
  return stream;
}

}  // namespace varve::sql
