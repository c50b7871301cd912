// The real drivers, on loopback sockets and threads. tests/sim covers the protocol's corners.
#include <gtest/gtest.h>

#include <set>

#include "base/memory/tally.h"
#include "meta/bounds.h"
#include "meta/format.h"
#include "support/error_code.h"
#include "support/eventually.h"
#include "support/meta_cluster.h"
#include "support/table_writes.h"

namespace varve::meta {
namespace {

using catalog::Version;
using test::Eventually;
using testing::CodeOf;
using testing::MetaCluster;

const Cancellation kNeverCanceled;
constexpr catalog::TableId kSales = 1;

std::shared_ptr<catalog::Snapshot> Pin(Client& client) {
  return client.Pin("test", PinScope::kTablesRead, kNeverCanceled);
}

uint64_t CountRows(Client& client) {
  const auto snapshot = Pin(client);
  return snapshot->FindTable({.name = "sales"}, snapshot->version())->row_count();
}

Version CreateSales(Client& client) {
  catalog::pb::Write write;
  testing::AddCreateTable(write, "sales");
  return client.Commit(write, kNeverCanceled).version;
}

Version Truncate(Client& client) { return client.Commit(testing::Truncation("sales", kSales), kNeverCanceled).version; }

Committed Append(Client& client, store::ObjectStore& store, const std::string& request_id = "") {
  const std::unique_ptr<Upload> upload = client.BeginUpload();
  const catalog::FileId file = upload->NewFileId();
  store.Put(catalog::DataKey(file), "rows");
  catalog::pb::Write write;
  write.set_request_id(request_id);
  testing::AddFile(write, "sales", kSales, file);
  return client.Commit(write, kNeverCanceled);
}

size_t CountKeys(store::ObjectStore& store, std::string_view prefix) {
  return store.List(std::string(prefix), "", SIZE_MAX).size();
}

// One node's requests to a shared store. `gets` counts all reads but those by which it proves that it is the same.
class OwnWayTo : public testing::UnsteadyStore {
 public:
  explicit OwnWayTo(store::ObjectStore& shared, Duration latency = {}) : shared_(shared), latency_(latency) {}

  std::optional<std::string> Get(const std::string& key) override {
    // A proof reads the witness, and then the last slot.
    thread_local bool is_proving = false;
    const bool is_witness = key.starts_with(kWitnessPrefix);
    gets += std::exchange(is_proving, is_witness) || is_witness ? 0 : 1;
    std::this_thread::sleep_for(latency_);
    return shared_.Get(key);
  }
  void Put(const std::string& key, std::string_view bytes) override { shared_.Put(key, bytes); }
  store::CreateOutcome Create(const std::string& key, std::string_view bytes) override {
    return shared_.Create(key, bytes);
  }
  std::vector<store::ObjectInfo> List(const std::string& prefix, const std::string& after, size_t limit) override {
    std::this_thread::sleep_for(latency_);
    return shared_.List(prefix, after, limit);
  }
  void Delete(const std::vector<std::string>& keys) override { shared_.Delete(keys); }

 private:
  store::ObjectStore& shared_;
  const Duration latency_;
};

class MetaService : public ::testing::Test {
 protected:
  explicit MetaService(ServiceOptions options = {}) : cluster_(std::move(options)) { CreateSales(*client_); }

