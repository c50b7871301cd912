#include "sim/world.h"

#include <algorithm>

namespace varve::sim {

void World::After(Duration delay, Event event) {
  if (free_events_.empty()) {
    free_events_.push_back(events_.size());
    events_.emplace_back();
  }
  events_[free_events_.back()] = std::move(event);
  heap_.push_back({now_ + delay, ++scheduled_, free_events_.back()});
  free_events_.pop_back();
  std::ranges::push_heap(heap_, std::greater());
}

bool World::RunNext(Instant limit) {
  if (heap_.empty() || heap_.front().time > limit) {
    now_ = limit;
    return false;
  }
  std::ranges::pop_heap(heap_, std::greater());
  const Due due = heap_.back();
  heap_.pop_back();
  now_ = due.time;
  Event event = std::move(events_[due.event]);
  free_events_.push_back(due.event);
  event();
  return true;
}

void World::RunFor(Duration duration) {
  const Instant limit = now_ + duration;
  while (RunNext(limit)) {
  }
}

bool World::RunUntil(const std::function<bool()>& done, Duration limit) {
  const Instant deadline = now_ + limit;
  while (!done()) {
    if (!RunNext(deadline)) return false;
  }
  return true;
}

void World::Print(const std::string& line) const {
  fmt::println("{:11.6f}  {}", std::chrono::duration<double>(now_.time_since_epoch()).count(), line);
}

}  // namespace varve::sim
