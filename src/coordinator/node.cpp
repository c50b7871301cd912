#include "coordinator/node.h"

#include <future>

#include "base/thread_pool.h"
#include "coordinator/compaction/compactor.h"
#include "coordinator/dispatch/deletion_news.h"
#include "coordinator/own_database.h"
#include "coordinator/scratch_watch.h"
#include "coordinator/services/retired_files.h"
#include "coordinator/session/session.h"
#include "coordinator/system/load_monitor.h"
#include "coordinator/system/query_archive.h"
#include "coordinator/upkeep/upkeep.h"
#include "coordinator/write/checksum_recorder.h"
#include "pgwire/limits.h"
#include "pgwire/scram.h"
#include "pgwire/server.h"
#include "placement/cut_off.h"
#include "placement/new_member.h"
#include "store/store_watch.h"
#include "worker/handover/owner_warmer.h"

namespace varve::coordinator {

namespace {

constexpr Duration kLongestWaitForPrefix = 2s;
constexpr Duration kHealthPatience = 900ms;
// A stop may take 5 s beyond the drain, of which closing the lease needs one.
constexpr Duration kLastSaveAfterDrain = 3s;
constexpr size_t kThreadsPerReserved = 8;
constexpr int64_t kSamplesOfLastingCut = placement::kLastingCut / schedule::kSamplePeriod;
constexpr double kOwnPartOfCores = 0.5;  // Workers may share its host.

// A thread's stack and its allocator's pages take a third of a megabyte, which stopping its statement does not free.
size_t StatementThreads(uint64_t memory_bytes) { return std::clamp<uint64_t>(memory_bytes >> 20, 192, 2048); }
constexpr uint64_t kMostReuseBytes = uint64_t{2} << 30;

std::shared_ptr<const pgwire::TlsIdentity> TlsFor(const NodeOptions& options) {
  if (!options.tls_key.empty())
    return std::make_shared<pgwire::TlsIdentity>(options.tls_certificate_file, options.tls_key);
  return options.sql_listen.IsLoopback() ? nullptr : std::make_shared<pgwire::TlsIdentity>();
}

CopyLocations WithStore(CopyLocations locations, std::shared_ptr<store::ObjectStore> store) {
  locations.database_store = std::move(store);
  return locations;
}

}  // namespace

struct Node::State : pgwire::Backend {
  State(const NodeOptions& options, const std::shared_ptr<store::ObjectStore>& store)
      : scratch(EmptiedDir(options.dir / "scratch")),
        verifier(pgwire::MakeScramVerifier(options.admin_password)),
        deletions(options.name, options.secret),
        meta({options.name, options.replicas, options.secret, std::bind_front(&DeletionNews::Add, &deletions)}, store),
        engine(
            {scratch / "query", options.memory_bytes / 8 * 3, {}, std::min(options.memory_bytes / 8, kMostReuseBytes)}),
        warmer(options.secret),
        loader({scratch / "load", options.memory_bytes / 8 * 3, options.load_threads,
                std::bind_front(&worker::OwnerWarmer::Warm, &warmer)},
               store),
        dispatcher(loop, options.secret, &spool_folders, options.memory_bytes / 8),
        history(options.dir),
        database(meta, store, std::bind_front(&QueryHistory::SetDatabase, &history)),
        archive(database.store(), {options.name, options.query_history, [this] { return meta.standing(); },
                                   [this] { database.AwaitProof(); }}),
        queries(admission,
                {StatementThreads(options.memory_bytes) / kThreadsPerReserved * (kThreadsPerReserved - 1),
                 options.memory_bytes / 4, kOwnPartOfCores * static_cast<double>(UsableCpus())},
                &history, &archive),
        cluster(options.name, options.secret, queries, meta),
        services{meta,
                 engine,
                 loader,
                 dispatcher,
                 queries,
                 archive,
                 cluster,
                 signals,
                 file_names,
                 rewrite_queues,
                 optimized_tables,
                 table_holds,
                 temporary_schemas,
                 spool_folders,
                 export_sweeper,
                 upkeep,
                 WithStore(options.copy_locations, database.store()),
                 [this] { return SendsClientsAway(); }},
        upkeep(services, database.store()),
        store_watch(store) {}

  // Sessions end first, since their scans need the loop.
  ~State() override {
    signals.SetClients(nullptr);
    clients.reset();
    compactor.reset();
    upkeep.Stop();
    checksum_recorder.reset();
    loop.Stop();
    queries.Sweep();
  }

