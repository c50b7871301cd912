#pragma once

#include <condition_variable>
#include <cstdint>
#include <exception>
#include <functional>
#include <list>
#include <mutex>
#include <string>

namespace varve::store {

// Bounds the bytes that uploads of files hold in memory, however many there are and however slow the store is.
// Thread-safe.
class UploadRoom {
 public:
  // The process's only room of that name.
  static UploadRoom& Named(const std::string& name);

  // Runs `upload` once there is room for `bytes`. If another meets an outage meanwhile, this throws the same 57P03:
  // otherwise all that wait would sit out their retries one after the other.
  void Run(uint64_t bytes, const std::function<void()>& upload);

 private:
  struct Upload {
    uint64_t bytes = 0;
    bool is_waiting = true;
  };
  using Place = std::list<Upload>::iterator;

  bool MayEnter(Place place) const;
  void Enter(Place place);
  void Leave(Place place, std::exception_ptr outage = nullptr);

  std::mutex mutex_;
  std::condition_variable moved_;
  std::list<Upload> line_;  // In order of arrival.
  std::exception_ptr last_outage_;
};

}  // namespace varve::store
