#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <thread>

#include "meta/client.h"
#include "store/database_id.h"

namespace varve::coordinator {

// Knows which database a coordinator belongs to, and keeps it from writing to any other. Thread-safe.
//
// It also sees to store::DatabaseId, without which no worker starts and no backup is taken. The first worker may come
// when the store takes no more writes, but a coordinator's first lease shows that it takes them now.
class OwnDatabase {
 public:
  OwnDatabase(meta::Client& meta, std::shared_ptr<store::ObjectStore> store, std::function<void(std::string)> on_named);

  // Returns once this process has had a lease, from replicas that have the same store. It throws as a pin does.
  void AwaitProof();
  // Its writes and deletions need that proof, and fail once the store has another database or none.
  const std::shared_ptr<store::ObjectStore>& store() const { return guarded_; }

 private:
  void Require();
  void KeepTrying(const std::stop_token& stop);

  meta::Client& meta_;
  const std::shared_ptr<store::ObjectStore> unguarded_;
  const std::shared_ptr<store::ObjectStore> guarded_;
  const std::function<void(std::string)> on_named_;
  store::CachedDatabase database_;
  std::atomic<bool> is_proved_ = false;
  std::jthread prover_;
};

}  // namespace varve::coordinator
