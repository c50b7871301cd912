#include "meta/client.h"

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/cancel_scope.h"
#include "base/crypto.h"
#include "base/memory/tally.h"
#include "catalog/state/memory_room.h"
#include "catalog/state/state.h"
#include "meta/driver.h"
#include "meta/follower.h"
#include "meta/room/full_store.h"
#include "meta/witnesses.h"
#include "net/peer.h"

namespace varve::meta {
namespace {

// How long a canceled commit still waits for its outcome, and a client that stops for its lease to close.
constexpr Duration kGrace = 1s;

// Carries one result from the loop to a waiting thread.
template <typename Value>
class Reply {
 public:
  Callback<Value> callback() {
    return [shared = shared_](std::expected<Value, Error> result) {
      {
        const std::lock_guard lock(shared->mutex);
        shared->result = std::move(result);
      }
      shared->arrived.notify_one();
    };
  }

  // Whether the result has arrived.
  bool Wait(Duration limit, std::stop_token stop = {}) {
    std::unique_lock lock(shared_->mutex);
    return shared_->arrived.wait_for(lock, std::move(stop), limit, [this] { return shared_->result.has_value(); });
  }

  Value Get() {
    if (!*shared_->result) throw Error(shared_->result->error());
    return **shared_->result;
  }

 private:
  struct Shared {
    std::mutex mutex;
    std::condition_variable_any arrived;
    std::optional<std::expected<Value, Error>> result;
  };
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

// A base of Client::State, so that the loop is made before the driver and outlives its store threads.
struct OwnLoop {
  net::EventLoop loop;
};

}  // namespace

struct Client::State final : OwnLoop, Driver {
  // The follower's own deadline comes first, unless it is busy loading the catalog.
  static constexpr Duration kWaitLimit = kRequestTimeout + kGrace;

  State(const ClientOptions& options, std::shared_ptr<store::ObjectStore> store)
      : Driver(loop, store),
        links(options.replicas.size()),
        witnesses(loop, std::move(store),
                  {options.replicas, options.secret, [this] { TrustLinks(); }, [this] { return CheckOfSelf(); }}),
        follower({.name = options.name,
                  .replica_count = options.replicas.size(),
                  .seed = RandomId(),
                  .on_deleted = options.on_deleted},
                 registry, *this) {
    loop.Post([this, options] {
      for (const net::Address& address : options.replicas) {
        peers.push_back(
            std::make_unique<net::Peer>(loop, address, options.secret, kFollowerService, HandlersFor(peers.size())));
      }
      loop.Every(kFollowerTick, [this] { TrustLinks(); });
      Start(kFollowerTick);
    });
  }

  net::LinkHandlers HandlersFor(NodeId replica) {
    return {.on_message =
                [this, replica](const net::LinkPtr&, std::string bytes) {
                  const pb::Message message = Parse(bytes);
                  if (!message.witness().empty()) {
                    links[replica].witness = message.witness();
                    TrustLinks();
                  } else if (links[replica].is_trusted) {
                    Deliver(replica, message);
                  }
                },
            .on_close =
                [this, replica](const net::LinkPtr&) {
                  links[replica] = {};
                  Feed([&](Clocks clocks) { follower.Disconnected(clocks, replica); });
                }};
  }

  void TrustLinks() {
    for (NodeId replica = 0; replica < links.size(); ++replica) {
      Link& link = links[replica];
      const bool is_ours = witnesses.IsOurs(replica, link.witness);
      if (std::exchange(link.is_trusted, is_ours) == is_ours) continue;
      Feed([&](Clocks clocks) {
        is_ours ? follower.Connected(clocks, replica) : follower.Disconnected(clocks, replica);
      });
    }
    if (witnesses.IsOutsider()) Feed([this](Clocks) { witnesses.RequireInsider(); });
  }

  StoreCall CheckOfSelf() const {
    return [last = follower.tail().position()](store::ObjectStore& store) { RequireHistory(store, last); };
  }

