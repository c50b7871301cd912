#include "net/server.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "base/thread_pool.h"
#include "net/call_tag.h"
#include "net/framed_link.h"
#include "net/handshake.h"
#include "net/spawn.h"

namespace varve::net {
namespace {

// Past this the oldest is closed, so that strangers who hold connections open cannot keep nodes out.
constexpr size_t kMaxHandshakes = 2048;
constexpr Duration kRefusalLogPeriod = 5s;
constexpr size_t kThreadsPerCallService = 64;
constexpr size_t kMaxCallsInHand = 4096;

class CallService {
 public:
  explicit CallService(std::function<std::string(std::string)> answer) : answer_(std::move(answer)) {}

  void OnRequest(const LinkPtr& link, std::string request) {
    const CallTag tag = CallTag::TakeFrom(request);
    if (in_hand_ >= kMaxCallsInHand) {
      link->Send(tag.Failure(Error(sqlstate::kOverloaded, "a node has {} calls in hand", kMaxCallsInHand)));
      return;
    }
    ++in_hand_;
    pool_.Submit([this, link, tag, request = std::move(request)]() mutable {
      try {
        link->Send(tag.AppendTo(answer_(std::move(request))));
      } catch (...) {
        link->Send(tag.Failure(CurrentError()));
      }
      --in_hand_;
    });
  }

 private:
  const std::function<std::string(std::string)> answer_;
  std::atomic<size_t> in_hand_ = 0;
  ThreadPool pool_{kThreadsPerCallService};
};

}  // namespace

struct Server::State {
  static asio::awaitable<void> Attend(std::shared_ptr<State> self, ChannelPtr channel, uint64_t number) {
    self->channels.emplace(number, channel);
    const absl::Cleanup forget = [&] { self->channels.erase(number); };
    const std::string service = co_await self->Authenticate(channel, number);
    if (!service.empty()) co_await RunLink(channel, service, *self->Find(service));
  }

  // Empty if the link is refused.
  asio::awaitable<std::string> Authenticate(ChannelPtr channel, uint64_t number) {
    const Address remote = channel->RemoteAddress();
    handshakes.insert(number);
    const absl::Cleanup done = [&] { handshakes.erase(number); };
    if (handshakes.size() > kMaxHandshakes) CloseIfAlive(channels.at(handshakes.extract(handshakes.begin()).value()));
    try {
      co_return co_await Admit(channel, terms, [this](const std::string& name) { return Find(name).has_value(); });
    } catch (const Error& error) {
      if (Now() >= next_refusal_log) {
        next_refusal_log = Now() + kRefusalLogPeriod;
        spdlog::warn("refused a link from {}: {}", remote.ToString(), error.what());
      }
      co_return std::string();
    }
  }

  std::optional<LinkHandlers> Find(const std::string& service) {
    const std::lock_guard lock(mutex);
    const auto found = services.find(service);
    return found == services.end() ? std::nullopt : std::optional(found->second);
  }

  Address address;
  Terms terms;
  std::weak_ptr<Acceptor> acceptor;
  std::map<uint64_t, std::weak_ptr<Channel>> channels;  // By order of arrival.
  std::set<uint64_t> handshakes;
  Instant next_refusal_log;

  std::mutex mutex;  // Guards what follows; the rest belongs to the loop.
  std::map<std::string, LinkHandlers> services;
  std::vector<std::unique_ptr<CallService>> call_services;
};

Server::Server(EventLoop& loop, const Address& address, std::string secret) : state_(std::make_shared<State>()) {
  const auto acceptor = std::make_shared<Acceptor>(Listen(loop.context(), address));
  state_->address = {.host = address.host, .port = acceptor->local_endpoint().port()};
  state_->terms.secret = std::move(secret);
  state_->acceptor = acceptor;
  AcceptAll(acceptor, [&context = loop.context(), state = state_, number = uint64_t{0}](Socket socket) mutable {
    Spawn(context, State::Attend(state, std::make_shared<Channel>(std::move(socket)), number++));
  });
}

Server::~Server() {
  if (const auto acceptor = state_->acceptor.lock()) acceptor->close();
  for (const auto& [number, channel] : state_->channels) CloseIfAlive(channel);
  state_->call_services.clear();
}

void Server::Serve(std::string service, LinkHandlers handlers) {
  VARVE_CHECK(!service.empty() && service.size() <= kMaxServiceNameBytes);
  const std::lock_guard lock(state_->mutex);
  state_->services[std::move(service)] = std::move(handlers);
}

void Server::ServeCalls(std::string service, std::function<std::string(std::string request)> answer) {
  auto calls = std::make_unique<CallService>(std::move(answer));
  Serve(std::move(service), {.on_message = std::bind_front(&CallService::OnRequest, calls.get())});
  const std::lock_guard lock(state_->mutex);
  state_->call_services.push_back(std::move(calls));
}

const Address& Server::address() const { return state_->address; }

}  // namespace varve::net
