#include "meta/service.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <map>

#include "base/crypto.h"
#include "base/files.h"
#include "base/hash.h"
#include "base/metrics.h"
#include "meta/driver.h"
#include "meta/majority.h"
#include "meta/pauses.h"
#include "meta/recent_check.h"
#include "meta/replica.h"
#include "meta/witnesses.h"
#include "net/peer.h"

namespace varve::meta {
namespace {

constexpr Duration kWaitReportPeriod = 1min;
constexpr Duration kLongestReadLease = std::chrono::days(365);
// After this long without its witness, a replica serves reads all the same.
constexpr Duration kWitnessPatience = 500ms;
constexpr const char* kReadingLog = "reading the log from the store";
constexpr const char* kMissesStore = "this replica gets no answer from the object store";
constexpr const char* kAwaitingCaller =
    "another process has had this replica's address, and no node has come to this one";

// A take-over draws a new one, since its folder may be a copy of its predecessor's.
uint64_t FolderId(const ServiceOptions& options) try {
  const std::filesystem::path& file = options.folder_id_file;
  if (file.empty()) return RandomId();
  if (options.take_over || !std::filesystem::exists(file)) ReplaceFile(file, Hex(RandomBytes(16)));
  return HashBytes(ReadFile(file));
} catch (const std::exception& error) {
  spdlog::warn("this replica's folder counts as new: {}", error.what());
  return RandomId();
}

// Virtual machines that were cloned while running share a boot ID, and a time namespace shifts the boot clock.
uint64_t BootClockId(const net::Address& replica) {
  const auto read = [](const char* path) {
    std::ifstream file(path);
    return std::string(std::istreambuf_iterator<char>(file), {});
  };
  const std::string boot = read("/proc/sys/kernel/random/boot_id");
  return boot.empty() ? RandomId() : HashBytes(boot + read("/proc/self/timens_offsets") + replica.ToString());
}

ReplicaConfig ConfigOf(const ServiceOptions& options) {
  CheckReplicaSet(options.replicas);
  if (options.index >= options.replicas.size()) {
    throw Error(sqlstate::kInvalidParameter, "a metadata replica must itself be in the list of replicas");
  }
  if (options.retention < 0s || options.gc_interval <= 0s || options.lease_timeout <= 0s) {
    throw Error(sqlstate::kInvalidParameter,
                "the collection interval and the lease timeout must be positive, and retention must not be negative");
  }
  CheckReadLease(options.read_lease);
  ReplicaConfig config{.index = options.index,
                       .take_over = options.take_over,
                       .old_replicas_stopped = options.old_replicas_stopped,
                       .retention = options.retention,
                       .gc_interval = options.gc_interval,
                       .lease_timeout = options.lease_timeout,
                       .read_lease = options.read_lease,
                       .initial_warehouse_size = options.initial_warehouse_size,
                       .seed = RandomId(),
                       .folder_id = FolderId(options),
                       .clock_id = BootClockId(options.replicas[options.index])};
  if (!options.folder_id_file.empty()) config.idle_note_file = options.folder_id_file.parent_path() / "idle-time";
  for (const net::Address& address : options.replicas) config.replicas.push_back(address.ToString());
  return config;
}

}  // namespace

void CheckReadLease(Duration lease) {
  if (lease >= kShortestReadLease && lease <= kLongestReadLease) return;
  throw Error(sqlstate::kInvalidParameter, "--read-lease must be from {}s to {}d", kShortestReadLease / 1s,
              kLongestReadLease / 24h);
}

// A replica sends to the others on links that it opens, and hears from them on links that they open.
struct Service::State final : Driver {
  State(ServiceOptions service_options, net::EventLoop& loop, std::shared_ptr<store::ObjectStore> store)
      : Driver(loop, store),
        own_loop(loop),
        own_store(store),
        witnesses(loop, std::move(store),
                  {service_options.replicas, service_options.secret, [this] { StopIfOutsider(); },
                   [this] { return CheckOfSelf(); }}),
        options(std::move(service_options)),
        replica(ConfigOf(options), *this),
        peers(options.replicas.size()),
        last_follower(options.replicas.size()) {
    replica.set_store_checks([this] { return StoreChecks(&RecentCheck::Run); });
  }

