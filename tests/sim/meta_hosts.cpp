#include "sim/meta_hosts.h"

#include "sim/meta_coordinator.h"

namespace varve::sim {

void Host::Start() {
  if (process.up()) return;
  process.Start();
  const Duration origin = s_.world.random.Between(0s, 100h);
  if (boot_id_ == 0 || reboots.value_or(origin.count() % 2 == 0)) {
    monotonic_origin_ = origin;
    boot_id_ = origin.count();
  }
  OnStart();
  const auto tick = [this] { Feed([](meta::Node& node, meta::Clocks clocks) { node.Tick(clocks); }); };
  process.After(0s, tick);
  process.Every(tick_period(), tick);
}

void Host::Crash() {
  if (!process.up()) return;
  process.Crash();
  OnCrash();
}

void Host::Freeze(Duration length) {
  process.Pause();
  s_.world.After(length, [this, length, life = process.life()] {
    if (process.life() != life) return;
    monotonic_origin_ -= length;
    process.Resume();
  });
}

void Host::CallStore(uint64_t id, meta::StoreCall call) {
  s_.store.Request(process, std::move(call), [this, id](bool succeeded) {
    Feed([&](meta::Node& node, meta::Clocks clocks) { node.StoreCallEnded(clocks, id, succeeded); });
  });
}

meta::Clocks Host::clocks() const {
  return {.now = s_.world.now() + monotonic_origin_, .wall = s_.oracle.TrueTime() + wall_clock_error};
}

void Host::Carry(meta::NodeId from, Host& to, const meta::pb::Message& message, std::optional<uint64_t> only_life) {
  s_.network.Send(process, to.process, [from, &to, only_life, copy = std::make_shared<meta::pb::Message>(message)] {
    if (only_life && *only_life != to.process.life()) return;
    to.Feed([&](meta::Node& node, meta::Clocks clocks) { node.Receive(clocks, from, *copy); });
  });
}

void Host::Failed(const Error& error) { throw Breach("{} stopped: {}", process.name(), error.what()); }

Deployment::Deployment(Surroundings& surroundings, const std::string& prefix, size_t replica_count,
                       size_t coordinator_count, bool take_over)
    : config(surroundings.config) {
  config.take_over = take_over;
  for (size_t i = 0; i < replica_count; ++i) {
    config.replicas.push_back(fmt::format("{}meta-{}", prefix, i));
    replicas.push_back(std::make_unique<ReplicaHost>(surroundings, *this, i));
  }
  for (size_t i = 0; i < coordinator_count; ++i) {
    coordinators.push_back(std::make_unique<Coordinator>(
        surroundings, *this, fmt::format("{}coordinator-{}", take_over ? "new-" : prefix, i)));
  }
}

Deployment::~Deployment() = default;

std::vector<Host*> Deployment::hosts() const {
  std::vector<Host*> all;
  all.reserve(replicas.size() + coordinators.size());
  for (const auto& replica : replicas) all.push_back(replica.get());
  for (const auto& coordinator : coordinators) all.push_back(coordinator.get());
  return all;
}

void Deployment::Start() const { std::ranges::for_each(hosts(), &Host::Start); }

void Deployment::Crash() const { std::ranges::for_each(hosts(), &Host::Crash); }

void ReplicaHost::Send(meta::NodeId to, const meta::pb::Message& message) {
  if (to < deployment_.replicas.size()) return Carry(index_, *deployment_.replicas[to], message);
  const auto [coordinator, life] = deployment_.connections.at(to - deployment_.replicas.size());
  Carry(index_, *coordinator, message, life);
}

void ReplicaHost::OnStart() {
  meta::ReplicaConfig config = deployment_.config;
  config.index = index_;
  config.clock_id = boot_id_;
  config.seed = s_.world.random.Next();
  if (config.take_over || !folder_id) folder_id = config.seed;
  config.folder_id = *folder_id;
  s_.has_take_over |= config.take_over;
  started_ = s_.world.now();
  replica_ = std::make_unique<meta::Replica>(std::move(config), *this);
  replica_->NoteReached();
  witness_ = replica_->Witness();
  if (can_leave_witness) LeaveWitness();
}

void ReplicaHost::LeaveWitness() {
  if (!IsServing()) return process.After(10ms, [this] { LeaveWitness(); });
  const auto put = [key = witness_](store::ObjectStore& store) { store.Put(key, ""); };
  s_.store.Request(process, put, [this](bool succeeded) { succeeded ? replica_->NoteWitness() : LeaveWitness(); });
}

void ReplicaHost::Stop() {
  Crash();
  s_.store.Request(s_.worker, [key = witness_](store::ObjectStore& store) { store.Delete({key}); }, [](bool) {});
}

void ReplicaHost::OnCrash() {
  replica_.reset();
  MaybeDisconnect(s_, deployment_, index_);
}

// Its own witnesses hold its folder's ID, and its own placeholder ends in its seed.
bool ReplicaHost::HadRival() const {
  const std::string folder = witness_.substr(0, witness_.find('_'));
  const std::string seed = witness_.substr(folder.size());
  const auto is_anothers = [&](const std::string& key) { return !key.starts_with(folder) && !key.ends_with(seed); };
  return s_.store.Contains(meta::TakenAddressKey(deployment_.config.replicas, index_)) &&
         std::ranges::any_of(s_.store.KeysSince(meta::WitnessPrefixOf(index_), started_), is_anothers);
}

// A replica may give up only for a take-over that the scenario began, and that has reached its term or its address.
void ReplicaHost::Failed(const Error& error) {
  const bool blames_rival = std::string_view(error.what()).contains("has taken this replica's address");
  const bool has_notice =
      !deployment_.config.take_over && s_.store.Contains(meta::NumberedKey(meta::kTakeOverPrefix, s_.oracle.term()));
  const bool is_replaced = s_.oracle.recorded_replicas() != deployment_.config.replicas ||
                           (s_.has_take_over && (blames_rival ? HadRival() : has_notice));
  if (error.code() != sqlstate::kNotAllowed || !is_replaced) Host::Failed(error);
  s_.world.Trace("{} refuses to run", process.name());
  Crash();
  // Its rival may be the late PUT of a take-over that crashed.
  if (blames_rival && deployment_.config.take_over) s_.world.After(0s, [this] { Start(); });
}

void MaybeDisconnect(Surroundings& surroundings, const Deployment& deployment, meta::NodeId peer) {
  if (surroundings.world.random.Chance(0.3)) return;
  for (const auto& replica : deployment.replicas) {
    replica->process.After(1ms, [&host = *replica, peer] {
      host.Feed([&](meta::Node& node, meta::Clocks clocks) { node.Disconnected(clocks, peer); });
    });
  }
}

}  // namespace varve::sim
