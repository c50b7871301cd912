#include "coordinator/write/bulk_load.h"

#include <algorithm>
#include <mutex>
#include <ranges>

#include "base/in_parallel.h"
#include "coordinator/lake/shares.h"
#include "exec/executor.h"
#include "exec/write/store_input.h"
#include "load/support/rejects.h"

namespace varve::coordinator {
namespace {

// A worker fetches one share while it writes another.
constexpr size_t kLanesPerWorker = 2;
constexpr size_t kMostLanes = 1024;
// Smaller shares would leave small table files. Larger ones would take a worker's disk, and be slow to repeat.
constexpr uint64_t kLeastShareBytes = 64 << 20;
constexpr uint64_t kMostShareBytes = 512 << 20;
// Generous, since they only decide when an idle worker repeats a share.
constexpr Duration kTimeToStart = 2s;
constexpr uint64_t kBytesPerMicrosecond = 8;
constexpr size_t kMostNotices = 20;

sql::Fragment FragmentOf(exec::pb::WritePlan plan, const Listing& listing, Share share) {
  AddObjects(*plan.mutable_store_input(), listing, share);
  const catalog::pb::DataFile unit = UnitOf(share);
  return {.plan = exec::WithWriting({}, plan),
          .files = {unit},
          .batch_time = kTimeToStart + Duration(unit.row_count() / kBytesPerMicrosecond)};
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
  const size_t lanes = std::min(kLanesPerWorker * workers, kMostLanes);
  const std::vector<Share> shares = CutIntoShares(listing, lanes, kLeastShareBytes, kMostShareBytes);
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
