#pragma once

#include <coroutine>
#include <expected>
#include <memory>
#include <optional>

#include "base/error.h"
#include "sim/world.h"

namespace varve::sim {

// A result that a simulated client waits for, with co_await or with Wait. Copies share it, and the first one set
// counts.
template <typename Value>
class Future {
 public:
  using Result = std::expected<Value, Error>;

  explicit Future(World& world) : state_(std::make_shared<State>(world)) {}

  void Set(Result result) const {
    if (state_->result) return;
    state_->result = std::move(result);
    // Not at once, for the caller may be a state machine in the middle of an input.
    if (state_->waiter) state_->world.After(0s, [waiter = state_->waiter] { waiter.resume(); });
  }

  // Runs the world until the result is there.
  Result Wait() const {
    if (!state_->world.RunUntil([this] { return await_ready(); }, 1h)) throw Breach("a request was never answered");
    return await_resume();
  }

  bool await_ready() const { return state_->result.has_value(); }
  void await_suspend(std::coroutine_handle<> waiter) const { state_->waiter = waiter; }
  Result await_resume() const { return *state_->result; }

 private:
  struct State {
    World& world;
    std::optional<Result> result;
    std::coroutine_handle<> waiter;
  };

  std::shared_ptr<State> state_;
};

inline Future<bool> Sleep(World& world, Duration duration) {
  const Future<bool> woken(world);
  world.After(duration, [woken] { woken.Set(true); });
  return woken;
}

}  // namespace varve::sim
