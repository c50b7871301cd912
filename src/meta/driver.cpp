#include "meta/driver.h"

#include <spdlog/spdlog.h>

#include <set>

namespace varve::meta {
namespace {

// Only a node that catches up from the store uses many.
constexpr size_t kMaxStoreThreads = 64;
constexpr Duration kWarningPeriod = 10s;

}  // namespace

void CheckReplicaSet(const std::vector<net::Address>& replicas) {
  if (replicas.empty() || std::set(replicas.begin(), replicas.end()).size() != replicas.size()) {
    throw Error(sqlstate::kInvalidParameter, "list the address of every metadata replica once");
  }
}

Driver::Driver(net::EventLoop& loop, std::shared_ptr<store::ObjectStore> store)
    : loop_(loop), store_(std::move(store)), store_threads_(kMaxStoreThreads) {}

void Driver::Start(Duration tick_period) {
  const auto tick = [this] { Feed([this](Clocks clocks) { node().Tick(clocks); }); };
  loop_.Post(tick);
  loop_.Every(tick_period, tick);
}

void Driver::CallStore(uint64_t id, StoreCall call) {
  store_threads_.Submit([this, id, call = std::move(call)] {
    std::optional<Error> error;
    try {
      call(*store_);
    } catch (...) {
      error = CurrentError();
    }
    loop_.Post([this, id, error = std::move(error)] { StoreCallEnded(id, error); });
  });
}

void Driver::StoreCallEnded(uint64_t id, const std::optional<Error>& error) {
  Feed([&](Clocks clocks) {
    // An unreadable checkpoint stays unreadable.
    if (error && (error->code() == sqlstate::kCorrupt || error->code() == sqlstate::kNotSupported)) throw Error(*error);
    if (error && clocks.now >= next_warning_) {
      next_warning_ = clocks.now + kWarningPeriod;
      spdlog::warn("the metadata log is waiting for the store: {}", error->what());
    }
    node().StoreCallEnded(clocks, id, !error);
  });
}

void Driver::Deliver(NodeId from, const pb::Message& message) {
  Feed([&](Clocks clocks) { node().Receive(clocks, from, message); });
}

pb::Message Driver::Parse(std::string_view bytes) {
  pb::Message message;
  if (!message.ParseFromString(bytes)) throw Error(sqlstate::kProtocolViolation, "a metadata message is malformed");
  return message;
}

void Driver::Fail(Error error) {
  spdlog::critical("stopped following the metadata log: {}", error.what());
  failure_ = std::move(error);
  OnFailure(*failure_);
}

}  // namespace varve::meta
