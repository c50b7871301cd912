#include "worker/peer_reads.h"

#include "base/error.h"
#include "worker/scan.pb.h"
#include "worker/services.h"

namespace varve::worker {
namespace {

// Long enough for the owner to make a slow store read.
constexpr Duration kPatience = 400ms;
constexpr Duration kShunFor = 2s;

}  // namespace

void ServeChunks(net::Server& server, cache::ChunkReader& reader) {
  server.ServeCalls(kChunkService, [&reader](std::string bytes) {
    pb::ChunkRequest request;
    if (!request.ParseFromString(bytes)) throw Error(sqlstate::kProtocolViolation, "malformed chunk request");
    const cache::ChunkId chunk{request.file(), {request.offset(), request.length()}};
    return std::string(reader.Read(chunk, std::make_shared<cache::ReadContext>()).bytes);
  });
}

std::optional<std::string> PeerReads::Ask(const std::string& owner, const cache::ChunkId& chunk) {
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(shunned_until_, [now = Now()](const auto& entry) { return entry.second <= now; });
    if (shunned_until_.contains(owner)) return std::nullopt;
  }
  pb::ChunkRequest request;
  request.set_file(chunk.file);
  request.set_offset(chunk.range.offset);
  request.set_length(chunk.range.length);
  try {
    return caller_.Call(net::Address::Parse(owner), kChunkService, request.SerializeAsString(), kPatience).get();
  } catch (const Error&) {
    const std::lock_guard lock(mutex_);
    shunned_until_[owner] = Now() + kShunFor;
    return std::nullopt;
  }
}

}  // namespace varve::worker
