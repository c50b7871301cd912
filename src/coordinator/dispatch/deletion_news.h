#pragma once

#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "catalog/ids.h"
#include "net/caller.h"
#include "placement/directory_client.h"

namespace varve::coordinator {

// Tells the workers which files have left the store, so that their caches drop them. Nothing is sent twice: a worker
// that misses it evicts those files like any that nobody reads. Thread-safe.
class DeletionNews {
 public:
  static constexpr Duration kPeriod = 1s;

  DeletionNews(std::string coordinator, std::string secret)
      : coordinator_(std::move(coordinator)), caller_(std::move(secret)) {}

  void Add(std::span<const catalog::FileId> files);
  // Never blocks. Every coordinator hears of each deletion, so only the first by name sends.
  void Send(const placement::Roster& roster);

 private:
  const std::string coordinator_;
  net::Caller caller_;
  std::mutex mutex_;
  std::vector<catalog::FileId> files_;
};

}  // namespace varve::coordinator
