#include "pgwire/server.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <array>
#include <atomic>
#include <ranges>
#include <thread>
#include <unordered_map>

#include "base/metrics.h"
#include "pgwire/connection.h"

namespace varve::pgwire {
namespace {

// Sockets beyond max_connections, so that a full server can still refuse politely and hear cancel requests.
constexpr size_t kSpareSockets = 1024;
constexpr std::chrono::milliseconds kTick = 250ms;
// For what rings no bell: a prefix that becomes usable, a gate that opens, and a wait that becomes too long.
constexpr std::chrono::milliseconds kPoll = 5ms;
constexpr Duration kDrainPoll = 10ms;
// Refusals cost far less when they come several at a time.
constexpr Duration kPauseInOverload = 2ms;
constexpr size_t kEventsPerWait = 256;
constexpr int32_t kNoConnection = 0;  // Marks the events of the listener and of the doorbell.

void RaiseFileLimit() {
  rlimit files{};
  VARVE_CHECK(getrlimit(RLIMIT_NOFILE, &files) == 0);
  files.rlim_cur = files.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &files) != 0) spdlog::warn("cannot raise the limit on open files");
}

}  // namespace

// One thread watches every socket and passes on the news. It never waits for a session. It reads short requests, and
// writes only to refuse them: a flood then takes one core at most, and wakes no other thread.
struct Server::State {
  State(ServerOptions options, Backend& backend) : listener(options.listen), commons(std::move(options), backend) {
    VARVE_CHECK(commons.options.max_connections + kSpareSockets <= size_t{1} << kPidLowBits);
    RaiseFileLimit();
    commons.cancel = [this](const Order& order) {
      if (!Deliver(order)) commons.backend.PassOnCancel(order);
    };
    commons.forget = [this](int32_t process_id) { Forget(process_id); };
    VARVE_CHECK(Watch(listener.descriptor(), EPOLLIN, kNoConnection) &&
                Watch(doorbell.number(), EPOLLIN, kNoConnection));
    watcher = std::jthread([this] { WatchUntilStopped(); });
  }

  ~State() {
    stopping = true;
    eventfd_write(doorbell.number(), 1);
  }

  // Edge-triggered, so a socket is registered once and a query costs no further call to the poller.
  bool Watch(int descriptor, uint32_t events, int32_t process_id) const {
    epoll_event event{.events = events | EPOLLET, .data = {.u32 = static_cast<uint32_t>(process_id)}};
    return epoll_ctl(poller.number(), EPOLL_CTL_ADD, descriptor, &event) == 0;
  }

  void WatchUntilStopped() {
    std::array<epoll_event, kEventsPerWait> events;
    Instant next_tick = Now() + kTick;
    while (!stopping || AbortAll()) {
      const bool polls = awaits_prefix || commons.statement_threads.is_any_waiting();
      const int count = epoll_wait(poller.number(), events.data(), events.size(), (polls ? kPoll : kTick).count());
      if (awaits_prefix) AcceptAll();
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        if (event.data.u32 == kNoConnection) {
          AcceptAll();
        } else if (const auto connection = Find(event.data.u32)) {
          connection->OnReady((event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0);
        }
      }
      const bool has_refused = commons.statement_threads.Shed();
      if (const Instant now = Now(); now >= next_tick) {
        for (const auto& connection : All()) connection->OnTick(now);
        AbortThoseOfALostPrefix();
        AcceptAll();  // Those that found no room when they arrived.
        next_tick = now + kTick;
      }
      if (has_refused && std::cmp_less(count, events.size())) std::this_thread::sleep_for(kPauseInOverload);
    }
  }

  void AcceptAll() {
    const uint32_t prefix = commons.backend.pid_prefix();
    awaits_prefix = prefix == 0;
    while (!stopping && !awaits_prefix) {
      const std::lock_guard lock(mutex);
      if (connections.size() >= commons.options.max_connections + kSpareSockets) return;
      if (!listener.Accept([&](Socket socket) { Take(std::move(socket), prefix); })) return;
    }
  }

  // Call with the mutex held.
  void Take(Socket socket, uint32_t prefix) {
    int32_t process_id = 0;
    do {
      process_id = static_cast<int32_t>(prefix << kPidLowBits | ++last_number);
    } while (connections.contains(process_id));
    if (!Watch(socket.descriptor(), EPOLLIN | EPOLLOUT | EPOLLRDHUP, process_id)) return;
    connections.emplace(process_id, std::make_shared<Connection>(commons, std::move(socket), process_id));
  }

  // Their IDs may name another server's connections too.
  void AbortThoseOfALostPrefix() {
    const uint32_t prefix = commons.backend.pid_prefix();
    std::vector<std::shared_ptr<Connection>> ambiguous;
    std::unique_lock lock(mutex);
    for (const auto& [process_id, connection] : connections) {
      if (prefix != 0 && PidPrefix(process_id) != prefix) ambiguous.push_back(connection);
    }
    lock.unlock();
    for (const auto& connection : ambiguous) {
      connection->Abort(
          Error(sqlstate::kShutdown, "another coordinator has this connection's process ID; connect again"));
    }
  }

  // Returns whether any is still open.
  bool AbortAll() {
    const auto open = All();
    for (const auto& connection : open) connection->Abort(ServerStopping());
    return !open.empty();
  }

  bool Deliver(const Order& order) {
    const auto connection = Find(order.process_id);
    return connection && connection->Obey(order);
  }

  std::shared_ptr<Connection> Find(int32_t process_id) {
    const std::lock_guard lock(mutex);
    const auto found = connections.find(process_id);
    return found == connections.end() ? nullptr : found->second;
  }

  std::vector<std::shared_ptr<Connection>> All() {
    const std::lock_guard lock(mutex);
    return connections | std::views::values | std::ranges::to<std::vector>();
  }

  void Forget(int32_t process_id) {
    const std::lock_guard lock(mutex);
    connections.erase(process_id);
    if (stopping && connections.empty()) eventfd_write(doorbell.number(), 1);
  }

  Listener listener;
  Descriptor poller{epoll_create1(EPOLL_CLOEXEC)};
  Descriptor doorbell{eventfd(0, EFD_CLOEXEC)};
  std::atomic<bool> stopping = false;

  std::mutex mutex;
  std::unordered_map<int32_t, std::shared_ptr<Connection>> connections;
  uint16_t last_number = 0;  // The low bits of a process ID.
  bool awaits_prefix = false;

  metrics::Gauge count{"connections", "Clients' open connections.", [this] { return All().size(); }};

  // Last, so that the threads end before anything that they use.
  Commons commons;
  std::jthread watcher;
};

Server::Server(ServerOptions options, Backend& backend)
    : state_(std::make_unique<State>(std::move(options), backend)) {}

Server::~Server() = default;

void Server::Drain(Duration patience, const std::function<bool()>& is_cut_short) {
  {
    const std::lock_guard lock(state_->mutex);
    state_->listener.Stop();
  }
  for (const auto& connection : state_->All()) connection->Drain();
  const Instant deadline = Now() + patience;
  while (!state_->All().empty() && Now() < deadline && !is_cut_short()) std::this_thread::sleep_for(kDrainPoll);
}

const net::Address& Server::address() const { return state_->listener.address(); }

bool Server::Deliver(const Order& order) { return state_->Deliver(order); }

}  // namespace varve::pgwire