  // Throws 57P03 unless one answers soon.
  void RequireMajority(std::string holder, bool waits_for_start = false) {
    const auto cancel = std::make_shared<Cancellation>();
    loop.After(kHealthPatience, [this, cancel, waits_for_start] {
      // A coordinator heeds no replica until it has proved its store, and its first lease then needs that store too.
      const bool is_starting = meta.standing().first_lease == 0 && (meta.IsBusyWithStore() || !meta.IsCutOff());
      if (waits_for_start && is_starting) return;
      cancel->Cancel(Error(sqlstate::kUnavailable, "no majority of the metadata replicas answers"));
    });
    meta.Pin(std::move(holder), meta::PinScope::kTablesRead, *cancel);
  }

  // Empty if it has none.
  std::string_view Ailment() const {
    if (disk.HasFailed()) return "this coordinator's disk has failed";
    return samples_cut_off >= kSamplesOfLastingCut ? "this coordinator is cut off from the store or the workers" : "";
  }

  // Unless they would lose their reads too.
  bool SendsClientsAway() const {
    if (Ailment().empty()) return false;
    const auto roster = cluster.roster();
    return std::ranges::any_of(roster->members, [&](const placement::pb::Member& member) {
      return member.role() == placement::pb::Member::COORDINATOR && member.name() != cluster.name() &&
             !member.takes_no_writers();
    });
  }

  std::optional<std::string> FindVerifier(const std::string& user) override {
    // Refused at this step, a client goes on to its next host.
    if (meta.IsCutOff()) RequireMajority("login", /*waits_for_start=*/true);
    if (SendsClientsAway()) throw Error(sqlstate::kUnavailable, "{}; connect to another", Ailment());
    if (user == catalog::kAdminUser) return verifier;
    const auto users = meta.Pin("login", meta::PinScope::kTablesRead, Cancellation())->users();
    const catalog::pb::User* found = users->Find(user);
    if (!found || !catalog::CanLogIn(*found) || found->verifier().empty()) return std::nullopt;
    return found->verifier();
  }

  std::unique_ptr<pgwire::Session> OpenSession(pgwire::Login login) override {
    return std::make_unique<Session>(services, login);
  }

  void PassOnCancel(const pgwire::Order& order) override { signals.Send(order); }
  // The first is drawn before any roster has come. Without replicas, clients are soon let in, to hear of that.
  uint32_t pid_prefix() const override {
    const uint32_t prefix = current_pid_prefix;
    const bool usable = Now() > end_of_wait_for_prefix || IsSoleHolder(cluster.name(), prefix, *cluster.roster());
    return usable ? prefix : 0;
  }

  // The roster changes first, so a statement that comes to a dropped warehouse either sees that or is ended here.
  void TakeRoster(const std::shared_ptr<const placement::Roster>& next) {
    const auto known = cluster.roster();
    cluster.OnRoster(next);
    for (const catalog::pb::Warehouse& warehouse : known->warehouses) {
      if (std::ranges::contains(next->warehouses, warehouse.name(), &catalog::pb::Warehouse::name)) continue;
      queries.OnWarehouseDropped(warehouse.name());
    }
  }

  // Only on the loop, where rosters change the dispatcher's connections.
  void AnnounceIfChanged() {
    const uint32_t prefix = ChoosePidPrefix(self, *cluster.roster(), RandomId());
    const bool takes_no_writers = !Ailment().empty() || draining;
    const bool misses_store = store_watch.IsSilent();
    const auto woken_before = std::exchange(woken, monitor.WokenWarehouses());
    const std::vector<std::string> unusable = dispatcher.FindUnusableWorkers();
    if (prefix == self.pid_prefix() && takes_no_writers == self.takes_no_writers() && woken == woken_before &&
        misses_store == self.misses_store() && std::ranges::equal(unusable, self.unusable_workers())) {
      return;
    }
    self.mutable_unusable_workers()->Assign(unusable.begin(), unusable.end());
    *self.mutable_woken_warehouses() = {woken.begin(), woken.end()};
    self.set_misses_store(misses_store);
    self.set_takes_no_writers(takes_no_writers);
    self.set_pid_prefix(current_pid_prefix = prefix);
    directory->Announce(self);
  }

  const std::filesystem::path scratch;
  ScratchWatch disk{scratch.parent_path()};
  ScratchPool spool_folders{scratch / "copy"};
  const std::string verifier;
  Admission admission;
  net::EventLoop loop;
  DeletionNews deletions;
  meta::Client meta;
  sql::Engine engine;
  worker::OwnerWarmer warmer;
  load::Loader loader;
  Dispatcher dispatcher;
  QueryHistory history;
  OwnDatabase database;
  ExportSweeper export_sweeper;
  QueryArchive archive;
  QueryLog queries;
  ClusterView cluster;
  Signals signals{cluster};
  LoadMonitor monitor{admission, cluster, meta};
  FileNames file_names;
  RetiredFiles retired_files{meta};
  RewriteQueues rewrite_queues;
  OptimizedTables optimized_tables;
  TableHolds table_holds{cluster};
  TemporarySchemas temporary_schemas;
  const Services services;
  Upkeep upkeep;
  store::StoreWatch store_watch;