  // On the loop, so that no handler finds `peers` half filled.
  void Open(net::EventLoop& loop, net::Server& server) {
    for (NodeId id = 0; id < peers.size(); ++id) {
      if (id == options.index) continue;
      peers[id] = std::make_unique<net::Peer>(
          loop, options.replicas[id], options.secret, kReplicaService,
          net::LinkHandlers{.on_close = [this, id](const net::LinkPtr&) { Disconnected(id); }});
    }
    server.Serve(kReplicaService, {.on_open = [this](const net::LinkPtr&) { replica.NoteReached(); },
                                   .on_message =
                                       [this](const net::LinkPtr&, std::string bytes) {
                                         const pb::Message message = Parse(bytes);
                                         const NodeId from = message.replica();
                                         const bool fits =
                                             message.replica_count() == peers.size() && from < peers.size();
                                         if (!fits || from == options.index) return;
                                         if (!named.empty() && witnesses.IsOurs(from, message.witness()))
                                           Deliver(from, message);
                                       }});
    server.Serve(kFollowerService, FollowerHandlers());
    ServeProbes(server, own_store, witness, last_slot, is_probed);
    Start(kReplicaTick);
    loop.Every(kReplicaTick, [this] { pauses->Count(); });
  }

  void ReportWait(Duration left) {
    if (left < 2 * kShortestReadLease || Now() < next_wait_report) return;
    next_wait_report = Now() + kWaitReportPeriod;
    spdlog::warn("{} in {} s; if they are surely gone, start again with --take-over --old-replicas-stopped",
                 kAwaitingOldReplicas, left / 1s);
  }

  net::LinkHandlers FollowerHandlers() {
    return {.on_open =
                [this](const net::LinkPtr& link) {
                  replica.NoteReached();
                  follower_ids[link.get()] = ++last_follower;
                  follower_links[last_follower] = link;
                  if (!named.empty()) link->Send(WitnessMessage());
                },
            .on_message = [this](const net::LinkPtr& link,
                                 std::string bytes) { Deliver(follower_ids.at(link.get()), Parse(bytes)); },
            .on_close =
                [this](const net::LinkPtr& link) {
                  const NodeId id = follower_ids.extract(link.get()).mapped();
                  follower_links.erase(id);
                  Disconnected(id);
                }};
  }

  StoreCall CheckOfSelf() const {
    return [key = witness, is_written = has_witness, last = replica.tail().position()](store::ObjectStore& store) {
      if (is_written) RequireWitness(store, key);
      RequireHistory(store, last);
    };
  }

  // A restore lacks the witness. A copy that is put back may have it, but lacks the last slot and its seal.
  std::vector<StoreCall> StoreChecks(decltype(&RecentCheck::Run) how) const {
    if (!replica.IsActive() && !replica.wait_left()) return {};
    std::vector<StoreCall> checks = {std::bind_front(
        how, history_check,
        [last = replica.tail().position()](store::ObjectStore& store) { RequireSealOrHistory(store, last); })};
    if (has_witness) {
      checks.emplace_back(std::bind_front(how, witness_check,
                                          [key = witness](store::ObjectStore& store) { RequireWitness(store, key); }));
    }
    return checks;
  }

  // This process may have been paused since the checks that let it write.
  StoreCall CheckBeforeWrites() const override {
    return [checks = StoreChecks(&RecentCheck::Renew), pauses = pauses](store::ObjectStore& store) {
      const uint64_t before = pauses->Count();
      for (const StoreCall& check : checks) check(store);
      if (pauses->Count() != before) throw Error(sqlstate::kUnavailable, "this replica was paused just before a write");
    };
  }

  void StopIfOutsider() {
    Feed([this](Clocks) { witnesses.RequireInsider(); });
  }

  void Disconnected(NodeId id) {
    Feed([&](Clocks clocks) { replica.Disconnected(clocks, id); });
  }

  // A follower says nothing until it has had this. Appended to a message, it adds the field.
  std::string WitnessMessage() const {
    pb::Message message;
    message.set_witness(named);
    return message.SerializeAsString();
  }

  // Only once the log has been read, so that a store that is refused is not written to.
  void LeaveOwnWitness() {
    if (std::exchange(is_leaving_witness, true)) return;
    const auto others = std::make_shared<std::vector<std::string>>();
    CallUntilDone([others, key = witness, last = replica.tail().position(), term = replica.term().number](
                      store::ObjectStore& store) { *others = LeaveWitness(store, key, last, term); },
                  [this, others] {
                    other_witnesses = std::move(*others);
                    replica.NoteWitness();
                    has_witness = true;
                    CheckOwnAddress();
                  });
    own_loop.After(kWitnessPatience, [this] {
      if (named.empty()) Feed([this](Clocks) { NameWitness(UnwrittenWitness(witness)); });
    });
  }

  // Two processes that speak for one replica would keep the others from believing either.
  void CheckOwnAddress() {
    CallUntilDone([address = options.replicas[options.index], secret = options.secret,
                   key = witness](store::ObjectStore&) { ProbeOwnAddress(address, secret, key); },
                  [] {});
  }

