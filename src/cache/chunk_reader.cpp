#include "cache/chunk_reader.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <expected>
#include <list>
#include <mutex>
#include <unordered_map>

#include "base/cause.h"
#include "base/thread_pool.h"
#include "base/waiting.h"
#include "cache/old_files.h"

namespace varve::cache {
namespace {

// Each fetch has a thread. Prefetches get only some, so that a reader who waits never queues behind them.
constexpr size_t kMaxFetches = 224;
constexpr size_t kMaxFetchesUnawaited = 192;
constexpr size_t kMaxFetchesForPrefetch = 96;
constexpr size_t kMostChunksInTurn = 64;
// Between these, they take a quarter as much again as the chunks in memory.
constexpr uint64_t kLeastBytesForPrefetch = 8 << 20;
constexpr uint64_t kMaxBytesForPrefetch = 128 << 20;
// Of the cache, for what one scan has fetched and not yet read. A few such scans fit on probation.
constexpr uint64_t kLookaheadDivisor = 32;
// What one scan has asked of the disk and not yet read.
constexpr uint64_t kLeastDiskLookahead = 4 << 20;
constexpr uint64_t kMostDiskLookahead = 16 << 20;
constexpr uint64_t kDiskLookaheadDivisor = 64;
// A request costs about as much as reading this in vain.
constexpr uint64_t kLongestGapInRange = 64 << 10;
constexpr uint64_t kLongestRange = 4 << 20;
// Until the disk is this full, a form pushes nothing out.
constexpr uint64_t kRoomyDivisor = 2;

std::optional<Found> AskPeer(const ChunkId& id, const ReadContext& context) try {
  std::optional<Found> found = context.ask_peer ? context.ask_peer(id) : std::nullopt;
  const bool fits = found && (found->is_form ? !id.form.empty() : found->bytes.size() == id.range.length);
  return fits ? std::move(found) : std::nullopt;
} catch (const std::exception& error) {
  spdlog::debug("a peer gave no chunk: {}", error.what());
  return std::nullopt;
}

std::string FetchName(const ChunkId& id) { return id.form.empty() ? EntryName(id) : id.form; }

bool IsJoined(const ChunkId& id, const ReadContext& context) { return context.is_joined && context.is_joined(id.file); }

bool CountUse(DiskCache& cache, std::string_view name, const ChunkId& id, const ReadContext& context) {
  const auto key = context.placement_key_of ? std::optional(context.placement_key_of(id.file)) : std::nullopt;
  return cache.Touch(name, IsJoined(id, context), key);
}

struct ScanAhead {
  std::weak_ptr<ReadContext> context;
  Lookahead chunks;
};

// Chunks of one file that one request can fetch, in the file's order.
using Neighbours = std::vector<ChunkId>;

uint64_t EndOf(const ChunkId& id) { return id.range.offset + id.range.length; }

std::vector<Neighbours> GroupNeighbours(std::vector<ChunkId> ids) {
  std::ranges::sort(ids, {}, [](const ChunkId& id) { return std::pair(id.file, id.range.offset); });
  const auto joins = [](const Neighbours& group, const ChunkId& id) {
    const uint64_t end = EndOf(group.back());
    return id.file == group.back().file && id.old_file_bytes == 0 && id.range.offset >= end &&
           id.range.offset - end <= kLongestGapInRange && EndOf(id) - group.front().range.offset <= kLongestRange;
  };
  std::vector<Neighbours> groups;
  for (ChunkId& id : ids) {
    if (groups.empty() || !joins(groups.back(), id)) groups.emplace_back();
    groups.back().push_back(std::move(id));
  }
  return groups;
}

// Covers some neighbours, and is read when the first of them is needed from the store.
struct SharedRange {
  store::ByteRange range;
  std::string bytes;
};

struct Fetch {
  std::condition_variable_any finished;
  std::optional<std::expected<Found, Error>> outcome;
};

}  // namespace

struct ChunkReader::State {
  State(const ChunkReaderOptions& options, std::shared_ptr<store::ObjectStore> store)
      : cache(options),
        store(std::move(store)),
        max_bytes_for_prefetch(std::clamp(options.memory_bytes / 4, kLeastBytesForPrefetch, kMaxBytesForPrefetch)),
        disk_lookahead_bytes(
            std::clamp(options.memory_bytes / kDiskLookaheadDivisor, kLeastDiskLookahead, kMostDiskLookahead)) {}

