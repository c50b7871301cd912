#include "cache/chunk_reader.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "base/crypto.h"
#include "store/standin/server.h"
#include "support/memory_store.h"

namespace varve::cache {
namespace {

constexpr catalog::FileId kFile = 7;
constexpr uint64_t kChunkBytes = 4000;
constexpr uint64_t kChunks = 1000;

ChunkId IdOf(uint64_t chunk) { return {kFile, {chunk * kChunkBytes, kChunkBytes}}; }
std::shared_ptr<ReadContext> NewContext() { return std::make_shared<ReadContext>(); }

// Range reads wait while it is shut.
class GatedStore : public testing::MemoryStore {
 public:
  std::string GetRange(const std::string& key, store::ByteRange range) override {
    ++arrivals_;
    arrivals_.notify_all();
    shut_.wait(true);
    return MemoryStore::GetRange(key, range);
  }

  void Shut() { shut_ = true; }
  void Open() {
    shut_ = false;
    shut_.notify_all();
  }
  void AwaitArrivals(int count) const {
    for (int seen = arrivals_; seen < count; seen = arrivals_) arrivals_.wait(seen);
  }

 private:
  std::atomic<bool> shut_ = false;
  std::atomic<int> arrivals_ = 0;
};

class ChunkReaderTest : public ::testing::Test {
 protected:
  ChunkReaderTest() {
    store_->Put(catalog::DataKey(kFile), file_);
    Restart(store_);
  }
  ~ChunkReaderTest() override { store_->Open(); }

  void Restart(std::shared_ptr<store::ObjectStore> store) { reader_.emplace(options_, std::move(store)); }

  // "right", "wrong", or the SQLSTATE.
  std::string Read(uint64_t chunk, const std::shared_ptr<ReadContext>& context = NewContext()) try {
    const bool right = reader_->Read(IdOf(chunk), context).bytes == file_.substr(chunk * kChunkBytes, kChunkBytes);
    return right ? "right" : "wrong";
  } catch (const Error& error) {
    return error.code();
  }

  std::future<std::string> StartRead(uint64_t chunk, const std::shared_ptr<ReadContext>& context = NewContext()) {
    return std::async(std::launch::async, [=, this] { return Read(chunk, context); });
  }

  void Prefetch(uint64_t first, uint64_t count, const std::shared_ptr<ReadContext>& context) {
    std::vector<ChunkId> ids;
    for (uint64_t chunk = first; chunk < first + count; ++chunk) ids.push_back(IdOf(chunk));
    reader_->Prefetch(ids, context);
  }

