#pragma once

#include <condition_variable>
#include <list>
#include <mutex>

#include "base/cancel.h"

namespace varve::load {

// Lets holders go ahead in order of arrival: one at a time, or as many as have shares that add up to at most 1.
// Thread-safe. Those who wait are blocked threads, so whatever bounds the threads bounds the line.
class Turns {
 public:
  class Turn {
   public:
    // Waits for those ahead. Throws if canceled meanwhile.
    Turn(Turns& turns, const Cancellation& cancel, double share = 1) : turns_(turns), share_(share) {
      std::unique_lock lock(turns.mutex_);
      turns.line_.push_back(this);
      if (turns.moved_.wait(lock, cancel.token(), [&] { return Fits(); })) return;
      Leave();
      cancel.ThrowIfCanceled();
    }
    Turn(const Turn&) = delete;

    ~Turn() {
      const std::lock_guard lock(turns_.mutex_);
      Leave();
    }

    bool keeps_others_waiting() const {
      const std::lock_guard lock(turns_.mutex_);
      return turns_.line_.size() > 1;
    }

   private:
    bool Fits() const {
      double shares = share_;
      for (auto ahead = turns_.line_.begin(); *ahead != this; ++ahead) {
        shares += (*ahead)->share_;
        if (shares > 1) return false;
      }
      return true;
    }

    void Leave() {
      turns_.line_.remove(this);
      turns_.moved_.notify_all();
    }

    Turns& turns_;
    const double share_;
  };

 private:
  std::mutex mutex_;
  std::condition_variable_any moved_;
  std::list<const Turn*> line_;
};

}  // namespace varve::load
