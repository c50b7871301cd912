#include "worker/peer_reads.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/take_reply.h"
#include "schedule/thresholds.h"
#include "worker/protocol/handover.pb.h"
#include "worker/protocol/services.h"

namespace varve::worker {
namespace {

constexpr size_t kCopiesOnDisk = 2;
// Of one earlier owner at a time. That fills 1 Gbit/s over a round trip of 8 ms.
constexpr uint64_t kMostBytesAsked = 1 << 20;

}  // namespace

void ServeChunks(net::Server& server, cache::ChunkReader& reader, PeerReads& peers) {
  server.ServeCalls(kChunkService, [&reader, &peers](std::string bytes) {
    pb::ChunkRead request;
    if (!request.ParseFromString(bytes)) throw Error(sqlstate::kProtocolViolation, "malformed chunk request");
    const cache::ChunkId chunk{
        request.file(), {request.offset(), request.length()}, request.form(), {}, request.old_file_bytes()};
    const auto reads = std::make_shared<cache::ReadContext>();
    reads->ask_peer = std::bind_front(&PeerReads::ReadOwn, &peers, 0);
    const cache::Found found = reader.Read(chunk, reads);
    std::string reply;
    reply.reserve(found.bytes.size() + 1);
    reply.append(found.bytes).push_back(static_cast<char>(found.is_form));
    return reply;
  });
}

std::optional<cache::Found> PeerReads::ReadThrough(const std::string& owner, const cache::ChunkId& chunk) {
  pb::ChunkRead request;
  request.set_file(chunk.file);
  request.set_offset(chunk.range.offset);
  request.set_length(chunk.range.length);
  request.set_form(chunk.form);
  request.set_old_file_bytes(chunk.old_file_bytes);
  std::optional<std::string> reply = Ask(owner, kChunkService, request.SerializeAsString(), chunk.range.length);
  if (!reply || reply->empty()) return std::nullopt;
  const bool is_form = reply->back() != 0;
  reply->pop_back();
  return cache::Found{cache::Chunk::Of(std::move(*reply)), is_form};
}

std::optional<cache::Found> PeerReads::ReadOwn(placement::Key key, const cache::ChunkId& chunk) {
  pb::HandoverRequest request;
  if (!chunk.form.empty()) request.mutable_read()->add_entries()->set_name(chunk.form);
  request.mutable_read()->add_entries()->set_name(cache::EntryName(chunk));
  std::vector<std::string> holders = neighbours_.OtherHolders(key != 0 ? key : chunk.file);
  // A writer gives a new file to its owner, so that is asked first.
  const Neighbours::View view = neighbours_.view();
  const placement::pb::Member* owner = key != 0 ? view->serving.OwnerOf(chunk.file) : nullptr;
  if (owner != nullptr && owner->name() != neighbours_.self()) {
    std::erase(holders, owner->address());
    holders.insert(holders.begin(), owner->address());
  }
  for (const std::string& holder : holders) {
    if (!AwaitRoom(holder, chunk.range.length)) continue;
    const absl::Cleanup give_back = [&] { FreeRoom(holder, chunk.range.length); };
    const auto reply = Ask(holder, kHandoverService, request.SerializeAsString(), chunk.range.length);
    pb::Entries found;
    if (!reply || !found.ParseFromString(*reply) || found.entries().empty()) continue;
    pb::Entry& entry = *found.mutable_entries(0);
    auto blocks = std::make_shared<const cache::EntryBlocks>(std::move(*entry.mutable_blocks()), entry.size());
    if (std::optional<cache::Chunk> content = unpack_(entry.name(), *blocks))
      return cache::Found{*std::move(content), entry.name() == chunk.form, false, std::move(blocks)};
  }
  return std::nullopt;
}

// After a restart, every stand-in's misses would queue on that one worker's link, in front of its own answers.
bool PeerReads::AwaitRoom(const std::string& holder, uint64_t bytes) {
  std::unique_lock lock(mutex_);
  const auto has_room = [&] { return asked_[holder].bytes < kMostBytesAsked; };
  const auto is_decided = [&] { return has_room() || Now() < asked_[holder].crowded_until; };
  if (!room_freed_.wait_for(lock, schedule::kPeerSilenceLimit, is_decided)) {
    asked_[holder].crowded_until = Now() + schedule::kShunFor;
    room_freed_.notify_all();
  }
  if (!has_room()) return false;
  asked_[holder].bytes += bytes;
  return true;
}

void PeerReads::FreeRoom(const std::string& holder, uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  asked_[holder].bytes -= bytes;
  if (asked_[holder].bytes == 0) asked_.erase(holder);
  room_freed_.notify_all();
}

std::optional<cache::Found> PeerReads::ReadJoined(const cache::ChunkId& chunk) {
  const Neighbours::View view = neighbours_.view();
  const placement::pb::Member* owner = view->serving.OwnerOf(chunk.file);
  if (owner == nullptr || owner->name() == neighbours_.self()) return ReadOwn(0, chunk);
  return ReadThrough(owner->address(), chunk);
}

bool PeerReads::KeepsCopyOf(catalog::FileId file) const {
  const Neighbours::View view = neighbours_.view();
  return placement::RanksWithin(kCopiesOnDisk, file, placement::SeedOf(neighbours_.self()), view->staying.seeds());
}

void PeerReads::Shun(const std::string& peer) {
  const Instant now = Now();
  const std::lock_guard lock(mutex_);
  std::erase_if(peers_, [&](const auto& entry) {
    return std::max(entry.second.shunned_until, entry.second.last_answer + schedule::kPeerSilenceLimit) < now;
  });
  peers_[peer].shunned_until = now + schedule::kShunFor;
}

uint64_t PeerReads::BytesPerSecond() {
  const std::lock_guard lock(mutex_);
  return rate_.BytesPerSecond(Now());
}

std::optional<std::string> PeerReads::Ask(const std::string& peer, const char* service, std::string request,
                                          uint64_t bytes) {
  const net::Address address = net::Address::Parse(peer);
  std::unique_lock lock(mutex_);
  if (Now() < peers_[peer].shunned_until) return std::nullopt;
  rate_.Begin(Now());
  lock.unlock();
  std::future<std::string> call = caller_.Call(address, service, std::move(request), schedule::kLongestPeerRead);
  std::optional<std::string> reply;
  try {
    if (AwaitWhileItAnswers(peer, call)) reply = TakeReply(std::move(call));
  } catch (const Error& error) {
    spdlog::debug("{} gave no chunk: {}", peer, error.what());
  }
  if (!reply) Shun(peer);
  lock.lock();
  rate_.End(reply && !reply->empty() ? bytes : 0, Now());
  if (reply) peers_[peer].last_answer = Now();
  return reply;
}

bool PeerReads::AwaitWhileItAnswers(const std::string& peer, const std::future<std::string>& reply) {
  const Instant asked = Now();
  while (reply.wait_for(schedule::kHeartbeatPeriod) == std::future_status::timeout) {
    const std::lock_guard lock(mutex_);
    const Peer& known = peers_[peer];
    const Instant now = Now();
    if (now < known.shunned_until || now - std::max(asked, known.last_answer) > schedule::kPeerSilenceLimit)
      return false;
  }
  return true;
}

}  // namespace varve::worker
