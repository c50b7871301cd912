#pragma once

#include <functional>
#include <memory>

#include "base/time.h"

namespace boost::asio {
class io_context;
}

namespace varve::net {

// One thread that runs short, non-blocking tasks in order. Every method is thread-safe.
// A task that throws stops the process: it may have left a state machine halfway through a step.
// An owner calls Stop() before it destroys anything that the tasks use.
class EventLoop {
 public:
  using Task = std::move_only_function<void()>;

  EventLoop();
  ~EventLoop();

  void Post(Task task);
  void After(Duration delay, Task task);
  // Until the loop stops. Runs missed during a pause are not made up.
  void Every(Duration period, Task task);
  // Waits for the running task; no other starts afterwards. Not for the loop's own thread.
  void Stop();

  boost::asio::io_context& context();

 private:
  void Repeat(Duration period, const std::shared_ptr<Task>& task);

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace varve::net