  // That ends their processes, if any still runs.
  void DeleteOtherWitnesses() {
    CallUntilDone([keys = std::exchange(other_witnesses, {})](store::ObjectStore& store) { store.Delete(keys); },
                  [] {});
  }

  void NameWitness(std::string key) {
    named = std::move(key);
    for (const net::LinkPtr& link : follower_links | std::views::values) link->Send(WitnessMessage());
    if (options.on_witness) options.on_witness(named);
  }

  void Send(NodeId to, const pb::Message& message) override {
    if (named.empty()) return;
    if (to < peers.size()) {
      peers[to]->Send(message.SerializeAsString() + WitnessMessage());
    } else {
      follower_links.at(to)->Send(message.SerializeAsString());
    }
  }

  Node& node() override { return replica; }

  void AfterInput() override {
    const catalog::Catalog& catalog = replica.catalog();
    last_slot->Set(replica.tail().position());
    if (replica.IsActive()) LeaveOwnWitness();
    if (replica.has_address() && named != witness) NameWitness(witness);
    if (*is_probed && !other_witnesses.empty()) DeleteOtherWitnesses();
    replica.set_may_write(named == witness && witnesses.CountProved() + 1 >= Majority(peers.size()));
    if (const auto left = replica.wait_left()) ReportWait(*left);
    active = !named.empty();
    obstacle = active                   ? (replica.MissesStore() ? kMissesStore : "")
               : is_leaving_witness     ? "waiting for the store to take a write"
               : replica.wait_left()    ? kAwaitingOldReplicas
               : replica.AwaitsCaller() ? kAwaitingCaller
                                        : kReadingLog;
    slot = catalog.slot();
    version = catalog.version();
    if (!active || catalog.warehouse_revision() == reported_revision) return;
    if (reported_revision == 0) spdlog::info("serving the metadata log from slot {}", catalog.slot());
    reported_revision = catalog.warehouse_revision();
    if (options.on_warehouses) options.on_warehouses(reported_revision, catalog.warehouses());
  }

  void OnFailure(const Error& error) override {
    if (options.on_fatal) options.on_fatal(error.what());
  }

  net::EventLoop& own_loop;
  const std::shared_ptr<store::ObjectStore> own_store;
  Witnesses witnesses;
  const ServiceOptions options;
  const std::shared_ptr<SharedPosition> last_slot = std::make_shared<SharedPosition>();
  const std::shared_ptr<std::atomic<bool>> is_probed = std::make_shared<std::atomic<bool>>();
  std::vector<std::string> other_witnesses;
  const std::shared_ptr<Pauses> pauses = std::make_shared<Pauses>();
  const std::shared_ptr<RecentCheck> history_check = std::make_shared<RecentCheck>(pauses);
  const std::shared_ptr<RecentCheck> witness_check = std::make_shared<RecentCheck>(pauses);
  bool is_leaving_witness = false;
  bool has_witness = false;
  std::string named;  // The witness as others are told it. Until then, they are told nothing.
  Replica replica;
  const std::string witness = replica.Witness();
  std::vector<std::unique_ptr<net::Peer>> peers;
  Instant next_wait_report;
  std::map<const net::Link*, NodeId> follower_ids;
  std::map<NodeId, net::LinkPtr> follower_links;
  NodeId last_follower;
  uint64_t reported_revision = 0;

  std::atomic<bool> active = false;
  std::atomic<const char*> obstacle = kReadingLog;
  std::atomic<uint64_t> slot = 0;
  std::atomic<uint64_t> version = 0;
  metrics::Gauge slot_metric{"log_slot", "The last slot that this replica has applied.",
                             [this] { return slot.load(); }};
  metrics::Gauge version_metric{"version", "The database's version there.", [this] { return version.load(); }};
};

Service::Service(ServiceOptions options, net::EventLoop& loop, net::Server& server,
                 std::shared_ptr<store::ObjectStore> store)
    : state_(std::make_unique<State>(std::move(options), loop, std::move(store))) {
  loop.Post([state = state_.get(), &loop, &server] { state->Open(loop, server); });
}

Service::~Service() = default;

bool Service::is_active() const { return state_->active; }

std::string Service::Obstacle() const { return state_->obstacle.load(); }

void Service::RecordStop() try {
  if (state_->is_leaving_witness) state_->own_store->Delete({state_->witness});
} catch (const Error& error) {
  spdlog::warn("cannot record the stop, so a take-over may wait for this replica's read lease: {}", error.what());
}

}  // namespace varve::meta
