#include "worker/hot_notes.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/error.h"
#include "base/hash.h"
#include "base/in_parallel.h"
#include "base/time.h"
#include "meta/room/full_store.h"
#include "scan/heat_map.h"

namespace varve::worker {
namespace {

using scan::pb::HotFile;
using scan::pb::HotNote;

constexpr const char* kPrefix = "meta/hot/";
constexpr size_t kMostNotes = 2048;
constexpr size_t kReadsAtOnce = 32;
// Beside the newest. Until then, the note of a worker that has left serves a warehouse that grows again.
constexpr Duration kOutdatedAfter = 24h;
constexpr size_t kDigestBytes = 16;

std::string Digest(std::string_view bytes) { return fmt::format("{:016x}", HashBytes(bytes)); }
std::string FolderOf(std::string_view warehouse) { return fmt::format("{}{}/", kPrefix, Digest(warehouse)); }

// Empty if it is damaged.
HotNote Decode(std::string_view stored) {
  HotNote note;
  const std::string_view content = stored.substr(std::min(stored.size(), kDigestBytes));
  if (!stored.starts_with(Digest(content)) || !note.ParseFromString(content)) note.Clear();
  return note;
}

}  // namespace

void HotNotes::Write(const std::string& worker, std::vector<HotFile> files) const {
  if (!meta::HasRoomToSpare(store_)) throw meta::StoreIsFull();
  HotNote note;
  note.set_database(database_);
  note.set_written_at_us(WallNow().time_since_epoch().count());
  for (HotFile& file : files) *note.add_files() = std::move(file);
  const std::string content = note.SerializeAsString();
  store_.Put(FolderOf(warehouse_) + Digest(worker), Digest(content) + content);
}

std::vector<HotFile> HotNotes::Read(const Filter& wanted, const std::vector<std::string>& writers) const {
  std::vector<store::ObjectInfo> listed;
  listed.reserve(writers.size());
  for (const std::string& writer : writers) listed.push_back({.key = FolderOf(warehouse_) + Digest(writer)});
  if (listed.empty()) listed = store_.List(FolderOf(warehouse_), "", kMostNotes);
  if (listed.empty() && warehouse_ != catalog::kDefaultWarehouse)
    listed = store_.List(FolderOf(catalog::kDefaultWarehouse), "", kMostNotes);
  std::vector<HotNote> notes(listed.size());
  InParallel(listed.size(), kReadsAtOnce, [&](size_t item, size_t) {
    HotNote note = Decode(store_.Get(listed[item].key).value_or(""));
    if (note.database() != database_ || note.files().empty()) return;
    notes[item].set_written_at_us(note.written_at_us());
    for (HotFile& part : *note.mutable_files()) {
      if (wanted(part)) *notes[item].add_files() = std::move(part);
    }
  });
  int64_t newest = 0;
  for (const HotNote& note : notes) newest = std::max(newest, note.written_at_us());
  newest = std::min(newest, WallNow().time_since_epoch().count());

  std::vector<std::string> outdated;
  std::map<std::pair<catalog::FileId, uint64_t>, HotFile> merged;
  for (const auto [object, note] : std::views::zip(listed, notes)) {
    if (note.written_at_us() == 0 || Duration(newest - note.written_at_us()) > kOutdatedAfter) {
      outdated.push_back(object.key);
      continue;
    }
    for (const HotFile& part : note.files())
      scan::MergeHeat(part, merged.try_emplace({part.file().id(), part.placement_key()}, part).first->second);
  }
  try {
    // A note that was not listed may only be missing, and its writer may be about to store it.
    if (!outdated.empty() && writers.empty()) store_.Delete(outdated);
  } catch (const Error& error) {
    spdlog::debug("outdated notes stay for now: {}", error.what());
  }
  auto files = std::ranges::to<std::vector>(merged | std::views::values | std::views::as_rvalue);
  std::ranges::sort(files, std::greater(), scan::ReadsPerByte);
  return files;
}

void HotNotes::KeepOnly(store::ObjectStore& store, const std::vector<std::string>& warehouses) {
  const auto folders = warehouses | std::views::transform(FolderOf) | std::ranges::to<std::set>();
  std::vector<std::string> gone;
  for (const store::ObjectInfo& note : store.List(kPrefix, "", SIZE_MAX)) {
    if (!folders.contains(note.key.substr(0, note.key.rfind('/') + 1))) gone.push_back(note.key);
  }
  if (!gone.empty()) store.Delete(gone);
}

}  // namespace varve::worker
