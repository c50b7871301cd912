#pragma once

#include <condition_variable>
#include <list>
#include <mutex>

#include "base/cancel.h"

namespace varve::load {

// Lets one holder at a time go ahead, in order of arrival. Thread-safe. Those who wait are blocked threads, so whatever
// bounds the threads bounds the line.
class Turns {
 public:
  class Turn {
   public:
    // Waits for those ahead. Throws if canceled meanwhile.
    Turn(Turns& turns, const Cancellation& cancel) : turns_(turns) {
      std::unique_lock lock(turns.mutex_);
      turns.line_.push_back(this);
      if (turns.moved_.wait(lock, cancel.token(), [&] { return turns.line_.front() == this; })) return;
      turns.line_.remove(this);
      cancel.ThrowIfCanceled();
    }
    Turn(const Turn&) = delete;

    ~Turn() {
      const std::lock_guard lock(turns_.mutex_);
      turns_.line_.pop_front();
      turns_.moved_.notify_all();
    }

    bool keeps_others_waiting() const {
      const std::lock_guard lock(turns_.mutex_);
      return turns_.line_.size() > 1;
    }

   private:
    Turns& turns_;
  };

 private:
  std::mutex mutex_;
  std::condition_variable_any moved_;
  std::list<const Turn*> line_;
};

}  // namespace varve::load
