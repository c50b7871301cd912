#include "worker/peer_reads.h"

#include "base/error.h"
#include "worker/handover/calls.h"
#include "worker/services.h"

namespace varve::worker {
namespace {

// Long enough for the owner to make a slow store read.
constexpr Duration kPatience = 400ms;
constexpr Duration kShunFor = 2s;
constexpr size_t kCopiesOnDisk = 2;

}  // namespace

void ServeChunks(net::Server& server, cache::ChunkReader& reader, PeerReads& peers) {
  server.ServeCalls(kChunkService, [&reader, &peers](std::string bytes) {
    pb::ChunkRead request;
    if (!request.ParseFromString(bytes)) throw Error(sqlstate::kProtocolViolation, "malformed chunk request");
    const cache::ChunkId chunk{request.file(), {request.offset(), request.length()}, request.form()};
    const auto reads = std::make_shared<cache::ReadContext>();
    reads->ask_peer = std::bind_front(&PeerReads::ReadOwn, &peers);
    const cache::Found found = reader.Read(chunk, reads);
    std::string reply;
    reply.reserve(found.bytes.size() + 1);
    reply.append(found.bytes).push_back(static_cast<char>(found.is_form));
    return reply;
  });
}

std::optional<cache::Found> PeerReads::ReadThrough(const std::string& owner, const cache::ChunkId& chunk) {
  if (Shunned(owner)) return std::nullopt;
  pb::ChunkRead request;
  request.set_file(chunk.file);
  request.set_offset(chunk.range.offset);
  request.set_length(chunk.range.length);
  request.set_form(chunk.form);
  try {
    std::string reply =
        caller_.Call(net::Address::Parse(owner), kChunkService, request.SerializeAsString(), kPatience).get();
    if (reply.empty()) return std::nullopt;
    const bool is_form = reply.back() != 0;
    reply.pop_back();
    return cache::Found{cache::Chunk::Of(std::move(reply)), is_form};
  } catch (const Error&) {
    Shun(owner);
    return std::nullopt;
  }
}

std::optional<cache::Found> PeerReads::ReadOwn(const cache::ChunkId& chunk) {
  pb::HandoverRequest request;
  if (!chunk.form.empty()) request.mutable_read()->add_entries()->set_name(chunk.form);
  request.mutable_read()->add_entries()->set_name(cache::EntryName(chunk));
  for (const std::string& holder : neighbours_.OtherHolders(chunk.file)) {
    if (Shunned(holder)) continue;
    std::optional<pb::Entries> reply = HandoverCall(caller_, holder, request, kPatience).Await();
    if (!reply) Shun(holder);
    if (!reply || reply->entries().empty()) continue;
    pb::Entry& entry = *reply->mutable_entries(0);
    return cache::Found{cache::Chunk::Of(std::move(*entry.mutable_content())), entry.name() == chunk.form};
  }
  return std::nullopt;
}

std::optional<cache::Found> PeerReads::ReadJoined(const cache::ChunkId& chunk) {
  const Neighbours::View view = neighbours_.view();
  const placement::pb::Member* owner = view->serving.OwnerOf(chunk.file);
  if (owner == nullptr || owner->name() == neighbours_.self()) return ReadOwn(chunk);
  return ReadThrough(owner->address(), chunk);
}

bool PeerReads::KeepsCopyOf(catalog::FileId file) const {
  const Neighbours::View view = neighbours_.view();
  return placement::RanksWithin(kCopiesOnDisk, file, placement::SeedOf(neighbours_.self()), view->staying.seeds());
}

bool PeerReads::Shunned(const std::string& peer) {
  const std::lock_guard lock(mutex_);
  std::erase_if(shunned_until_, [now = Now()](const auto& entry) { return entry.second <= now; });
  return shunned_until_.contains(peer);
}

void PeerReads::Shun(const std::string& peer) {
  const std::lock_guard lock(mutex_);
  shunned_until_[peer] = Now() + kShunFor;
}

}  // namespace varve::worker
