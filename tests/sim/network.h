#pragma once

#include <set>
#include <utility>

#include "sim/process.h"

namespace varve::sim {

// Carries messages between processes, and loses, repeats, delays and so reorders them.
class Network {
 public:
  struct Conditions {
    Duration min_delay = 50us;
    Duration max_delay = 500us;
    double loss = 0;
    double duplication = 0;
    // The share of messages that take up to `max_straggle` longer.
    double stragglers = 0;
    Duration max_straggle = 2s;
  };

  explicit Network(World& world) : world_(world) {}

  // `deliver` runs at `to`, in whichever life it has by then: never, once or twice.
  template <typename Deliver>
  void Send(const Process& from, Process& to, Deliver deliver) {
    if (cuts_.contains({&from, &to}) || world_.random.Chance(conditions.loss)) return;
    if (world_.random.Chance(conditions.duplication)) Carry(to, deliver);
    Carry(to, std::move(deliver));
  }

  // One way only. Cuts add up: each needs its own Mend.
  void Cut(const Process& from, const Process& to) {
    world_.Trace("{} cannot reach {}", from.name(), to.name());
    cuts_.emplace(&from, &to);
  }

  void Mend(const Process& from, const Process& to) {
    const auto cut = cuts_.find({&from, &to});
    if (cut == cuts_.end()) return;
    world_.Trace("{} can reach {}", from.name(), to.name());
    cuts_.erase(cut);
  }

  // Ends every cut and every bad condition.
  void Heal() {
    cuts_.clear();
    conditions = {};
  }

  Conditions conditions;

 private:
  template <typename Deliver>
  void Carry(Process& to, Deliver deliver) {
    Duration delay = world_.random.Between(conditions.min_delay, conditions.max_delay);
    if (world_.random.Chance(conditions.stragglers)) delay += world_.random.Between(0s, conditions.max_straggle);
    world_.After(delay, [&to, deliver = std::move(deliver)]() mutable { to.Run(std::move(deliver)); });
  }

  World& world_;
  // Only looked up, so the order of addresses does not reach the run.
  std::multiset<std::pair<const Process*, const Process*>> cuts_;
};

}  // namespace varve::sim
