#include "coordinator/upkeep/visit.h"

#include <absl/cleanup/cleanup.h>

#include "base/cancel_scope.h"
#include "base/memory/budget.h"
#include "base/metrics.h"

namespace varve::coordinator {

Visit Visit::Of(const Services& services, store::ObjectStore& store, catalog::TableId table,
                const Cancellation& cancel) {
  const auto snapshot = services.meta.Pin(kUpkeepName, meta::PinScope::kTablesRead, cancel);
  auto found = snapshot->FindTableById(table, snapshot->version());
  if (!found) throw Error(sqlstate::kUndefinedTable, "table {} does not exist yet", table);
  return {services, store, snapshot, std::move(found), cancel};
}

Duration Visit::WithTools(Pace pace, const std::function<void(const BuildTools&)>& use) const {
  const auto run = services.queries.BeginUnlisted(warehouse);
  const absl::Cleanup end = [&] { run->End(); };
  const std::stop_callback on_cancel(
      cancel.token(), [&] { run->cancel()->Cancel(Error(sqlstate::kShutdown, "the build was stopped")); });
  const Duration own_before = ThreadCpuTime();
  const CancelScope scope(run->cancel());
  const auto upload = services.meta.BeginUpload();
  const FileNames::Ticket ticket(services.file_names, *upload);
  // As a statement does, a job gets 53200 before it takes the node past its limit.
  memory::Account(run->cancel()).Charging([&] {
    use({services, store, snapshot, table, UnadmittedExchange(services, snapshot, warehouse, run, pace), run->cancel(),
         *upload, ticket});
  });
  static metrics::Counter spent("upkeep_cpu_microseconds_total",
                                "What choosing and building derived files took of the workers and upkeep's threads.");
  const Duration cpu = Duration(run->Record().worker_cpu_us()) + (ThreadCpuTime() - own_before);
  spent.Add(cpu / 1us);
  return cpu;
}

size_t Visit::Threads() const {
  size_t threads = 0;
  for (const auto roster = services.cluster.roster(); const placement::pb::Member& member : roster->members) {
    if (member.warehouse() == warehouse) threads += member.threads();
  }
  return std::max<size_t>(threads, 1);
}

void CommitDerived(meta::Client& meta, catalog::pb::DerivedChange change, const Cancellation& cancel) {
  if (change.ByteSizeLong() == 0) return;
  catalog::pb::Write write;
  *write.mutable_derived() = std::move(change);
  meta.Commit(write, cancel);
}

}  // namespace varve::coordinator
