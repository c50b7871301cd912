#include "store/upload_room.h"

#include <algorithm>
#include <map>

#include "base/cancel_scope.h"
#include "base/error.h"
#include "base/memory/budget.h"
#include "base/memory/tally.h"
#include "base/time.h"

namespace varve::store {
namespace {

constexpr uint64_t kRoomsPerMemory = 4;
// A small write does not wait for large loads. The number of threads bounds these.
constexpr uint64_t kNegligibleBytes = 64 << 10;
constexpr Duration kCancelPoll = 100ms;

}  // namespace

UploadRoom& UploadRoom::Named(const std::string& name) {
  const memory::WorkingFor shared(memory::kNobody);
  static std::mutex mutex;
  static auto& rooms = *new std::map<std::string, UploadRoom>;
  const std::lock_guard lock(mutex);
  return rooms[name];
}

void UploadRoom::Run(uint64_t bytes, const std::function<void()>& upload) {
  if (bytes <= kNegligibleBytes) return upload();
  const auto place = [&] {
    const std::lock_guard lock(mutex_);
    return line_.insert(line_.end(), {bytes});
  }();
  try {
    Enter(place);
    upload();
  } catch (const Error& error) {
    Leave(place, error.code() == sqlstate::kUnavailable && !place->is_waiting ? std::current_exception() : nullptr);
    throw;
  } catch (...) {
    Leave(place);
    throw;
  }
  Leave(place);
}

// Those who pass the first that waits leave room for it, so it waits only for those that came before it.
bool UploadRoom::MayEnter(Place place) const {
  const uint64_t room = static_cast<uint64_t>(memory::totals.limit.load()) / kRoomsPerMemory;
  const auto held_from = [&](std::list<Upload>::const_iterator upload) {
    uint64_t bytes = 0;
    for (; upload != line_.end(); ++upload) bytes += upload->is_waiting ? 0 : upload->bytes;
    return bytes;
  };
  const auto first = std::ranges::find_if(line_, &Upload::is_waiting);
  const uint64_t held = held_from(line_.begin());
  if (held > 0 && held + place->bytes > room) return false;
  return first == place || first->bytes + held_from(first) + place->bytes <= room;
}

void UploadRoom::Enter(Place place) {
  std::unique_lock lock(mutex_);
  for (const std::exception_ptr earlier = last_outage_; !MayEnter(place);) {
    moved_.wait_for(lock, kCancelPoll);
    CancelScope::ThrowIfCanceled();
    if (last_outage_ != earlier) std::rethrow_exception(last_outage_);
  }
  place->is_waiting = false;
  moved_.notify_all();
}

void UploadRoom::Leave(Place place, std::exception_ptr outage) {
  const std::lock_guard lock(mutex_);
  line_.erase(place);
  if (outage) last_outage_ = std::move(outage);
  moved_.notify_all();
}

}  // namespace varve::store