  std::optional<Found> Get(const ChunkId& id) {
    const auto form = [&]() -> std::optional<Found> {
      std::optional<Chunk> cached = id.form.empty() ? std::nullopt : cache.Get(id.form);
      return cached ? std::optional(Found{std::move(*cached), true}) : std::nullopt;
    };
    if (std::optional<Found> found = form()) return found;
    if (std::optional<Chunk> cached = cache.Get(EntryName(id))) return Found{std::move(*cached)};
    return form();  // It may have replaced the chunk between the two looks.
  }

  Found AwaitFetch(const ChunkId& id, const std::shared_ptr<ReadContext>& context) {
    const memory::WorkingFor shared(memory::kNobody);
    const std::string name = FetchName(id);
    const std::stop_token stop = context->cancel.token();
    const Waiting waiting;
    std::unique_lock lock(mutex);
    fetch_ended.wait(lock, stop, [&] { return fetches_in_pool < kMaxFetches || fetches.contains(name); });
    context->cancel.ThrowIfCanceled();
    if (fetches.try_emplace(name, std::make_shared<Fetch>()).second) StartFetch({id}, context);
    const std::shared_ptr<Fetch> fetch = fetches.at(name);
    fetch->finished.wait(lock, stop, [&] { return fetch->outcome.has_value(); });
    context->cancel.ThrowIfCanceled();
    if (!*fetch->outcome) throw Error(fetch->outcome->error());
    return **fetch->outcome;
  }

  // Call these two with the mutex held. This one leaves those that nobody fetches yet, and the caller must.
  void Claim(Neighbours& ids) {
    std::erase_if(
        ids, [&](const ChunkId& id) { return !fetches.try_emplace(FetchName(id), std::make_shared<Fetch>()).second; });
  }

  void StartFetch(Neighbours claimed, const std::shared_ptr<ReadContext>& context) {
    const uint64_t bytes = EndOf(claimed.back()) - claimed.front().range.offset;
    ++fetches_in_pool;
    bytes_in_flight += bytes;
    pool.Submit([this, claimed = std::move(claimed), bytes, context] {
      std::span<const ChunkId> rest = claimed;
      FetchSome(rest, *context);
      const std::lock_guard lock(mutex);
      // A peer had the first, and is asked for the others at once.
      for (const ChunkId& id : rest) StartFetch({id}, context);
      --fetches_in_pool;
      bytes_in_flight -= bytes;
      fetch_ended.notify_all();
      FetchAhead();
    });
  }

  // Ends the fetch of the first, and of all if that takes the store or fails. Drops those from `claimed`.
  std::optional<Error> FetchSome(std::span<const ChunkId>& claimed, ReadContext& context) {
    SharedRange shared{{claimed.front().range.offset, EndOf(claimed.back()) - claimed.front().range.offset}};
    std::expected<Found, Error> outcome;
    do {
      if (outcome) outcome = Obtain(claimed.front(), context, shared);
      const std::lock_guard lock(mutex);
      const std::shared_ptr<Fetch> fetch = fetches.extract(FetchName(claimed.front())).mapped();
      fetch->outcome = outcome;
      fetch->finished.notify_all();
      claimed = claimed.subspan(1);
    } while (!claimed.empty() && (!outcome || !shared.bytes.empty()));
    return outcome ? std::nullopt : std::optional(outcome.error());
  }

  DiskCache::Tier TierOf(const ChunkId& id) const {
    const DiskCache::Tier of_form = cache.TierOf(id.form);
    return of_form != DiskCache::Tier::kNone ? of_form : cache.TierOf(EntryName(id));
  }

  std::vector<ChunkId> Missing(std::span<const ChunkId> ids) const {
    std::vector<ChunkId> missing;
    std::ranges::copy_if(ids, std::back_inserter(missing),
                         [&](const ChunkId& id) { return TierOf(id) == DiskCache::Tier::kNone; });
    return missing;
  }

  // Makes `change` to what the scan will read from the disk, and asks the disk for as much of it as is now due.
  void ReadDiskAhead(ReadContext& context, std::invocable<Lookahead&> auto change) {
    std::vector<ChunkId> due;
    std::unique_lock lock(context.on_disk_mutex);
    if (!context.reads_disk_ahead.exchange(true)) context.on_disk.emplace(disk_lookahead_bytes);
    change(*context.on_disk);
    while (std::optional<ChunkId> id = context.on_disk->Next()) due.push_back(std::move(*id));
    lock.unlock();
    for (const ChunkId& id : due) {
      auto ticket = cache.Contains(id.form) ? cache.ReadAhead(id.form, id.needed) : cache.ReadAhead(EntryName(id), {});
      if (!ticket) continue;
      const std::lock_guard again(context.on_disk_mutex);
      context.on_disk->Hold(id, std::move(ticket));
    }
  }

