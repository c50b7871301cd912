#include "meta/driver.h"

#include <spdlog/spdlog.h>

#include <set>

#include "store/write_guard.h"

namespace varve::meta {
namespace {

// Only a node that catches up from the store uses many.
constexpr size_t kMaxStoreThreads = 64;
constexpr Duration kRetryPause = 200ms;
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
  Call(std::move(call), [this, id](Clocks clocks, bool succeeded) { node().StoreCallEnded(clocks, id, succeeded); });
}

void Driver::CallUntilDone(StoreCall call, std::function<void()> done) {
  Call(call, [this, call, done = std::move(done)](Clocks, bool succeeded) {
    if (succeeded) return done();
    loop_.After(kRetryPause, [this, call, done] { CallUntilDone(call, done); });
  });
}

void Driver::Call(StoreCall call, std::function<void(Clocks, bool)> ended) {
  store_threads_.Submit([this, call = std::move(call), check = CheckBeforeWrites(), ended = std::move(ended)] {
    std::optional<Error> error;
    try {
      const store::WriteGuard guard([&] { check(*store_); });
      call(*store_);
    } catch (...) {
      error = CurrentError();
    }
    loop_.Post([this, ended, error = std::move(error)] {
      Feed([&](Clocks clocks) {
        if (error) NoteStoreError(clocks.now, *error);
        ended(clocks, !error);
      });
    });
  });
}

void Driver::NoteStoreError(Instant now, const Error& error) {
  // An unreadable checkpoint stays unreadable.
  if (error.code() == sqlstate::kCorrupt || error.code() == sqlstate::kNotSupported) throw Error(error);
  if (now < next_warning_) return;
  next_warning_ = now + kWarningPeriod;
  spdlog::warn("the metadata log is waiting for the store: {}", error.what());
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
