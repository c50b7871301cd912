#pragma once

#include <functional>

namespace varve::exec {

// Marks a wait for other workers, so that whoever owns the thread can give its core other work meanwhile.
class Waiting {
 public:
  using Observer = std::function<void(bool waits)>;

  // For this thread's waits from now on.
  static void Observe(Observer observer) { observer_ = std::move(observer); }

  Waiting() { Tell(true); }
  Waiting(const Waiting&) = delete;
  ~Waiting() { Tell(false); }

 private:
  static void Tell(bool waits) {
    if (observer_) observer_(waits);
  }

  static inline thread_local Observer observer_;
};

}  // namespace varve::exec
