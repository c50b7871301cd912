#include <gtest/gtest.h>

#include "base/error.h"
#include "base/files.h"
#include "cache/entry_name.h"
#include "worker/handover/offers.h"

namespace varve::worker {
namespace {

using Names = std::vector<std::string>;

Move MoveOf(const std::string& peer, const std::string& name, uint64_t size, uint32_t uses, bool joined = false) {
  Move move{peer};
  move.entry.set_name(name);
  move.entry.set_size(size);
  move.entry.set_uses(uses);
  move.entry.set_joined(joined);
  return move;
}

Names NamesOf(const std::vector<Move>& moves) {
  Names names;
  for (const Move& move : moves) names.push_back(move.peer + ":" + move.entry.name());
  return names;
}

TEST(HandoverPlan, ChoosesJoinedTablesAndThenTheHottestThatFit) {
  const std::vector offered = {MoveOf("a", "cold", 10, 1),      MoveOf("a", "warm", 10, 3),
                               MoveOf("a", "hot", 10, 5),       MoveOf("b", "hot", 10, 50),
                               MoveOf("b", "too large", 90, 9), MoveOf("b", "joined", 10, 2, true)};
  EXPECT_EQ(NamesOf(ChooseMoves(offered, {.for_hot = 50, .for_cold = 40})),
            (Names{"b:joined", "b:hot", "a:warm", "a:cold"}));
  EXPECT_EQ(NamesOf(ChooseMoves(offered, {.for_hot = 50, .for_cold = 0})), (Names{"b:joined", "b:hot", "a:warm"}));
}

TEST(HandoverPlan, LeavesBehindWhatTheTrafficDoesNotUse) {
  std::vector moves = {MoveOf("a", "restored", kBatchBytes, 2), MoveOf("a", "footer", 100, 2),
                       MoveOf("a", "joined", kBatchBytes, 1, true), MoveOf("b", "used", kBatchBytes, 3)};
  DropUnused(moves);
  EXPECT_EQ(moves.size(), 4);
  moves.push_back(MoveOf("b", "hot", kBatchBytes, 1000));
  DropUnused(moves);
  EXPECT_EQ(NamesOf(moves), (Names{"a:footer", "a:joined", "b:used", "b:hot"}));
}

TEST(HandoverPlan, GiversTogetherReplaceAtMostHalfOfAFullCache) {
  const Room room = Room::Of(1000, 1000, 10);
  EXPECT_EQ(room.for_hot, 50);
  EXPECT_EQ(room.for_cold, 0);
}

TEST(HandoverPlan, AWorkerWithItsDiskDoesNotWaitForTheFewThatStartedFirst) {
  const auto kept = [](uint64_t held_bytes, size_t serving) {
    std::vector moves = {MoveOf("a", "joined", 10, 2, true), MoveOf("a", "hot", 90, 9)};
    DropWhatIsNotWorthWaitingFor(moves, held_bytes, serving, /*wanted=*/96);
    return NamesOf(moves);
  };
  EXPECT_EQ(kept(10'000, 10), Names{"a:joined"});
  EXPECT_EQ(kept(10'000, 95), (Names{"a:joined", "a:hot"}));
  EXPECT_EQ(kept(100, 10), (Names{"a:joined", "a:hot"}));
}

TEST(HandoverPlan, BatchesFollowTheHeatAcrossPeers) {
  MoveQueue queue({MoveOf("b", "1", kBatchBytes, 9), MoveOf("a", "2", 1, 8), MoveOf("c", "3", kBatchBytes, 7),
                   MoveOf("b", "4", 1, 6), MoveOf("c", "5", 1, 5), MoveOf("a", "6", 1, 4)},
                  8);
  Names batches;
  while (const auto batch = queue.Next()) {
    batches.emplace_back();
    for (const pb::Entry& entry : batch->entries.entries()) batches.back() += entry.name();
    if (batch->peer == "c") queue.GiveUp("c");
  }
  EXPECT_EQ(batches, (Names{"1", "26", "3", "4"}));
}

TEST(HandoverPlan, WholeFilesComeOneAfterAnother) {
  const auto name = [](catalog::FileId file, const char* part) {
    return cache::EntryName(cache::EntryKind::kColumn, file, part);
  };
  std::vector moves = {MoveOf("1", name(7, "a"), 1, 9), MoveOf("3", name(8, "a"), 1, 8),
                       MoveOf("2", name(7, "b"), 1, 7), MoveOf("0", name(9, "a"), 1, 1, true)};
  GroupByFile(moves);
  EXPECT_TRUE(std::ranges::is_sorted(moves, {}, &Move::peer));
}

// It deals out all that has room, and then answers the oldest batch, a thousand times. `delay` is given that batch's
// peer, and the batches under way from each peer. It gives those as they were at the end.
using UnderWay = std::map<std::string, int64_t>;
UnderWay SteadyTransfer(const Names& peers, const std::function<Duration(const std::string&, const UnderWay&)>& delay) {
  constexpr int kAnswers = 1000;
  std::vector<Move> moves;
  for (const std::string& peer : peers) moves.insert(moves.end(), 2 * kAnswers, MoveOf(peer, "", kBatchBytes, 9));
  MoveQueue queue(std::move(moves), 2);
  std::deque<std::string> asked;
  UnderWay under_way;
  for (int answers = 0;; ++answers) {
    while (const auto batch = queue.Next()) ++under_way[asked.emplace_back(batch->peer)];
    if (answers == kAnswers) return under_way;
    queue.Answered(asked.front(), delay(asked.front(), under_way));
    --under_way[asked.front()];
    asked.pop_front();
  }
}

int64_t BytesOf(const UnderWay& under_way) {
  return std::ranges::fold_left(under_way | std::views::values, 0L, std::plus()) * int64_t{kBatchBytes};
}

TEST(HandoverPlan, TheWindowFillsALinkWithoutQueueingOnIt) {
  for (const Names& peers : {Names{"a"}, Names{"a", "b", "c", "d", "e", "f", "g", "h"}}) {
    for (const int64_t bytes_per_ms : {40'000, 400'000}) {
      const auto delay = [&](auto&, const UnderWay& all) { return 10ms + 1ms * (BytesOf(all) / bytes_per_ms); };
      const int64_t bytes = BytesOf(SteadyTransfer(peers, delay));
      EXPECT_GT(bytes, 10 * bytes_per_ms);
      EXPECT_LT(bytes, 45 * bytes_per_ms);
    }
  }
}

TEST(HandoverPlan, BusyPeersAreAskedSideBySideAndEachForLittle) {
  int answers = 0;
  const auto mostly_late = [&](auto&, auto&) { return ++answers % 5 == 0 ? 20ms : 60ms; };
  EXPECT_EQ(SteadyTransfer({"a"}, mostly_late).at("a"), 2);
  const UnderWay under_way = SteadyTransfer({"a", "b", "c", "d"}, mostly_late);
  ASSERT_EQ(under_way.size(), 4);
  for (const auto& [peer, batches] : under_way) EXPECT_EQ(batches, 2) << peer;
}

TEST(HandoverPlan, TheOwnDiskWaitsForNoLink) {
  const Move far = MoveOf("a", "far", kBatchBytes, 9);
  MoveQueue queue({far, far, MoveOf(std::string(Move::kOwnDisk), "near", 1, 1)}, 1);
  EXPECT_EQ(queue.Next()->peer, "a");
  EXPECT_EQ(queue.Next()->peer, Move::kOwnDisk);
  EXPECT_FALSE(queue.Next());
  queue.Answered("a", 1s);
  EXPECT_EQ(queue.Next()->peer, "a");
  EXPECT_TRUE(queue.empty());
}

TEST(HandoverPlan, AFullCacheTakesTheHottestStandbys) {
  StandbyRoom room(1000);
  room.AddOwn(1000, 500);
  room.AddOwn(4, 500);
  EXPECT_TRUE(room.Take(64, 300));  // Far hotter than the half that makes way.
  EXPECT_FALSE(room.Take(64, 1));
  EXPECT_FALSE(room.Take(16, 1));

  StandbyRoom thrashing(1000);
  thrashing.AddOwn(1000, 1000);
  EXPECT_TRUE(thrashing.Take(1000, 100));
  EXPECT_FALSE(thrashing.Take(1000, 1));
}

TEST(HandoverPlan, ACacheThatMissesWhatItEvictedKeepsOnlyATenthForOthers) {
  StandbyRoom room(1000, /*thrashes=*/true);
  room.AddOwn(4, 1000);
  EXPECT_TRUE(room.Take(64, 100));
  EXPECT_FALSE(room.Take(64, 1));
}

TEST(HandoverPlan, AKeyIsWarmWithItsLastMove) {
  const auto move = [](catalog::FileId file, placement::Key key) {
    Move one = MoveOf("a", cache::EntryName(cache::EntryKind::kColumn, file, ""), 10, 5);
    one.entry.set_placement_key(key);
    return one;
  };
  const std::vector moves = {move(1, 9), move(2, 9), move(2, 0)};
  KeyProgress progress(moves);
  const auto make = [&](size_t index) {
    pb::Entries entries;
    *entries.add_entries() = moves[index].entry;
    return progress.NoteMade(entries);
  };
  EXPECT_TRUE(make(1).empty());
  EXPECT_EQ(make(2), std::vector<placement::Key>{2});
  EXPECT_EQ(make(0), std::vector<placement::Key>{9});
}

TEST(OfferInbox, AHolderIsAwaitedUntilItsOffersHaveBeenWorkedThrough) {
  OfferInbox inbox;
  pb::Entries offer;
  offer.add_entries();
  EXPECT_TRUE(inbox.Add("a", offer));
  EXPECT_FALSE(inbox.Add("b", {}));
  EXPECT_EQ(inbox.Take({}).size(), 1);
  EXPECT_TRUE(inbox.Add("a", {}));
  inbox.Add("b", offer);
  EXPECT_EQ(inbox.Take({}).at(0).peer, "b");
  EXPECT_FALSE(inbox.Add("a", {}));
}

struct Side {
  pb::Entries Ask(const pb::HandoverRequest& request) {
    pb::Entries reply;
    EXPECT_TRUE(reply.ParseFromString(shelf.Answer(request.SerializeAsString())));
    return reply;
  }

  ScratchDir dir;
  cache::DiskCache cache{{.dir = dir.path(), .capacity_bytes = 1 << 20, .spare_disk_bytes = 0}};
  Shelf shelf{cache};
};

// Of a kind that handover has never heard of.
std::string NameOf(catalog::FileId file) { return cache::EntryName(cache::EntryKind{'?'}, file, "part"); }

TEST(Shelf, AnHeirPullsTheHotEntriesOfItsFilesWhateverTheirKind) {
  constexpr catalog::FileId kFiles = 60;
  const std::vector seeds = {placement::SeedOf("old"), placement::SeedOf("new")};
  Side old_owner;
  for (catalog::FileId file = 0; file < kFiles; ++file) {
    old_owner.cache.Put(NameOf(file), cache::Chunk::Of(std::to_string(file)));
    for (uint64_t use = 0; use < file % 4; ++use) old_owner.cache.Touch(NameOf(file), /*joined=*/file % 5 == 0);
  }
  pb::HandoverRequest request;
  request.mutable_list()->set_heir(seeds[1]);
  request.mutable_list()->mutable_workers()->Assign(seeds.begin(), seeds.end());
  request.mutable_list()->set_joined(true);
  const pb::Entries listed = old_owner.Ask(request);
  *request.mutable_pull() = listed;
  Side heir;
  heir.shelf.PutIn(old_owner.Ask(request));

  for (catalog::FileId file = 0; file < kFiles; ++file) {
    const bool due = (file % 4 >= 1 && file % 5 == 0) || (file % 4 >= 2 && placement::Owner(file, seeds) == 1);
    EXPECT_EQ(heir.cache.Get(NameOf(file)).value_or(cache::Chunk()).bytes, due ? std::to_string(file) : "") << file;
  }
  heir.cache.ForEach([](std::string_view name, auto, cache::Heat heat) {
    EXPECT_EQ(heat.uses, cache::FileOfEntry(name).value() % 4);
    EXPECT_EQ(heat.joined, cache::FileOfEntry(name).value() % 5 == 0);
  });
}

TEST(Shelf, AnEntryGoesWithTheGroupThatLastReadIt) {
  const placement::Key group = placement::GroupOf(1, {}, 1);
  Side holder;
  for (const catalog::FileId file : {1, 2, 3}) holder.cache.Put(NameOf(file), cache::Chunk::Of("x"), {.uses = 5});
  for (const catalog::FileId file : {1, 2}) holder.cache.Touch(NameOf(file), false, group);
  holder.cache.Touch(NameOf(2));
  pb::HandoverRequest request;
  request.mutable_list()->set_key(1);
  EXPECT_TRUE(holder.Ask(request).entries().empty());
  request.mutable_list()->set_key(group);
  const pb::Entries listed = holder.Ask(request);
  EXPECT_EQ(listed.entries_size(), 2);

  *request.mutable_pull() = listed;
  Side heir;
  heir.shelf.PutIn(holder.Ask(request));
  EXPECT_EQ(heir.shelf.List([&](placement::Key key, cache::Heat) { return key == group; }).size(), 2);
}

TEST(Shelf, DeclinesWhatItHasOnDiskAndEverythingOnceItLeaves) {
  Side side;
  side.cache.Put(NameOf(1), cache::Chunk::Of("x"));
  side.cache.KeepInMemory(NameOf(2), cache::Chunk::Of("x"));
  pb::HandoverRequest request;
  request.mutable_offer();
  side.Ask(request);
  EXPECT_EQ(NamesOf(side.shelf.Choose({MoveOf("a", NameOf(1), 1, 5), MoveOf("a", NameOf(2), 1, 5)}, 1)),
            Names{"a:" + NameOf(2)});
  side.shelf.Close();
  EXPECT_THROW(side.Ask(request), Error);
}

// As after an offer of everything. Gives the bytes that were sent for blocks, without their tables.
uint64_t GiveAll(Side& giver, Side& heir, bool is_standby = false) {
  std::vector<Move> offered;
  for (const pb::Entry& entry : giver.shelf.List([](catalog::FileId, cache::Heat) { return true; }))
    offered.push_back({"giver", entry});
  pb::HandoverRequest request;
  request.mutable_pull();
  for (const Move& move : is_standby ? heir.shelf.ChooseSpare(offered) : heir.shelf.Choose(offered, 1))
    *request.mutable_pull()->add_entries() = move.entry;
  pb::Entries come = giver.Ask(request);
  uint64_t bytes = 0;
  for (const pb::Entry& entry : come.entries()) bytes += entry.blocks().size() - cache::BlockTableBytes(entry.size());
  for (const Move& move : heir.shelf.Present(offered)) *come.add_entries() = move.entry;
  heir.shelf.PutIn(come, is_standby);
  return bytes;
}

TEST(Shelf, EntriesInUseReachTheHeirsMemoryAlsoFromItsOwnDisk) {
  using Tier = cache::DiskCache::Tier;
  Side leaver;
  Side heir;
  for (const auto& [file, uses] : {std::pair(1, 9U), {2, 9U}, {3, 2U}}) leaver.cache.Adopt(NameOf(file), "x", {uses});
  heir.cache.Adopt(NameOf(2), "x", {2});
  EXPECT_EQ(GiveAll(leaver, heir), 2);
  EXPECT_EQ(heir.cache.TierOf(NameOf(1)), Tier::kMemory);
  EXPECT_EQ(heir.cache.TierOf(NameOf(2)), Tier::kMemory);
  EXPECT_EQ(heir.cache.TierOf(NameOf(3)), Tier::kDisk);
}

TEST(Shelf, FormsTravelPacked) {
  const std::string name = cache::EntryName(cache::EntryKind::kColumn, 1, "part");
  const std::string codes(64 << 10, '\x03');
  Side leaver;
  Side heir;
  leaver.cache.Adopt(name, codes, {2});
  const uint64_t sent = GiveAll(leaver, heir);
  EXPECT_EQ(heir.cache.Get(name).value_or(cache::Chunk()).bytes, codes);
  EXPECT_LT(sent, codes.size() / 2);
}

TEST(Shelf, FormsTakeOnlyTheRoomThatTheyNeedOnDisk) {
  constexpr catalog::FileId kFiles = 40;
  const std::string codes(64 << 10, '\x03');
  for (const bool is_standby : {false, true}) {
    Side giver;
    Side heir;
    for (catalog::FileId file = 1; file <= 2 * kFiles; ++file)
      (file <= kFiles ? giver : heir).cache.Adopt(cache::EntryName(cache::EntryKind::kColumn, file, ""), codes, {9});
    GiveAll(giver, heir, is_standby);
    EXPECT_EQ(heir.cache.disk_bytes(), 2 * giver.cache.disk_bytes()) << is_standby;
  }
}

TEST(Shelf, ANewNoteOfAFilesOrderReplacesAnOldOne) {
  const std::string name = cache::EntryName(cache::EntryKind::kRowOrder, 1, "");
  Side owner;
  Side runner_up;
  owner.cache.Adopt(name, "new", {9});
  runner_up.cache.Adopt(name, "old", {2});
  GiveAll(owner, runner_up);
  EXPECT_EQ(runner_up.cache.Get(name).value_or(cache::Chunk()).bytes, "new");
}

TEST(Shelf, BlocksThatAreDamagedOrOfAnotherNameOrDatabaseAreNotKept) {
  Side holder;
  holder.cache.Adopt(NameOf(1), std::string(40'000, 'x'), {9});
  pb::HandoverRequest request;
  request.mutable_pull()->add_entries()->set_name(NameOf(1));
  const pb::Entries sound = holder.Ask(request);
  const std::vector<std::function<void(pb::Entry&)>> harms = {
      [](pb::Entry& entry) { entry.mutable_blocks()->at(20'000) ^= 1; },
      [](pb::Entry& entry) { entry.mutable_blocks()->at(1) ^= 1; },
      [](pb::Entry& entry) { entry.mutable_blocks()->pop_back(); },
      [](pb::Entry& entry) { entry.set_size(entry.size() - 1); },
      [](pb::Entry& entry) { entry.set_size(uint64_t{1} << 60); },
      [](pb::Entry& entry) { entry.set_name(NameOf(2)); }};
  Side heir;
  for (const auto& harm : harms) {
    pb::Entries harmed = sound;
    pb::Entry& entry = *harmed.mutable_entries(0);
    harm(entry);
    heir.shelf.PutIn(harmed);
    EXPECT_EQ(heir.cache.disk_bytes(), 0);
    EXPECT_FALSE(heir.cache.Unpack(entry.name(), {entry.blocks(), entry.size()}));
  }
  const ScratchDir dir;
  cache::DiskCache foreign({.dir = dir.path(), .capacity_bytes = 1 << 20, .spare_disk_bytes = 0, .scope = "other"});
  Shelf(foreign).PutIn(sound);
  EXPECT_EQ(foreign.disk_bytes(), 0);
  heir.shelf.PutIn(sound);
  EXPECT_EQ(heir.cache.disk_bytes(), holder.cache.disk_bytes());
}

TEST(Shelf, AReplacementIsToldOfStandbysWithTheirOwnersUses) {
  Side owner;
  Side runner_up;
  owner.cache.Adopt(NameOf(1), "x", {100});
  GiveAll(owner, runner_up, /*is_standby=*/true);
  pb::HandoverRequest request;
  request.mutable_list()->set_key(1);
  const pb::Entries listed = runner_up.Ask(request);
  ASSERT_EQ(listed.entries_size(), 1);
  EXPECT_EQ(listed.entries(0).uses(), 100);
}

TEST(Shelf, AStandbyEntersAFullCacheAndOutlastsItsTraffic) {
  const std::string content(16 << 10, 'x');
  Side owner;
  Side runner_up;
  catalog::FileId next = 2;
  const auto read_others = [&](int count) {
    while (count-- > 0) runner_up.cache.Adopt(NameOf(next++), content, {3});
  };
  read_others(100);
  owner.cache.Adopt(NameOf(1), content, {100});
  EXPECT_EQ(GiveAll(owner, runner_up, /*is_standby=*/true), content.size());
  for (int round = 0; round < 20; ++round) {
    runner_up.shelf.RenewStandbys();
    read_others(30);
  }
  EXPECT_EQ(runner_up.cache.TierOf(NameOf(1)), cache::DiskCache::Tier::kDisk);
  EXPECT_FALSE(runner_up.cache.HeatOnDisk(NameOf(1)).hot());
}

TEST(Shelf, AnIdleFileThatIsRetiredLeavesMemoryAndThenTheDiskFirst) {
  const std::string content(16 << 10, 'x');
  Side side;
  for (const catalog::FileId file : {1, 2, 3}) side.cache.Put(NameOf(file), cache::Chunk::Of(content), {.uses = 9});
  EXPECT_TRUE(side.shelf.TakeIdleFiles().empty());
  side.cache.Touch(NameOf(2));
  EXPECT_EQ(side.shelf.TakeIdleFiles(), (FileSet{1, 3}));
  side.shelf.Retire({3});
  EXPECT_EQ(side.cache.TierOf(NameOf(3)), cache::DiskCache::Tier::kDisk);
  EXPECT_EQ(side.shelf.TakeIdleFiles(), (FileSet{1, 2}));
  for (catalog::FileId file = 4; side.cache.Contains(NameOf(3)); ++file) side.cache.Adopt(NameOf(file), content, {1});
  EXPECT_TRUE(side.cache.ContainsOnDisk(NameOf(1)) && side.cache.ContainsOnDisk(NameOf(4)));
}

TEST(Shelf, CoolingLetsNewFavouritesOvertakeOldOnes) {
  Side side;
  const auto use = [&](catalog::FileId file, int times) {
    side.cache.Put(NameOf(file), cache::Chunk::Of("x"));
    while (times-- > 0) side.cache.Touch(NameOf(file));
  };
  use(1, 10);
  side.cache.Cool();
  use(2, 6);
  EXPECT_EQ(side.shelf.List([](catalog::FileId, cache::Heat) { return true; }).front().name(), NameOf(2));
}

}  // namespace
}  // namespace varve::worker
