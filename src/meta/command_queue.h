#pragma once

#include <deque>
#include <list>
#include <optional>
#include <unordered_map>
#include <unordered_set>

#include "base/time.h"
#include "meta/meta.pb.h"

namespace varve::meta {

// The commands that a replica has been sent and has not yet seen in the log, oldest first. Every replica gets every
// command, so any of them can step in as proposer. Dropping one is safe: its sender repeats it.
class CommandQueue {
 public:
  // Ignores a command that is waiting or was recently logged, and any past the queue's bounds.
  void Add(Instant now, const pb::Submission& submission);
  void MarkLogged(uint64_t id);
  void DropOlderThan(Instant limit);

  bool Contains(uint64_t id) const { return positions_.contains(id); }
  std::optional<Instant> oldest_arrival() const;
  // As many of the oldest as fill one slot. They stay in the queue.
  std::vector<const pb::Submission*> Oldest() const;

 private:
  struct Entry {
    pb::Submission submission;
    size_t bytes = 0;
    Instant arrival;
  };

  void Remove(uint64_t id);

  std::list<Entry> entries_;
  std::unordered_map<uint64_t, std::list<Entry>::iterator> positions_;
  size_t bytes_ = 0;
  // A command can arrive after the slot that holds it. The catalog would ignore a second copy; this saves writing one.
  std::unordered_set<uint64_t> logged_;
  std::deque<uint64_t> logged_order_;
};

}  // namespace varve::meta
