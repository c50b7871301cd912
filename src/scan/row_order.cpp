#include "scan/row_order.h"

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "cache/entry_name.h"

namespace varve::scan {
namespace {

constexpr int kScansThatMakeHot = 3;
constexpr int kMostScansCounted = 1 << 20;
constexpr Duration kAskEvery = 1s;
constexpr Duration kTryAgainAfter = 10min;

std::string NoteName(catalog::FileId file) { return cache::EntryName(cache::EntryKind::kRowOrder, file, "2"); }

// Each key's column and then its map, each after its size.
std::string WriteNote(const RowOrder& order) {
  std::string note;
  const auto add = [&](std::string_view part) {
    const auto size = static_cast<uint32_t>(part.size());
    note.append(reinterpret_cast<const char*>(&size), sizeof size).append(part);
  };
  for (const OrderKey& key : order.keys) {
    add(key.column.SerializeAsString());
    add(key.map ? key.map->bytes() : "");
  }
  return note;
}

OrderPtr ParseNote(std::string_view note) {
  const auto take = [&] {
    uint32_t size = 0;
    note.remove_prefix(note.copy(reinterpret_cast<char*>(&size), sizeof size));
    const std::string_view part = note.substr(0, size);
    note.remove_prefix(part.size());
    return part;
  };
  std::vector<OrderKey> keys;
  while (!note.empty()) {
    OrderKey& key = keys.emplace_back();
    if (!key.column.ParseFromString(take())) return nullptr;
    if (const std::string_view map = take(); !map.empty()) key.map = columns::KeyMap::Parse(map);
  }
  return keys.empty() ? nullptr : std::make_shared<RowOrder>(std::move(keys));
}

}  // namespace

RowOrder::RowOrder(std::vector<OrderKey> keys) : keys(std::move(keys)) {
  for (const auto& [column, map] : this->keys) {
    id = MixBits(MixBits(id + column.id()) ^ HashBytes(column.type()) ^ (map ? map->id() : 0));
  }
  id |= 1;
}

std::vector<catalog::pb::Column> RowOrder::columns() const {
  return keys | std::views::transform(&OrderKey::column) | std::ranges::to<std::vector>();
}

bool RowOrder::Maps(catalog::ColumnId column) const {
  return std::ranges::any_of(keys, [&](const OrderKey& key) { return key.map && key.column.id() == column; });
}

uint64_t RowOrder::map_bytes() const {
  uint64_t bytes = 0;
  for (const OrderKey& key : keys) bytes += key.map ? key.map->bytes().size() : 0;
  return bytes;
}

OrderPtr FileOrder::current() const {
  const std::lock_guard lock(mutex_);
  return current_;
}

OrderPtr FileOrder::previous() const {
  const std::lock_guard lock(mutex_);
  return previous_;
}

OrderPtr FileOrder::ReadNote(cache::DiskCache& cache) {
  const std::optional<cache::Chunk> note = cache.Peek(NoteName(file_));
  if (!note) return nullptr;
  const memory::WorkingFor shared(memory::kNobody);
  OrderPtr noted = ParseNote(note->bytes);
  const std::lock_guard lock(mutex_);
  if (!current_) current_ = std::move(noted);
  return current_;
}

void FileOrder::Set(OrderPtr order, cache::DiskCache& cache) {
  std::unique_lock lock(mutex_);
  if (IdOf(current_) == IdOf(order)) return;
  previous_ = std::exchange(current_, std::move(order));
  for (RowGroup& group : row_groups_) group.scans = std::min(group.scans, kScansThatMakeHot);
  lock.unlock();
  cache.Erase(NoteName(file_));
  KeepNote(cache);
}

void FileOrder::KeepNote(cache::DiskCache& cache) const {
  const OrderPtr order = current();
  if (!order) return;
  if (!cache.ContainsOnDisk(NoteName(file_))) {
    cache.Adopt(NoteName(file_), WriteNote(*order), {.uses = cache::Heat::kHotUses});
  }
  cache.Touch(NoteName(file_));
}

int FileOrder::CountScan(uint32_t row_group, Instant now) {
  const std::lock_guard lock(mutex_);
  RowGroup& group = row_groups_[row_group];
  group.scans = std::min(group.scans + 1, kMostScansCounted);
  if (group.scans < kScansThatMakeHot || now - group.asked_at < kAskEvery) return 0;
  group.asked_at = now;
  return group.scans;
}

bool FileOrder::Try(uint32_t row_group, const RowOrder& order, Instant now) {
  const std::lock_guard lock(mutex_);
  RowGroup& group = row_groups_[row_group];
  if (group.tried == order.id && now - group.tried_at < kTryAgainAfter) return false;
  group.tried = order.id;
  group.tried_at = now;
  return true;
}

}  // namespace varve::scan
