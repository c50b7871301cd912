#include "worker/turn_pool.h"

#include <algorithm>
#include <ranges>

#include "schedule/thresholds.h"

namespace varve::worker {
namespace {

// Together with the heir's own slice, it stays below the delay after which a coordinator asks another worker.
constexpr Duration kOldestLeft = schedule::kLongestSlice / 2;
// Larger outputs are better sent at once.
constexpr size_t kMostBytesLeft = 2 << 20;

}  // namespace

void TurnPool::Drop(const Turn& turn) {
  std::erase_if(running_, [&](const Estate& estate) { return estate.turn == &turn; });
}

std::vector<std::string> TurnPool::End(Turn& turn, schedule::pb::FromWorker::Batch& batch, Instant now) {
  Estate own = std::move(*std::ranges::find(running_, &turn, &Estate::turn));
  Drop(turn);
  if (turn.units.empty()) return {};
  own.bytes += batch.output().size();
  own.cpu += Duration(batch.cpu_us());
  turn.units.append_range(own.units);

  const auto heir = std::ranges::find_if(running_, [&](const Estate& other) {
    return !other.turn->units.empty() && other.turn->group == turn.group && other.bytes + own.bytes <= kMostBytesLeft &&
           now - std::min(own.since, other.since) < kOldestLeft;
  });
  if (heir == running_.end()) {
    if (own.outputs.empty()) return {};
    batch.set_cpu_us(own.cpu.count());
    batch.set_elapsed_us(own.elapsed.count());
    own.outputs.push_back(std::move(*batch.mutable_output()));
    return std::move(own.outputs);
  }
  // The heir must get both the units and the outputs, or neither.
  heir->units.reserve(heir->units.size() + turn.units.size());
  heir->outputs.reserve(heir->outputs.size() + own.outputs.size() + 1);
  own.outputs.push_back(std::move(*batch.mutable_output()));
  heir->since = std::min(heir->since, own.since);
  heir->units.append_range(std::exchange(turn.units, {}));
  heir->outputs.append_range(own.outputs | std::views::as_rvalue);
  heir->bytes += own.bytes;
  heir->cpu += own.cpu;
  heir->elapsed += own.elapsed + (now - turn.began);
  return {};
}

}  // namespace varve::worker
