#include "coordinator/upkeep/visit.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/cancel_scope.h"
#include "base/fallback.h"
#include "base/memory/budget.h"
#include "base/metrics.h"
#include "sql/derived/derived_use.h"

namespace varve::coordinator {
namespace {

uint64_t SumOfWorkers(const Visit& visit, auto figure) {
  uint64_t sum = 0;
  for (const auto roster = visit.services.cluster.roster(); const placement::pb::Member& member : roster->members) {
    if (member.warehouse() == visit.warehouse) sum += std::invoke(figure, member);
  }
  return std::max<uint64_t>(sum, 1);
}

}  // namespace

Visit Visit::Of(const Services& services, store::ObjectStore& store, catalog::TableId table, const Cancellation& cancel,
                std::optional<catalog::Version> as_of) {
  const auto snapshot = services.meta.Pin(kUpkeepName, meta::PinScope::kTablesRead, cancel);
  auto found = snapshot->FindTableById(table, as_of.value_or(snapshot->version()));
  if (!found) throw Error(sqlstate::kUndefinedTable, "the table has been dropped");
  return {.services = services,
          .store = store,
          .snapshot = snapshot,
          .table = std::move(found),
          .cancel = cancel,
          .as_of = as_of};
}

Duration Visit::WithTools(Pace pace, const std::function<void(const BuildTools&)>& use) const {
  const auto run = services.queries.BeginUnlisted(warehouse);
  const absl::Cleanup end = [&] {
    run->End();
    services.queries.Charge(cancel, Duration(run->Record().worker_cpu_us()));
  };
  const std::stop_callback on_cancel(
      cancel.token(), [&] { run->cancel()->Cancel(Error(sqlstate::kShutdown, "the build was stopped")); });
  const Duration own_before = ThreadCpuTime();
  const CancelScope scope(run->cancel());
  const auto own_upload = upload ? nullptr : services.meta.BeginUpload();
  meta::Upload& names = upload ? *upload : *own_upload;
  const FileNames::Ticket ticket(services.file_names, names);
  // As a statement does, a job gets 53200 before it takes the node past its limit.
  memory::Account(run->cancel()).Charging([&] {
    use({services, store, snapshot, table, UnadmittedExchange(services, snapshot, warehouse, run, pace), run->cancel(),
         names, ticket, as_of});
  });
  static metrics::Counter spent("upkeep_cpu_microseconds_total",
                                "What choosing and building derived files took of the workers and upkeep's threads.");
  const Duration cpu = Duration(run->Record().worker_cpu_us()) + (ThreadCpuTime() - own_before);
  spent.Add(cpu / 1us);
  return cpu;
}

uint64_t Visit::OperatorBytes() const { return SumOfWorkers(*this, &placement::pb::Member::operator_bytes); }

size_t Visit::Threads() const { return SumOfWorkers(*this, &placement::pb::Member::threads); }

void NoteFailure(BuildFailures& failures, const Visit& visit, const catalog::DerivedSet& set,
                 const catalog::pb::DataFile* source, bool is_declared, const Error& error) {
  visit.cancel.ThrowIfCanceled();
  const std::string name = sql::NameOfDerived(visit.table->definition(), set.definition->stored);
  NoteFallback("building derived files", error, Expected::kFaultsAndRefusals);
  const catalog::TableId table = visit.table->definition().id;
  const BuildFailures::Job job{set.id, table, source ? source->id() : BuildFailures::kWholeSet};
  const catalog::DerivedPart* part = source ? set.PartOf(*source) : nullptr;
  if (failures.Note(job, part ? part->stored.id() : source ? 0 : LastPartOf(set, table), error))
    spdlog::warn("cannot build {} just now: {}", name, error.what());
  // A build reads all rows with an administrator's rights, and any reader's view may cause it. So OPTIMIZE tells
  // neither its error's text nor whether the data has failed it.
  if (visit.is_complete && is_declared && !IsRefusal(error))
    throw Error(error.code(), "cannot build {} just now; sys.derived tells an administrator why", name);
}

void CommitDerived(meta::Client& meta, catalog::pb::DerivedChange change, const Cancellation& cancel) {
  if (change.ByteSizeLong() == 0) return;
  catalog::pb::Write write;
  *write.mutable_derived() = std::move(change);
  meta.Commit(write, cancel);
}

}  // namespace varve::coordinator