  MetaCluster cluster_;
  testing::UnsteadyStore& store_ = *cluster_.store;
  std::unique_ptr<Client> client_ = cluster_.NewClient();
};

TEST_F(MetaService, EveryCoordinatorSeesAnAcknowledgedWrite) {
  const auto other = cluster_.NewClient();
  for (int i = 0; i < 50; ++i) {
    const Version version = Append(*client_, store_).version;
    EXPECT_EQ(Pin(*other)->version(), version);
  }
}

TEST_F(MetaService, ConcurrentCommitsShareSlots) {
  store_.put_latency = 60ms;
  std::vector<std::future<Committed>> commits(64);
  for (auto& commit : commits) commit = std::async(std::launch::async, [&] { return Append(*client_, store_); });
  std::set<Version> versions;
  for (auto& commit : commits) versions.insert(commit.get().version);
  EXPECT_EQ(versions.size(), commits.size());
  EXPECT_LT(CountKeys(store_, kSlotPrefix), commits.size());
}

TEST_F(MetaService, LosingAnyOneReplicaFailsNothing) {
  uint64_t rows = 0;
  for (size_t replica = 0; replica < 3; ++replica) {
    {
      const auto paused = cluster_.Pause(replica);
      Append(*client_, store_);
      EXPECT_EQ(CountRows(*client_), ++rows);
    }
    cluster_.Kill(replica);
    Append(*client_, store_);
    EXPECT_EQ(CountRows(*client_), ++rows);
    cluster_.Start(replica);
  }
}

TEST_F(MetaService, RestartingEverythingAfterTruncationLosesNothing) {
  uint64_t rows = 0;
  for (; rows < 300; ++rows) Append(*client_, store_);
  ASSERT_TRUE(Eventually([&] { return !store_.Get(NumberedKey(kSlotPrefix, 1)); }));
  client_.reset();
  for (size_t replica = 0; replica < 3; ++replica) cluster_.Kill(replica);
  client_ = cluster_.NewClient();
  for (size_t replica = 0; replica < 3; ++replica) cluster_.Start(replica);
  EXPECT_EQ(CountRows(*client_), rows);

  Client misled(cluster_.client_options(), std::make_shared<testing::MemoryStore>());
  EXPECT_EQ(CodeOf([&] { Pin(misled); }), sqlstate::kCorrupt);
}

TEST_F(MetaService, WithoutAMajorityRequestsFailAndLaterRecover) {
  cluster_.Kill(0);
  cluster_.Kill(2);
  auto commit = std::async(std::launch::async, [&] { return CodeOf([&] { Truncate(*client_); }); });
  EXPECT_EQ(CodeOf([&] { Pin(*client_); }), sqlstate::kUnavailable);
  EXPECT_EQ(commit.get(), sqlstate::kOutcomeUnknown);
  cluster_.Start(2);
  EXPECT_EQ(CountRows(*client_), 0);
}

TEST_F(MetaService, ACanceledReadStopsWaiting) {
  cluster_.Kill(0);
  cluster_.Kill(1);
  Cancellation cancel;
  const std::jthread canceler([&] { cancel.Cancel(Error(sqlstate::kCanceled, "canceled")); });
  EXPECT_EQ(CodeOf([&] { client_->Pin("test", PinScope::kTablesRead, cancel); }), sqlstate::kCanceled);
}

TEST_F(MetaService, ReadsGoOnThroughAStoreOutageAndAnUnknownCommitCanBeRepeated) {
  const auto own_store = std::make_shared<OwnWayTo>(store_);
  Client reader(cluster_.client_options(), own_store);
  // Until it has proved all three replicas, which may read a slot.
  for (const size_t replica : {0, 1}) {
    const auto paused = cluster_.Pause(replica);
    Pin(reader);
  }
  own_store->gets = 0;
  store_.down = true;
  EXPECT_EQ(CodeOf([&] { Append(*client_, store_, "load-1"); }), sqlstate::kOutcomeUnknown);
  EXPECT_EQ(CountRows(reader), 0);
  store_.down = false;
  const Version version = Append(*client_, store_, "load-1").version;
  const Committed again = Append(reader, store_, "load-1");
  EXPECT_TRUE(again.repeated);
  EXPECT_EQ(again.version, version);
  EXPECT_EQ(CountRows(reader), 1);
  EXPECT_EQ(own_store->gets, 0);
}

TEST_F(MetaService, AnOversizedCommitIsRefusedAndALargeOneCommits) {
  catalog::pb::Write write;
  write.set_request_digest(std::string(kMaxCommandBytes, 'x'));
  EXPECT_EQ(CodeOf([&] { client_->Commit(write, kNeverCanceled); }), sqlstate::kLimitExceeded);
  write.mutable_request_digest()->resize(2 * kBatchBytes);
  const Version version = client_->Commit(write, kNeverCanceled).version;
  EXPECT_EQ(Pin(*cluster_.NewClient())->version(), version);
}

TEST_F(MetaService, ACanceledCommitThatMayStillLandIsUnknown) {
  store_.fails_creates = true;
  Cancellation cancel;
  catalog::pb::Write write;
  write.set_request_id(std::string(testing::UnsteadyStore::kWatched));
  auto commit = std::async(std::launch::async, [&] { return CodeOf([&] { client_->Commit(write, cancel); }); });
  ASSERT_TRUE(Eventually([&] { return store_.watched_creates > 0; }));
  cancel.Cancel(Error(sqlstate::kCanceled, "canceled"));
  EXPECT_EQ(commit.get(), sqlstate::kOutcomeUnknown);
  EXPECT_EQ(CodeOf([&] { client_->Commit({}, cancel); }), sqlstate::kCanceled);
}

TEST_F(MetaService, TimesNameVersions) {
  const Version version = Append(*client_, store_).version;
  const Timestamp between = WallNow();
  EXPECT_EQ(Pin(*client_)->VersionAt(between), version);
  Append(*client_, store_);
  EXPECT_EQ(Pin(*client_)->VersionAt(between), version);
  EXPECT_EQ(CodeOf([&] { Pin(*client_)->VersionAt(WallNow() + 1h); }), sqlstate::kInvalidParameter);
}

TEST_F(MetaService, AnotherReplicaSetNeedsATakeover) {
  Append(*client_, store_);
  const MetaCluster stranger({}, 3, cluster_.store);
  ASSERT_TRUE(Eventually([&] { return stranger.fatal_reasons().size() == 3; }));
  EXPECT_TRUE(stranger.fatal_reasons().front().contains("--take-over"));

  client_.reset();
  for (size_t replica = 0; replica < 3; ++replica) cluster_.Stop(replica);
  const MetaCluster successor({.take_over = true}, 5, cluster_.store);
  EXPECT_EQ(CountRows(*successor.NewClient()), 1);
  cluster_.Start(0);
  EXPECT_TRUE(Eventually([&] { return cluster_.fatal_reasons().size() == 1; }));
}

// A mere timeout has the same code.
void ExpectRefusal(const std::function<void()>& read, std::string_view reason) try {
  read();
  ADD_FAILURE() << "it was not refused";
} catch (const Error& error) {
  EXPECT_EQ(error.code(), sqlstate::kUnavailable);
  EXPECT_TRUE(std::string_view(error.what()).contains(reason)) << error.what();
}

TEST_F(MetaService, ACoordinatorThatKnowsOnlySomeReplicasRefusesToRead) {
  ClientOptions options = cluster_.client_options();
  options.replicas.resize(1);
  Client misled(options, cluster_.store);
  ExpectRefusal([&] { Pin(misled); }, "was given 1 metadata replicas, but there are 3");
}

TEST_F(MetaService, AReplicaUnderTwoNamesIsRefused) {
  ClientOptions options = cluster_.client_options();
  options.replicas[1] = {"localhost", options.replicas[0].port};
  cluster_.Kill(2);
  Client misled(options, cluster_.store);
  ExpectRefusal([&] { Pin(misled); }, "addresses lead to metadata replica 0");
}

TEST_F(MetaService, ASlowReplicaJoinsABusyLog) {
  cluster_.Kill(2);
  store_.put_latency = 5ms;
  const std::jthread writer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) Truncate(*client_);
  });
  cluster_.Start(2, std::make_shared<OwnWayTo>(store_, 30ms));
  EXPECT_TRUE(Eventually([&] { return cluster_.IsActive(2); }));
}

