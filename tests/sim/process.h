#pragma once

#include <deque>
#include <string>

#include "sim/world.h"

namespace varve::sim {

// A place where a node runs, one life after another. While it is paused, what is due there waits; when it crashes, all
// that is due there is lost.
class Process {
 public:
  Process(World& world, std::string name) : world_(world), name_(std::move(name)) {}
  Process(const Process&) = delete;

  const std::string& name() const { return name_; }
  bool up() const { return up_; }
  bool paused() const { return paused_; }
  // Counts the starts.
  uint64_t life() const { return life_; }

  void Start() {
    world_.Trace("{} starts", name_);
    up_ = true;
    ++life_;
  }

  void Crash() {
    world_.Trace("{} crashes", name_);
    up_ = paused_ = false;
    backlog_.clear();
  }

  void Pause() {
    world_.Trace("{} is paused", name_);
    paused_ = up_;
  }

  void Resume() {
    if (!paused_) return;
    world_.Trace("{} is resumed", name_);
    paused_ = false;
    while (!paused_ && !backlog_.empty()) {
      Event event = std::move(backlog_.front());
      backlog_.pop_front();
      event();
    }
  }

  // Now or once resumed, in whichever life is under way.
  template <typename Action>
  void Run(Action action) {
    if (paused_) {
      backlog_.emplace_back(std::move(action));
    } else if (up_) {
      action();
    }
  }

  // In this life only.
  template <typename Action>
  void After(Duration delay, Action action) {
    world_.After(delay, [this, life = life_, action = std::move(action)]() mutable {
      if (life == life_) Run(std::move(action));
    });
  }

  // In this life only. Runs missed during a pause are not made up.
  template <typename Action>
  void Every(Duration period, Action action) {
    After(period, [this, period, action] {
      action();
      Every(period, action);
    });
  }

 private:
  World& world_;
  const std::string name_;
  bool up_ = false;
  bool paused_ = false;
  uint64_t life_ = 0;
  std::deque<Event> backlog_;
};

}  // namespace varve::sim
