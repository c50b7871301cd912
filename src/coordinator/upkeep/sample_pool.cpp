#include "coordinator/upkeep/sample_pool.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "meta/format.h"
#include "meta/room/full_store.h"

namespace varve::coordinator {
namespace {

constexpr std::string_view kPrefix = "meta/samples/";
// A measure holds its query's constants, which may be of any length.
constexpr size_t kMostBytesOfSample = 32 << 10;
constexpr size_t kMostBytesOfPool = 16 << 20;
constexpr uint64_t kUsualNews = 250;
// Slow queries give few samples, and need a choice the most. So fewer will do once they have taken this long in all.
constexpr Duration kLongestWait = 30s;
constexpr uint64_t kFewestNews = 40;
constexpr uint64_t kSamplesOfYouth = 1000;
constexpr Duration kYouth = 30s;

std::string Encoded(const Sample& sample) {
  pb::Sample stored;
  stored.mutable_columns()->Assign(sample.scan.columns.begin(), sample.scan.columns.end());
  stored.mutable_open_keys()->Assign(sample.scan.open_keys.begin(), sample.scan.open_keys.end());
  for (const sql::ScanNeed::Filter& filter : sample.scan.filters) {
    pb::Sample::Filter& each = *stored.add_filters();
    *each.mutable_attribute() = filter.attribute;
    each.set_values(filter.values);
    each.set_share(filter.share);
    each.mutable_keys()->Assign(filter.keys.begin(), filter.keys.end());
  }
  stored.set_rows(sample.scan.rows);
  stored.set_weight(sample.weight);
  for (const double share : sample.shares_in_latest) stored.add_shares_in_latest(static_cast<float>(share));
  if (sample.summary) *stored.mutable_summary() = *sample.summary;
  if (stored.ByteSizeLong() > kMostBytesOfSample) stored.clear_summary();
  return stored.SerializeAsString();
}

void DropOldest(pb::PooledSamples& pooled) {
  int kept = 0;
  for (size_t bytes = 0; const std::string& sample : pooled.samples() | std::views::reverse) {
    bytes += sample.size();
    if (kept == SamplePool::kKeptSamples || bytes > kMostBytesOfPool) break;
    ++kept;
  }
  pooled.mutable_samples()->DeleteSubrange(0, pooled.samples_size() - kept);
}

Sample Decoded(const pb::Sample& stored) {
  Sample sample{.scan = {.columns = {std::from_range, stored.columns()},
                         .rows = stored.rows(),
                         .open_keys = {std::from_range, stored.open_keys()}},
                .weight = std::max(1.0, stored.weight())};
  for (const pb::Sample::Filter& each : stored.filters())
    sample.scan.filters.push_back({each.attribute(), each.values(), each.share(), {std::from_range, each.keys()}});
  std::ranges::copy(stored.shares_in_latest() | std::views::take(kMostHalvings + 1), sample.shares_in_latest.begin());
  if (stored.has_summary()) sample.summary = stored.summary();
  return sample;
}

}  // namespace

pb::PooledSamples SamplePool::Read(catalog::TableId table) const {
  const std::string key = meta::NumberedKey(kPrefix, table);
  // Whatever has taken its place need not fit in memory.
  const auto may_be_pool = [](const store::ObjectInfo& object) { return object.bytes <= 2 * kMostBytesOfPool; };
  const auto bytes = std::ranges::all_of(store_.List(key, "", 1), may_be_pool) ? store_.Get(key) : std::nullopt;
  try {
    const meta::pb::Part part = bytes ? meta::DecodePart(*bytes) : meta::pb::Part();
    if (pb::PooledSamples pooled; part.blobs_size() == 1 && pooled.ParseFromString(part.blobs(0))) return pooled;
  } catch (const Error&) {
    spdlog::warn("the samples of table {} cannot be read, and are gathered anew", table);
  }
  return {};
}

pb::PooledSamples SamplePool::Add(catalog::TableId table, const Addition& addition) const {
  pb::PooledSamples pooled = Read(table);
  for (const Sample& sample : addition.samples) pooled.add_samples(Encoded(sample));
  DropOldest(pooled);
  pooled.set_total(pooled.total() + addition.samples.size());
  pooled.set_waited_us(pooled.waited_us() + addition.waited.count());
  if (addition.is_of_owner) pooled.set_total_seen_by_owner(pooled.total());
  if (addition.total_at_rest != 0) pooled.set_total_at_rest(addition.total_at_rest);
  pooled.set_written_at_us(WallNow().time_since_epoch().count());
  if (pooled.created_at_us() == 0) pooled.set_created_at_us(pooled.written_at_us());
  const std::string bytes = meta::EncodePart(std::array{catalog::MakeBlob(pooled.SerializeAsString())});
  // The log hears of a full store only after its reserve is released.
  if (!meta_.IsStoreFull() && meta::HasRoomToSpare(store_)) store_.Put(meta::NumberedKey(kPrefix, table), bytes);
  return pooled;
}

Timestamp SamplePool::LastRead(catalog::TableId table) const {
  const int64_t written = Read(table).written_at_us();
  return Timestamp(Duration(written != 0 ? written : Add(table, {}).written_at_us()));
}

std::set<catalog::TableId> SamplePool::KeepOnly(const std::function<std::set<catalog::TableId>()>& live_tables) const {
  const std::vector<store::ObjectInfo> listed = store_.List(std::string(kPrefix), "", SIZE_MAX);
  const std::set<catalog::TableId> live = live_tables();
  std::set<catalog::TableId> kept;
  std::vector<std::string> gone;
  for (const store::ObjectInfo& object : listed) {
    if (const catalog::TableId table = meta::KeyNumber(kPrefix, object.key); live.contains(table)) {
      kept.insert(table);
    } else {
      gone.push_back(object.key);
    }
  }
  if (!gone.empty()) store_.Delete(gone);
  return kept;
}

bool HasNewsSince(const pb::PooledSamples& pooled, uint64_t total) {
  const auto kept = static_cast<uint64_t>(pooled.samples_size());
  const uint64_t news = pooled.total() < total ? kept : pooled.total() - total;
  if (news < std::max(kFewestNews, kept / 4)) return false;
  const Duration waited = Duration(pooled.waited_us()) / pooled.total() * news;
  const Duration age(pooled.written_at_us() - pooled.created_at_us());
  return news >= kUsualNews || std::min(waited, age) >= kLongestWait;
}

bool IsYoung(const pb::PooledSamples& pooled) {
  return pooled.total() < kSamplesOfYouth && Duration(pooled.written_at_us() - pooled.created_at_us()) < kYouth;
}

std::vector<Sample> SamplesIn(const pb::PooledSamples& pooled) {
  std::vector<Sample> samples;
  for (pb::Sample stored; const std::string& bytes : pooled.samples()) {
    if (stored.ParseFromString(bytes)) samples.push_back(Decoded(stored));
  }
  return samples;
}

}  // namespace varve::coordinator
