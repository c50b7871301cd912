#include "base/turns.h"

#include "base/memory/budget.h"

namespace varve {
namespace {

constexpr Duration kLongestTurn = 300ms;

}  // namespace

std::shared_ptr<void> Turns::Take(const std::string& key, const Cancellation& cancel) {
  std::unique_lock lock(mutex_);
  if (const auto other = turns_.find(key); other != turns_.end() && other->second > Now()) {
    const Instant end = other->second;
    turn_ended_.wait_until(lock, cancel.token(), end, [&] { return !turns_.contains(key) || turns_.at(key) != end; });
    cancel.ThrowIfCanceled();
    return nullptr;
  }
  const memory::WorkingFor shared(memory::kNobody);
  const Instant end = turns_[key] = Now() + kLongestTurn;
  lock.unlock();
  return {this, [this, key, end](void*) {
            const std::lock_guard ending(mutex_);
            if (const auto own = turns_.find(key); own != turns_.end() && own->second == end) turns_.erase(own);
            turn_ended_.notify_all();
          }};
}

}  // namespace varve