  placement::pb::Member self;
  std::map<std::string, uint64_t> woken;
  std::atomic<uint32_t> current_pid_prefix = 0;
  Instant end_of_wait_for_prefix;
  std::atomic<int64_t> samples_cut_off = 0;  // In a row.
  std::atomic<bool> draining = false;
  std::optional<net::Server> server;
  std::optional<placement::DirectoryClient> directory;
  std::optional<Compactor> compactor;
  std::optional<ChecksumRecorder> checksum_recorder;
  std::optional<pgwire::Server> clients;
};

Node::Node(NodeOptions options, std::shared_ptr<store::ObjectStore> store)
    : state_(std::make_unique<State>(options, store)) {
  State& state = *state_;
  state.server.emplace(state.loop, options.listen, options.secret);
  state.cluster.Serve(*state.server);
  state.signals.Serve(*state.server);
  state.table_holds.Serve(*state.server);
  state.optimized_tables.Serve(*state.server);
  state.retired_files.Serve(*state.server);
  state.monitor.Serve(*state.server);
  state.upkeep.Serve(*state.server);
  state.directory.emplace(state.loop, options.replicas, options.secret,
                          [&state](const std::shared_ptr<const placement::Roster>& roster) {
                            state.dispatcher.OnRoster(*roster);
                            state.warmer.OnRoster(roster);
                            state.TakeRoster(roster);
                          });
  state.self = placement::NewMember(placement::pb::Member::COORDINATOR, options.name, state.server->address(),
                                    options.advertised_host);
  state.temporary_schemas.set_incarnation(placement::UniqueIncarnation(state.self));
  state.file_names.Serve(*state.server, state.self.address());
  state.compactor.emplace(state.services, options.name, std::bind_front(&Upkeep::HurryOf, &state.upkeep));
  state.upkeep.Start();
  state.checksum_recorder.emplace(state.meta, state.database.store());
  std::packaged_task<void()> announce([&state] { state.AnnounceIfChanged(); });
  std::future<void> announced = announce.get_future();
  state.loop.Post(std::move(announce));
  announced.get();
  state.loop.Every(QueryLog::kSweepPeriod, [&state] {
    for (const int32_t pid : state.queries.Sweep()) {
      state.signals.DeliverHere({.process_id = pid, .terminate = true, .cut_off = true});
    }
    state.admission.Tick();
  });
  state.loop.Every(schedule::kSamplePeriod, [&state] {
    state.monitor.Tick(state.dispatcher.TakeScannedWarehouses());
    const bool is_cut_off = placement::IsCoordinatorCutOff(state.self, *state.cluster.roster());
    state.samples_cut_off = is_cut_off ? state.samples_cut_off + 1 : 0;
    state.AnnounceIfChanged();
  });
  state.loop.Every(TableHolds::kRenewalPeriod, [&state] { state.table_holds.Renew(); });
  state.loop.Every(DeletionNews::kPeriod, [&state] { state.deletions.Send(*state.cluster.roster()); });
  state.end_of_wait_for_prefix = Now() + kLongestWaitForPrefix;
  const size_t input_bytes =
      std::clamp(options.memory_bytes / 4, pgwire::kMaxMessageBytes, pgwire::ServerOptions().max_input_bytes);
  state.clients.emplace(pgwire::ServerOptions{.listen = options.sql_listen,
                                              .tls = TlsFor(options),
                                              .max_running_statements = StatementThreads(options.memory_bytes),
                                              .max_input_bytes = input_bytes,
                                              .idle_pin_limit = options.idle_pin_limit,
                                              .spool_folders = &state.spool_folders},
                        state);
  state.signals.SetClients(&*state.clients);
}

Node::~Node() = default;

std::string Node::Trouble() {
  if (state_->draining) return "draining";
  if (const std::string_view ailment = state_->Ailment(); !ailment.empty()) return std::string(ailment);
  try {
    state_->RequireMajority("health");
    return "";
  } catch (const Error& error) {
    return error.what();
  }
}

void Node::Drain(Duration patience, const std::function<bool()>& is_cut_short) {
  state_->draining = true;
  state_->archive.BeginStop(Now() + patience + kLastSaveAfterDrain);
  state_->clients->Drain(patience, is_cut_short);
}

}  // namespace varve::coordinator
