#pragma once

#include <functional>
#include <mutex>
#include <optional>

#include "base/heavy_share.h"
#include "base/metrics.h"

namespace varve {

Duration ThreadCpuTime();

// Holds a node's threads to its HeavyShare. Thread-safe.
class CpuPacer {
 public:
  explicit CpuPacer(double cores) : share_(cores) {}

  // While it lives, this thread works for one statement.
  class Work {
   public:
    // `is_heavy` is told the CPU time of this Work so far, every few milliseconds.
    Work(CpuPacer& pacer, std::function<bool(Duration cpu)> is_heavy);
    Work(const Work&) = delete;
    ~Work();

    Duration cpu() const { return ThreadCpuTime() - cpu_at_start_; }
    // At its end, if heavy work should make way for the like. It had this part of the node.
    void NoteLight(double width);

   private:
    friend class CpuPacer;

    // Gives a ticket if it is heavy.
    std::optional<Duration> Charge();
    void Rest();

    CpuPacer& pacer_;
    const std::function<bool(Duration)> is_heavy_;
    Work* const outer_;
    const Instant began_ = Now();
    const Duration cpu_at_start_ = ThreadCpuTime();
    Duration seen_{};
    std::optional<Duration> waited_before_;
  };

  // Call it often, and with no lock that other statements need. If this thread's Work is heavy, it may sleep until the
  // statement is canceled. Otherwise it takes a few nanoseconds.
  static void GiveWay();

 private:
  std::mutex mutex_;
  HeavyShare share_;
  metrics::Counter rests_{"heavy_work_rests_total", "Pauses of heavy statements, while light ones waited for cores."};
};

}  // namespace varve
