#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "base/time.h"
#include "store/object_store.h"

namespace varve::coordinator {

// All that a failed export may have put in its folder, or may yet put there.
struct ExportRemains {
  struct Object {
    std::string key;
    store::OpenWrites open;
    bool is_stored = false;
  };

  // Empties the folder, if the claim is still ours. Throws if the store fails, and may then be called again.
  void Remove() const;

  std::shared_ptr<store::ObjectStore> bucket;
  std::string claim_key;
  std::string claim;
  std::deque<Object> objects;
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
