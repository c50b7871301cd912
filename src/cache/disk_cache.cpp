#include "cache/disk_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <mutex>
#include <vector>

#include "base/crypto.h"
#include "base/error.h"
#include "cache/entry_name.h"
#include "cache/packing.h"

namespace varve::cache {
namespace {

constexpr uint64_t kMemoryOverheadPerEntry = 256;

uint64_t MemoryLimit(const DiskCacheOptions& options) { return std::min(options.memory_bytes, options.capacity_bytes); }

uint64_t SubtractOrZero(uint64_t a, uint64_t b) { return a - std::min(a, b); }

}  // namespace

DiskCache::DiskCache(const DiskCacheOptions& options)
    : options_(options),
      folder_(options.dir, options.scope),
      in_memory_(MemoryLimit(options)),
      on_disk_(options.capacity_bytes) {
  Restore();
}

std::optional<Chunk> DiskCache::Get(std::string_view name) {
  EntryFile file;
  {
    const std::shared_lock lock(mutex_);
    if (const Chunk* chunk = in_memory_.Find(name)) return *chunk;
    const EntryFile* found = on_disk_.Find(name);
    if (found == nullptr) return std::nullopt;
    file = *found;
  }
  try {
    Chunk chunk = folder_.Read(name, file);
    KeepInMemory(name, chunk);
    return chunk;
  } catch (const Error& fault) {
    if (Forget(name, file)) NoteDiskFault(fault);
    return std::nullopt;
  }
}

bool DiskCache::Touch(std::string_view name, bool joined) {
  const std::shared_lock lock(mutex_);
  const bool reused_in_memory = in_memory_.Touch(name);
  return on_disk_.Touch(name, joined) || reused_in_memory;
}

bool DiskCache::Contains(std::string_view name) const {
  const std::shared_lock lock(mutex_);
  return in_memory_.Find(name) != nullptr || on_disk_.Find(name) != nullptr;
}

bool DiskCache::ContainsOnDisk(std::string_view name) const {
  const std::shared_lock lock(mutex_);
  return on_disk_.Find(name) != nullptr;
}

void DiskCache::Put(std::string_view name, const Chunk& chunk) {
  Adopt(name, chunk.bytes, {});
  KeepInMemory(name, chunk);
}

void DiskCache::Replace(std::string_view old_name, std::string_view name, const Chunk& chunk) {
  std::shared_lock lock(mutex_);
  const bool on_disk = on_disk_.Find(old_name) != nullptr;
  const Heat heat = on_disk ? on_disk_.HeatOf(old_name) : in_memory_.HeatOf(old_name);
  lock.unlock();
  KeepInMemory(name, chunk, heat);
  if (on_disk) Adopt(name, chunk.bytes, heat);
  if (on_disk ? ContainsOnDisk(name) : Contains(name)) Erase(old_name);
}

void DiskCache::Erase(std::string_view name) {
  std::unique_lock lock(mutex_);
  in_memory_.Erase(name);
  const EntryFile* found = on_disk_.Find(name);
  if (found == nullptr) return;
  const EntryFile file = *found;
  on_disk_.Erase(name);
  lock.unlock();
  folder_.Remove(name, file);
}

void DiskCache::Adopt(std::string_view name, std::string_view content, Heat heat) try {
  VARVE_CHECK(name.size() <= kMaxNameBytes);
  KeepOnDisk(name, content, heat);
} catch (const std::filesystem::filesystem_error& fault) {
  NoteDiskFault(fault);
}

void DiskCache::ForEach(const std::function<void(std::string_view, uint64_t, Heat)>& visit) const {
  const std::shared_lock lock(mutex_);
  on_disk_.ForEach([&](std::string_view name, EntryFile file, Heat heat) { visit(name, file.content_bytes, heat); });
}

void DiskCache::Cool() {
  const std::shared_lock lock(mutex_);
  on_disk_.Cool();
}

uint64_t DiskCache::disk_bytes() const {
  const std::shared_lock lock(mutex_);
  return on_disk_.bytes();
}

void DiskCache::Restore() try {
  for (auto& [name, file] : folder_.List()) {
    if (on_disk_.Find(name) != nullptr || !on_disk_.Admits(file.stored_bytes)) {
      folder_.Remove(name, file);
    } else {
      on_disk_.Insert(std::move(name), file.DiskBytes(), file, {.uses = Heat::kHotUses});
    }
  }
  ShrinkDisk(options_.capacity_bytes);
} catch (const std::filesystem::filesystem_error& fault) {
  NoteDiskFault(fault);
}

void DiskCache::KeepInMemory(std::string_view name, const Chunk& chunk, Heat heat) {
  const uint64_t bytes = chunk.bytes.size() + kMemoryOverheadPerEntry;
  if (!in_memory_.Admits(bytes)) return;
  std::vector<Chunk> freed_after_unlocking;
  const std::lock_guard lock(mutex_);
  if (in_memory_.Find(name) != nullptr) return;
  while (auto evicted = in_memory_.EvictAbove(MemoryLimit(options_) - bytes)) {
    freed_after_unlocking.push_back(std::move(evicted->value));
  }
  in_memory_.Insert(std::string(name), bytes, chunk, heat);
}

void DiskCache::KeepOnDisk(std::string_view name, std::string_view content, Heat heat) {
  const std::optional<std::string> packed = IsColumnEntry(name) ? Pack(content) : std::nullopt;
  const std::string_view stored = packed ? *packed : content;
  const EntryFile file{.id = RandomId(), .content_bytes = content.size(), .stored_bytes = stored.size()};
  if (!on_disk_.Admits(file.DiskBytes()) || !Reserve(file.DiskBytes())) return;
  bool keep = true;
  try {
    folder_.Write(name, file, stored);
  } catch (const std::exception& fault) {
    NoteDiskFault(fault);
    keep = false;
  }
  {
    const std::lock_guard lock(mutex_);
    bytes_being_written_ -= file.DiskBytes();
    keep = keep && on_disk_.Find(name) == nullptr;
    if (keep) on_disk_.Insert(std::string(name), file.DiskBytes(), file, heat);
  }
  if (!keep) folder_.Remove(name, file);
}

bool DiskCache::Reserve(uint64_t bytes) {
  const uint64_t reachable = SubtractOrZero(disk_bytes() + folder_.FreeBytes(), options_.spare_disk_bytes);
  std::unique_lock lock(mutex_);
  const uint64_t room = SubtractOrZero(std::min(options_.capacity_bytes, reachable), bytes_being_written_);
  const uint64_t reserved = bytes <= room ? bytes : 0;
  bytes_being_written_ += reserved;
  lock.unlock();
  ShrinkDisk(room - reserved);
  return reserved > 0;
}

void DiskCache::ShrinkDisk(uint64_t limit) {
  std::vector<EvictionMap<EntryFile>::Evicted> victims;
  {
    const std::lock_guard lock(mutex_);
    while (auto evicted = on_disk_.EvictAbove(limit)) victims.push_back(std::move(*evicted));
  }
  for (const auto& [name, file] : victims) folder_.Remove(name, file);
}

bool DiskCache::Forget(std::string_view name, EntryFile file) {
  folder_.Remove(name, file);
  const std::lock_guard lock(mutex_);
  const EntryFile* current = on_disk_.Find(name);
  if (current == nullptr || current->id != file.id) return false;
  on_disk_.Erase(name);
  return true;
}

void DiskCache::NoteDiskFault(const std::exception& fault) {
  // Ever more rarely, or a broken disk would flood the log.
  const uint64_t count = ++disk_faults_;
  if (std::has_single_bit(count)) spdlog::warn("cache disk fault number {}: {}", count, fault.what());
}

}  // namespace varve::cache