  void Send(NodeId to, const pb::Message& message) override {
    if (links[to].is_trusted) peers[to]->Send(message.SerializeAsString());
  }
  Node& node() override { return follower; }
  void AfterInput() override {
    cut_off = follower.IsOutOfReach();
    room = follower.room();
    first_lease = follower.first_lease();
    lease = follower.lease();
    awaits_slow_store = follower.AwaitsSlowStore();
    is_busy_with_store = follower.IsReadingStore() || witnesses.IsLooking();
  }
  void OnFailure(const Error& error) override { failure.Cancel(error); }

  template <typename Input>
  void Post(Input input) {
    loop.Post([this, input = std::move(input)]() mutable { Feed(std::move(input)); });
  }

  // `request` takes the clocks and a callback.
  template <typename Value, typename Request>
  Reply<Value> Ask(Request request) {
    Reply<Value> reply;
    auto done = [this, deliver = reply.callback()](std::expected<Value, Error> result) mutable {
      // Whoever gets an error, or the first result under a lease, may ask about those at once.
      if (!result || lease != follower.lease()) AfterInput();
      deliver(std::move(result));
    };
    Post([request = std::move(request), done = std::move(done)](Clocks clocks) mutable {
      request(clocks, std::move(done));
    });
    return reply;
  }

  template <typename Value>
  bool Arrives(Reply<Value>& reply, const std::stop_token& stop) const {
    const Instant limit = Now() + kSlowStoreTimeout + kGrace;
    bool has_arrived = reply.Wait(kWaitLimit, stop);
    while (!has_arrived && awaits_slow_store && !stop.stop_requested() && Now() < limit)
      has_arrived = reply.Wait(kGrace, stop);
    return has_arrived;
  }

  // For requests that change nothing.
  template <typename Value, typename Request>
  Value Await(Request request, const Cancellation* cancel) {
    Reply<Value> reply = Ask<Value>(std::move(request));
    std::stop_source give_up;
    const auto stop = [&give_up] { give_up.request_stop(); };
    const std::stop_callback on_failure(failure.token(), stop);
    const std::stop_callback on_cancel(cancel != nullptr ? cancel->token() : std::stop_token(), stop);
    if (Arrives(reply, give_up.get_token())) return reply.Get();
    if (cancel != nullptr) cancel->ThrowIfCanceled();
    failure.ThrowIfCanceled();
    throw Error(sqlstate::kUnavailable, "this coordinator is still catching up with the metadata log");
  }

  // For the statement that this thread works for, if any. A failure ends it: DuckDB's binder and the scheduler would
  // try again, and each attempt would wait as long.
  template <typename Value, typename Request>
  Value AwaitForStatement(Request request) {
    const std::shared_ptr<Cancellation> statement = CancelScope::Current();
    try {
      return Await<Value>(std::move(request), statement.get());
    } catch (const Error& error) {
      if (statement && error.code() == sqlstate::kUnavailable) statement->Cancel(error);
      throw;
    }
  }

  std::shared_ptr<catalog::Snapshot> Pin(decltype(&Follower::Read) read, const std::string& holder, PinScope scope,
                                         const Cancellation& cancel) {
    const auto await_time = [this](Timestamp time) {
      AwaitForStatement<Slot>(
          [this, time](Clocks clocks, Callback<Slot> done) { follower.AwaitTime(clocks, time, std::move(done)); });
    };
    return registry.Pin(Await<Slot>(std::bind_front(read, &follower), &cancel), holder, scope, await_time);
  }

  // Nothing passes a link until the replica's witness has been found.
  struct Link {
    std::string witness;
    bool is_trusted = false;
  };
  std::vector<Link> links;
  Witnesses witnesses;
  catalog::PinRegistry registry;
  Follower follower;
  std::vector<std::unique_ptr<net::Peer>> peers;
  std::atomic<bool> cut_off = false;
  std::atomic<Room> room = Room::kEnough;
  std::atomic<catalog::LeaseId> first_lease = 0;
  std::atomic<catalog::LeaseId> lease = 0;
  std::atomic<bool> awaits_slow_store = false;
  std::atomic<bool> is_busy_with_store = false;
  Cancellation failure;  // Why the follower stopped, for other threads.
};

class Client::LeasedUpload final : public Upload {
 public:
  explicit LeasedUpload(State& state) : state_(state) {}