TEST_F(MetaService, AReplicaStopsAtADamagedSlot) {
  cluster_.Kill(1);
  std::string bytes = *store_.Get(NumberedKey(kSlotPrefix, 2));
  bytes.back() ^= 1;
  store_.Put(NumberedKey(kSlotPrefix, 2), bytes);
  cluster_.Start(1);
  ASSERT_TRUE(Eventually([&] { return !cluster_.fatal_reasons().empty(); }));
  EXPECT_TRUE(cluster_.fatal_reasons().front().contains("damaged"));
}

TEST(MetaStart, NodesWaitForTheStoreAndReportWarehouses) {
  const auto store = std::make_shared<testing::UnsteadyStore>();
  store->down = true;
  std::atomic<int> reports = 0;
  const auto count_report = [&](uint64_t, std::vector<catalog::pb::Warehouse> warehouses) {
    if (warehouses.size() == 1 && warehouses.front().size() == 7) ++reports;
  };
  const MetaCluster cluster({.initial_warehouse_size = 7, .on_warehouses = count_report}, 3, store);
  const auto client = cluster.NewClient();
  ASSERT_TRUE(Eventually([&] { return store->gets > 3; }));
  store->down = false;
  EXPECT_EQ(CreateSales(*client), 1);
  EXPECT_TRUE(Eventually([&] { return reports == 3; }));
}

