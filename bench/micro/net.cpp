// Usage: net_bench HOST [watch]
// Times a link from this process to itself at HOST; an address off loopback makes it use TLS. With "watch", it only
// prints the wall-clock time at which the link opens or closes, for timing a partition made from outside.
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <semaphore>
#include <vector>

#include "net/peer.h"
#include "net/server.h"

namespace varve::net {
namespace {

double Seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// The server answers each empty message, and swallows the others.
class Pair {
 public:
  explicit Pair(const std::string& host)
      : server_(server_loop_, {.host = host}, "secret"),
        peer_(client_loop_, server_.address(), "secret", "bench",
              {.on_open = [this](const LinkPtr&) { Report("open"); },
               .on_message = [this](const LinkPtr&, const std::string&) { events_.release(); },
               .on_close = [this](const LinkPtr&) { Report("closed"); }}) {
    server_.Serve("bench", {.on_message = [](const LinkPtr& link, const std::string& message) {
                    if (message.empty()) link->Send({});
                  }});
    events_.acquire();
  }

  ~Pair() {
    client_loop_.Stop();
    server_loop_.Stop();
  }

  Duration TimeSending(size_t count, size_t bytes) {
    const Instant start = Now();
    for (size_t i = 0; i < count; ++i) peer_.Send(std::string(bytes, 'x'));
    peer_.Send({});
    events_.acquire();
    return Now() - start;
  }

 private:
  void Report(const char* event) {
    fmt::print(stderr, "{} {:.3f}\n", event, Seconds(WallNow().time_since_epoch()));
    events_.release();
  }

  std::counting_semaphore<> events_{0};
  EventLoop server_loop_;
  EventLoop client_loop_;
  Server server_;
  Peer peer_;
};

void Measure(Pair& pair) {
  constexpr size_t kSmallMessages = 2'000'000;
  constexpr size_t kMebibytes = 512;
  std::vector<Duration> trips(20'000);
  for (Duration& trip : trips) trip = pair.TimeSending(0, 0);
  std::ranges::sort(trips);
  fmt::print("round trip {} us; ", trips[trips.size() / 2].count());
  fmt::print("{:.1f} million 100-byte messages/s; ",
             kSmallMessages / 1e6 / Seconds(pair.TimeSending(kSmallMessages, 100)));
  fmt::print("{:.0f} MiB/s in 1 MiB messages\n", kMebibytes / Seconds(pair.TimeSending(kMebibytes, 1 << 20)));
}

}  // namespace
}  // namespace varve::net

int main(int argc, char** argv) {
  varve::net::Pair pair(argc > 1 ? argv[1] : "127.0.0.1");
  if (argc > 2) return pause();
  varve::net::Measure(pair);
}
