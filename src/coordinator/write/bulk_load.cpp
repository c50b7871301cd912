#include "coordinator/write/bulk_load.h"

#include <algorithm>
#include <mutex>
#include <ranges>

#include "base/in_parallel.h"
#include "exec/executor.h"
#include "exec/write/store_input.h"
#include "load/iceberg/share.h"
#include "load/support/rejects.h"
#include "schedule/balancer.h"

namespace varve::coordinator {
namespace {

// A worker fetches one share while it writes another.
constexpr size_t kLanesPerWorker = 2;
constexpr size_t kMostLanes = 1024;
// Smaller shares would leave small table files. Larger ones would take a worker's disk, and be slow to repeat.
constexpr uint64_t kLeastShareBytes = 64 << 20;
constexpr uint64_t kMostShareBytes = 512 << 20;
// Opening an object costs about as much as this many of its bytes.
constexpr uint64_t kBytesPerObject = 256 << 10;
// Generous, since they only decide when an idle worker repeats a share.
constexpr Duration kTimeToStart = 2s;
constexpr uint64_t kBytesPerMicrosecond = 8;
constexpr size_t kMostNotices = 20;

using Share = std::span<const store::ObjectInfo>;

// They shrink towards the end, so that the lanes finish together.
std::vector<Share> CutIntoShares(const Listing& listing, size_t lanes) {
  std::vector<Share> shares;
  uint64_t left = listing.bytes() + kBytesPerObject * listing.objects.size();
  for (Share rest = listing.objects; !rest.empty();) {
    const uint64_t wanted = std::clamp(left / lanes, kLeastShareBytes, kMostShareBytes);
    size_t count = 0;
    for (uint64_t bytes = 0; count < rest.size() && bytes < wanted; ++count) {
      bytes += rest[count].bytes + kBytesPerObject;
      left -= rest[count].bytes + kBytesPerObject;
    }
    shares.push_back(rest.first(count));
    rest = rest.subspan(count);
  }
  return shares;
}

sql::Fragment FragmentOf(exec::pb::WritePlan plan, const Listing& listing, Share share) {
  uint64_t bytes = 0;
  for (const store::ObjectInfo& object : share) {
    exec::pb::StoreInput::Object& named = *plan.mutable_store_input()->add_objects();
    named.set_key(object.key);
    named.set_bytes(object.bytes);
    named.set_etag(object.etag);
    named.set_name(listing.NameOf(object));
    bytes += object.bytes + kBytesPerObject;
  }
  if (listing.snapshot) {
    plan.mutable_store_input()->set_iceberg(load::iceberg::Narrow(*listing.snapshot, share).SerializeAsString());
  }
  sql::Fragment fragment{.plan = exec::WithWriting({}, plan),
                         .batch_time = kTimeToStart + Duration(bytes / kBytesPerMicrosecond)};
  catalog::pb::DataFile& unit = fragment.files.emplace_back();
  unit.set_id(schedule::kUnownedFile);
  unit.set_row_groups(1);
  // A byte of a load costs more than a row of a scan.
  unit.set_row_count(bytes);
  return fragment;
}

// Each share has kept to the limit, but all together may not.
void TakeRejects(const exec::pb::Written& written, const load::InputOptions& options) {
  for (const exec::pb::Written::Reject& reject : written.rejects()) {
    try {
      options.rejects->Add({reject.file(), reject.line(), reject.cause(), reject.content()});
    } catch (const Error& error) {
      throw Error(error.code(), "{}: {}", reject.file(), error.what());
    }
  }
}

}  // namespace

std::vector<std::string> ReadyWorkers(const Services& services, const std::string& warehouse) {
  using Member = placement::pb::Member;
  std::vector<std::string> names;
  for (const auto roster = services.cluster.roster(); const Member& member : roster->members) {
    if (member.role() != Member::WORKER || member.warehouse() != warehouse || member.state() != Member::READY) continue;
    if (!std::ranges::contains(names, member.name())) names.push_back(member.name());
  }
  return names;
}

size_t CountLoadingWorkers(const Services& services, const std::string& warehouse) {
  if (const size_t ready = ReadyWorkers(services, warehouse).size(); ready > 0) return ready;
  const auto roster = services.cluster.roster();
  const auto found = std::ranges::find(roster->warehouses, warehouse, &catalog::pb::Warehouse::name);
  if (found == roster->warehouses.end() || found->suspend_after_us() == 0) return 0;
  return std::max(found->size(), found->size_when_resumed());
}

Loaded LoadOnWorkers(sql::Exchange& exchange, size_t workers, const Listing& listing, exec::pb::WritePlan plan,
                     const load::InputOptions& options, const load::Notify& notify) {
  *plan.mutable_store_input() = exec::StoreInputOf(options);
  plan.mutable_store_input()->set_bucket(listing.pattern.bucket);
  const size_t lanes = std::min(kLanesPerWorker * workers, kMostLanes);
  const std::vector<Share> shares = CutIntoShares(listing, lanes);
  std::vector<exec::pb::Written> results(shares.size());
  std::mutex starting;
  InParallel(shares.size(), lanes, [&](size_t share, size_t) {
    sql::Fragment fragment = FragmentOf(plan, listing, shares[share]);
    std::unique_lock lock(starting);
    const std::unique_ptr<sql::BatchStream> batches = exchange.Start(std::move(fragment));
    lock.unlock();
    results[share] = AwaitWritten(*batches);
    if (results[share].has_changed_object()) FailChanged(results[share].changed_object());
    TakeRejects(results[share], options);
  });

  Loaded loaded;
  size_t notices = 0;
  for (const exec::pb::Written& written : results) {
    loaded.files.append_range(written.files());
    loaded.fingerprints.append_range(written.fingerprints());
    for (const std::string& notice : written.notices()) {
      if (++notices <= kMostNotices) notify(notice);
    }
  }
  if (notices > kMostNotices) notify(fmt::format("{} more notices like these are left out", notices - kMostNotices));
  for (const store::ObjectInfo& object : listing.objects) loaded.input_names.push_back(listing.NameOf(object));
  return loaded;
}

}  // namespace varve::coordinator
