#pragma once

#include <map>

#include "sim/future.h"
#include "sim/meta_hosts.h"

namespace varve::sim {

// A pinned snapshot, with what the oracle needs to judge its reads.
struct Query {
  std::shared_ptr<catalog::Snapshot> snapshot;
  uint64_t life = 0;  // Of its coordinator.
  Instant began;
};

// A follower with the requests that meta::Client would make of it. Each answer is shown to the oracle.
class Coordinator final : public Host {
 public:
  Coordinator(Surroundings& surroundings, Deployment& deployment, std::string name)
      : Host(surroundings, std::move(name)), deployment_(deployment) {}

  void Send(meta::NodeId to, const meta::pb::Message& message) override;

  Future<Query> Pin(catalog::PinScope scope = catalog::PinScope::kTablesRead);
  // Null if there is no such table.
  std::expected<std::shared_ptr<const catalog::Table>, Error> Find(const Query& query, const std::string& table,
                                                                   catalog::Version at);
  void Scan(const Query& query, const catalog::Table& table, catalog::Version at) const;
  Future<catalog::Version> VersionAt(const Query& query, Timestamp time);

  Future<catalog::FileId> NewFileId();
  Future<bool> Upload(catalog::FileId file);
  // After `patience` the client stops waiting, and takes the outcome as unknown.
  Future<meta::Committed> Commit(catalog::pb::Write write, Duration patience = 1h);
  void GiveUp(Files files);

  // For scripts. Each runs the world until it is done, and must succeed.
  catalog::FileId UploadNewFile();
  catalog::Version CreateTableWithFile(const std::string& table);

  bool IsRunning(const Query& query) const { return process.up() && process.life() == query.life; }

  // Whether requests made from now on must not fail for want of a node or the store, and how long a read may take.
  bool must_read = false;
  bool must_commit = false;
  Duration max_read_time = Duration::max();

 private:
  meta::Node* node() override { return follower_.get(); }
  Duration tick_period() const override { return meta::kFollowerTick; }
  void OnStart() override;
  void OnCrash() override;

  // Runs `request` in the process, with the clocks and a callback, and sets the future to `judge` of its answer.
  template <typename Value, typename Answer, typename Request, typename Judge>
  Future<Value> Ask(bool must_succeed, bool is_logged, Request request, Judge judge);
  // Once `wait` is over, the request may stay unanswered only while the store answers slowly, up to `slow_limit`.
  void ExpectAnswer(uint64_t number, Instant slow_limit, Duration wait);
  std::string holder() const { return fmt::format("{}/{}", process.name(), process.life()); }

  Deployment& deployment_;
  meta::NodeId connection_ = 0;
  std::unique_ptr<catalog::PinRegistry> registry_;
  std::unique_ptr<meta::Follower> follower_;
  uint64_t requests_made_ = 0;
  // Tells each waiting client that its connection is lost.
  std::map<uint64_t, Event> hang_ups_;
};

}  // namespace varve::sim
