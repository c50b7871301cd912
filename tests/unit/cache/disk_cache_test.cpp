#include "cache/disk_cache.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <functional>
#include <random>
#include <thread>

#include "base/error.h"
#include "base/files.h"
#include "cache/entry_name.h"
#include "support/eventually.h"

namespace varve::cache {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kEntryBytes = 8000;
constexpr uint64_t kEntryDiskBytes = 8192;
constexpr int kEntriesThatFit = 100;
constexpr int kListLineBytes = 136;  // A file ends with one for each entry.

std::string NameOf(int entry) { return fmt::format("../entry\xff/{}", entry); }

std::string ContentOf(int entry) {
  std::string content;
  while (content.size() < kEntryBytes) content += fmt::format("{:07} ", entry);
  return content;
}

using Damage = std::function<void(const fs::path&)>;

const std::vector<Damage> kDamages = {
    [](const fs::path& file) { std::fstream(file).seekp(0).put('\2'); },  // In the table of blocks.
    [](const fs::path& file) { std::fstream(file).seekp(5000).put('x'); },
    [](const fs::path& file) { std::ignore = truncate(file.c_str(), 4096); },
    [](const fs::path& file) { std::ignore = truncate(file.c_str(), 0); },
    [](const fs::path& file) { unlink(file.c_str()); },
};

class DiskCacheTest : public ::testing::Test {
 protected:
  void Open() { cache_.emplace(options_); }

  // Reads like a scan does, and says whether it hit.
  bool Use(int entry) {
    const std::optional<Chunk> chunk = cache_->Get(NameOf(entry));
    if (!chunk) cache_->Put(NameOf(entry), Chunk::Of(ContentOf(entry)));
    EXPECT_TRUE(!chunk || chunk->bytes == ContentOf(entry)) << entry;
    cache_->Touch(NameOf(entry));
    return chunk.has_value();
  }

  int Hits(int first, int count) {
    int hits = 0;
    for (int entry = first; entry < first + count; ++entry) hits += Use(entry);
    return hits;
  }

  std::vector<fs::path> Files() const {
    std::error_code missing;
    return {fs::directory_iterator(options_.dir, missing), {}};
  }

  // As the file system counts them.
  uint64_t AllocatedBytes() const {
    uint64_t bytes = 0;
    for (struct stat status{}; const fs::path& file : Files())
      bytes += stat(file.c_str(), &status) == 0 ? status.st_blocks * 512 : 0;
    return bytes;
  }

  // With enough room for entries to share extents.
  void OpenLarge() {
    options_.capacity_bytes = options_.memory_bytes = 64 << 20;
    Open();
  }