class MetaCollection : public MetaService {
 protected:
  MetaCollection() : MetaService({.retention = 200ms, .gc_interval = 100ms}) {}

  size_t CountFiles() { return CountKeys(store_, catalog::kDataPrefix); }
};

TEST_F(MetaCollection, APinKeepsFilesPastRetentionAndNewReadsAreRefused) {
  const Version version = Append(*client_, store_).version;
  auto pinned = Pin(*client_);
  const auto file = testing::FilesOf(*pinned->FindTable({.name = "sales"}, version)).at(0);
  Truncate(*client_);
  Append(*client_, store_);
  Truncate(*client_);

  // The second file was never pinned.
  ASSERT_TRUE(Eventually([&] { return CountFiles() == 1; }));
  EXPECT_TRUE(store_.Get(catalog::DataKey(file)));
  EXPECT_EQ(CodeOf([&] { Pin(*client_)->FindTable({.name = "sales"}, version); }), sqlstate::kVersionExpired);
  EXPECT_EQ(client_->Pins().size(), 1);
  pinned.reset();
  EXPECT_TRUE(Eventually([&] { return CountFiles() == 0; }));
}

TEST_F(MetaCollection, AnAbandonedUploadIsDeletedAndSoIsItsLatePut) {
  Append(*client_, store_);
  const std::string key = catalog::DataKey(client_->BeginUpload()->NewFileId());
  for (int put = 0; put < 2; ++put) {
    store_.Put(key, "rows");
    ASSERT_TRUE(Eventually([&] { return !store_.Get(key); }));
  }
  EXPECT_EQ(CountFiles(), 1);
}

TEST(MetaHistory, ASmallCoordinatorsWritesForgetNoRow) {
  constexpr size_t kTables = 100;
  constexpr size_t kCommits = 60;
  MetaCluster cluster;
  const std::unique_ptr<Client> client = cluster.NewClient();
  catalog::pb::Write create;
  catalog::pb::Write truncate;
  for (catalog::TableId id = 1; id <= kTables; ++id) {
    const std::string name = fmt::format("t{:0250}", id);
    testing::AddCreateTable(create, name);
    truncate.MergeFrom(testing::Truncation(name, id));
  }
  client->Commit(create, kNeverCanceled);
  const size_t before = Pin(*client)->History().size();
  const int64_t limit = memory::totals.limit.exchange(1 << 20);
  for (size_t i = 0; i < kCommits; ++i) EXPECT_NO_THROW(client->Commit(truncate, kNeverCanceled));
  memory::totals.limit = limit;
  EXPECT_EQ(Pin(*client)->History().size(), before + kCommits * kTables);
}

}  // namespace
}  // namespace varve::meta
