#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "base/time.h"
#include "coordinator/services/copy_locations.h"
#include "store/object_store.h"

namespace varve::coordinator {

// A delete of unknown outcome may still reach the store, and take a later export's object of the same name. So the
// folder is closed to exports for as long as a store accepts a signed request. The note of that lies among the
// database's own objects, where all coordinators see it.
class FolderRest {
 public:
  FolderRest(const CopyLocations& locations, const Location& folder);

  void Begin() const;
  // Throws 58P02 while it lasts.
  void RequireOver() const;

 private:
  std::shared_ptr<store::ObjectStore> store_;
  std::string folder_;
  std::string key_;
};

// All that a failed export may have put in its folder, or may yet put there.
struct ExportRemains {
  struct Object {
    std::string key;
    store::OpenWrites open;
    bool is_stored = false;
  };

  // Empties the folder, if the claim is still ours. Throws if the store fails, and may then be called again.
  void Remove();

  std::shared_ptr<store::ObjectStore> bucket;
  FolderRest rest;
  std::string claim_key;
  std::string claim;
  std::deque<Object> objects;
  bool needs_rest = false;
};

// Removes the remains that an export could not, once the store answers again. Thread-safe.
class ExportSweeper {
 public:
  void Add(ExportRemains remains);

 private:
  struct Job {
    ExportRemains remains;
    Instant due = Now();
    int refusals = 0;
    bool store_has_answered = false;
  };

  void Run(const std::stop_token& stop);
  static bool TryStep(Job& job);

  std::mutex mutex_;
  std::condition_variable_any added_;
  std::list<Job> jobs_;
  std::jthread thread_{[this](const std::stop_token& stop) { Run(stop); }};
};

}  // namespace varve::coordinator
