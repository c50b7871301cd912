#include "cache/entry_folder.h"

#include <unistd.h>

#include <algorithm>

#include "base/crypto.h"
#include "base/error.h"
#include "base/hash.h"
#include "cache/entry_name.h"

namespace varve::cache {

namespace fs = std::filesystem;

Site::~Site() {
  if (extent && is_removed) extent->Release(span);
}

EntryFolder::EntryFolder(fs::path dir, std::string_view scope, Sizes sizes, OnLost on_lost)
    : dir_(std::move(dir)), scope_hash_(HashBytes(scope)), sizes_(sizes), on_lost_(std::move(on_lost)) {}

std::vector<std::pair<std::string, StoredEntryPtr>> EntryFolder::List() const {
  fs::create_directories(dir_);
  std::vector<std::pair<std::string, StoredEntryPtr>> entries;
  for (auto& [name, content_bytes, span, extent, line] : Extent::ListAll(dir_, scope_hash_)) {
    auto site = std::make_shared<const Site>("", std::move(extent), span);
    entries.emplace_back(std::move(name),
                         std::make_shared<StoredEntry>(RandomId(), content_bytes, span.size(), std::move(site)));
  }
  return entries;
}

EntryBlocks EntryFolder::Encode(std::string_view name, std::string_view content) const {
  return {EncodeBlocks(SeedOf(name, content.size()), content, IsColumnEntry(name)), content.size()};
}

StoredEntryPtr EntryFolder::Take(EntryBlocks blocks) {
  const auto site = std::make_shared<const Site>(std::move(blocks.bytes));
  auto entry = std::make_shared<StoredEntry>(RandomId(), blocks.content_bytes, site->unwritten.size(), site);
  unwritten_bytes_ += static_cast<int64_t>(entry->DiskBytes());
  return entry;
}

void EntryFolder::Write(std::string_view name, const StoredEntryPtr& entry) try {
  std::shared_ptr<const Site> in_memory = entry->site;
  if (!in_memory) return;
  const std::shared_ptr<const Site> on_disk = Reserve(entry->stored_bytes);
  on_disk->is_removed = true;
  on_disk->extent->Write(scope_hash_, {std::string(name), entry->content_bytes, on_disk->span}, in_memory->unwritten);
  on_disk->is_removed = false;
  if (entry->site.compare_exchange_strong(in_memory, on_disk)) {
    unwritten_bytes_ -= static_cast<int64_t>(entry->DiskBytes());
  } else {
    on_disk->is_removed = true;
  }
} catch (const Error& fault) {
  on_lost_(name, entry, fault);
}

void EntryFolder::PutOff(std::string_view name, const StoredEntryPtr& entry) {
  std::unique_lock lock(waiting_mutex_);
  waiting_.emplace_back(std::string(name), entry, Now());
  lock.unlock();
  WritePutOff(Instant::min());
}

void EntryFolder::WritePutOff(Instant before) {
  const auto is_due = [&](const Waiting& oldest) {
    return oldest.since < before || !oldest.entry->site.load() ||
           std::cmp_greater(unwritten_bytes_.load(), sizes_.most_unwritten_bytes);
  };
  for (std::unique_lock lock(waiting_mutex_); !waiting_.empty() && is_due(waiting_.front()); lock.lock()) {
    const Waiting due = std::move(waiting_.front());
    waiting_.pop_front();
    lock.unlock();
    Write(due.name, due.entry);
  }
}

void EntryFolder::Remove(StoredEntry& entry) {
  const std::shared_ptr<const Site> site = entry.site.exchange(nullptr);
  if (!site) return;
  site->is_removed = true;
  if (!site->extent) unwritten_bytes_ -= static_cast<int64_t>(entry.DiskBytes());
}

Chunk EntryFolder::ReadStored(const std::shared_ptr<const Site>& site, StoredSpan part) const {
  if (!site->extent) return {std::string_view(site->unwritten).substr(part.begin, part.size()), site};
  const bool is_direct = IsDirect(*site->extent);
  if (!is_direct) KeepOpen(site->extent->OpenBuffered());
  return site->extent->Read(site->InExtent(part), is_direct);
}

void EntryFolder::KeepOpen(std::shared_ptr<const File> file) const {
  static const size_t kMostOpenFiles = std::clamp<size_t>(sysconf(_SC_OPEN_MAX) / 16, 1, 512);
  const std::lock_guard lock(open_mutex_);
  if (std::ranges::contains(open_, file)) return;
  if (open_.size() == kMostOpenFiles) open_.pop_front();
  open_.push_back(std::move(file));
}

void EntryFolder::CloseFiles() const {
  decltype(open_) closed_after_unlocking;
  const std::lock_guard lock(open_mutex_);
  open_.swap(closed_after_unlocking);
}

std::optional<EntryBlocks> EntryFolder::ReadBlocks(std::string_view name, const StoredEntry& entry) const {
  const std::shared_ptr<const Site> site = entry.site;
  if (!site) return std::nullopt;
  EntryBlocks blocks{std::string(ReadStored(site, {0, entry.stored_bytes}).bytes), entry.content_bytes};
  if (!AreSound(SeedOf(name, entry.content_bytes), blocks)) throw Error(sqlstate::kCorrupt, "an entry is damaged");
  return blocks;
}

std::optional<BlockReader> EntryFolder::Open(std::string_view name, const StoredEntry& entry,
                                             BlockReader::AtHand at_hand) const {
  std::shared_ptr<const Site> site = entry.site;
  if (!site) return std::nullopt;
  auto fetch = [this, site = std::move(site)](StoredSpan part) { return ReadStored(site, part); };
  return std::make_optional<BlockReader>(std::move(fetch), std::move(at_hand), SeedOf(name, entry.content_bytes),
                                         entry.content_bytes, entry.stored_bytes);
}

uint64_t EntryFolder::FreeBytes() const {
  fs::create_directories(dir_);
  return std::max<int64_t>(static_cast<int64_t>(fs::space(dir_).available) - unwritten_bytes_, 0);
}

uint64_t EntryFolder::SeedOf(std::string_view name, uint64_t content_bytes) const {
  return MixBits(MixBits(scope_hash_ ^ HashBytes(name)) ^ content_bytes);
}

std::shared_ptr<const Site> EntryFolder::Reserve(uint64_t bytes) {
  std::unique_lock lock(filling_mutex_);
  if (const auto span = filling_ ? filling_->Reserve(bytes) : std::nullopt)
    return std::make_shared<Site>("", filling_, *span);
  const auto full = std::exchange(filling_, Extent::Create(dir_, std::max(bytes, sizes_.extent_bytes)));
  auto site = std::make_shared<Site>("", filling_, filling_->Reserve(bytes).value());
  lock.unlock();
  if (full && IsDirect(*full)) full->StartWriteBack();
  return site;
}

}  // namespace varve::cache
