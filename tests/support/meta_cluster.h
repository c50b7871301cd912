#pragma once

#include <future>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "meta/client.h"
#include "meta/service.h"
#include "support/memory_store.h"

namespace varve::testing {

// A store that can be slow or down, and that counts the log's requests.
class UnsteadyStore : public MemoryStore {
 public:
  std::optional<std::string> Get(const std::string& key) override {
    ++gets;
    Pass(get_latency);
    return MemoryStore::Get(key);
  }

  store::CreateOutcome Create(const std::string& key, std::string_view bytes) override {
    watched_creates += bytes.contains(kWatched) ? 1 : 0;
    Pass(put_latency);
    if (fails_creates) throw Error(sqlstate::kUnavailable, "the store takes no writes");
    return MemoryStore::Create(key, bytes);
  }

  std::atomic<bool> down = false;
  std::atomic<bool> fails_creates = false;
  std::atomic<Duration> get_latency;
  std::atomic<Duration> put_latency;
  std::atomic<size_t> gets = 0;
  static constexpr std::string_view kWatched = "watched";
  std::atomic<size_t> watched_creates = 0;  // Of objects that hold that text.

 private:
  void Pass(Duration latency) const {
    std::this_thread::sleep_for(latency);
    if (down) throw Error(sqlstate::kUnavailable, "the store is down");
  }
};

// Metadata replicas in this process, each with its own thread and loopback port.
class MetaCluster {
 public:
  explicit MetaCluster(meta::ServiceOptions service_options = {}, size_t count = 3,
                       std::shared_ptr<UnsteadyStore> shared_store = std::make_shared<UnsteadyStore>())
      : store(std::move(shared_store)), options_(std::move(service_options)) {
    options_.secret = "test";
    options_.on_fatal = [this](const std::string& reason) {
      const std::lock_guard lock(mutex_);
      fatal_reasons_.push_back(reason);
    };
    for (size_t i = 0; i < count; ++i) {
      options_.replicas.push_back(replicas_.emplace_back(std::make_unique<Replica>(net::Address()))->server.address());
    }
    for (size_t i = 0; i < count; ++i) Start(i);
  }

  ~MetaCluster() { replicas_.clear(); }

  void Kill(size_t index) { replicas_[index].reset(); }

  void Stop(size_t index) {
    replicas_[index]->loop.Stop();
    replicas_[index]->service->RecordStop();
    Kill(index);
  }

  void Start(size_t index, std::shared_ptr<store::ObjectStore> own_store = nullptr) {
    if (!replicas_[index]) replicas_[index] = std::make_unique<Replica>(options_.replicas[index]);
    options_.index = index;
    replicas_[index]->service.emplace(options_, replicas_[index]->loop, replicas_[index]->server,
                                      own_store ? std::move(own_store) : store);
  }

  bool IsActive(size_t index) const { return replicas_[index]->service->is_active(); }

  // Until the result is destroyed. Its links stay open, as those of a stopped process do.
  [[nodiscard]] std::promise<void> Pause(size_t index) {
    std::promise<void> resume;
    replicas_[index]->loop.Post([resumed = resume.get_future()] { resumed.wait(); });
    return resume;
  }

  meta::ClientOptions client_options() const { return {"coordinator", options_.replicas, options_.secret}; }
  std::unique_ptr<meta::Client> NewClient() const { return std::make_unique<meta::Client>(client_options(), store); }

  std::vector<std::string> fatal_reasons() const {
    const std::lock_guard lock(mutex_);
    return fatal_reasons_;
  }

  const std::shared_ptr<UnsteadyStore> store;

 private:
  struct Replica {
    explicit Replica(const net::Address& address) : server(loop, address, "test") {}
    ~Replica() { loop.Stop(); }

    net::EventLoop loop;
    net::Server server;
    std::optional<meta::Service> service;
  };

  meta::ServiceOptions options_;
  std::vector<std::unique_ptr<Replica>> replicas_;
  mutable std::mutex mutex_;
  std::vector<std::string> fatal_reasons_;
};

}  // namespace varve::testing
