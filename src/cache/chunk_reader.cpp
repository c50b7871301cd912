#include "cache/chunk_reader.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <expected>
#include <mutex>
#include <unordered_map>

#include "base/thread_pool.h"
#include "cache/entry_name.h"

namespace varve::cache {
namespace {

// Each fetch has a thread. Prefetches get only some, so that a reader who waits never queues behind them.
constexpr size_t kMaxFetches = 128;
constexpr size_t kMaxFetchesForPrefetch = 64;
constexpr uint64_t kMaxBytesForPrefetch = 128 << 20;

std::optional<std::string> AskPeer(const ChunkId& id, const ReadContext& context) try {
  std::optional<std::string> bytes = context.ask_peer ? context.ask_peer(id) : std::nullopt;
  return bytes && bytes->size() == id.range.length ? std::move(bytes) : std::nullopt;
} catch (const std::exception& error) {
  spdlog::debug("a peer gave no chunk: {}", error.what());
  return std::nullopt;
}

struct Fetch {
  std::condition_variable_any finished;
  std::optional<std::expected<Chunk, Error>> outcome;
};

}  // namespace

std::string EntryName(const ChunkId& id) {
  static_assert(std::has_unique_object_representations_v<store::ByteRange>);
  return EntryName(EntryKind::kChunk, id.file, {reinterpret_cast<const char*>(&id.range), sizeof id.range});
}

struct ChunkReader::State {
  State(const ChunkReaderOptions& options, std::shared_ptr<store::ObjectStore> store)
      : cache(options), store(std::move(store)) {}

  Chunk AwaitFetch(const ChunkId& id, const std::string& name, const std::shared_ptr<ReadContext>& context) {
    const std::stop_token stop = context->cancel.token();
    std::unique_lock lock(mutex);
    fetch_ended.wait(lock, stop, [&] { return fetches.size() < kMaxFetches || fetches.contains(name); });
    context->cancel.ThrowIfCanceled();
    if (!fetches.contains(name)) StartFetch(id, name, context);
    const std::shared_ptr<Fetch> fetch = fetches.at(name);
    fetch->finished.wait(lock, stop, [&] { return fetch->outcome.has_value(); });
    context->cancel.ThrowIfCanceled();
    if (!*fetch->outcome) throw Error(fetch->outcome->error());
    return **fetch->outcome;
  }

  // Call with the mutex held.
  void StartFetch(const ChunkId& id, const std::string& name, const std::shared_ptr<ReadContext>& context) {
    fetches.emplace(name, std::make_shared<Fetch>());
    bytes_in_flight += id.range.length;
    pool.Submit([this, id, name, context] {
      std::expected<Chunk, Error> outcome = Obtain(id, name, *context);
      const std::lock_guard lock(mutex);
      const std::shared_ptr<Fetch> fetch = fetches.extract(name).mapped();
      bytes_in_flight -= id.range.length;
      fetch->outcome = std::move(outcome);
      fetch->finished.notify_all();
      fetch_ended.notify_all();
    });
  }

  std::expected<Chunk, Error> Obtain(const ChunkId& id, const std::string& name, ReadContext& context) try {
    // An earlier fetch may have ended since the caller missed.
    if (std::optional<Chunk> cached = cache.Get(name)) return std::move(*cached);
    std::optional<std::string> from_peer = AskPeer(id, context);
    Chunk chunk = Chunk::Of(from_peer ? std::move(*from_peer) : store->GetRange(catalog::DataKey(id.file), id.range));
    if (chunk.bytes.size() != id.range.length) {
      throw Error(sqlstate::kCorrupt, "{} is shorter than its catalog entry says", catalog::DataKey(id.file));
    }
    (from_peer ? context.bytes_from_peers : context.bytes_from_store) += id.range.length;
    if (context.is_borrowed && context.is_borrowed(id.file)) {
      cache.KeepInMemory(name, chunk);
    } else {
      cache.Put(name, chunk);
    }
    return chunk;
  } catch (...) {
    return std::unexpected(CurrentError());
  }

  DiskCache cache;
  const std::shared_ptr<store::ObjectStore> store;
  std::mutex mutex;
  std::condition_variable_any fetch_ended;
  std::unordered_map<std::string, std::shared_ptr<Fetch>> fetches;
  uint64_t bytes_in_flight = 0;
  ThreadPool pool{kMaxFetches};  // Last, since its tasks use the rest.
};

ChunkReader::ChunkReader(const ChunkReaderOptions& options, std::shared_ptr<store::ObjectStore> store)
    : state_(std::make_unique<State>(options, std::move(store))) {}

ChunkReader::~ChunkReader() = default;

Chunk ChunkReader::Read(const ChunkId& id, const std::shared_ptr<ReadContext>& context) {
  const std::string name = EntryName(id);
  std::optional<Chunk> chunk = state_->cache.Get(name);
  if (!chunk) chunk = state_->AwaitFetch(id, name, context);
  if (Touch(id, *context)) context->bytes_from_cache += id.range.length;
  return std::move(*chunk);
}

void ChunkReader::Prefetch(std::span<const ChunkId> ids, const std::shared_ptr<ReadContext>& context) {
  if (context->cancel.canceled()) return;
  for (const ChunkId& id : ids) {
    const std::string name = EntryName(id);
    if (state_->cache.Contains(name)) continue;
    const std::lock_guard lock(state_->mutex);
    if (state_->fetches.size() >= kMaxFetchesForPrefetch || state_->bytes_in_flight >= kMaxBytesForPrefetch) return;
    if (!state_->fetches.contains(name)) state_->StartFetch(id, name, context);
  }
}

bool ChunkReader::Touch(const ChunkId& id, const ReadContext& context) {
  return state_->cache.Touch(EntryName(id), context.is_joined && context.is_joined(id.file));
}

DiskCache& ChunkReader::cache() { return state_->cache; }

}  // namespace varve::cache
