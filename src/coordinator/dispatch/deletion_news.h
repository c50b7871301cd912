#pragma once

#include <deque>
#include <future>
#include <map>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "catalog/ids.h"
#include "net/caller.h"
#include "placement/directory_client.h"

namespace varve::coordinator {

// Tells the workers which files have left the store, so that their caches drop them. Nothing is sent twice: a worker
// that may have missed some is told that until it answers, and then runs its CacheAudit.
class DeletionNews {
 public:
  static constexpr Duration kPeriod = 1s;

  DeletionNews(std::string coordinator, std::string secret)
      : coordinator_(std::move(coordinator)), caller_(std::move(secret)) {}

  // Thread-safe.
  void Add(std::span<const catalog::FileId> files);
  // Never blocks. Every coordinator hears of each deletion, so only the first by name sends.
  void Send(const placement::Roster& roster);

 private:
  struct Worker {
    bool has_gap = false;
    uint64_t files_sent = 0;
    std::deque<std::future<std::string>> calls;
  };

  void SendTo(const std::string& address, Worker& worker, std::span<const catalog::FileId> newest, uint64_t total);

  const std::string coordinator_;
  const Timestamp started_ = WallNow();
  net::Caller caller_;
  std::map<std::string, Worker> workers_;  // By address.
  std::mutex mutex_;
  uint64_t files_added_ = 0;
  std::vector<catalog::FileId> files_;
};

}  // namespace varve::coordinator
