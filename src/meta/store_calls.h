#pragma once

#include <coroutine>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "meta/effects.h"
#include "meta/task.h"

namespace varve::meta {

// Lets tasks wait for the store. A call that fails is made again after a pause, for as long as the store is down: the
// log has nowhere else to be, and the requests that depend on it have their own deadlines.
class StoreCalls {
  struct Progress {
    bool ended = false;
    bool is_answered = true;   // False for one that may have ended in silence.
    bool lacked_room = false;  // The store has refused the last try of a slot or a seal, saying that it is full.
    std::coroutine_handle<> waiter;
    std::optional<Instant> asked;  // Of a call whose success means that the store has answered.
  };

 public:
  // A call under way. A task that starts one must await it.
  template <typename Result>
  class [[nodiscard]] Pending {
   public:
    bool await_ready() const { return state_->ended; }
    void await_suspend(std::coroutine_handle<> task) { state_->waiter = task; }
    Result await_resume() { return std::move(state_->result); }

   private:
    friend class StoreCalls;
    struct State : Progress {
      Result result{};
    };
    std::shared_ptr<State> state_ = std::make_shared<State>();
  };

  // Gives calls that throw XX001 if the store has been restored or replaced under this node.
  using Checks = std::function<std::vector<StoreCall>()>;

  explicit StoreCalls(Effects& effects) : effects_(effects) {}

  void set_checks(Checks checks) { checks_ = std::move(checks); }
  // Await it before any write that would harm another database. Deletions and repeated calls check by themselves.
  Task RequireSameStore();

  // `call` runs on another thread, so it also suits encoding and decoding large objects.
  template <typename Call>
  auto Start(Call call) {
    Pending<std::invoke_result_t<Call, store::ObjectStore&>> pending;
    Add(pending.state_,
        [state = pending.state_, call = std::move(call)](store::ObjectStore& store) { state->result = call(store); });
    return pending;
  }

  Pending<std::optional<std::string>> Get(std::string key);
  Pending<store::DatedObject> GetDated(std::string key);
  Pending<std::vector<std::string>> List(std::string_view prefix, std::string start_after, size_t limit);
  Pending<bool> Put(std::string key, std::string bytes);
  // False means "unsure". The bytes are made anew for each try.
  Pending<bool> CreateSlot(std::string key, std::function<std::string()> make_bytes);
  Pending<bool> PutSeal(std::string key, std::string bytes);
  // For garbage that a later listing finds again: it ends even if the store keeps some of the keys, so that those hold
  // up no others. Gives the number of keys.
  Pending<size_t> Delete(std::vector<std::string> keys);
  // Ends after the pause that precedes a retry.
  Pending<bool> Pause();

  void Ended(uint64_t id, bool succeeded);
  void Tick(Instant now);
  // Whether the store has lately answered, but slowly.
  bool IsStoreSlow() const { return now_ < slow_until_; }
  // Whether the store has said that it is full, to a try of a slot or a seal that was sent after ForgetLackOfRoom.
  bool LogLacksRoom() const { return last_try_without_room_ > forgotten_tries_; }
  void ForgetLackOfRoom() { forgotten_tries_ = tries_; }

 private:
  struct Entry {
    std::shared_ptr<Progress> progress;
    StoreCall call;                     // Empty for a pause.
    std::function<StoreCall()> remake;  // If set, it gives the call for each further try.
    uint64_t try_number = 0;
  };

  template <typename Result>
  Pending<Result> Timed(Pending<Result> pending) const {
    pending.state_->asked = now_;
    return pending;
  }
  void Add(std::shared_ptr<Progress> progress, StoreCall call, std::function<StoreCall()> remake = {});
  StoreCall Checked(StoreCall call) const;
  void NoteAnswer(Instant asked);

  Effects& effects_;
  Checks checks_ = [] { return std::vector<StoreCall>(); };
  std::map<uint64_t, Entry> entries_;
  uint64_t last_id_ = 0;
  uint64_t tries_ = 0;  // The tries of all calls are numbered in the order in which they are sent.
  uint64_t forgotten_tries_ = 0;
  uint64_t last_try_without_room_ = 0;
  std::vector<uint64_t> paused_;
  Instant now_;  // As of the last tick.
  Instant next_retry_;
  Instant slow_since_;
  Instant slow_until_;
};

}  // namespace varve::meta
