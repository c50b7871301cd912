#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "base/thread_pool.h"
#include "coordinator/dispatch/admission.h"
#include "coordinator/system/cluster_view.h"
#include "meta/client.h"
#include "schedule/scaling_policy.h"

namespace varve::coordinator {

// Coordinators tell each other what they ask of each warehouse. From the sum, each works out its own share and the
// warehouse's size. There is no leader: of several that ask for the same step, the catalog accepts the first.
class LoadMonitor {
 public:
  LoadMonitor(Admission& admission, ClusterView& cluster, meta::Client& meta)
      : admission_(admission), cluster_(cluster), meta_(meta) {}
  ~LoadMonitor();

  void Serve(net::Server& server);
  // Call every schedule::kSamplePeriod, on one thread, with the warehouses that have had scans meanwhile.
  void Tick(const std::set<std::string>& scanned);
  // For Member::woken_warehouses. On that same thread.
  std::map<std::string, uint64_t> WokenWarehouses() const;

 private:
  struct Heard {
    pb::LoadReport report;
    Instant when;
  };

  // A suspended warehouse that is in use again, until the log says so or it idles again.
  struct Resumption {
    uint64_t revision = 0;
    Instant since;
  };

  struct Watched {
    std::optional<Resumption> resumption;
    schedule::ScalingPolicy policy;
    Instant last_unstaffed;
    uint64_t staff_mark = 0;
    Instant last_restaffed;
  };

  pb::LoadReport OwnReport(const std::set<std::string>& scanned, Instant now);
  // Null for each listed coordinator that has been silent.
  std::vector<std::optional<pb::LoadReport>> OthersReports(const placement::Roster& roster, Instant now);
  void AskForSize(const catalog::pb::Warehouse& warehouse, uint32_t size);

  Admission& admission_;
  ClusterView& cluster_;
  meta::Client& meta_;
  Instant last_tick_ = Now();
  std::map<std::string, Watched> watched_;

  std::mutex mutex_;
  std::map<std::string, Heard> heard_;

  Cancellation stopping_;
  std::atomic<size_t> steps_in_hand_ = 0;
  ThreadPool committer_{1};
};

}  // namespace varve::coordinator
