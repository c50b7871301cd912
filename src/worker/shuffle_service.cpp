#include "worker/shuffle_service.h"

#include <spdlog/spdlog.h>

#include "base/take_reply.h"
#include "worker/protocol/services.h"

namespace varve::worker {
namespace {

// A holder that is paused or dead is noticed sooner, by the coordinator. This is for one that only we cannot reach.
constexpr Duration kFetchTimeout = 10s;
constexpr Duration kStopCheckPeriod = 100ms;

template <typename Message>
Message Parse(const std::string& bytes) {
  Message message;
  if (!message.ParseFromString(bytes)) throw Error(sqlstate::kProtocolViolation, "malformed shuffle message");
  return message;
}

}  // namespace

ShuffleService::ShuffleService(net::Server& server, std::string secret, exec::ShuffleStoreOptions options,
                               uint64_t partition_bytes)
    : store_(std::move(options)), partition_bytes_(partition_bytes), caller_(std::move(secret)) {
  server.ServeCalls(kSliceService,
                    [this](const std::string& request) { return store_.Read(Parse<exec::pb::SliceRequest>(request)); });
  server.ServeCalls(kSegmentService, [this](const std::string& request) {
    return store_.Copy(Parse<exec::pb::SegmentRequest>(request)).SerializeAsString();
  });
}

std::shared_ptr<exec::ShuffleSession> ShuffleService::Open(exec::pb::ShuffleTask task) {
  const auto fetch = [this](const std::string& address, const exec::pb::SliceRequest& request) {
    return caller_.Call(net::Address::Parse(address), kSliceService, request.SerializeAsString(), kFetchTimeout);
  };
  return std::make_shared<exec::ShuffleSession>(store_, fetch, std::move(task));
}

bool ShuffleService::Reaches(const std::string& address, const std::stop_token& stop) try {
  auto reply = caller_.Call(net::Address::Parse(address), kSliceService, exec::pb::SliceRequest().SerializeAsString(),
                            kFetchTimeout);
  while (reply.wait_for(kStopCheckPeriod) == std::future_status::timeout) {
    if (stop.stop_requested()) return false;
  }
  TakeReply(std::move(reply));
  return true;
} catch (...) {
  spdlog::debug("still cannot reach {}: {}", address, CurrentError().what());
  return false;
}

schedule::pb::Outputs ShuffleService::Adopt(const schedule::pb::ToWorker::Adopt& request, const std::stop_token& stop) {
  schedule::pb::Outputs copies;
  try {
    const net::Address holder = net::Address::Parse(request.address());
    for (const uint64_t id : request.ids()) {
      exec::ShuffleStore::Output output;
      exec::pb::SegmentRequest next;
      next.set_output(id);
      for (bool complete = false; !complete; next.set_segment(output.size())) {
        if (stop.stop_requested()) return copies;
        auto copy = Parse<exec::pb::SegmentCopy>(
            TakeReply(caller_.Call(holder, kSegmentService, next.SerializeAsString(), kFetchTimeout)));
        complete = copy.is_last();
        output.push_back(store_.Add(request.query(), std::move(*copy.mutable_layout()), std::move(*copy.mutable_data()),
                                    request.are_spares()));
      }
      copies.add_ids(store_.Publish(std::move(output)).id());
      if (request.are_spares()) spares_.Add();
    }
  } catch (...) {
    spdlog::warn("cannot take over shuffled rows from {}: {}", request.address(), CurrentError().what());
  }
  return copies;
}

}  // namespace varve::worker
