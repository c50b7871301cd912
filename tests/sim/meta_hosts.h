#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "meta/follower.h"
#include "meta/replica.h"
#include "sim/meta_oracle.h"
#include "sim/network.h"

namespace varve::sim {

// What all the nodes of one run share.
struct Surroundings {
  Surroundings(World& run, meta::ReplicaConfig replica_config)
      : world(run),
        config(std::move(replica_config)),
        network(world),
        store(world),
        oracle(world, store, config.retention, config.gc_interval),
        worker(world, "worker") {
    worker.Start();
  }

  World& world;
  const meta::ReplicaConfig config;  // But for the replica set, the index and the seed.
  Network network;
  Store store;
  Oracle oracle;
  Process worker;  // Uploads table files.
  // When a majority's clocks were last behind. No later time has come twice, or may be refused as ambiguous.
  Timestamp clocks_behind_until = Timestamp::min();
  bool has_take_over = false;  // Whether a replica has been started for one.
};

// The simulator's counterpart of meta::Driver: it runs a state machine of the product in a simulated process.
class Host : public meta::Effects {
 public:
  Host(Surroundings& surroundings, std::string name) : process(surroundings.world, std::move(name)), s_(surroundings) {}

  // Each does nothing if the process is already in that state.
  void Start();
  void Crash();
  // Pauses it as a virtual machine may be: its monotonic clock stands still.
  void Freeze(Duration length);

  void CallStore(uint64_t id, meta::StoreCall call) override;
  // Gives the node an input, if it runs.
  template <typename Input>
  void Feed(Input input) {
    try {
      if (process.up()) input(*node(), clocks());
    } catch (const Error& error) {
      Failed(error);
    }
  }

  Process process;
  Duration wall_clock_error{};
  std::optional<bool> reboots;  // Before each start. Unset: before about half of them.

 protected:
  meta::Clocks clocks() const;
  // `from` is the sender as the receiver knows it. A message to a follower dies with its connection.
  void Carry(meta::NodeId from, Host& to, const meta::pb::Message& message, std::optional<uint64_t> only_life = {});

  virtual meta::Node* node() = 0;
  virtual Duration tick_period() const = 0;
  virtual void OnStart() = 0;
  virtual void OnCrash() = 0;
  virtual void Failed(const Error& error);

  Surroundings& s_;
  uint64_t boot_id_ = 0;

 private:
  Duration monotonic_origin_{};
};

class ReplicaHost;
class Coordinator;

// A replica set, and the coordinators that were told of it.
struct Deployment {
  Deployment(Surroundings& surroundings, const std::string& prefix, size_t replica_count, size_t coordinator_count,
             bool take_over = false);
  ~Deployment();

  std::vector<Host*> hosts() const;
  void Start() const;
  void Crash() const;

  meta::ReplicaConfig config;
  std::vector<std::unique_ptr<ReplicaHost>> replicas;
  std::vector<std::unique_ptr<Coordinator>> coordinators;
  // One for each life of a coordinator, numbered on from the replicas.
  std::vector<std::pair<Host*, uint64_t>> connections;
};

class ReplicaHost final : public Host {
 public:
  ReplicaHost(Surroundings& surroundings, Deployment& deployment, size_t index)
      : Host(surroundings, deployment.config.replicas[index]), deployment_(deployment), index_(index) {}

  void Send(meta::NodeId to, const meta::pb::Message& message) override;
  bool IsServing() const { return process.up() && replica_->IsActive(); }
  // Ends it, and records that.
  void Stop();

  bool can_leave_witness = true;
  std::optional<uint64_t> folder_id;  // All that is on its disk.

 private:
  meta::Node* node() override { return replica_.get(); }
  Duration tick_period() const override { return meta::kReplicaTick; }
  void OnStart() override;
  void OnCrash() override;
  void Failed(const Error& error) override;
  void LeaveWitness();
  bool HadRival() const;

  Deployment& deployment_;
  const size_t index_;
  std::unique_ptr<meta::Replica> replica_;
  std::string witness_;
  Instant started_;
};

// Tells the replicas that a peer's links closed, or, as after a power loss, does not.
void MaybeDisconnect(Surroundings& surroundings, const Deployment& deployment, meta::NodeId peer);

}  // namespace varve::sim