  // Call these three with the mutex held.
  void StartUnlessBusy(std::vector<ChunkId> ids, const std::shared_ptr<ReadContext>& context) {
    for (Neighbours& group : GroupNeighbours(std::move(ids))) {
      if (fetches_in_pool >= kMaxFetchesUnawaited) return;
      Claim(group);
      if (!group.empty()) StartFetch(std::move(group), context);
    }
  }

  Lookahead& LookaheadOf(const std::shared_ptr<ReadContext>& context) {
    for (ScanAhead& scan : scans) {
      if (scan.context.lock() == context) return scan.chunks;
    }
    context->has_lookahead = true;
    // Most misses of a disk that thrashes wait in memory.
    const uint64_t bytes = cache.IsThrashing(Now()) ? disk_lookahead_bytes : cache.capacity_bytes() / kLookaheadDivisor;
    return scans.emplace_back(context, Lookahead(bytes)).chunks;
  }

  // The scans take turns, so a large one does not hold up the others.
  void FetchAhead() {
    for (size_t idle = 0; idle < scans.size();) {
      if (fetches_in_pool >= kMaxFetchesForPrefetch || bytes_in_flight >= max_bytes_for_prefetch) return;
      const std::shared_ptr<ReadContext> context = scans.front().context.lock();
      if (!context || context->cancel.canceled() || scans.front().chunks.empty()) {
        scans.pop_front();
        continue;
      }
      std::vector<ChunkId> due;
      for (uint64_t bytes = 0; bytes < kLongestRange && due.size() < kMostChunksInTurn;) {
        std::optional<ChunkId> id = scans.front().chunks.Next();
        if (!id) break;
        bytes += id->range.length;
        due.push_back(std::move(*id));
      }
      idle = due.empty() ? idle + 1 : 0;
      StartUnlessBusy(std::move(due), context);
      scans.splice(scans.end(), scans, scans.begin());
    }
  }

  std::string FromStore(const ChunkId& id) try {
    return id.old_file_bytes != 0 ? old_files.Fetch(*store, id) : store->GetRange(catalog::DataKey(id.file), id.range);
  } catch (const Error& error) {
    throw OfDataFile(error, id.file);
  }

  std::string FromStore(const ChunkId& id, SharedRange& shared) {
    if (shared.range.length == id.range.length) return FromStore(id);
    if (shared.bytes.empty()) shared.bytes = FromStore({id.file, shared.range});
    return shared.bytes.substr(std::min(id.range.offset - shared.range.offset, shared.bytes.size()), id.range.length);
  }

  std::expected<Found, Error> Obtain(const ChunkId& id, ReadContext& context, SharedRange& shared) try {
    // An earlier fetch may have ended since the caller missed.
    if (std::optional<Found> cached = Get(id)) return std::move(*cached);
    const std::optional<Found> from_peer = shared.bytes.empty() ? AskPeer(id, context) : std::nullopt;
    Found found = from_peer ? *from_peer : Found{Chunk::Of(FromStore(id, shared))};
    if (!found.is_form && found.bytes.size() != id.range.length) {
      throw Error(sqlstate::kCorrupt, "{} is shorter than its catalog entry says", catalog::DataKey(id.file))
          .Because(Cause::kDataFile, id.file);
    }
    (from_peer ? context.bytes_from_peers : context.bytes_from_store) += id.range.length;
    const std::string name = found.is_form ? id.form : EntryName(id);
    if (context.is_borrowed && context.is_borrowed(id.file)) {
      cache.KeepInMemory(name, found);
    } else {
      cache.NoteMiss(id.form);
      cache.NoteMiss(EntryName(id));
      cache.Offer(name, found, /*awaits_form=*/!found.is_form && !id.form.empty(), found.blocks.get());
    }
    found.blocks.reset();
    return found;
  } catch (...) {
    return std::unexpected(CurrentError());
  }

