#pragma once

#include <spdlog/spdlog.h>

#include <future>
#include <optional>
#include <string>

#include "base/error.h"
#include "base/take_reply.h"
#include "net/caller.h"
#include "worker/protocol/handover.pb.h"
#include "worker/protocol/services.h"

namespace varve::worker {

// A request to another worker's handover service. It is under way from its construction.
class HandoverCall {
 public:
  static constexpr Duration kPatience = 2s;
  // A newcomer that gave up on a busy peer would take traffic for files that it lacks.
  static constexpr Duration kNewcomersPatience = 6s;

  HandoverCall(net::Caller& caller, const std::string& address, const pb::HandoverRequest& request,
               Duration patience = kPatience)
      : reply_(caller.Call(net::Address::Parse(address), kHandoverService, request.SerializeAsString(), patience)) {}

  // Empty if the worker refused, failed or was slow, which costs only warmth.
  std::optional<pb::Entries> Await() try {
    if (pb::Entries entries; entries.ParseFromString(TakeReply(std::move(reply_)))) return entries;
    return std::nullopt;
  } catch (const Error& error) {
    spdlog::debug("handover: {}", error.what());
    return std::nullopt;
  }

 private:
  std::future<std::string> reply_;
};

}  // namespace varve::worker
