#include "meta/other_clocks.h"

#include <ranges>

namespace varve::meta {
namespace {

// No replica has these numbers.
constexpr NodeId kSelf = UINT64_MAX;
constexpr NodeId kStore = UINT64_MAX - 1;
constexpr uint64_t kStoreClockId = 1;
constexpr Duration kShortestPause = 100ms;

}  // namespace

void OtherClocks::NoteOwn(Clocks own) {
  if (Elapsed(own_, own) > own.now - own_.now + kShortestPause) running_since_ = own.now;
  own_ = own;
  readings_[kSelf] = {own_clock_id_, own.now.time_since_epoch(), own.now};
}

void OtherClocks::NoteStore(Timestamp date, Instant asked) {
  readings_[kStore] = {kStoreClockId, date.time_since_epoch(), asked};
}

ClockOrigins OtherClocks::Origins(Timestamp wall) const {
  ClockOrigins origins;
  for (const auto& [source, reading] : readings_) {
    if (reading.made_after < running_since_) continue;
    const Duration at_most = reading.value + (source == kStore ? 1s : 0s) + (own_.now - *reading.made_after);
    pb::ClockOrigin& origin = *origins.Add();
    origin.set_clock_id(reading.clock_id);
    origin.set_wall_us((wall - at_most).time_since_epoch().count());
  }
  return origins;
}

Timestamp OtherClocks::Expected(const ClockOrigins& origins) const {
  Timestamp expected;
  for (const Reading& reading : readings_ | std::views::values) {
    const auto origin = std::ranges::find(origins, reading.clock_id, &pb::ClockOrigin::clock_id);
    if (origin != origins.end()) expected = std::max(expected, Timestamp(Duration(origin->wall_us())) + reading.value);
  }
  return expected;
}

}  // namespace varve::meta
