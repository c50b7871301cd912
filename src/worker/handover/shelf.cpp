#include "worker/handover/shelf.h"

#include "base/error.h"
#include "cache/entry_name.h"
#include "placement/rendezvous.h"

namespace varve::worker {
namespace {

// More than can move in the time that a handover has.
constexpr size_t kMostListed = 500'000;
// While so much of the cache is free, nothing is about to be evicted.
constexpr uint64_t kAmpleRoomDivisor = 4;
// Its owner offers it again twice in this time.
constexpr Duration kStandbyLifetime = 5 * kOfferAgainAfter / 2;

std::optional<placement::Key> KeyOfEntry(std::string_view name, cache::Heat heat) {
  const std::optional<catalog::FileId> file = cache::FileOfEntry(name);
  return file && heat.placement_key != 0 ? heat.placement_key : file;
}

}  // namespace

std::string Shelf::Answer(const std::string& request_bytes) {
  pb::HandoverRequest request;
  if (!request.ParseFromString(request_bytes)) throw Error(sqlstate::kProtocolViolation, "malformed handover request");
  if (closed_ && (request.has_offer() || request.has_give())) throw Error(sqlstate::kUnavailable, "it is leaving");
  switch (request.kind_case()) {
    case pb::HandoverRequest::kList:
      return ListFor(request.list()).SerializeAsString();
    case pb::HandoverRequest::kPull:
      return TakeOut(std::move(*request.mutable_pull()), INT_MAX).SerializeAsString();
    case pb::HandoverRequest::kRead:
      return TakeOut(std::move(*request.mutable_read()), 1).SerializeAsString();
    case pb::HandoverRequest::kOffer: {
      pb::Entries reply;
      reply.set_is_pulling(hooks_.on_offer && hooks_.on_offer(request));
      return reply.SerializeAsString();
    }
    case pb::HandoverRequest::kGive:
      PutIn(std::move(*request.mutable_give()));
      if (request.has_new_file() && hooks_.on_new_file)
        hooks_.on_new_file(request.new_file(), {std::from_range, request.expected_columns()});
      return {};
    case pb::HandoverRequest::kKeep:
      for (const pb::HandoverRequest::File& file : request.keep().files()) {
        if (hooks_.on_handed_over) hooks_.on_handed_over(file.id(), file.hot_bytes());
      }
      return {};
    default:
      throw Error(sqlstate::kProtocolViolation, "unknown handover request");
  }
}

std::vector<pb::Entry> Shelf::List(const Filter& wanted) const {
  return ListBy(wanted, [](std::string_view) { return 0; });
}

std::vector<pb::Entry> Shelf::ListBy(const Filter& wanted,
                                     const std::function<uint32_t(std::string_view)>& uses_elsewhere) const {
  std::vector<pb::Entry> entries;
  cache_.ForEach([&](std::string_view name, cache::DiskCache::Size size, cache::Heat heat) {
    const std::optional<placement::Key> key = KeyOfEntry(name, heat);
    heat.uses = std::max(heat.uses, uses_elsewhere(name));
    if (!key || !wanted(*key, heat)) return;
    pb::Entry& entry = entries.emplace_back();
    entry.set_name(name);
    entry.set_size(size.content_bytes);
    entry.set_disk_bytes(size.disk_bytes);
    entry.set_uses(heat.uses);
    entry.set_joined(heat.joined);
    entry.set_placement_key(heat.placement_key);
  });
  std::ranges::stable_sort(entries, Hotter);
  entries.resize(std::min(entries.size(), kMostListed));
  return entries;
}

std::map<placement::Key, Shelf::Tally> Shelf::TallyByKey(const Filter& wanted) const {
  absl::flat_hash_map<placement::Key, Tally> tallies;
  cache_.ForEach([&](std::string_view name, cache::DiskCache::Size size, cache::Heat heat) {
    const std::optional<placement::Key> key = KeyOfEntry(name, heat);
    if (!key || !wanted(*key, heat)) return;
    Tally& tally = tallies[*key];
    tally.bits_of_uses = std::max(tally.bits_of_uses, std::bit_width(heat.uses));
    tally.bytes += size.content_bytes;
  });
  return {tallies.begin(), tallies.end()};
}

pb::Entries Shelf::ListFor(const pb::HandoverRequest::List& request) {
  const auto wanted = [&](placement::Key key, cache::Heat heat) {
    if (request.key() != 0) return key == request.key() && heat.hot();
    // A worker keeps what it built from a joined table, so that looks cold however often it is joined.
    return (heat.joined && request.joined()) ||
           (heat.hot() && placement::RanksWithin(1, key, request.heir(), request.workers()));
  };
  // The standbys are all that is left of a lost worker's cache, and its replacement needs them.
  const auto uses_at_owner = [this](std::string_view name) {
    const auto standby = standbys_.find(name);
    return standby != standbys_.end() ? standby->second.uses : 0;
  };
  pb::Entries reply;
  const std::lock_guard lock(standby_mutex_);
  for (pb::Entry& entry : ListBy(wanted, uses_at_owner)) *reply.add_entries() = std::move(entry);
  return reply;
}

// A file's note of its order changes, and an old one would hide the forms that come with the new.
bool Shelf::Wants(const pb::Entry& entry) const {
  return !Has(entry) || entry.name().starts_with(std::to_underlying(cache::EntryKind::kRowOrder));
}

std::vector<Move> Shelf::Choose(std::vector<Move> offered, size_t givers) const {
  std::erase_if(offered, [&](const Move& move) { return !Wants(move.entry); });
  return ChooseMoves(std::move(offered), Room::Of(cache_.capacity_bytes(), cache_.disk_bytes(), givers));
}

std::vector<Move> Shelf::ChooseSpare(std::vector<Move> offered) {
  std::ranges::stable_sort(offered, Hotter, &Move::entry);
  const Instant now = Now();
  const std::lock_guard lock(standby_mutex_);
  if (!standby_room_) CountStandbyRoom();
  std::erase_if(offered, [&](const Move& move) {
    const pb::Entry& entry = move.entry;
    if (!standbys_.contains(entry.name()) && !standby_room_->Take(entry.uses(), DiskBytesOf(entry))) return true;
    standbys_[entry.name()] = {entry.uses(), DiskBytesOf(entry), now};
    return !Wants(entry);
  });
  return offered;
}

void Shelf::RenewStandbys() {
  const Instant now = Now();
  const std::lock_guard lock(standby_mutex_);
  absl::erase_if(standbys_, [&](const auto& standby) { return now - standby.second.offered > kStandbyLifetime; });
  standby_room_.reset();
  const uint64_t capacity = cache_.capacity_bytes();
  if (cache_.disk_bytes() > capacity - capacity / kAmpleRoomDivisor) CountStandbyRoom();
}

void Shelf::CountStandbyRoom() {
  StandbyRoom& room = standby_room_.emplace(cache_.capacity_bytes(), cache_.IsThrashing(Now()));
  cache_.ForEach([&](std::string_view name, cache::DiskCache::Size size, cache::Heat heat) {
    if (heat.hot() && !standbys_.contains(name)) room.AddOwn(heat.uses, size.disk_bytes);
  });
  std::vector<decltype(standbys_)::iterator> hottest;
  for (auto standby = standbys_.begin(); standby != standbys_.end(); ++standby) hottest.push_back(standby);
  std::ranges::sort(hottest, std::greater(), [](const auto& standby) { return standby->second.uses; });
  for (const auto& standby : hottest) {
    room.Take(standby->second.uses, standby->second.bytes) ? cache_.Renew(standby->first) : standbys_.erase(standby);
  }
}

FileSet Shelf::TakeIdleFiles() {
  const auto earlier = std::exchange(uses_by_file_, {});
  std::unique_lock lock(standby_mutex_);
  cache_.ForEach([&](std::string_view name, cache::DiskCache::Size, cache::Heat heat) {
    if (heat.hot() || standbys_.contains(name)) uses_by_file_[cache::FileOfEntry(name).value_or(0)] += heat.uses;
  });
  lock.unlock();
  FileSet idle;
  for (const auto& [file, uses] : uses_by_file_) {
    if (const auto before = earlier.find(file); before != earlier.end() && uses <= before->second) idle.insert(file);
  }
  return idle;
}

void Shelf::Retire(const FileSet& files) {
  if (files.empty()) return;
  const auto is_retired = [&](std::string_view name) { return files.contains(cache::FileOfEntry(name).value_or(0)); };
  cache_.DemoteIf(is_retired);
  const std::lock_guard lock(standby_mutex_);
  absl::erase_if(standbys_, [&](const auto& standby) { return is_retired(standby.first); });
}

std::vector<Move> Shelf::Present(std::span<const Move> offered) const {
  std::vector<Move> present;
  for (const Move& move : offered) {
    if (HeatOf(move.entry).hot() && !Wants(move.entry)) present.emplace_back(std::string(Move::kOwnDisk), move.entry);
  }
  return present;
}

pb::Entries Shelf::TakeOut(pb::Entries entries, int most) {
  const Instant began = Now();
  pb::Entries filled;
  for (pb::Entry& entry : *entries.mutable_entries()) {
    if (filled.entries_size() == most) break;
    std::optional<cache::EntryBlocks> blocks = cache_.Export(entry.name());
    if (!blocks) continue;
    entry.set_size(blocks->content_bytes);
    entry.set_blocks(std::move(blocks->bytes));
    *filled.add_entries() = std::move(entry);
  }
  filled.set_busy_us((Now() - began) / 1us);
  return filled;
}

void Shelf::PutIn(pb::Entries entries, bool are_standbys) {
  for (pb::Entry& entry : *entries.mutable_entries()) {
    const std::string& name = entry.name();
    cache::Heat heat = HeatOf(entry);
    // It has had its first use, so the next counts as a hit.
    heat.uses = are_standbys ? 1 : std::max(heat.uses, 1U);
    if (!Wants(entry) || !(entry.has_blocks() || entry.has_content())) {
      if (!are_standbys) cache_.Inherit(name, heat);
      continue;
    }
    if (Has(entry)) cache_.Erase(name);
    if (entry.has_blocks()) cache_.Import(name, {std::move(*entry.mutable_blocks()), entry.size()}, heat);
    if (entry.has_content() && entry.content().size() == entry.size()) cache_.Adopt(name, entry.content(), heat);
    if (are_standbys) cache_.Renew(name);
  }
}

}  // namespace varve::worker
