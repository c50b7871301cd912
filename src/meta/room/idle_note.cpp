#include "meta/room/idle_note.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/files.h"
#include "catalog/state/state.h"
#include "meta/format.h"
#include "store/outage.h"

namespace varve::meta {
namespace {

// Some stores take no more than one write a second to the same key.
constexpr Duration kShortestPause = 1s;

// A note only saves time, so one that cannot be read or kept is passed over.
void AtBestEffort(const std::function<void()>& work) try { work(); } catch (const std::exception& error) {
  spdlog::warn("passing over a note of the full store's idle time: {}", error.what());
}

}  // namespace

void IdleNote::Tick(Instant now, const catalog::Catalog& catalog, RoundTimer& timer, bool is_proposer) {
  if (!std::exchange(has_asked_, true)) task_.Start(Read());
  if (task_.running()) return;
  const int64_t clock_us = catalog.state().timeline.clock().count();
  for (const pb::IdleTime& note : std::exchange(found_, {})) {
    if (note.clock_us() == clock_us) timer.NoteOthers(now, note.rounds(), Duration(note.since_round_us()));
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
  auto read = calls_.Start([file = file_](store::ObjectStore& store) {
    std::vector<pb::IdleTime> notes;
    if (const auto bytes = store.Get(kIdleTimeKey)) AtBestEffort([&] { notes.push_back(DecodeIdleTime(*bytes)); });
    AtBestEffort([&] {
      if (!file.empty() && std::filesystem::exists(file)) notes.push_back(DecodeIdleTime(ReadFile(file)));
    });
    return notes;
  });
  found_ = co_await read;
}

// A refused write is not repeated, since the next has a later time.
Task IdleNote::Write(pb::IdleTime time) {
  co_await calls_.RequireSameStore();
  auto put = calls_.Start([file = file_, bytes = EncodeIdleTime(time)](store::ObjectStore& store) {
    try {
      store.Put(kIdleTimeKey, bytes);
    } catch (const Error& error) {
      if (!store::IsRefusal(error)) throw;
      if (!file.empty()) AtBestEffort([&] { ReplaceFile(file, bytes); });
    }
    return true;
  });
  co_await put;
}

}  // namespace varve::meta