  ScratchDir dir_;
  const std::string file_ = RandomBytes(kChunks * kChunkBytes);
  const std::shared_ptr<GatedStore> store_ = std::make_shared<GatedStore>();
  const ChunkReaderOptions options_{.dir = dir_.path() / "cache", .capacity_bytes = 200 * 4096, .spare_disk_bytes = 0};
  std::optional<ChunkReader> reader_;
};

TEST_F(ChunkReaderTest, CountsEachReadUnderItsSource) {
  const auto context = NewContext();
  context->ask_peer = [this](const ChunkId& id) -> std::optional<Found> {
    if (id.range.offset == 0) return Found{Chunk::Of(file_.substr(0, kChunkBytes))};
    if (id.range.offset == kChunkBytes) return Found{Chunk::Of("of the wrong length")};
    if (id.range.offset == 2 * kChunkBytes) throw Error(sqlstate::kUnavailable, "the peer died");
    return std::nullopt;
  };
  Prefetch(2, 2, context);
  for (const uint64_t chunk : {0, 1, 2, 3, 0, 3}) EXPECT_EQ(Read(chunk, context), "right");
  EXPECT_EQ(context->bytes_from_peers, kChunkBytes);
  EXPECT_EQ(context->bytes_from_store, 3 * kChunkBytes);
  EXPECT_EQ(context->bytes_from_cache, 2 * kChunkBytes);
  EXPECT_EQ(store_->range_reads, 2U);
}

TEST_F(ChunkReaderTest, KeepsABorrowedChunkInMemoryOnly) {
  const auto context = NewContext();
  context->is_borrowed = [](catalog::FileId) { return true; };
  EXPECT_EQ(Read(0, context), "right");
  EXPECT_EQ(Read(0, context), "right");
  EXPECT_EQ(store_->range_reads, 1U);
  EXPECT_EQ(reader_->cache().disk_bytes(), 0U);
}

TEST_F(ChunkReaderTest, IsWarmAfterARestartAndServesPeersWithoutTheStore) {
  Read(0);
  Restart(store_);
  EXPECT_EQ(reader_->cache().disk_bytes(), 4096U);
  EXPECT_EQ(reader_->cache().Get(EntryName(IdOf(0))).value().bytes, file_.substr(0, kChunkBytes));
  EXPECT_FALSE(reader_->cache().Get(EntryName(IdOf(1))));
  const auto context = NewContext();
  EXPECT_EQ(Read(0, context), "right");
  EXPECT_EQ(context->bytes_from_cache, kChunkBytes);
  EXPECT_EQ(store_->range_reads, 1U);
}

TEST_F(ChunkReaderTest, AStampedeSharesOneFetchThatOutlivesItsCanceledLeader) {
  store_->Shut();
  const auto leading = NewContext();
  auto leader = StartRead(0, leading);
  store_->AwaitArrivals(1);
  Prefetch(0, 1, NewContext());
  std::vector<std::future<std::string>> others(99);
  for (auto& other : others) other = StartRead(0);
  leading->cancel.Cancel({sqlstate::kCanceled, "canceled"});
  EXPECT_EQ(leader.get(), sqlstate::kCanceled);
  store_->Open();
  for (auto& other : others) EXPECT_EQ(other.get(), "right");
  EXPECT_EQ(store_->range_reads, 1U);
}

TEST_F(ChunkReaderTest, PrefetchesAreBoundedAndLeaveRoomForReaders) {
  store_->Shut();
  for (uint64_t chunk = 1; chunk < kChunks; ++chunk) Prefetch(chunk, 1, NewContext());
  auto reader = StartRead(0);
  store_->AwaitArrivals(97);
  store_->Open();
  EXPECT_EQ(reader.get(), "right");
  reader_.reset();
  EXPECT_EQ(store_->range_reads, 97U);
}

TEST_F(ChunkReaderTest, PrefetchesKeepAFixedDistanceAheadOfTheScan) {
  const uint64_t ahead = (options_.capacity_bytes / 32 - 1) / kChunkBytes + 1;
  const auto scan = NewContext();
  Prefetch(0, kChunks, scan);
  store_->AwaitArrivals(1);
  reader_->Pass(kFile, {0, 3 * kChunkBytes}, scan);
  store_->AwaitArrivals(2);
  reader_.reset();
  EXPECT_EQ(scan->bytes_from_store, (ahead + 3) * kChunkBytes);
}

TEST_F(ChunkReaderTest, NeighboursShareARequestAndItsFailure) {
  const std::vector<ChunkId> ids = {IdOf(3), IdOf(0), IdOf(1), IdOf(1), IdOf(100), IdOf(102)};
  store_->Delete({catalog::DataKey(kFile)});
  EXPECT_THROW(reader_->FetchHere(ids, *NewContext()), Error);
  store_->Put(catalog::DataKey(kFile), file_);
  const int before = store_->range_reads;
  reader_->FetchNow(ids, NewContext());
  for (const uint64_t chunk : {0, 1, 3, 100, 102}) EXPECT_EQ(Read(chunk), "right");
  EXPECT_LE(store_->range_reads - before, 3);
}

TEST_F(ChunkReaderTest, NeighboursThatAPeerHasComeFromThere) {
  const auto context = NewContext();
  context->ask_peer = [this](const ChunkId& id) -> std::optional<Found> {
    if (id.range.offset == 2 * kChunkBytes) return std::nullopt;
    return Found{Chunk::Of(file_.substr(id.range.offset, kChunkBytes))};
  };
  Prefetch(0, 4, context);
  for (const uint64_t chunk : {0, 1, 2, 3}) EXPECT_EQ(Read(chunk), "right");
  EXPECT_EQ(context->bytes_from_peers, 3 * kChunkBytes);
}

TEST_F(ChunkReaderTest, ReadersPastTheBoundWaitAndCanBeCanceled) {
  store_->Shut();
  std::vector<std::future<std::string>> readers(250);
  for (size_t chunk = 0; chunk < readers.size(); ++chunk) readers[chunk] = StartRead(chunk);
  store_->AwaitArrivals(224);
  const auto impatient = NewContext();
  auto canceled = StartRead(500, impatient);
  impatient->cancel.Cancel({sqlstate::kCanceled, "canceled"});
  EXPECT_EQ(canceled.get(), sqlstate::kCanceled);
  store_->Open();
  for (auto& reader : readers) EXPECT_EQ(reader.get(), "right");
  EXPECT_EQ(store_->range_reads, readers.size());
}

TEST_F(ChunkReaderTest, AFailedFetchIsAnErrorAndIsNotRemembered) {
  store_->Delete({catalog::DataKey(kFile)});
  EXPECT_EQ(Read(0), sqlstate::kMissingFile);
  store_->Put(catalog::DataKey(kFile), "short");
  EXPECT_EQ(Read(0), sqlstate::kCorrupt);
  store_->Put(catalog::DataKey(kFile), file_);
  EXPECT_EQ(Read(0), "right");
}

TEST_F(ChunkReaderTest, ReadingAPrefetchedChunkDoesNotMakeItHot) {
  constexpr uint64_t kHot = 150;
  for (uint64_t read = 0; read < 2 * kHot; ++read) Read(read % kHot);
  for (uint64_t chunk = kHot; chunk < kChunks; ++chunk) {
    const auto scan = NewContext();
    Prefetch(chunk, 1, scan);
    while (!reader_->cache().Get(EntryName(IdOf(chunk)))) std::this_thread::yield();
    EXPECT_EQ(Read(chunk, scan), "right");
  }
  Restart(store_);
  for (uint64_t chunk = 0; chunk < kHot; ++chunk) EXPECT_TRUE(reader_->cache().Get(EntryName(IdOf(chunk)))) << chunk;
}

TEST_F(ChunkReaderTest, IdenticalColdScansOfAFaultyStoreFetchEachChunkOnce) {
  const store::Credentials credentials{"access", "secret"};
  const store::standin::Server server(
      {.dir = dir_.path() / "store", .credentials = credentials, .latency = 2ms, .error_rate = 0.2});
  const auto s3 = store::OpenS3(
      {.endpoint = "http://" + server.address().ToString(), .location = "s3://varve", .credentials = credentials});
  s3->Put(catalog::DataKey(kFile), file_);
  Restart(s3);

  constexpr uint64_t kScanned = 50;
  std::vector<std::future<uint64_t>> scans(100);
  for (auto& scan : scans) {
    scan = std::async(std::launch::async, [this] {
      const auto context = NewContext();
      Prefetch(0, kScanned / 2, context);
      for (uint64_t chunk = 0; chunk < kScanned; ++chunk) EXPECT_EQ(Read(chunk, context), "right");
      return context->bytes_from_store.load();
    });
  }
  uint64_t fetched = 0;
  for (auto& scan : scans) fetched += scan.get();
  EXPECT_EQ(fetched, kScanned * kChunkBytes);
}

}  // namespace
}  // namespace varve::cache
