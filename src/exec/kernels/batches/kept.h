#pragma once

#include <duckdb/storage/buffer_manager.hpp>

#include <condition_variable>
#include <set>
#include <string>

#include "base/bounded_map.h"
#include "base/cancel.h"
#include "base/error.h"
#include "base/memory/budget.h"
#include "base/waiting.h"
#include "embedded/instance.h"

namespace varve::exec::kernels {

// Immutable things that queries share, by name, counted against the worker's memory. Each has a bytes(). Throws 53200
// for one that does not fit. Thread-safe.
class Kept {
 public:
  Kept(duckdb::BufferManager& memory, size_t capacity_bytes) : memory_(memory), things_(capacity_bytes) {}

  // Null if absent.
  template <typename T>
  std::shared_ptr<const T> Find(const std::string& name) {
    return std::static_pointer_cast<const T>(things_.Find(name));
  }

  template <typename T>
  std::shared_ptr<const T> Insert(const std::string& name, T thing) {
    const memory::WorkingFor all(memory::kNobody);
    std::shared_ptr<const T> counted = Counted(std::move(thing));
    things_.Insert(name, counted, counted->bytes() + 2 * name.size() + kBytesPerEntry);
    return counted;
  }

  void Drop(const std::string& name) { things_.Insert(name, nullptr, 2 * name.size() + kBytesPerEntry); }

  // Calls `make` if it is absent, unless another thread is making it. That is the calling statement's work, and ends
  // with it.
  template <typename Make>
  auto Get(const std::string& name, const Cancellation& cancel, const Make& make) {
    using T = decltype(make());
    if (auto known = Find<T>(name)) return known;
    const Turn turn(*this, name, cancel);
    auto known = Find<T>(name);
    return known ? known : Insert(name, make());
  }

  // `thing`, holding a reservation of memory, but not kept.
  template <typename T>
  std::shared_ptr<const T> Counted(T thing) {
    const size_t bytes = thing.bytes();
    auto owned = std::make_unique<T>(std::move(thing));
    memory_.ReserveMemory(bytes);
    return {owned.release(), [&memory = memory_, bytes](const T* counted) {
              delete counted;
              memory.FreeReservedMemory(bytes);
            }};
  }

  size_t capacity_bytes() const { return things_.capacity_bytes(); }
  void RequireRoom(size_t bytes) const {
    if (bytes > capacity_bytes()) throw Error(sqlstate::kOutOfMemory, "a join's side is too large to index");
  }

 private:
  static constexpr size_t kBytesPerEntry = 256;

  // To make the thing of one name.
  class Turn {
   public:
    Turn(Kept& kept, const std::string& name, const Cancellation& cancel) : kept_(kept), name_(name) {
      std::unique_lock lock(kept.mutex_);
      if (kept.making_.insert(name).second) return;
      const Waiting waiting;
      while (!kept.made_.wait(lock, cancel.token(), [&] { return kept.making_.insert(name).second; })) {
        cancel.ThrowIfCanceled();
      }
    }
    Turn(const Turn&) = delete;
    ~Turn() {
      const std::lock_guard lock(kept_.mutex_);
      kept_.making_.erase(name_);
      kept_.made_.notify_all();
    }

   private:
    Kept& kept_;
    const std::string& name_;
  };

  duckdb::BufferManager& memory_;
  BoundedMap<std::string, void> things_;
  std::mutex mutex_;
  std::condition_variable_any made_;
  std::set<std::string> making_;
};

// Null if there is no room for it.
auto IfRoom(const auto& get) -> decltype(get()) {
  try {
    return get();
  } catch (...) {
    if (embedded::CurrentDuckDbError().code() != sqlstate::kOutOfMemory) throw;
    return nullptr;
  }
}

}  // namespace varve::exec::kernels