  ~LeasedUpload() override {
    state_.Post([&follower = state_.follower, files = files_](Clocks clocks) { follower.GiveUp(clocks, *files); });
  }

  catalog::FileId NewFileId() override {
    return state_.AwaitForStatement<catalog::FileId>(
        [&follower = state_.follower, files = files_](Clocks clocks, Callback<catalog::FileId> done) {
          follower.NewFileId(clocks, [files, done = std::move(done)](auto file) mutable {
            if (file) files->push_back(*file);
            done(std::move(file));
          });
        });
  }

 private:
  State& state_;
  // Used on the loop only.
  const std::shared_ptr<std::vector<catalog::FileId>> files_ = std::make_shared<std::vector<catalog::FileId>>();
};

Client::Client(ClientOptions options, std::shared_ptr<store::ObjectStore> store) {
  CheckReplicaSet(options.replicas);
  state_ = std::make_unique<State>(options, std::move(store));
}

Client::~Client() {
  if (!state_->failure.canceled()) {
    state_->Ask<catalog::pb::Outcome>(std::bind_front(&Follower::Close, &state_->follower)).Wait(kGrace);
  }
  state_->loop.Stop();
}

std::shared_ptr<catalog::Snapshot> Client::Pin(std::string holder, PinScope scope, const Cancellation& cancel) {
  return state_->Pin(&Follower::Read, holder, scope, cancel);
}

std::shared_ptr<catalog::Snapshot> Client::PinEvenUnleased(std::string holder, PinScope scope,
                                                           const Cancellation& cancel) {
  return state_->Pin(&Follower::ReadUnleased, holder, scope, cancel);
}

std::shared_ptr<const catalog::DerivedFiles> Client::PinDerived() { return state_->registry.PinDerived(); }

Committed Client::Commit(const catalog::pb::Write& write, const Cancellation& cancel) {
  cancel.ThrowIfCanceled();
  state_->failure.ThrowIfCanceled();
  PackedWrite packed(write);
  if (IsStoreFull() && !GoesOnInFullStore(write, CopyCatalog(), state_->room)) throw StoreIsFull();
  state_->registry.Inspect(
      [&](const catalog::Catalog& now) { catalog::RequireRoomFor(write, now, memory::totals.limit); });
  Reply<Committed> reply = state_->Ask<Committed>(
      [&follower = state_->follower, write = std::move(packed)](Clocks clocks, Callback<Committed> done) mutable {
        follower.Commit(clocks, std::move(write), std::move(done));
      });
  if (state_->Arrives(reply, cancel.token()) || reply.Wait(kGrace)) return reply.Get();
  throw OutcomeUnknown(cancel.canceled() ? "it was canceled on its way to the log"
                                         : "the metadata log is not advancing");
}

std::unique_ptr<Upload> Client::BeginUpload() { return std::make_unique<LeasedUpload>(*state_); }

bool Client::IsCutOff() const { return state_->cut_off; }

bool Client::IsBusyWithStore() const { return state_->is_busy_with_store; }

bool Client::IsStoreFull() const { return state_->room != Room::kEnough; }

void Client::ThrowIfFailed() const { state_->failure.ThrowIfCanceled(); }

Standing Client::standing() const {
  Standing standing{.first_lease = state_->first_lease, .lease = state_->lease, .is_store_full = IsStoreFull()};
  state_->registry.Inspect([&](const catalog::Catalog& now) {
    standing.clock = now.state().timeline.clock();
    standing.round_period = Duration(now.settings().round_period_us());
  });
  return standing;
}

catalog::pb::SavedLeases Client::Leases() const {
  catalog::pb::SavedLeases leases;
  state_->registry.Inspect([&](const catalog::Catalog& now) { now.state().leases.Save(leases); });
  return leases;
}

catalog::Catalog Client::CopyCatalog() const { return state_->registry.Copy(); }

std::vector<PinInfo> Client::Pins() const { return state_->registry.Pins(); }

}  // namespace varve::meta
