#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/thread_pool.h"
#include "load/write/written_file.h"
#include "net/caller.h"
#include "placement/directory_client.h"

namespace varve::worker {

// Gives new files to their owners in every warehouse while they are being uploaded and committed, so that the first
// query on them reads nothing from the store. A write never waits for it. Thread-safe.
class OwnerWarmer {
 public:
  explicit OwnerWarmer(std::string secret) : caller_(std::move(secret)) {}

  void OnRoster(std::shared_ptr<const placement::Roster> roster);
  // Skips the file if too much is waiting.
  void Warm(load::WrittenFile file);

 private:
  static constexpr size_t kThreads = 8;

  std::set<std::string> OwnersOf(catalog::FileId file);
  void Give(const load::WrittenFile& file, std::set<std::string> owners);

  net::Caller caller_;
  std::mutex mutex_;
  std::shared_ptr<const placement::Roster> roster_ = std::make_shared<placement::Roster>();
  std::atomic<size_t> waiting_files_ = 0;
  std::atomic<uint64_t> waiting_bytes_ = 0;
  ThreadPool pool_{kThreads};
};

}  // namespace varve::worker
