#include "worker/handover/owner_warmer.h"

#include <spdlog/spdlog.h>

#include "cache/chunk_reader.h"
#include "catalog/files/masked_file.h"
#include "placement/warehouse_view.h"
#include "worker/handover/calls.h"
#include "worker/handover/plan.h"

namespace varve::worker {
namespace {

// Each holds a descriptor, and its space on the disk.
constexpr size_t kMostWaitingFiles = 256;
constexpr uint64_t kMostWaitingBytes = 1 << 30;

// Takes about one batch from the front of `chunks`.
pb::HandoverRequest NextBatch(const load::WrittenFile& file, std::span<const store::ByteRange>& chunks) {
  pb::HandoverRequest request;
  for (uint64_t bytes = 0; bytes < kBatchBytes && !chunks.empty(); chunks = chunks.subspan(1)) {
    const store::ByteRange range = chunks.front();
    pb::Entry& entry = *request.mutable_give()->add_entries();
    entry.set_name(cache::EntryName({file.entry.id(), range}));
    entry.set_size(range.length);
    entry.mutable_content()->resize(range.length);
    file.content.ReadAt(range.offset, *entry.mutable_content());
    bytes += range.length;
  }
  if (!chunks.empty()) return request;
  *request.mutable_new_file() = file.entry;
  request.mutable_expected_columns()->Assign(file.expected_columns.begin(), file.expected_columns.end());
  return request;
}

}  // namespace

void OwnerWarmer::OnRoster(std::shared_ptr<const placement::Roster> roster) {
  const std::lock_guard lock(mutex_);
  roster_ = std::move(roster);
}

void OwnerWarmer::Warm(load::WrittenFile file) {
  if (waiting_files_ >= kMostWaitingFiles || waiting_bytes_ >= kMostWaitingBytes) return;
  uint64_t bytes = 0;
  for (const store::ByteRange& chunk : file.chunks) bytes += chunk.length;
  ++waiting_files_;
  waiting_bytes_ += bytes;
  pool_.Submit([this, bytes, file = std::move(file)] {
    try {
      Give(file, OwnersOf(catalog::DataId(file.entry)));
    } catch (const std::exception& error) {
      spdlog::warn("cannot warm the owners of file {}: {}", file.entry.id(), error.what());
    }
    --waiting_files_;
    waiting_bytes_ -= bytes;
  });
}

std::set<std::string> OwnerWarmer::OwnersOf(catalog::FileId file) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const placement::Roster> roster = roster_;
  lock.unlock();
  std::set<std::string> addresses;
  for (const catalog::pb::Warehouse& warehouse : roster->warehouses) {
    const auto view = placement::WarehouseView::Of(*roster, warehouse.name());
    for (const placement::pb::Member* owner : {view.serving.OwnerOf(file), view.staying.OwnerOf(file)}) {
      if (owner != nullptr) addresses.insert(owner->address());
    }
  }
  return addresses;
}

void OwnerWarmer::Give(const load::WrittenFile& file, std::set<std::string> owners) {
  for (std::span<const store::ByteRange> chunks = file.chunks; !chunks.empty() && !owners.empty();) {
    const pb::HandoverRequest request = NextBatch(file, chunks);
    std::map<std::string, HandoverCall> calls;
    for (const std::string& owner : owners) calls.try_emplace(owner, caller_, owner, request);
    for (auto& [owner, call] : calls) {
      if (!call.Await()) owners.erase(owner);
    }
  }
}

}  // namespace varve::worker
