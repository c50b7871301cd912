#include "meta/room/idle_note.h"

#include <utility>

#include "catalog/state/state.h"
#include "meta/format.h"

namespace varve::meta {
namespace {

// Some stores take no more than one write a second to the same key.
constexpr Duration kShortestPause = 1s;

}  // namespace

void IdleNote::Tick(Instant now, const catalog::Catalog& catalog, RoundTimer& timer, bool is_proposer) {
  if (!std::exchange(has_asked_, true)) task_.Start(Read());
  if (task_.running()) return;
  const int64_t clock_us = catalog.state().timeline.clock().count();
  if (const auto found = std::exchange(found_, std::nullopt); found && found->clock_us() == clock_us) {
    timer.NoteOthers(now, found->rounds(), Duration(found->since_round_us()));
  }
  const Duration period = std::max(Duration(catalog.settings().round_period_us()), kShortestPause);
  if (!is_proposer || now < next_write_ || timer.SinceLast(now) < period) return;
  next_write_ = now + period;
  pb::IdleTime time;
  time.set_rounds(catalog.rounds());
  time.set_clock_us(clock_us);
  time.set_since_round_us(timer.SinceLast(now).count());
  task_.Start(Write(std::move(time)));
}

Task IdleNote::Read() {
  const std::optional<std::string> bytes = co_await calls_.Get(kIdleTimeKey);
  try {
    if (bytes) found_ = DecodeIdleTime(*bytes);
  } catch (const Error&) {
    found_.reset();
  }
}

// A refused write is not repeated, since the next has a later time.
Task IdleNote::Write(pb::IdleTime time) {
  co_await calls_.RequireSameStore();
  auto put = calls_.Start([bytes = EncodeIdleTime(time)](store::ObjectStore& store) {
    try {
      store.Put(kIdleTimeKey, bytes);
    } catch (const Error& error) {
      if (error.code() != sqlstate::kIoError) throw;
    }
    return true;
  });
  co_await put;
}

}  // namespace varve::meta
