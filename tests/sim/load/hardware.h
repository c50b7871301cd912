#pragma once

#include <algorithm>
#include <deque>
#include <list>
#include <memory>
#include <unordered_map>

#include "sim/process.h"

// Finite cores, links, disks and caches.
namespace varve::sim::load {

inline Duration Seconds(double seconds) { return Duration(static_cast<int64_t>(seconds * 1e6)); }
inline double InSeconds(Duration time) { return static_cast<double>(time.count()) / 1e6; }

// Some equal servers, which take jobs in the order of their booking.
class Resource {
 public:
  explicit Resource(size_t servers = 1) : free_at_(servers) {}

  // The time from now until the job is done.
  Duration Book(Duration job, Instant now) {
    Instant& free_at = *std::ranges::min_element(free_at_);
    free_at = std::max(free_at, now) + job;
    busy_ += job;
    return free_at - now;
  }

  // Since the last call.
  double TakeUtilization(Duration period) {
    return InSeconds(std::exchange(busy_, {})) / InSeconds(period) / static_cast<double>(free_at_.size());
  }

 private:
  std::vector<Instant> free_at_;
  Duration busy_{};
};

struct Host {
  Host(World& world, std::string name, size_t core_count, double link_bytes_per_second)
      : process(world, std::move(name)), cores(core_count), link_bytes_per_second(link_bytes_per_second) {
    process.Start();
  }

  Duration Compute(double seconds, Instant now) { return cores.Book(Seconds(seconds * slowness), now); }

  Process process;
  Resource cores;
  Resource sending;
  Resource receiving;
  const double link_bytes_per_second;
  double slowness = 1;
};

// One direction of a connection. Messages keep their order, and connections share a link piece by piece.
class Connection {
 public:
  // At each end: system calls and a wake-up, and encrypting and copying.
  static constexpr double kCpuPerMessage = 25e-6;
  static constexpr double kCpuPerByte = 1.5e-9;

  Connection(World& world, Host& from, Host& to, Duration latency)
      : world_(world), from_(from), to_(to), latency_(latency) {}

  void Send(uint64_t bytes, std::function<void()> deliver) {
    messages_.push_back({bytes, std::move(deliver)});
    if (messages_.size() == 1) SendPiece();
  }

 private:
  static constexpr uint64_t kPieceBytes = 128 << 10;

  struct Message {
    uint64_t unsent;
    std::function<void()> deliver;
  };

  void SendPiece() {
    const Instant now = world_.now();
    const uint64_t piece = std::min(messages_.front().unsent, kPieceBytes);
    const auto bytes = static_cast<double>(piece);
    messages_.front().unsent -= piece;
    // A network thread gets a core as soon as it wakes, and the scans make up for it.
    const double cpu = kCpuPerMessage + bytes * kCpuPerByte;
    from_.Compute(cpu, now);
    to_.Compute(cpu, now);
    const Duration time = std::max({from_.sending.Book(Seconds(bytes / from_.link_bytes_per_second), now),
                                    to_.receiving.Book(Seconds(bytes / to_.link_bytes_per_second), now),
                                    Seconds(cpu * std::max(from_.slowness, to_.slowness))});
    from_.process.After(time, [this] {
      if (messages_.front().unsent == 0) {
        to_.process.After(latency_, std::move(messages_.front().deliver));
        messages_.pop_front();
      }
      if (!messages_.empty()) SendPiece();
    });
  }

  World& world_;
  Host& from_;
  Host& to_;
  const Duration latency_;
  std::list<Message> messages_;
};

// One tier of a cache. As in the shipped one, an entry stays only if it is used again.
class Tier {
 public:
  explicit Tier(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  bool Has(uint64_t key) const { return entries_.contains(key); }
  uint64_t bytes() const { return queues_[0].bytes + queues_[1].bytes; }
  uint64_t capacity_bytes() const { return capacity_bytes_; }

  bool Use(uint64_t key) {
    const auto entry = entries_.find(key);
    if (entry != entries_.end()) entry->second.uses = std::min(entry->second.uses + 1, kMostUses);
    return entry != entries_.end();
  }

  void Put(uint64_t key, uint64_t size, bool hot = false) {
    if (!entries_.try_emplace(key, Entry{size, hot ? 1 : 0}).second) return;
    Append(queues_[hot ? 1 : 0], key);
    while (bytes() > capacity_bytes_) {
      Queue& queue = queues_[queues_[0].bytes > capacity_bytes_ / 10 ? 0 : 1];
      const uint64_t oldest = queue.keys.front();
      Entry& entry = entries_.at(oldest);
      queue.keys.pop_front();
      queue.bytes -= entry.size;
      --entry.uses > 0 ? Append(queues_[1], oldest) : void(entries_.erase(oldest));
    }
  }

 private:
  static constexpr int kMostUses = 4;

  struct Entry {
    uint64_t size;
    int uses;
  };
  struct Queue {
    std::deque<uint64_t> keys;
    uint64_t bytes = 0;
  };

  void Append(Queue& queue, uint64_t key) {
    queue.keys.push_back(key);
    queue.bytes += entries_.at(key).size;
  }

  const uint64_t capacity_bytes_;
  std::unordered_map<uint64_t, Entry> entries_;
  std::array<Queue, 2> queues_;  // Probation, and the rest.
};

}  // namespace varve::sim::load
