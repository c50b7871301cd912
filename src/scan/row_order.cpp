#include "scan/row_order.h"

#include "base/hash.h"
#include "cache/entry_name.h"
#include "sql/table_scan.h"

namespace varve::scan {
namespace {

constexpr int kScansThatMakeHot = 3;
constexpr Duration kAskEvery = 1s;
constexpr Duration kTryAgainAfter = 10min;

std::string NoteName(catalog::FileId file) { return cache::EntryName(cache::EntryKind::kRowOrder, file, ""); }

}  // namespace

RowOrder::RowOrder(std::vector<catalog::pb::Column> keys) : keys(std::move(keys)) {
  for (const catalog::pb::Column& key : this->keys) id = MixBits(MixBits(id + key.id()) ^ HashBytes(key.type()));
  id |= 1;
}

OrderPtr FileOrder::current() const {
  const std::lock_guard lock(mutex_);
  return current_;
}

OrderPtr FileOrder::ReadNote(cache::DiskCache& cache) {
  const std::optional<cache::Chunk> bytes = cache.Get(NoteName(file_));
  sql::pb::TableScan note;
  if (!bytes || !note.ParseFromString(bytes->bytes) || note.columns().empty()) return nullptr;
  const std::lock_guard lock(mutex_);
  if (!current_) current_ = std::make_shared<RowOrder>(std::vector(note.columns().begin(), note.columns().end()));
  return current_;
}

void FileOrder::Set(OrderPtr order, cache::DiskCache& cache) {
  std::unique_lock lock(mutex_);
  if (IdOf(current_) == IdOf(order)) return;
  current_ = std::move(order);
  lock.unlock();
  cache.Erase(NoteName(file_));
  KeepNote(cache);
}

void FileOrder::KeepNote(cache::DiskCache& cache) const {
  const OrderPtr order = current();
  if (!order) return;
  if (!cache.ContainsOnDisk(NoteName(file_))) {
    sql::pb::TableScan note;
    note.mutable_columns()->Add(order->keys.begin(), order->keys.end());
    cache.Adopt(NoteName(file_), note.SerializeAsString(), {.uses = cache::Heat::kHotUses});
  }
  cache.Touch(NoteName(file_));
}

bool FileOrder::CountScan(uint32_t row_group, Instant now) {
  const std::lock_guard lock(mutex_);
  RowGroup& group = row_groups_[row_group];
  group.scans = std::min(group.scans + 1, kScansThatMakeHot);
  if (group.scans < kScansThatMakeHot || now - group.asked_at < kAskEvery) return false;
  group.asked_at = now;
  return true;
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