  ScratchDir dir_;
  DiskCacheOptions options_{.dir = dir_.path() / "cache",
                            .capacity_bytes = kEntriesThatFit * kEntryDiskBytes,
                            .memory_bytes = 0,
                            .spare_disk_bytes = 0};
  std::optional<DiskCache> cache_;
};

TEST_F(DiskCacheTest, KeepsNothingUnderTheEmptyName) {
  Open();
  cache_->Put("", Chunk::Of(ContentOf(1)));
  cache_->KeepInMemory("", Chunk::Of(ContentOf(1)));
  EXPECT_FALSE(cache_->Get(""));
}

TEST_F(DiskCacheTest, StaysWithinItsCapacity) {
  Open();
  for (int entry = 0; entry < 5 * kEntriesThatFit; ++entry) {
    Use(entry);
    ASSERT_EQ(Files().size(), std::min<size_t>(entry + 1, kEntriesThatFit));
    ASSERT_EQ(cache_->disk_bytes(), Files().size() * kEntryDiskBytes);
  }
  cache_->Put("huge", Chunk::Of(std::string(options_.capacity_bytes, 'x')));
  EXPECT_FALSE(cache_->Contains("huge"));
  EXPECT_EQ(cache_->disk_bytes(), options_.capacity_bytes);
}

TEST_F(DiskCacheTest, ScansDoNotFlushTheHotSet) {
  Open();
  Hits(0, 80);
  EXPECT_EQ(Hits(0, 80), 80);
  for (int scan = 0; scan < 3; ++scan) Hits(1000, 10 * kEntriesThatFit);
  EXPECT_EQ(Hits(0, 80), 80);
}

TEST_F(DiskCacheTest, ANewHotSetReplacesTheOld) {
  Open();
  for (int round = 0; round < 10; ++round) Hits(0, 80);
  for (int round = 0; round < 5; ++round) Hits(1000, 80);
  EXPECT_EQ(Hits(1000, 80), 80);
}

TEST_F(DiskCacheTest, SurvivesARestartAndAScanRightAfterIt) {
  Open();
  Hits(0, 80);
  Open();
  Hits(1000, 5 * kEntriesThatFit);
  EXPECT_EQ(Hits(0, 80), 80);
}

TEST_F(DiskCacheTest, ARestartAppliesASmallerCapacityAndLeavesOtherFiles) {
  Open();
  Hits(0, 80);
  for (const char* name : {"notes.txt", "abcd", "1-2-zz"}) ReplaceFile(options_.dir / name, "mine");
  options_.capacity_bytes = 10 * kEntryDiskBytes;
  Open();
  EXPECT_EQ(Files().size(), 13U);
  EXPECT_EQ(ReadFile(options_.dir / "abcd"), "mine");
}

TEST_F(DiskCacheTest, ServesNothingThatWasWrittenForAnotherDatabase) {
  Open();
  Hits(0, 10);
  options_.scope = "another";
  Open();
  EXPECT_EQ(Hits(0, 10), 0);
}

TEST_F(DiskCacheTest, DamageIsAMissAndHeals) {
  Open();
  Hits(0, 10);
  for (const bool restart : {false, true}) {
    for (const Damage& damage : kDamages) {
      std::ranges::for_each(Files(), damage);
      if (restart) Open();
      EXPECT_EQ(Hits(0, 10), 0);
      EXPECT_EQ(Hits(0, 10), 10);
      EXPECT_EQ(Files().size(), 10U);
    }
  }
}

TEST_F(DiskCacheTest, SwappedFilesAreMisses) {
  Open();
  Hits(0, 2);
  const std::vector<fs::path> files = Files();
  const std::string first = ReadFile(files[0]);
  ReplaceFile(files[0], ReadFile(files[1]));
  ReplaceFile(files[1], first);
  EXPECT_EQ(Hits(0, 2), 0);
}

TEST_F(DiskCacheTest, WorksWithoutItsFolderAndTakesItUpAgain) {
  ReplaceFile(options_.dir, "a file in the way");
  Open();
  EXPECT_EQ(Hits(0, 10) + Hits(0, 10), 0);
  for (int round = 0; round < 2; ++round) {
    fs::remove_all(options_.dir);
    EXPECT_EQ(Hits(0, 10), 0);
    EXPECT_EQ(Hits(0, 10), 10);
  }
}

TEST_F(DiskCacheTest, AWriteThatRunsOutOfRoomLeavesNothing) {
  Open();
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{kEntryBytes / 2, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &tight);
  const int hits = Hits(0, 2 * kEntriesThatFit) + Hits(0, 10);
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_EQ(hits, 0);
  EXPECT_TRUE(Files().empty());
  Hits(0, kEntriesThatFit);
  EXPECT_EQ(Hits(0, kEntriesThatFit), kEntriesThatFit);
}

TEST_F(DiskCacheTest, GivesWayOnAFullDisk) {
  Open();
  Hits(0, 50);
  options_.spare_disk_bytes = fs::space(dir_.path()).capacity;
  Open();
  Use(1000);
  EXPECT_TRUE(Files().empty());
}

TEST_F(DiskCacheTest, MemoryServesOnlyWhatFitsAndHeldBytesOutliveEverything) {
  options_.memory_bytes = 20 * kEntryDiskBytes;
  Open();
  Hits(0, 50);
  const Chunk held = *cache_->Get(NameOf(0));
  std::ranges::for_each(Files(), kDamages[1]);
  int served = 0;
  for (int entry = 0; entry < 50; ++entry) served += cache_->Get(NameOf(entry)).has_value();
  EXPECT_EQ(served, 19);
  cache_.reset();
  EXPECT_EQ(held.bytes, ContentOf(0));
}

TEST_F(DiskCacheTest, DiscardsTheEntriesOfAnotherFormat) {
  Open();
  Hits(0, 10);
  for (const fs::path& file : Files()) fs::rename(file, fs::path(file).replace_extension());
  Open();
  EXPECT_TRUE(Files().empty());
  EXPECT_EQ(cache_->disk_bytes(), 0U);
}

TEST_F(DiskCacheTest, DiscardsTheFilesOfEarlierReleases) {
  fs::create_directories(options_.dir);
  for (const char* suffix : {"", ".2"})
    ReplaceFile(options_.dir / fmt::format("00a1b2c3d4e5f607-7-17-6e616d65{}", suffix), "old");
  Open();
  EXPECT_TRUE(Files().empty());
}

TEST_F(DiskCacheTest, EntriesShareFilesAndEachGivesItsRoomBackForGood) {
  constexpr int kEntries = 1000;
  OpenLarge();
  Hits(0, kEntries);
  EXPECT_LT(Files().size(), kEntries / 10U);
  for (int entry = 1; entry < kEntries; entry += 2) cache_->Erase(NameOf(entry));
  EXPECT_EQ(cache_->disk_bytes(), kEntries / 2 * kEntryDiskBytes);
  EXPECT_LT(AllocatedBytes(), cache_->disk_bytes() / 5 * 6);
  Open();
  for (int entry = 0; entry < kEntries; ++entry) EXPECT_EQ(Use(entry), entry % 2 == 0) << entry;
  cache_->EraseIf([](std::string_view) { return true; });
  EXPECT_TRUE(Files().empty());
}

TEST_F(DiskCacheTest, AFewLastingEntriesDoNotKeepTheLinesOfAllOthers) {
  constexpr int kEntries = 4000;
  options_.capacity_bytes = 1 << 30;
  for (const auto& [spacing, restarts] : {std::pair(1000, false), {1000, true}, {67, false}, {67, true}}) {
    Open();
    cache_->EraseIf([](std::string_view) { return true; });
    Hits(0, kEntries);
    if (restarts) Open();
    for (int step = 0; step < kEntries; ++step) {
      if (const int entry = step * 7 % kEntries; entry % spacing != 0) cache_->Erase(NameOf(entry));
    }
    EXPECT_LT(AllocatedBytes(), 3 * cache_->disk_bytes());
    Open();
    for (int entry = 0; entry < kEntries; entry += spacing) EXPECT_TRUE(Use(entry)) << entry;
  }
}

TEST_F(DiskCacheTest, DamageToASharedFileCostsOnlyTheEntryThatItHits) {
  OpenLarge();
  Hits(0, 50);
  ASSERT_EQ(Files().size(), 1U);
  kDamages[1](Files()[0]);
  std::fstream(Files()[0]).seekp(-20, std::ios::end).put('x');  // In the last entry's line.
  Open();
  EXPECT_EQ(Hits(0, 50), 48);
  EXPECT_EQ(Hits(0, 50), 50);
}

TEST_F(DiskCacheTest, TheFileThatIsBeingFilledHealsToo) {
  options_.capacity_bytes = 64 << 20;
  Open();
  for (const Damage& damage : kDamages) {
    cache_->EraseIf([](std::string_view) { return true; });
    Hits(0, 10);
    std::ranges::for_each(Files(), damage);
    EXPECT_LT(Hits(0, 10), 10);
    EXPECT_EQ(Hits(0, 10), 10);
  }
}

TEST_F(DiskCacheTest, AChunkIsWrittenOnlyIfItsFormDoesNotCome) {
  OpenLarge();
  for (const int entry : {1, 2}) cache_->Offer(NameOf(entry), Chunk::Of(ContentOf(entry)), /*awaits_form=*/true);
  cache_->DropSecondCopies(Now() - 1min);
  EXPECT_TRUE(Files().empty());
  cache_->Replace(NameOf(1), NameOf(3), Chunk::Of(ContentOf(3)));
  cache_->DropSecondCopies(Now() + 1min);
  const std::string written = ReadFile(Files().at(0));
  EXPECT_EQ(written.find(ContentOf(1)), std::string::npos);
  EXPECT_LT(written.find(ContentOf(3)), kEntryDiskBytes);
  EXPECT_LT(written.find(ContentOf(2)), 2 * kEntryDiskBytes);
}

TEST_F(DiskCacheTest, FewChunksWaitForTheirFormsAndAStopWritesThem) {
  options_.memory_bytes = 40 * kEntryDiskBytes;
  Open();
  for (int entry = 0; entry < 80; ++entry) cache_->Offer(NameOf(entry), Chunk::Of(ContentOf(entry)), true);
  EXPECT_EQ(Files().size(), 75U);
  for (int entry = 100; entry < 200; ++entry) cache_->KeepInMemory(NameOf(entry), Chunk::Of(ContentOf(entry)));
  ASSERT_EQ(cache_->TierOf(NameOf(79)), DiskCache::Tier::kDisk);
  EXPECT_TRUE(Use(79));
  Open();
  EXPECT_EQ(Hits(0, 80), 80);
}

TEST_F(DiskCacheTest, ASmallOrFullDiskTakesNothingFromMemory) {
  constexpr int kEntries = 100;
  const Chunk content = Chunk::Of(std::string(1 << 20, 'x'));
  options_.capacity_bytes = 32 << 20;
  options_.memory_bytes = 128 << 20;
  for (const uint64_t spare : {uint64_t{0}, fs::space(dir_.path()).capacity}) {
    options_.spare_disk_bytes = spare;
    Open();
    for (int entry = 0; entry < kEntries; ++entry) cache_->Offer(NameOf(entry), content);
    for (int entry = 0; entry < kEntries; ++entry) EXPECT_EQ(cache_->TierOf(NameOf(entry)), DiskCache::Tier::kMemory);
  }
}

TEST_F(DiskCacheTest, WritersReadersAndErasersLeaveNoFileBehind) {
  options_.memory_bytes = options_.capacity_bytes;
  Open();
  std::vector<std::jthread> users(6);
  for (unsigned seed = 0; seed < users.size(); ++seed) {
    users[seed] = std::jthread([&, random = std::mt19937(seed)]() mutable {
      for (int step = 0; step < 2000; ++step) {
        Use(static_cast<int>(random() % 300));
        cache_->Erase(NameOf(static_cast<int>(random() % 300)));
      }
    });
  }
  users.clear();
  EXPECT_FALSE(Files().empty());
  cache_->EraseIf([](std::string_view) { return true; });
  EXPECT_TRUE(Files().empty());
}

TEST_F(DiskCacheTest, ReadsAndChecksOnlyThePartsThatAreAskedFor) {
  std::string content(10 * kEntryBlockBytes + 5, '\0');
  // Some blocks are packed and some are not.
  for (std::mt19937 random(1); auto [i, byte] : std::views::enumerate(content)) {
    byte = static_cast<char>(i / kEntryBlockBytes % 2 == 0 ? random() : random() % 8);
  }
  Open();
  const std::string name = EntryName(EntryKind::kColumn, 1, "");
  const auto part = [&](size_t begin, size_t end) -> std::optional<std::string> {
    const auto found = cache_->GetPart(name, {}, [&](BlockReader& reader) { reader.Read(begin, end); });
    return found ? std::optional(std::string(found->bytes.substr(begin, end - begin))) : std::nullopt;
  };
  cache_->Adopt(name, content, {});
  for (size_t begin = 0; begin < content.size(); begin += 7001) {
    EXPECT_EQ(part(begin, begin + 20000), content.substr(begin, 20000));
  }
  int served = 0;
  for (int round = 0; round < 20; ++round) {
    cache_->Erase(name);
    cache_->Adopt(name, content, {});
    std::fstream(Files().at(0)).seekp(-100 - kListLineBytes, std::ios::end) << "damage";
    served += part(30000, 50000) == content.substr(30000, 20000);
    EXPECT_FALSE(part(content.size() - 1000, content.size()));
  }
  EXPECT_EQ(served, 20);
}

TEST_F(DiskCacheTest, ALoopOverMoreThanFitsInMemoryStillHitsThere) {
  constexpr int kEntries = 200;
  const std::string content(64 << 10, 'x');
  options_.capacity_bytes = 2 * kEntries * content.size();
  options_.memory_bytes = kEntries / 4 * content.size();
  Open();
  for (int entry = 0; entry < kEntries; ++entry) cache_->Adopt(NameOf(entry), content, {});
  int hits = 0;
  for (int use = 0; use < 20 * kEntries; ++use) {
    const std::string name = NameOf(use % kEntries);
    hits += cache_->TierOf(name) == DiskCache::Tier::kMemory;
    ASSERT_TRUE(cache_->Get(name));
    cache_->Touch(name);
  }
  EXPECT_GT(hits, 20 * kEntries / 8) << "half of the most that is possible";
}

TEST_F(DiskCacheTest, ReadsPastThePageCacheAreCheckedToo) {
  options_.memory_bytes = 1 << 20;
  options_.capacity_bytes = 64 << 20;
  Open();
  cache_->FitPageCache(0);
  const std::string content = std::string(100'000, 'y') + ContentOf(1);
  cache_->Adopt("large", content, {});
  {
    const auto ticket = cache_->ReadAhead("large", {});
    ASSERT_TRUE(ticket);
    EXPECT_EQ(cache_->ReadAhead("large", {}), ticket) << "scans share a read";
    EXPECT_EQ(cache_->Peek("large").value().bytes, content);
  }
  for (const Damage& damage : kDamages) {
    cache_->Erase("large");  // Or it might share the read from before the damage.
    cache_->Adopt("large", content, {});
    damage(Files().at(0));
    const auto ticket = cache_->ReadAhead("large", {});
    EXPECT_FALSE(cache_->Peek("large"));
  }
  Open();
  cache_->FitPageCache(0);
  std::vector<DirectReads::Ticket> tickets;
  for (int entry = 0; entry < 10; ++entry) {
    cache_->Adopt(NameOf(entry), content, {});
    if (auto ticket = cache_->ReadAhead(NameOf(entry), {})) tickets.push_back(std::move(ticket));
  }
  EXPECT_EQ(tickets.size(), 2U) << "a quarter of the memory may wait unread";
  tickets.clear();
  EXPECT_TRUE(cache_->ReadAhead(NameOf(9), {})) << "reads give it back";
  cache_.reset();
}

TEST_F(DiskCacheTest, APartThatWasReadAheadNeedsNoFurtherRequestAndIsCheckedToo) {
  options_.memory_bytes = 2 << 20;  // Too little for the entry.
  options_.capacity_bytes = 64 << 20;
  Open();
  cache_->FitPageCache(0);
  std::string content(1 << 20, '\0');
  for (std::mt19937 random(1); char& byte : content) byte = static_cast<char>(random() % 32);
  const std::string name = EntryName(EntryKind::kColumn, 1, "");
  constexpr size_t kStart = 3000;
  const auto reads_right = [&](Portion portion) {
    const auto place = [&](double share) { return kStart + static_cast<size_t>(share * (content.size() - kStart)); };
    const size_t begin = place(portion.from);
    const size_t size = place(portion.to) - begin;
    const auto part = cache_->GetPart(name, portion, [&](BlockReader& reader) {
      reader.Read(0, kStart);
      reader.Read(begin, begin + size);
    });
    if (!part) return false;
    EXPECT_TRUE(part->bytes.starts_with(content.substr(0, kStart)));
    EXPECT_TRUE(part->bytes.substr(begin, size) == content.substr(begin, size));
    return true;
  };
  for (const bool is_damaged : {false, true}) {
    for (const float from : {0.F, 0.125F, 0.25F, 0.375F, 0.5F, 0.625F, 0.75F, 0.875F}) {
      cache_->Erase(name);
      cache_->Adopt(name, content, {});
      const Portion portion{from, from + 0.125F};
      ASSERT_TRUE(reads_right({0.5, 0.51}));  // This leaves the entry's head in memory.
      const fs::path file = Files().at(0);
      if (is_damaged) std::fstream(file).seekp(static_cast<int64_t>((from + 0.06) * fs::file_size(file))) << "damage";
      const auto ticket = cache_->ReadAhead(name, portion);
      ASSERT_TRUE(ticket);
      fs::remove(file);
      EXPECT_EQ(reads_right(portion), !is_damaged) << from;
    }
  }
}

TEST_F(DiskCacheTest, GrowsIntoSpareMemoryAndYieldsIt) {
  options_.memory_bytes = 10 * kEntryDiskBytes;
  uint64_t spare = 65 * kEntryDiskBytes;
  options_.spare_memory = [&] { return spare; };
  Open();
  for (int entry = 0; entry < 80; ++entry) {
    Use(entry);
    spare = 65 * kEntryDiskBytes - cache_->memory_bytes();
  }
  const uint64_t grown = cache_->memory_bytes();
  EXPECT_EQ(grown / kEntryDiskBytes, 59U) << "it leaves half of its own share spare";
  const uint64_t freed = cache_->Yield(UINT64_MAX);
  EXPECT_EQ(freed, grown - cache_->memory_bytes());
  EXPECT_EQ(cache_->memory_bytes() / kEntryDiskBytes, 9U);
  EXPECT_EQ(Hits(0, 80), 80);
}

TEST_F(DiskCacheTest, YieldsItsOwnMemoryOnlyWhileItIsLent) {
  options_.memory_bytes = 32 * kEntryDiskBytes;
  options_.spare_memory = [] { return 0; };
  Open();
  const auto memory_after_use = [&] {
    for (int round = 0; round < 32; ++round) Hits(0, 40);
    cache_->Yield(UINT64_MAX);
    return cache_->memory_bytes();
  };
  for (int entry = 0; entry < 40; ++entry) Use(entry);
  std::shared_ptr<void> loan = cache_->LendMemory();
  EXPECT_LE(memory_after_use(), options_.memory_bytes / 8);
  loan.reset();
  EXPECT_GT(memory_after_use(), options_.memory_bytes / 2);
}

TEST_F(DiskCacheTest, ASupersededEntryIsTheFirstToGo) {
  Open();
  for (int round = 0; round < 3; ++round) Hits(0, kEntriesThatFit - 1);
  cache_->Supersede(NameOf(50), NameOf(1000), Chunk::Of(ContentOf(1000)));
  EXPECT_TRUE(cache_->Contains(NameOf(50)));
  Use(1001);
  EXPECT_FALSE(cache_->Contains(NameOf(50)));
  EXPECT_TRUE(Use(1000));
  EXPECT_FALSE(cache_->IsTooSmall(Now()));
  for (int entry = 2000; entry < 2000 + kEntriesThatFit; ++entry) cache_->Adopt(NameOf(entry), ContentOf(entry), {9});
  EXPECT_TRUE(cache_->IsTooSmall(Now()));
  EXPECT_FALSE(cache_->IsTooSmall(Now() + 2min));
}

TEST_F(DiskCacheTest, ADiskThatThrashesKeepsAShareOfALoop) {
  Open();
  const auto loop = [&](int first, int count) {
    int hits = 0;
    for (int entry = first; entry < first + count; ++entry) {
      const bool is_hit = cache_->ContainsOnDisk(NameOf(entry));
      hits += is_hit;
      if (!is_hit) cache_->NoteMiss(NameOf(entry));
      if (!is_hit) cache_->Offer(NameOf(entry), Chunk::Of(ContentOf(entry)));
      for (int use = 0; use < 2; ++use) cache_->Touch(NameOf(entry));
    }
    return hits;
  };
  loop(1000, kEntriesThatFit);
  loop(0, kEntriesThatFit * 2);
  EXPECT_FALSE(cache_->IsThrashing(Now())) << "nothing that was evicted has come back";
  for (int round = 0; round < 3; ++round) EXPECT_GT(loop(0, kEntriesThatFit * 2), kEntriesThatFit * 2 / 3);
  EXPECT_FALSE(cache_->IsThrashing(Now() + 1min));
}

TEST_F(DiskCacheTest, WhatIsReadOnlyOnceLeavesMemory) {
  options_.capacity_bytes = options_.memory_bytes = 1 << 20;
  Open();
  for (const char* name : {"once", "twice"}) {
    cache_->Put(name, Chunk::Of(std::string(100'000, 'x')));
    cache_->Touch(name);
  }
  cache_->Touch("twice");
  cache_->DropSecondCopies(Now());
  EXPECT_EQ(cache_->TierOf("once"), DiskCache::Tier::kMemory);
  cache_->DropSecondCopies(Now() + 1min);
  EXPECT_EQ(cache_->TierOf("once"), DiskCache::Tier::kDisk);
  EXPECT_EQ(cache_->TierOf("twice"), DiskCache::Tier::kMemory);
}

TEST_F(DiskCacheTest, NeverGivesWrongBytesWhileTheDiskIsRavaged) {
  options_.memory_bytes = 10 * kEntryDiskBytes;
  Open();
  std::atomic<int> hits = 0;
  {
    const std::jthread vandal([this](const std::stop_token& stop) {
      for (size_t turn = 0; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(5))) {
        for (const fs::path& file : Files()) kDamages[++turn % kDamages.size()](file);
        rmdir(options_.dir.c_str());
      }
    });
    std::vector<std::jthread> readers(8);
    for (unsigned seed = 0; seed < readers.size(); ++seed) {
      readers[seed] = std::jthread([&, random = std::mt19937(seed)]() mutable {
        for (int read = 0; read < 1000; ++read) hits += Use(static_cast<int>(random() % 150));
      });
    }
  }
  EXPECT_GT(hits, 0);
  EXPECT_LE(cache_->disk_bytes(), options_.capacity_bytes);
  EXPECT_LE(Files().size() * kEntryDiskBytes, cache_->disk_bytes());
}

}  // namespace
}  // namespace varve::cache
