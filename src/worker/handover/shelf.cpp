#include "worker/handover/shelf.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/error.h"
#include "cache/entry_blocks.h"
#include "cache/entry_name.h"

namespace varve::worker {
namespace {

// More than can move in the time that a handover has.
constexpr size_t kMostListed = 200'000;
// Its owner offers it again twice in this time.
constexpr Duration kStandbyLifetime = 5 * kOfferAgainAfter / 2;
constexpr Duration kLullCheckPeriod = 4ms;

cache::Chunk ContentOf(const pb::Entry& entry) {
  cache::Chunk sent{entry.content()};
  if (!entry.is_packed()) return sent;
  cache::BlockReader blocks(sent, 0, entry.size());
  blocks.Read(0, entry.size());
  return blocks.content();
}

}  // namespace

std::string Shelf::Answer(const std::string& request_bytes) {
  pb::HandoverRequest request;
  if (!request.ParseFromString(request_bytes)) throw Error(sqlstate::kProtocolViolation, "malformed handover request");
  if (closed_ && (request.has_offer() || request.has_give())) throw Error(sqlstate::kUnavailable, "it is leaving");
  const auto in_turn = [&](pb::Entries& entries, const auto& work) {
    Instant began = Now();
    if (request.yields()) AwaitLull();
    const Duration yielded = Now() - began;
    Pace(entries);
    began = Now();
    std::invoke(work, this, entries);
    return (yielded + (Now() - began)) / 1us;
  };
  switch (request.kind_case()) {
    case pb::HandoverRequest::kList:
      return ListFor(request.list()).SerializeAsString();
    case pb::HandoverRequest::kPull:
      request.mutable_pull()->set_busy_us(in_turn(*request.mutable_pull(), &Shelf::Pack));
      return request.pull().SerializeAsString();
    case pb::HandoverRequest::kRead:
      Fill(*request.mutable_read(), 1);
      return request.read().SerializeAsString();
    case pb::HandoverRequest::kOffer:
      return Accept(request.offer(), request.is_standby()).SerializeAsString();
    case pb::HandoverRequest::kGive: {
      pb::Entries reply;
      reply.set_busy_us(in_turn(*request.mutable_give(), &Shelf::Unpack));
      if (request.has_new_file() && hooks_.on_new_file)
        hooks_.on_new_file(request.new_file(), {std::from_range, request.expected_columns()});
      return reply.SerializeAsString();
    }
    case pb::HandoverRequest::kKeep:
      for (const pb::HandoverRequest::File& file : request.keep().files()) {
        if (hooks_.on_handed_over) hooks_.on_handed_over(file.id(), file.hot_bytes());
      }
      return {};
    default:
      throw Error(sqlstate::kProtocolViolation, "unknown handover request");
  }
}

std::vector<pb::Entry> Shelf::List(const std::function<bool(placement::Key, cache::Heat)>& wanted) const {
  std::vector<pb::Entry> entries;
  cache_.ForEach([&](std::string_view name, cache::DiskCache::Size size, cache::Heat heat) {
    const std::optional<catalog::FileId> file = cache::FileOfEntry(name);
    if (!file || !wanted(heat.placement_key != 0 ? heat.placement_key : *file, heat)) return;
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

pb::Entries Shelf::ListFor(const pb::HandoverRequest::List& request) const {
  const auto wanted = [&](placement::Key key, cache::Heat heat) {
    if (request.key() != 0) return key == request.key() && heat.hot();
    // A worker keeps what it built from a joined table, so that looks cold however often it is joined.
    return (heat.joined && request.joined()) ||
           (heat.hot() && placement::RanksWithin(1, key, request.heir(), request.workers()));
  };
  pb::Entries reply;
  for (pb::Entry& entry : List(wanted)) *reply.add_entries() = std::move(entry);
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
  std::unique_lock lock(standby_mutex_);
  if (!standby_room_) {
    lock.unlock();
    RenewStandbys();
    lock.lock();
  }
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
  StandbyRoom& room = standby_room_.emplace(cache_.capacity_bytes());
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

pb::Entries Shelf::Accept(const pb::Entries& offer, bool is_standby) {
  std::vector<Move> offered;
  for (const pb::Entry& entry : offer.entries()) offered.push_back({.entry = entry});
  pb::Entries reply;
  if (is_standby) {
    // They are past probation, but not in use here.
    for (Move& move : ChooseSpare(std::move(offered)))
      (*reply.add_entries() = std::move(move.entry)).set_uses(cache::Heat::kHotUses);
    return reply;
  }
  for (Move& move : Choose(std::move(offered), neighbours_.view()->draining()))
    *reply.add_entries() = std::move(move.entry);
  for (const pb::Entry& entry : offer.entries()) {
    if (!IsInUse(entry) || Wants(entry) || cache_.TierOf(entry.name()) != cache::DiskCache::Tier::kDisk) continue;
    (*reply.add_entries() = entry).set_is_on_disk(true);
  }
  return reply;
}

uint64_t Shelf::TakeOut(pb::Entries& entries) {
  const uint64_t bytes = Pace(entries);
  Pack(entries);
  return bytes;
}

void Shelf::Pack(pb::Entries& entries) {
  Fill(entries, entries.entries_size());
  for (pb::Entry& entry : *entries.mutable_entries()) {
    if (!entry.has_content() || !cache::IsColumnEntry(entry.name())) continue;
    entry.set_content(cache::EncodeBlocks(0, entry.content(), /*packs=*/true));
    entry.set_is_packed(true);
  }
}

uint64_t Shelf::PutIn(const pb::Entries& entries) {
  const uint64_t bytes = Pace(entries);
  Unpack(entries);
  return bytes;
}

void Shelf::Unpack(const pb::Entries& entries) {
  for (const pb::Entry& entry : entries.entries()) {
    entry.has_content() && Wants(entry) ? Keep(entry) : void(Load(entry));
  }
}

void Shelf::Keep(const pb::Entry& entry) try {
  const cache::Chunk content = ContentOf(entry);
  if (content.bytes.size() != entry.size()) return;
  if (Has(entry)) cache_.Erase(entry.name());
  // It has had its first use, so the next counts as a hit.
  cache_.Adopt(entry.name(), content.bytes, {std::max(entry.uses(), 1U), entry.joined(), entry.placement_key()});
  if (IsInUse(entry)) cache_.Get(entry.name());
} catch (const Error& error) {
  spdlog::debug("cannot unpack an entry, as on a CPU without pdep: {}", error.what());
}

void Shelf::LoadPresent(std::span<const Move> moves, const std::stop_token& stop) {
  for (const Move& move : moves) {
    if (stop.stop_requested() || !Load(move.entry)) return;
  }
}

bool Shelf::Load(const pb::Entry& entry) {
  if (!IsInUse(entry) || !cache_.Get(entry.name())) return true;
  cache_.Touch(entry.name(), entry.joined(), entry.placement_key());  // A standby is in use from now on.
  return cache_.TierOf(entry.name()) == cache::DiskCache::Tier::kMemory;
}

void Shelf::AwaitLull() const {
  const Instant deadline = Now() + schedule::kLongestYield;
  while (hooks_.queries_wait && hooks_.queries_wait() && Now() < deadline) {
    std::this_thread::sleep_for(kLullCheckPeriod);
  }
}

void Shelf::Fill(pb::Entries& entries, int most) {
  pb::Entries filled;
  for (pb::Entry& entry : *entries.mutable_entries()) {
    if (filled.entries_size() == most) break;
    if (!entry.is_on_disk()) {
      const std::optional<cache::Chunk> cached = cache_.Peek(entry.name());
      if (!cached) continue;
      entry.set_content(cached->bytes);
    }
    *filled.add_entries() = std::move(entry);
  }
  entries = std::move(filled);
}

uint64_t Shelf::Pace(const pb::Entries& entries) {
  uint64_t bytes = 0;
  for (const pb::Entry& entry : entries.entries()) bytes += entry.size();
  std::unique_lock lock(pacer_mutex_);
  const Instant start = pacer_.Book(bytes, Now());
  lock.unlock();
  std::this_thread::sleep_until(start);
  return bytes;
}

}  // namespace varve::worker
