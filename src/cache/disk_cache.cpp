#include "cache/disk_cache.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <mutex>
#include <random>
#include <vector>

#include "base/crypto.h"
#include "base/error.h"
#include "base/fallback.h"
#include "cache/entry_name.h"

namespace varve::cache {
namespace {

constexpr uint64_t kMemoryOverheadPerEntry = 256;
// A request takes the disk as long as this many bytes do.
constexpr uint64_t kCostOfRequest = 32 << 10;
// Once memory is full, an entry enters it when its recent reads have cost so many times its size. Otherwise scans of
// more than fits would evict each entry just before its next use.
constexpr uint64_t kCostToEarnMemory = 4;
// Those costs are halved whenever all reads together have cost so many times the size of the tier.
constexpr uint64_t kCostPerHalving = 16;
// A smaller cache is meant to miss, so its size bounds the memory too.
constexpr uint64_t kLeastRealCapacity = 32 << 20;
// Up to this size a read costs mostly the request, and a second copy costs little.
constexpr uint64_t kSmallEntryBytes = 32 << 10;
// An entry is at least so many times as large as a head that is kept.
constexpr uint64_t kBytesPerHeadByte = 8;
// By then the system has written a new file, before which it cannot drop its pages.
constexpr Duration kSecondCopyKeptFor = 40s;
// For so long after an entry was read whole, asking the system for its pages would only find them there.
constexpr Duration kTimeInPageCache = 30s;
// The room that one query gives back is soon taken by the next, and is not for just any entry.
constexpr Duration kMemoryScarceFor = 10s;
constexpr Duration kTooSmallFor = 1min;
constexpr Duration kThrashingFor = 20s;
constexpr size_t kMostHotVictims = 1 << 14;
// Writing every miss to a disk that thrashes doubles its cost, and evicts entries before their next use.
constexpr uint32_t kMissesPerWrite = 16;
constexpr uint64_t kExtentBytes = 8 << 20;
constexpr uint64_t kLeastExtents = 128;
constexpr Duration kWaitForForm = 3s;
constexpr uint64_t kMemoryPerUnwrittenByte = 8;
constexpr size_t kMostSecondCopiesListed = 1 << 16;

bool OneIn(uint32_t count) {
  thread_local std::minstd_rand random(RandomId());
  return random() % count == 0;
}

void ReadAll(BlockReader& reader) { reader.Read(0, reader.content().bytes.size()); }

std::string HeadName(const StoredEntry& entry) { return {reinterpret_cast<const char*>(&entry.id), sizeof entry.id}; }

StoredSpan SpanToRead(const StoredEntry& entry, Portion portion, const std::optional<Chunk>& head) {
  return head ? SpanOf(portion, head->bytes, entry.content_bytes, entry.stored_bytes)
              : StoredSpan{0, entry.stored_bytes};
}

uint64_t SubtractOrZero(uint64_t a, uint64_t b) { return a - std::min(a, b); }

// Readers ask for the empty name to mean that a chunk has no form, so it must never stand for any bytes.
bool MayKeep(std::string_view name) {
  if (name.empty()) NoteUnexpectedFallback("the cache was given an entry without a name");
  return !name.empty();
}

}  // namespace

DiskCache::DiskCache(const DiskCacheOptions& options)
    : options_(options),
      in_memory_(OwnMemory(), kSmallEntryBytes),
      on_disk_(options.capacity_bytes),
      folder_(options.dir, options.scope,
              {WholeDiskBlocks(std::min(options.capacity_bytes / kLeastExtents, kExtentBytes)),
               OwnMemory() / kMemoryPerUnwrittenByte},
              std::bind_front(&DiskCache::Forget, this)) {
  Restore();
}

DiskCache::Place DiskCache::Locate(std::string_view name) const {
  const std::shared_lock lock(mutex_);
  if (const Chunk* chunk = in_memory_.Find(name)) return {.in_memory = *chunk};
  const StoredEntryPtr* entry = on_disk_.Find(name);
  if (entry == nullptr) return {};
  const uint64_t bytes = (*entry)->content_bytes + kMemoryOverheadPerEntry;
  return {.on_disk = *entry,
          .fits_in_memory = Now() >= memory_scarce_until_ && in_memory_.bytes() + bytes <= MemoryLimit()};
}

std::optional<Chunk> DiskCache::ReadDisk(std::string_view name, const StoredEntryPtr& entry,
                                         const std::optional<Chunk>& head, StoredSpan span, ReadParts read) try {
  const memory::WorkingFor shared(memory::kNobody);
  std::optional<BlockReader> reader = folder_.Open(name, *entry, {head, direct_reads_.Await(entry->id, span)});
  if (!reader) return std::nullopt;
  read(*reader);
  if (span.size() == entry->stored_bytes) entry->read_at = Now();
  return reader->content();
} catch (const Error& fault) {
  Forget(name, entry, fault);
  return std::nullopt;
}

std::optional<Chunk> DiskCache::ReadWhole(std::string_view name, const StoredEntryPtr& entry) {
  return ReadDisk(name, entry, std::nullopt, {0, entry->stored_bytes}, ReadAll);
}

void DiskCache::CountRead(StoredEntry& entry, uint64_t bytes) {
  entry.cost_of_reads += kCostOfRequest + bytes;
  cost_since_halving_ += kCostOfRequest + bytes;
  if (cost_since_halving_ < kCostPerHalving * OwnMemory() || OwnMemory() == 0) return;
  const std::shared_lock lock(mutex_);
  uint64_t cost = cost_since_halving_;
  if (cost < kCostPerHalving * in_memory_.bytes() || !cost_since_halving_.compare_exchange_strong(cost, 0)) return;
  on_disk_.ForEach(
      [](std::string_view, const StoredEntryPtr& other, Heat) { other->cost_of_reads = other->cost_of_reads / 2; });
}

bool DiskCache::HasEarnedMemory(const Place& place) const {
  const uint64_t bytes = place.on_disk->content_bytes;
  return in_memory_.Admits(bytes + kMemoryOverheadPerEntry) &&
         (place.fits_in_memory || bytes <= kSmallEntryBytes ||
          place.on_disk->cost_of_reads >= kCostToEarnMemory * bytes);
}

std::optional<Chunk> DiskCache::Promote(std::string_view name, const StoredEntryPtr& entry) {
  entry->cost_of_reads = 0;
  std::optional<Chunk> chunk = ReadWhole(name, entry);
  if (chunk) KeepInMemory(name, *chunk);
  return chunk;
}

std::optional<Chunk> DiskCache::FindHead(const StoredEntry& entry) const {
  const std::string name = HeadName(entry);
  const std::shared_lock lock(mutex_);
  const Chunk* head = in_memory_.Find(name);
  in_memory_.Touch(name);
  return head != nullptr ? std::optional(*head) : std::nullopt;
}

std::optional<Chunk> DiskCache::Get(std::string_view name) {
  const Place place = Locate(name);
  if (!place.on_disk) return place.in_memory;
  if (HasEarnedMemory(place)) return Promote(name, place.on_disk);
  CountRead(*place.on_disk, place.on_disk->stored_bytes);
  return ReadWhole(name, place.on_disk);
}

std::optional<Chunk> DiskCache::Peek(std::string_view name) {
  const Place place = Locate(name);
  return place.on_disk ? ReadWhole(name, place.on_disk) : place.in_memory;
}

std::optional<DiskCache::Part> DiskCache::GetPart(std::string_view name, Portion portion, ReadParts read) {
  Place place = Locate(name);
  if (!place.on_disk || HasEarnedMemory(place)) {
    if (place.on_disk) place.in_memory = Promote(name, place.on_disk);
    return place.in_memory ? std::optional(Part{std::move(*place.in_memory)}) : std::nullopt;
  }
  const memory::WorkingFor shared(memory::kNobody);
  StoredEntry& entry = *place.on_disk;
  const std::optional<Chunk> known_head = FindHead(entry);
  const StoredSpan span = SpanToRead(entry, portion, known_head);
  CountRead(entry, span.size());
  std::optional<Chunk> chunk = ReadDisk(name, place.on_disk, known_head, span, [&](BlockReader& reader) {
    read(reader);
    if (known_head) return;
    std::string head = reader.Head();
    if (head.size() * kBytesPerHeadByte > entry.content_bytes) return;
    KeepInMemory(HeadName(entry), Chunk::Of(std::move(head)), {.uses = Heat::kHotUses});
  });
  return chunk ? std::optional(Part{std::move(*chunk), false}) : std::nullopt;
}

DirectReads::Ticket DiskCache::ReadAhead(std::string_view name, Portion portion) try {
  const Place place = Locate(name);
  const std::shared_ptr<const Site> site = place.on_disk ? place.on_disk->site.load() : nullptr;
  if (!site || !site->extent) return nullptr;
  const StoredEntry& entry = *place.on_disk;
  const bool takes_all = portion.is_whole() || HasEarnedMemory(place);
  const StoredSpan span = SpanToRead(entry, portion, takes_all ? std::nullopt : FindHead(entry));
  if (folder_.IsDirect(*site->extent)) return direct_reads_.Start(entry.id, span, *site);
  if (entry.read_at.load() < Now() - kTimeInPageCache) site->extent->Advise(site->InExtent(span), POSIX_FADV_WILLNEED);
  return nullptr;
} catch (const Error& fault) {
  spdlog::debug("cannot read ahead: {}", fault.what());  // The read meets the same fault.
  return nullptr;
}

void DiskCache::FitPageCache(uint64_t room_bytes) {
  uint64_t hot_bytes = 0;
  const std::shared_lock lock(mutex_);
  on_disk_.ForEach([&](std::string_view, const StoredEntryPtr& entry, Heat heat) {
    hot_bytes += heat.hot() ? entry->stored_bytes : 0;
  });
  // Those in memory need no place there. Packed, they take about half as much.
  const uint64_t wanted = SubtractOrZero(hot_bytes, in_memory_.bytes() / 2);
  folder_.SetShareInPageCache(static_cast<double>(room_bytes) / static_cast<double>(wanted + 1));
}

bool DiskCache::Touch(std::string_view name, bool joined, std::optional<uint64_t> placement_key) {
  const std::shared_lock lock(mutex_);
  const bool reused_in_memory = in_memory_.Touch(name);
  return on_disk_.Touch(name, joined, placement_key) || reused_in_memory;
}

void DiskCache::Renew(std::string_view name) {
  const std::shared_lock lock(mutex_);
  on_disk_.Renew(name);
}

DiskCache::Tier DiskCache::TierOf(std::string_view name) const {
  const std::shared_lock lock(mutex_);
  if (in_memory_.Find(name) != nullptr) return Tier::kMemory;
  return on_disk_.Find(name) != nullptr ? Tier::kDisk : Tier::kNone;
}

bool DiskCache::ContainsOnDisk(std::string_view name) const {
  const std::shared_lock lock(mutex_);
  return on_disk_.Find(name) != nullptr;
}

Heat DiskCache::HeatOnDisk(std::string_view name) const {
  const std::shared_lock lock(mutex_);
  return on_disk_.HeatOf(name);
}

void DiskCache::Put(std::string_view name, const Chunk& chunk, Heat heat) {
  Adopt(name, chunk.bytes, heat);
  KeepInMemory(name, chunk, heat);
}

void DiskCache::Offer(std::string_view name, const Chunk& chunk, bool awaits_form, const EntryBlocks* blocks) {
  const memory::WorkingFor shared(memory::kNobody);
  const bool is_taken = !IsThrashing(Now()) || OneIn(kMissesPerWrite);
  const auto stored = [&] { return blocks != nullptr ? *blocks : folder_.Encode(name, chunk.bytes); };
  if (const StoredEntryPtr entry = is_taken ? ListOnDisk(name, stored(), {}) : nullptr) {
    awaits_form ? folder_.PutOff(name, entry) : folder_.Write(name, entry);
  }
  KeepInMemory(name, chunk);
}

void DiskCache::NoteMiss(std::string_view name) {
  const std::shared_lock lock(mutex_);
  if (hot_victims_.contains(HashBytes(name))) thrashing_until_ = Now() + kThrashingFor;
}

bool DiskCache::KeepLike(std::string_view old_name, std::string_view name, const Chunk& chunk) {
  std::shared_lock lock(mutex_);
  const bool on_disk = on_disk_.Find(old_name) != nullptr;
  const Heat heat = on_disk ? on_disk_.HeatOf(old_name) : in_memory_.HeatOf(old_name);
  lock.unlock();
  KeepInMemory(name, chunk, heat);
  if (on_disk) Adopt(name, chunk.bytes, heat);
  return on_disk ? ContainsOnDisk(name) : Contains(name);
}

void DiskCache::Replace(std::string_view old_name, std::string_view name, const Chunk& chunk) {
  if (KeepLike(old_name, name, chunk)) Erase(old_name);
}

void DiskCache::Supersede(std::string_view old_name, std::string_view name, const Chunk& chunk) {
  if (Contains(old_name) && KeepLike(old_name, name, chunk)) Demote(old_name);
}

std::vector<std::string> DiskCache::NamesOf(absl::FunctionRef<bool(std::string_view)> is_wanted) const {
  std::vector<std::string> names;
  const auto visit = [&](std::string_view name, const auto&, Heat) {
    if (is_wanted(name)) names.emplace_back(name);
  };
  const std::shared_lock lock(mutex_);
  in_memory_.ForEach(visit);
  on_disk_.ForEach(visit);
  return names;
}

void DiskCache::EraseIf(absl::FunctionRef<bool(std::string_view)> condemned) {
  for (const std::string& name : NamesOf(condemned)) Erase(name);
}

void DiskCache::DemoteIf(absl::FunctionRef<bool(std::string_view)> is_outdated) {
  for (const std::string& name : NamesOf(is_outdated)) Demote(name);
}

void DiskCache::Demote(std::string_view name) {
  const std::lock_guard lock(mutex_);
  in_memory_.Erase(name);
  ++memory_losses_;
  on_disk_.Demote(name);
}

void DiskCache::Erase(std::string_view name) {
  const memory::WorkingFor shared(memory::kNobody);
  std::unique_lock lock(mutex_);
  in_memory_.Erase(name);
  ++memory_losses_;
  const StoredEntryPtr* found = on_disk_.Find(name);
  if (found == nullptr) return;
  const StoredEntryPtr entry = *found;
  on_disk_.Erase(name);
  lock.unlock();
  folder_.Remove(*entry);
}

void DiskCache::Adopt(std::string_view name, std::string_view content, Heat heat) {
  const memory::WorkingFor shared(memory::kNobody);
  if (const StoredEntryPtr entry = ListOnDisk(name, folder_.Encode(name, content), heat)) folder_.Write(name, entry);
}

void DiskCache::Inherit(std::string_view name, Heat heat) {
  std::shared_lock lock(mutex_);
  on_disk_.Inherit(name, heat);
  in_memory_.Inherit(name, heat);
  lock.unlock();
  const Place place = Locate(name);
  if (!heat.in_use() || !place.fits_in_memory) return;
  if (const std::optional<Chunk> chunk = ReadWhole(name, place.on_disk)) KeepInMemory(name, *chunk, heat);
}

std::optional<EntryBlocks> DiskCache::Export(std::string_view name) {
  std::shared_lock lock(mutex_);
  const StoredEntryPtr entry = on_disk_.Find(name) != nullptr ? *on_disk_.Find(name) : nullptr;
  lock.unlock();
  try {
    if (std::optional<EntryBlocks> blocks = entry ? folder_.ReadBlocks(name, *entry) : std::nullopt) return blocks;
  } catch (const Error& fault) {
    Forget(name, entry, fault);
  }
  return Locate(name).in_memory.transform([&](const Chunk& chunk) { return folder_.Encode(name, chunk.bytes); });
}

void DiskCache::Import(std::string_view name, EntryBlocks blocks, Heat heat) {
  const memory::WorkingFor shared(memory::kNobody);
  if (name.size() > kMaxNameBytes || !AreSound(folder_.SeedOf(name, blocks.content_bytes), blocks)) return;
  const StoredEntryPtr entry = ListOnDisk(name, std::move(blocks), heat);
  if (!entry) return;
  Inherit(name, heat);  // Until they are written, the blocks are read from memory.
  folder_.Write(name, entry);
}

std::optional<Chunk> DiskCache::Unpack(std::string_view name, const EntryBlocks& blocks) const try {
  BlockReader reader({blocks.bytes}, folder_.SeedOf(name, blocks.content_bytes), blocks.content_bytes);
  ReadAll(reader);
  return reader.content();
} catch (const Error& fault) {
  spdlog::debug("cannot unpack a peer's entry: {}", fault.what());
  return std::nullopt;
}

void DiskCache::ForEach(const std::function<void(std::string_view, Size, Heat)>& visit) const {
  const std::shared_lock lock(mutex_);
  on_disk_.ForEach([&](std::string_view name, const StoredEntryPtr& entry, Heat heat) {
    visit(name, {entry->content_bytes, entry->DiskBytes()}, heat);
  });
}

void DiskCache::Cool() {
  const std::shared_lock lock(mutex_);
  on_disk_.Cool();
}

void DiskCache::DropSecondCopies(Instant now) {
  direct_reads_.Tidy();
  folder_.CloseFiles();
  folder_.WritePutOff(now - kWaitForForm);
  std::vector<std::pair<std::string, StoredEntryPtr>> settled;
  std::vector<Chunk> freed_after_unlocking;
  std::unique_lock lock(mutex_);
  for (; !new_in_memory_.empty() && now - new_in_memory_.front().first >= kSecondCopyKeptFor;
       new_in_memory_.pop_front()) {
    std::string& name = new_in_memory_.front().second;
    const StoredEntryPtr* entry = on_disk_.Find(name);
    const Chunk* copy = in_memory_.Find(name);
    if (entry == nullptr || copy == nullptr) continue;
    if (on_disk_.HeatOf(name).hot()) {
      settled.emplace_back(std::move(name), *entry);
      continue;
    }
    freed_after_unlocking.push_back(*copy);
    in_memory_.Erase(name);
    ++memory_losses_;
  }
  lock.unlock();
  for (const auto& [name, entry] : settled) {
    try {
      const std::shared_ptr<const Site> site = entry->site;
      if (site && site->extent) site->extent->Advise(site->span, POSIX_FADV_DONTNEED);
    } catch (const Error& fault) {
      Forget(name, entry, fault);
    }
  }
}

uint64_t DiskCache::Yield(uint64_t bytes) {
  std::vector<Chunk> freed_after_unlocking;
  const std::lock_guard lock(mutex_);
  const uint64_t before = in_memory_.bytes();
  freed_after_unlocking = ShrinkMemory(std::max(SubtractOrZero(before, bytes), LeastMemory()));
  return before - in_memory_.bytes();
}

std::shared_ptr<void> DiskCache::LendMemory() {
  ++loans_;
  return {this, [](DiskCache* cache) { --cache->loans_; }};
}

uint64_t DiskCache::MostMemory() const {
  return options_.capacity_bytes < kLeastRealCapacity ? options_.capacity_bytes : UINT64_MAX;
}

uint64_t DiskCache::LeastMemory() const { return loans_ > 0 ? OwnMemory() / 8 : OwnMemory(); }

uint64_t DiskCache::MemoryLimit() const {
  if (!options_.spare_memory) return OwnMemory();
  // Queries get the last of it, so that ordinary ones never wait for the tier to yield.
  const uint64_t possible = SubtractOrZero(in_memory_.bytes() + options_.spare_memory(), options_.memory_bytes / 2);
  return std::clamp(possible, LeastMemory(), MostMemory());
}

uint64_t DiskCache::memory_bytes() const {
  const std::shared_lock lock(mutex_);
  return in_memory_.bytes();
}

uint64_t DiskCache::disk_bytes() const {
  const std::shared_lock lock(mutex_);
  return on_disk_.bytes();
}

void DiskCache::Restore() try {
  for (auto& [name, entry] : folder_.List()) {
    // Release 0.5.0 could store an entry without a name.
    if (name.empty() || on_disk_.Find(name) != nullptr || !on_disk_.Admits(entry->stored_bytes)) {
      folder_.Remove(*entry);
    } else {
      on_disk_.Insert(std::move(name), entry->DiskBytes(), entry, {.uses = Heat::kHotUses});
    }
  }
  ShrinkDisk(options_.capacity_bytes);
} catch (const std::filesystem::filesystem_error& fault) {
  NoteDiskFault(fault);
}

void DiskCache::KeepInMemory(std::string_view name, const Chunk& chunk, Heat heat) {
  const memory::WorkingFor shared(memory::kNobody);
  const uint64_t bytes = chunk.bytes.size() + kMemoryOverheadPerEntry;
  if (!MayKeep(name) || !in_memory_.Admits(bytes)) return;
  std::vector<Chunk> freed_after_unlocking;
  const std::lock_guard lock(mutex_);
  if (in_memory_.Find(name) != nullptr) return;
  freed_after_unlocking = ShrinkMemory(SubtractOrZero(MemoryLimit(), bytes));
  in_memory_.Insert(std::string(name), bytes, chunk, heat);
  if (bytes > kSmallEntryBytes && new_in_memory_.size() < kMostSecondCopiesListed) {
    new_in_memory_.emplace_back(Now(), name);
  }
}

std::vector<Chunk> DiskCache::ShrinkMemory(uint64_t limit) {
  std::vector<Chunk> freed;
  while (auto evicted = in_memory_.EvictAbove(limit)) freed.push_back(std::move(evicted->value));
  if (freed.empty()) return freed;
  ++memory_losses_;
  memory_scarce_until_ = Now() + kMemoryScarceFor;
  return freed;
}

StoredEntryPtr DiskCache::ListOnDisk(std::string_view name, EntryBlocks blocks, Heat heat) try {
  VARVE_CHECK(name.size() <= kMaxNameBytes);
  if (!MayKeep(name)) return nullptr;
  const uint64_t reachable = SubtractOrZero(disk_bytes() + folder_.FreeBytes(), options_.spare_disk_bytes);
  const uint64_t room = std::min(options_.capacity_bytes, reachable);
  StoredEntryPtr entry = folder_.Take(std::move(blocks));
  const uint64_t bytes = entry->DiskBytes();
  // Another thread may take the room first.
  for (; on_disk_.Admits(bytes) && bytes <= room; ShrinkDisk(room - bytes)) {
    const std::lock_guard lock(mutex_);
    if (on_disk_.Find(name) != nullptr) break;
    if (on_disk_.bytes() + bytes > room) continue;
    on_disk_.Insert(std::string(name), bytes, entry, heat);
    return entry;
  }
  folder_.Remove(*entry);
  ShrinkDisk(room);
  return nullptr;
} catch (const std::filesystem::filesystem_error& fault) {
  NoteDiskFault(fault);
  return nullptr;
}

void DiskCache::ShrinkDisk(uint64_t limit) {
  std::vector<EvictionMap<StoredEntryPtr>::Evicted> victims;
  {
    const std::lock_guard lock(mutex_);
    while (auto evicted = on_disk_.EvictAbove(limit)) {
      if (hot_victims_.size() == kMostHotVictims) hot_victims_.clear();
      if (evicted->heat.hot()) hot_victims_.insert(HashBytes(evicted->name));
      victims.push_back(std::move(*evicted));
    }
  }
  for (const auto& [name, entry, heat] : victims) {
    folder_.Remove(*entry);
    if (heat.hot()) too_small_until_ = Now() + kTooSmallFor;
  }
}

void DiskCache::Forget(std::string_view name, const StoredEntryPtr& entry, const std::exception& fault) {
  const memory::WorkingFor shared(memory::kNobody);
  folder_.Remove(*entry);
  std::unique_lock lock(mutex_);
  const StoredEntryPtr* current = on_disk_.Find(name);
  if (current == nullptr || *current != entry) return;  // It had been evicted anyway.
  on_disk_.Erase(name);
  lock.unlock();
  NoteDiskFault(fault);
}

void DiskCache::NoteDiskFault(const std::exception& fault) {
  // Ever more rarely, or a broken disk would flood the log.
  const uint64_t count = ++disk_faults_;
  if (std::has_single_bit(count)) spdlog::warn("cache disk fault number {}: {}", count, fault.what());
}

}  // namespace varve::cache
