#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "base/cancel.h"
#include "cache/chunk.h"
#include "cache/chunk_id.h"
#include "cache/disk_cache.h"
#include "cache/lookahead.h"
#include "catalog/ids.h"
#include "store/object_store.h"

namespace varve::cache {

struct Found : Chunk {
  bool is_form = false;
  bool reused = false;
  // If a peer has sent it packed, these spare packing it again for the disk.
  std::shared_ptr<const EntryBlocks> blocks;
};

// The reads of one scan, by the size of the chunks even where forms stood in. A prefetched chunk counts under its
// source, and not again when it is first read.
struct ReadContext {
  std::atomic<uint64_t> bytes_from_cache = 0;
  std::atomic<uint64_t> bytes_from_peers = 0;
  std::atomic<uint64_t> bytes_from_store = 0;
  // If set, a miss asks this before the store. It may block briefly, and gives nothing if no peer has the chunk.
  std::function<std::optional<Found>(const ChunkId&)> ask_peer;
  // If set, says whether the scan reads a file for a joined table.
  std::function<bool(catalog::FileId)> is_joined;
  // If set, gives the Heat::placement_key under which the scan reads a file.
  std::function<uint64_t(catalog::FileId)> placement_key_of;
  // If set, says whether a file's chunks are kept in memory only, since other workers' disks have them.
  std::function<bool(catalog::FileId)> is_borrowed;
  bool is_for_statement = false;  // Only such reads show what is hot.
  Cancellation cancel;

  // The reader's own notes. The flags spare a warm scan the locks.
  std::atomic<bool> has_lookahead = false;
  std::atomic<bool> reads_disk_ahead = false;
  std::mutex on_disk_mutex;
  std::optional<Lookahead> on_disk;
};

using ChunkReaderOptions = DiskCacheOptions;

// Reads table files through the bounded, checksummed cache on the local disk. A damaged, full or missing disk costs
// store reads and nothing else. Concurrent misses share one fetch, which no reader's cancel aborts, and neighbouring
// chunks share one request. Thread-safe.
class ChunkReader {
 public:
  ChunkReader(const ChunkReaderOptions& options, std::shared_ptr<store::ObjectStore> store);
  // Waits for the fetches in flight.
  ~ChunkReader();

  // The form if this cache or a peer has it, and otherwise the chunk.
  Found Read(const ChunkId& id, const std::shared_ptr<ReadContext>& context);
  // The chunk from the store, in place of one that has proved damaged. It is cached again only if it `is_sound`.
  std::optional<Found> ReadAgain(const ChunkId& id, ReadContext& context,
                                 absl::FunctionRef<bool(std::string_view)> is_sound);
  // These two fetch the missing chunks in parallel. They never block, and past a bound they do nothing. Prefetch goes
  // in order, and only as far ahead of the scan as the cache has room for. It reads ahead from the disk too.
  void FetchNow(std::span<const ChunkId> ids, const std::shared_ptr<ReadContext>& context);
  void Prefetch(std::span<const ChunkId> ids, const std::shared_ptr<ReadContext>& context);
  // Fetches them on this thread, so it takes no place of a scan's fetches. Readers share it.
  void FetchHere(std::span<const ChunkId> ids, ReadContext& context);
  // The scan has come to this part of the file, so what was prefetched of it no longer holds back the rest.
  // Hold the result while reading that part.
  Lookahead::Held Pass(catalog::FileId file, store::ByteRange range, const std::shared_ptr<ReadContext>& context);
  // Whether a form made of `found` should take its place. Not while the disk is scarce and this may be a one-off scan.
  bool Deserves(const Found& found, uint64_t form_bytes);
  void Replace(const ChunkId& id, const Chunk& form);
  // Counts a use of the form, or else of the chunk, without reading it. Says whether it was a reuse.
  bool Touch(const ChunkId& id, const ReadContext& context);

  DiskCache& cache();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace varve::cache
