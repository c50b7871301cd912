#include "net/peer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "base/error.h"
#include "net/framed_link.h"
#include "net/handshake.h"
#include "net/spawn.h"

namespace varve::net {
namespace {

constexpr Duration kFirstRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 200ms;

}  // namespace

struct Peer::State {
  static asio::awaitable<void> KeepConnected(std::shared_ptr<State> self) {
    Duration delay = kFirstRetryDelay;
    std::string last_failure;
    while (!self->destroyed) {
      try {
        const auto channel = std::make_shared<Channel>(co_await Connect(self->address));
        if (self->destroyed) break;
        self->channel = channel;
        co_await Introduce(channel, self->terms, self->service);
        last_failure.clear();
        const Instant opened = Now();
        co_await RunLink(channel, self->service, self->GuardedHandlers());
        if (Now() - opened > kMaxRetryDelay) delay = kFirstRetryDelay;
      } catch (const Error& error) {
        if (!self->destroyed && std::exchange(last_failure, error.what()) != error.what()) {
          spdlog::info("cannot reach {} at {}: {}", self->service, self->address.ToString(), last_failure);
        }
      }
      co_await Sleep(delay);
      delay = std::min(2 * delay, kMaxRetryDelay);
    }
  }

  LinkHandlers GuardedHandlers() {
    return {
        .on_open =
            [this](const LinkPtr& opened) {
              SetLink(opened);
              if (!destroyed && handlers.on_open) handlers.on_open(opened);
            },
        .on_message =
            [this](const LinkPtr& from, std::string message) {
              if (!destroyed && handlers.on_message) handlers.on_message(from, std::move(message));
            },
        .on_close =
            [this](const LinkPtr& closed) {
              SetLink(nullptr);
              if (!destroyed && handlers.on_close) handlers.on_close(closed);
            },
    };
  }

  void SetLink(LinkPtr current) {
    const std::lock_guard lock(mutex);
    link = std::move(current);
  }

  const Address address;
  const Terms terms;
  const std::string service;
  LinkHandlers handlers;
  bool destroyed = false;
  std::weak_ptr<Channel> channel;
  std::mutex mutex;  // Guards `link`; the rest belongs to the loop.
  LinkPtr link;
};

Peer::Peer(EventLoop& loop, Address address, std::string secret, std::string service, LinkHandlers handlers)
    : state_(std::make_shared<State>(std::move(address), Terms{.secret = std::move(secret)}, std::move(service),
                                     std::move(handlers))) {
  Spawn(loop.context(), State::KeepConnected(state_));
}

Peer::~Peer() {
  state_->destroyed = true;
  state_->handlers = {};
  CloseIfAlive(state_->channel);
}

void Peer::Send(std::string message) {
  const std::lock_guard lock(state_->mutex);
  if (state_->link) state_->link->Send(std::move(message));
}

}  // namespace varve::net
