#include "schedule/laggards.h"

#include <algorithm>
#include <ranges>

#include "catalog/files/masked_file.h"

namespace varve::schedule {
namespace {

// A costly file makes its next owner compute as long, so then the data is to blame. A busy host says nothing of others.
void SetAsideUnlessManyAre(Worker& slow, bool computes_more, Workers& workers, Instant now) {
  workers.NoteChange();
  auto colleagues = workers | std::views::values |
                    std::views::filter([&](const Worker& other) { return other.warehouse == slow.warehouse; });
  const auto is_slow = [](const Worker& worker) { return worker.health.is_slow(); };
  if (is_slow(slow) ||
      std::ranges::count_if(colleagues, is_slow) <= std::ranges::distance(colleagues) / kWorkersPerSlowOne)
    return slow.health.SetAsideAsSlow(now);
  if (!computes_more) return;
  slow.health.Excuse(now);
  for (Worker& worker : colleagues | std::views::filter(is_slow)) worker.health.Excuse(now);
}

}  // namespace

void Laggards::Add(WorkerId worker, const pb::FromWorker::Batch& batch, const Ledger& ledger) {
  Work& work = work_[worker];
  work.time += Duration(batch.elapsed_us());
  work.cpu += Duration(batch.cpu_us());
  work.units += batch.units_size();
  work.fetched |= batch.bytes_from_peers() + batch.bytes_from_store() > 0;
  for (const UnitId unit : batch.units()) {
    const catalog::FileId file = catalog::DataId(ledger.FileOf(unit));
    if (work.files.empty() || work.files.back() != file) work.files.push_back(file);
  }
}

void Laggards::Judge(Workers& workers, Instant now) {
  std::erase_if(work_, [&](const auto& entry) { return entry.second.units == 0 || !workers.contains(entry.first); });
  if (work_.empty()) return;
  std::vector<const Work*> all;
  for (const Work& work : work_ | std::views::values) all.push_back(&work);
  const auto middle = all.begin() + (std::ssize(all) - 1) / 2;
  std::ranges::nth_element(all, middle, {}, &Work::unit_time);
  const Work& usual = **middle;

  for (const auto& [id, work] : work_) {
    Health& health = workers.at(id).health;
    if (all.size() > 1 && 2 * work.unit_time() <= kLagFactor * usual.unit_time()) {
      health.NoteKeptUp();
    } else if (work.unit_time() <= kLagFactor * usual.unit_time() || work.time < usual.time + kLeastLag) {
      health.NoteNoVerdict(now);
    } else if (health.NoteLag(work.files, work.fetched, now)) {
      const bool computes_more = work.cpu / work.units > kLagFactor * usual.cpu / usual.units;
      SetAsideUnlessManyAre(workers.at(id), computes_more, workers, now);
    }
  }
}

}  // namespace varve::schedule
