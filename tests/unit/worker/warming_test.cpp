// Pulls and the whole routine of warming, between workers that talk over real links.

#include <gtest/gtest.h>

#include <future>

#include "base/files.h"
#include "cache/entry_name.h"
#include "exec/executor.h"
#include "net/server.h"
#include "support/memory_store.h"
#include "worker/warmer.h"

namespace varve::worker {
namespace {

using placement::pb::Member;

constexpr const char* kSecret = "secret";
constexpr Duration kPatience = 1min;

std::string NameOf(catalog::FileId file) { return cache::EntryName(cache::EntryKind{'?'}, file, "part"); }

cache::DiskCacheOptions SmallCache(const ScratchDir& dir) {
  return {.dir = dir.path(), .capacity_bytes = 1 << 20, .spare_disk_bytes = 0};
}

// Another worker, of which only the handover service runs.
struct Peer {
  explicit Peer(std::function<std::string(std::string)> answer) { server.ServeCalls(kHandoverService, answer); }
  ~Peer() { loop.Stop(); }

  std::string address() const { return server.address().ToString(); }

  net::EventLoop loop;
  net::Server server{loop, net::Address(), kSecret};
};

class Pulling : public ::testing::Test {
 protected:
  void PullBatches(const Peer& peer, catalog::FileId count, bool are_standbys) {
    std::vector<Move> moves;
    for (catalog::FileId file = 1; file <= count; ++file) {
      Move& move = moves.emplace_back(peer.address());
      move.entry.set_name(NameOf(file));
      move.entry.set_size(kBatchBytes);
    }
    Pull(shelf_, caller_, std::move(moves), {.patience = kPatience, .are_standbys = are_standbys});
  }

  // The source answers as late as a full link would, and says that it was `busy` for so long. Once some thread's window
  // has had time to grow, the source also waits up to `linger` for more batches than the pull has threads.
  size_t MostBatchesUnderWay(Duration busy, Duration linger) {
    std::mutex mutex;
    std::condition_variable arrived;
    int asked = 0;
    size_t in_hand = 0;
    size_t most = 0;
    const Peer peer([&](const std::string&) {
      std::unique_lock lock(mutex);
      most = std::max(most, ++in_hand);
      arrived.notify_all();
      if (++asked >= 8) arrived.wait_for(lock, linger, [&] { return most > kFewestPullThreads; });
      arrived.wait_for(lock, schedule::kTransferDelay, [] { return false; });
      --in_hand;
      pb::Entries reply;
      reply.set_busy_us(busy / 1us);
      return reply.SerializeAsString();
    });
    PullBatches(peer, 16, /*are_standbys=*/false);
    return most;
  }

  ScratchDir dir_;
  cache::DiskCache cache_{SmallCache(dir_)};
  Shelf shelf_{cache_};
  net::Caller caller_{kSecret};
};

TEST_F(Pulling, StandbysComeNoFasterThanTheirPace) {
  constexpr int kBatches = 9;
  std::atomic<int> asked = 0;
  const Peer peer([&](const std::string&) {
    ++asked;
    return std::string();
  });
  const Instant began = Now();
  PullBatches(peer, kBatches, /*are_standbys=*/true);
  EXPECT_EQ(asked, kBatches);
  EXPECT_GE(Now() - began, (kBatches - 1) * (Duration(1s) * kBatchBytes / kStandbyBytesPerThreadSecond));
}

TEST_F(Pulling, ASaturatedSourceDoesNotPassForASlowLink) {
  EXPECT_LE(MostBatchesUnderWay(/*busy=*/0s, /*linger=*/0s), kFewestPullThreads);
  EXPECT_GT(MostBatchesUnderWay(/*busy=*/kPatience, /*linger=*/kPatience / 2), kFewestPullThreads);
}

// It tells when the notes are first looked for.
class WatchedStore : public testing::MemoryStore {
 public:
  std::vector<store::ObjectInfo> List(const std::string& prefix, const std::string& after, size_t limit) override {
    if (on_list) std::exchange(on_list, nullptr)();
    return MemoryStore::List(prefix, after, limit);
  }

