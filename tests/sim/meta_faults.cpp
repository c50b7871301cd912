#include "sim/meta_faults.h"

#include <fmt/chrono.h>

namespace varve::sim {

Faults::Faults(Surroundings& surroundings, const Deployment& deployment, Duration max_length)
    : s_(surroundings),
      random_(surroundings.world.random),
      deployment_(deployment),
      hosts_(deployment.hosts()),
      max_length_(max_length),
      fast_clock_(deployment.replicas.size() > 1 ? random_.Among(deployment.replicas).get() : nullptr) {}

void Faults::WorsenConditions() {
  s_.network.conditions = {.max_delay = random_.OneOf<Duration>({500us, 5ms, 60ms}),
                           .loss = random_.OneOf({0.0, 0.02, 0.2}),
                           .duplication = random_.OneOf({0.0, 0.05}),
                           .stragglers = random_.OneOf({0.0, 0.02, 0.2})};
  s_.store.conditions = {.max_delay = random_.OneOf<Duration>({10ms, 30ms}),
                         .faults = random_.OneOf({0.0, 0.02, 0.2}),
                         .stalls = random_.OneOf({0.0, 0.01, 0.04})};
}

void Faults::HarmAnything() {
  const uint64_t draw = random_.Below(100);
  if (draw < 70) return Harm(*random_.Among(hosts_));
  if (draw < 80) {
    std::vector<Host*> side = hosts_;
    std::erase_if(side, [this](Host*) { return random_.Chance(0.5); });
    return Partition(side);
  }
  if (draw < 90) return JumpClock();
  if (draw < 95) return StopStore();
  for (const auto& replica : deployment_.replicas) Crash(*replica);
  if (draw < 97) return;
  for (const auto& coordinator : deployment_.coordinators) Crash(*coordinator);
}

void Faults::Harm(Host& host) {
  const uint64_t draw = random_.Below(100);
  if (draw < 30) return Crash(host);
  if (draw < 60) return Partition({&host});
  if (draw < 90) {
    host.process.Pause();
    return Later([&host] { host.process.Resume(); });
  }
  s_.store.Cut(&host.process);
  Later([this, &host] { s_.store.Mend(&host.process); });
}

void Faults::StopStore() {
  s_.store.Cut(nullptr);
  Later([this] { s_.store.Mend(nullptr); });
}

void Faults::Crash(Host& host) {
  host.Crash();
  Later([&host] { host.Start(); });
}

// In both directions or in one, and from all the others or from some.
void Faults::Partition(const std::vector<Host*>& side) {
  const bool outward = random_.Chance(0.8);
  const bool inward = !outward || random_.Chance(0.7);
  const double share = random_.OneOf({1.0, 0.5});
  std::vector<std::pair<const Process*, const Process*>> cuts;
  for (const Host* inside : side) {
    for (const Host* outside : hosts_) {
      if (std::ranges::contains(side, outside) || !random_.Chance(share)) continue;
      if (outward) cuts.emplace_back(&inside->process, &outside->process);
      if (inward) cuts.emplace_back(&outside->process, &inside->process);
    }
  }
  for (const auto& [from, to] : cuts) s_.network.Cut(*from, *to);
  Later([this, cuts] {
    for (const auto& [from, to] : cuts) s_.network.Mend(*from, *to);
  });
}

void Faults::JumpClock() {
  Host& host = *random_.Among(deployment_.replicas);
  const Duration size = random_.OneOf<Duration>({200ms, 3s, 24h});
  host.wall_clock_error = &host == fast_clock_ ? size : -size;
  NoteClocks();
  s_.world.Trace("{}'s clock is off by {}", host.process.name(), host.wall_clock_error);
  Later([this, &host] {
    host.wall_clock_error = 0s;
    NoteClocks();
    s_.world.Trace("{}'s clock is right again", host.process.name());
  });
}

void Faults::NoteClocks() {
  const size_t behind =
      std::ranges::count_if(deployment_.replicas, [](const auto& one) { return one->wall_clock_error < -1s; });
  s_.clocks_behind_until = 2 * behind > deployment_.replicas.size()
                               ? Timestamp::max()
                               : std::min(s_.clocks_behind_until, s_.oracle.TrueTime());
}

void Faults::Later(Event undo) {
  const Duration length = random_.Between(0s, random_.Chance(0.4) ? 300ms : max_length_);
  s_.world.After(length, [this, undo = std::move(undo)]() mutable {
    if (!healed_) undo();
  });
}

void Faults::Heal() {
  s_.world.Trace("all faults end");
  healed_ = true;
  s_.network.Heal();
  s_.store.Heal();
  for (Host* host : hosts_) {
    host->wall_clock_error = 0s;
    NoteClocks();
    host->process.Resume();
    host->Start();
  }
}

}  // namespace varve::sim