  DiskCache cache;
  const std::shared_ptr<store::ObjectStore> store;
  OldFiles old_files;
  const uint64_t max_bytes_for_prefetch;
  const uint64_t disk_lookahead_bytes;
  std::mutex mutex;
  std::condition_variable_any fetch_ended;
  std::unordered_map<std::string, std::shared_ptr<Fetch>> fetches;
  size_t fetches_in_pool = 0;
  uint64_t bytes_in_flight = 0;  // Of those.
  std::list<ScanAhead> scans;
  ThreadPool pool = ThreadPool::ForTransfers(kMaxFetches);  // Last, since its tasks use the rest.
};

ChunkReader::ChunkReader(const ChunkReaderOptions& options, std::shared_ptr<store::ObjectStore> store)
    : state_(std::make_unique<State>(options, std::move(store))) {}

ChunkReader::~ChunkReader() = default;

Found ChunkReader::Read(const ChunkId& id, const std::shared_ptr<ReadContext>& context) {
  std::optional<Found> found = state_->Get(id);
  if (!found) found = state_->AwaitFetch(id, context);
  found->reused = CountUse(state_->cache, found->is_form ? id.form : EntryName(id), id, *context);
  if (found->reused) context->bytes_from_cache += id.range.length;
  return std::move(*found);
}

std::optional<Found> ChunkReader::ReadAgain(const ChunkId& id, ReadContext& context,
                                            absl::FunctionRef<bool(std::string_view)> is_sound) {
  const memory::WorkingFor shared(memory::kNobody);
  state_->cache.Erase(EntryName(id));
  Found found{Chunk::Of(state_->FromStore(id))};
  context.bytes_from_store += id.range.length;
  if (!is_sound(found.bytes)) return std::nullopt;
  state_->cache.Offer(EntryName(id), found);
  return found;
}

bool ChunkReader::Deserves(const Found& found, uint64_t form_bytes) {
  const DiskCache& cache = state_->cache;
  return cache.Admits(form_bytes) && (found.reused || cache.disk_bytes() < cache.capacity_bytes() / kRoomyDivisor);
}

void ChunkReader::Replace(const ChunkId& id, const Chunk& form) { state_->cache.Replace(EntryName(id), id.form, form); }

void ChunkReader::Prefetch(std::span<const ChunkId> ids, const std::shared_ptr<ReadContext>& context) {
  const memory::WorkingFor shared(memory::kNobody);
  std::vector<ChunkId> missing;
  for (const ChunkId& id : ids) {
    const DiskCache::Tier tier = state_->TierOf(id);
    if (tier == DiskCache::Tier::kMemory || context->cancel.canceled()) continue;
    if (tier == DiskCache::Tier::kDisk) {
      state_->ReadDiskAhead(*context, [&](Lookahead& chunks) { chunks.Add(id); });
      continue;
    }
    missing.push_back(id);
  }
  if (missing.empty()) return;
  // The rest of the scan waits for its joined tables.
  const bool is_urgent = IsJoined(missing.front(), *context);
  const std::lock_guard lock(state_->mutex);
  if (is_urgent && state_->bytes_in_flight < state_->max_bytes_for_prefetch)
    return state_->StartUnlessBusy(std::move(missing), context);
  for (Lookahead& ahead = state_->LookaheadOf(context); const ChunkId& id : missing) ahead.Add(id);
  state_->FetchAhead();
}

void ChunkReader::FetchNow(std::span<const ChunkId> ids, const std::shared_ptr<ReadContext>& context) {
  const memory::WorkingFor shared(memory::kNobody);
  std::vector<ChunkId> missing = state_->Missing(ids);
  if (missing.empty() || context->cancel.canceled()) return;
  const std::lock_guard lock(state_->mutex);
  state_->StartUnlessBusy(std::move(missing), context);
}

void ChunkReader::FetchHere(std::span<const ChunkId> ids, ReadContext& context) {
  const memory::WorkingFor shared(memory::kNobody);
  for (Neighbours& group : GroupNeighbours(state_->Missing(ids))) {
    std::unique_lock lock(state_->mutex);
    state_->Claim(group);
    lock.unlock();
    for (std::span<const ChunkId> rest = group; !rest.empty();) {
      if (const std::optional<Error> error = state_->FetchSome(rest, context)) throw Error(*error);
    }
  }
}

Lookahead::Held ChunkReader::Pass(catalog::FileId file, store::ByteRange range,
                                  const std::shared_ptr<ReadContext>& context) {
  const memory::WorkingFor shared(memory::kNobody);
  Lookahead::Held held;
  if (context->reads_disk_ahead)
    state_->ReadDiskAhead(*context, [&](Lookahead& chunks) { held = chunks.Pass(file, range); });
  if (!context->has_lookahead) return held;
  const std::lock_guard lock(state_->mutex);
  state_->LookaheadOf(context).Pass(file, range);
  state_->FetchAhead();
  return held;
}

bool ChunkReader::Touch(const ChunkId& id, const ReadContext& context) {
  DiskCache& cache = state_->cache;
  return CountUse(cache, cache.Contains(id.form) ? id.form : EntryName(id), id, context);
}

DiskCache& ChunkReader::cache() { return state_->cache; }

}  // namespace varve::cache