  std::function<void()> on_list;
};

// The worker "new" joins the worker "old".
class Warming : public ::testing::Test {
 protected:
  Warming() {
    const std::vector seeds = {placement::SeedOf("old"), placement::SeedOf("new")};
    for (catalog::FileId file = 1; inherited_.size() < 3 || others_.size() < 2; ++file)
      (placement::Owner(file, seeds) == 1 ? inherited_ : others_).push_back(file);
    inherited_.resize(3);
    for (const catalog::FileId file : inherited_) old_cache_.Adopt(NameOf(file), "own", {.uses = 9});
    old_cache_.Adopt(NameOf(others_[0]), "joined", {.uses = 3, .joined = true});
    old_cache_.Adopt(NameOf(others_[1]), "stays", {.uses = 9});
  }
  ~Warming() override { warmer_.Stop(); }

  // Gives what happened up to the look for notes.
  std::vector<std::string> Join() {
    placement::Roster roster;
    for (const auto& [name, state] : {std::pair("new", Member::WARMING), {"old", Member::READY}}) {
      Member& member = roster.members.emplace_back();
      member.set_name(name);
      member.set_warehouse("main");
      member.set_state(state);
      member.set_address(old_.address());
    }
    neighbours_.OnRoster(roster);
    store_->on_list = [this] {
      Note("notes");
      has_read_notes_.set_value();
    };
    warmer_.Start({.on_warm = [this](placement::Key key) { Note(Has(key) && Has(others_[0]) ? "warm" : "too soon"); },
                   .on_ready = [this](bool) { Note("ready"); }});
    has_read_notes_.get_future().wait();
    return events_;
  }

  bool Has(catalog::FileId file) { return reader_.cache().ContainsOnDisk(NameOf(file)); }
  void Note(std::string event) {
    const std::lock_guard lock(mutex_);
    events_.push_back(std::move(event));
  }

  std::string Answer(const std::string& bytes) {
    pb::HandoverRequest request;
    EXPECT_TRUE(request.ParseFromString(bytes));
    if (request.has_pull() && refuses_pulls_) throw Error(sqlstate::kUnavailable, "it is leaving");
    if (request.has_keep()) Note("told the old owner");
    const std::lock_guard lock(mutex_);
    for (const pb::Entry& entry : request.pull().entries()) pulled_.insert(cache::FileOfEntry(entry.name()).value());
    return old_shelf_.Answer(bytes);
  }

  std::vector<catalog::FileId> inherited_;
  std::vector<catalog::FileId> others_;
  bool refuses_pulls_ = false;
  std::mutex mutex_;
  std::vector<std::string> events_;
  std::set<catalog::FileId> pulled_;
  std::promise<void> has_read_notes_;

  ScratchDir old_dir_;
  cache::DiskCache old_cache_{SmallCache(old_dir_)};
  Shelf old_shelf_{old_cache_};
  Peer old_{std::bind_front(&Warming::Answer, this)};

  ScratchDir dir_;
  const std::shared_ptr<WatchedStore> store_ = std::make_shared<WatchedStore>();
  net::Caller caller_{kSecret};
  Neighbours neighbours_{"new", "main"};
  PeerReads peers_{caller_, neighbours_, {}};
  cache::ChunkReader reader_{SmallCache(dir_), store_};
  Shelf shelf_{reader_.cache()};
  exec::Executor executor_{{.memory_bytes = 64 << 20}, reader_};
  Preparer preparer_{executor_.residence(), peers_, 1, 1 << 20};
  Warmer warmer_{shelf_, neighbours_, caller_, preparer_, executor_.residence().heat(), {*store_, "db", "main"}, 1};
};

TEST_F(Warming, ANewcomerTakesJoinedTablesThenItsKeysAndIsReadyBeforeItReadsNotes) {
  reader_.cache().Adopt(NameOf(inherited_[0]), "own", {.uses = 2});
  EXPECT_EQ(Join(), (std::vector<std::string>{"warm", "warm", "warm", "told the old owner", "ready", "notes"}));
  EXPECT_EQ(pulled_, (std::set{others_[0], inherited_[1], inherited_[2]}));
  EXPECT_EQ(reader_.cache().TierOf(NameOf(inherited_[0])), cache::DiskCache::Tier::kMemory);
  EXPECT_FALSE(Has(others_[1]));
}

TEST_F(Warming, APeerThatFailsCostsOnlyWarmth) {
  refuses_pulls_ = true;
  EXPECT_EQ(Join(), (std::vector<std::string>{"told the old owner", "ready", "notes"}));
  EXPECT_EQ(reader_.cache().disk_bytes(), 0);
}

}  // namespace
}  // namespace varve::worker
