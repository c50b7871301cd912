#include "meta/store_calls.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "meta/bounds.h"
#include "store/keys_left.h"
#include "store/outage.h"

namespace varve::meta {
namespace {

constexpr Duration kRetryPeriod = 200ms;
// So that a commit on a store that has since fallen silent still ends within kRequestTimeout.
constexpr Duration kSlowAnswerCountsFor = 8s;

}  // namespace

StoreCalls::Pending<std::optional<std::string>> StoreCalls::Get(std::string key) {
  return Timed(Start([key = std::move(key)](store::ObjectStore& store) { return store.Get(key); }));
}

StoreCalls::Pending<store::DatedObject> StoreCalls::GetDated(std::string key) {
  return Timed(Start([key = std::move(key)](store::ObjectStore& store) { return store.GetDated(key); }));
}

StoreCalls::Pending<std::vector<std::string>> StoreCalls::List(std::string_view prefix, std::string start_after,
                                                               size_t limit) {
  return Start([prefix = std::string(prefix), start_after = std::move(start_after), limit](store::ObjectStore& store) {
    std::vector<std::string> keys;
    for (store::ObjectInfo& object : store.List(prefix, start_after, limit)) keys.push_back(std::move(object.key));
    return keys;
  });
}

StoreCalls::Pending<bool> StoreCalls::Put(std::string key, std::string bytes) {
  return Timed(Start([key = std::move(key), bytes = std::move(bytes)](store::ObjectStore& store) {
    store.Put(key, bytes);
    return true;
  }));
}

StoreCalls::Pending<bool> StoreCalls::CreateSlot(std::string key, std::function<std::string()> make_bytes) {
  Pending<bool> pending = Timed(Pending<bool>());
  const auto make = [state = pending.state_, key = std::move(key), make_bytes = std::move(make_bytes)]() -> StoreCall {
    return [state, key, bytes = make_bytes()](store::ObjectStore& store) {
      state->result = state->is_answered = false;
      try {
        state->result = state->is_answered = store.Create(key, bytes) == store::CreateOutcome::kCreated;
      } catch (const Error& error) {
        // A full store may say so also of a key that another replica has filled, so the outcome is unsure.
        if (!store::IsFull(error)) throw;
        state->lacked_room = true;
      }
    };
  };
  Add(pending.state_, make(), make);
  return pending;
}

StoreCalls::Pending<bool> StoreCalls::PutSeal(std::string key, std::string bytes) {
  Pending<bool> pending = Timed(Pending<bool>());
  Add(pending.state_,
      [state = pending.state_, key = std::move(key), bytes = std::move(bytes)](store::ObjectStore& store) {
        try {
          store.Put(key, bytes);
        } catch (const Error& error) {
          state->lacked_room = store::IsFull(error);
          throw;
        }
      });
  return pending;
}

StoreCalls::Pending<size_t> StoreCalls::Delete(std::vector<std::string> keys) {
  Pending<size_t> pending;
  pending.state_->result = keys.size();
  Add(pending.state_, Checked([keys = std::move(keys)](store::ObjectStore& store) {
        try {
          store.Delete(keys);
        } catch (const store::KeysLeft& left) {
          spdlog::warn("{}; a later sweep tries again", left.what());
        }
      }));
  return pending;
}

Task StoreCalls::RequireSameStore() {
  std::vector<Pending<bool>> checks;
  for (StoreCall& check : checks_()) Add(checks.emplace_back(Timed(Pending<bool>())).state_, std::move(check));
  for (Pending<bool>& check : checks) co_await check;
}

StoreCall StoreCalls::Checked(StoreCall call) const {
  return [checks = checks_(), call = std::move(call)](store::ObjectStore& store) {
    for (const StoreCall& check : checks) check(store);
    call(store);
  };
}

StoreCalls::Pending<bool> StoreCalls::Pause() {
  Pending<bool> pending;
  entries_[++last_id_] = {.progress = pending.state_};
  paused_.push_back(last_id_);
  return pending;
}

void StoreCalls::Add(std::shared_ptr<Progress> progress, StoreCall call, std::function<StoreCall()> remake) {
  const Entry& entry = entries_[++last_id_] = {std::move(progress), std::move(call), std::move(remake), ++tries_};
  effects_.CallStore(last_id_, entry.call);
}

void StoreCalls::Ended(uint64_t id, bool succeeded) {
  if (std::exchange(entries_.at(id).progress->lacked_room, false)) {
    last_try_without_room_ = std::max(last_try_without_room_, entries_.at(id).try_number);
  }
  if (!succeeded) {
    entries_.at(id).progress->asked.reset();
    paused_.push_back(id);
    return;
  }
  const std::shared_ptr<Progress> progress = entries_.at(id).progress;
  entries_.erase(id);
  progress->ended = true;
  if (progress->asked && progress->is_answered) NoteAnswer(*progress->asked);
  if (progress->waiter) progress->waiter.resume();
}

// One late answer may be the end of an outage. After another, the next is expected to take as long.
void StoreCalls::NoteAnswer(Instant asked) {
  const Duration latency = now_ - asked;
  if (latency <= kSlowAnswer) return;
  const bool was_slow = slow_since_ <= asked && asked < slow_until_;
  if (asked >= slow_until_) slow_since_ = now_;
  const Duration expected = was_slow ? latency + kSlowAnswer : 0s;
  slow_until_ = std::max(slow_until_, now_ + std::max(kSlowAnswerCountsFor, expected));
}

void StoreCalls::Tick(Instant now) {
  // A gap between ticks is a pause of this process, which must not count as time that the store took.
  if (const Duration gap = now - std::exchange(now_, now); gap > kSlowAnswer) {
    for (Entry& entry : entries_ | std::views::values) {
      if (entry.progress->asked) *entry.progress->asked += gap;
    }
  }
  if (now < next_retry_) return;
  next_retry_ = now + kRetryPeriod;
  for (const uint64_t id : std::exchange(paused_, {})) {
    if (Entry& entry = entries_.at(id); entry.call) {
      if (entry.remake) entry.call = entry.remake();
      entry.try_number = ++tries_;
      effects_.CallStore(id, Checked(entry.call));  // The store that ends an outage may be another.
    } else {
      Ended(id, true);
    }
  }
}

}  // namespace varve::meta
