// Measures what hedging gains, and what requests cost the stand-in store, which runs in a child process.

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <functional>
#include <thread>
#include <vector>

#include "base/crypto.h"
#include "base/error.h"
#include "base/files.h"
#include "store/s3_client.h"
#include "store/standin/server.h"

namespace varve::store {
namespace {

const Credentials kCredentials{"bench", "bench-secret"};

double CpuMicros(pid_t process) {
  clockid_t clock = 0;
  timespec time{};
  VARVE_CHECK(clock_getcpuclockid(process, &clock) == 0 && clock_gettime(clock, &time) == 0);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

class Bench {
 public:
  Bench(const std::filesystem::path& dir, Duration latency) {
    int port_pipe[2];
    VARVE_CHECK(pipe(port_pipe) == 0);
    const Instant start = Now();
    server_ = fork();
    if (server_ == 0) {
      const standin::Server server({.dir = dir, .credentials = kCredentials, .latency = latency});
      VARVE_CHECK(write(port_pipe[1], &server.address().port, sizeof(uint16_t)) > 0);
      while (true) pause();
    }
    close(port_pipe[1]);
    VARVE_CHECK(read(port_pipe[0], &address_.port, sizeof(uint16_t)) > 0);
    fmt::print("started with latency {} ms in {:.0f} ms\n", latency / 1ms, (Now() - start) / 1.0ms);
    store_ = OpenS3({.endpoint = "http://" + address_.ToString(), .location = "s3://b", .credentials = kCredentials});
  }

  ~Bench() {
    kill(server_, SIGKILL);
    waitpid(server_, nullptr, 0);
  }

  void Run(const char* name, size_t thread_count, size_t calls, const std::function<void(ObjectStore&)>& call) {
    std::vector<double> millis(calls);
    const uint64_t gets = Gets();
    const double server_cpu = CpuMicros(server_);
    const double client_cpu = CpuMicros(getpid());
    const Instant start = Now();
    std::vector<std::jthread> threads(thread_count);
    for (size_t first = 0; first < thread_count; ++first) {
      threads[first] = std::jthread([&, first] {
        for (size_t index = first; index < calls; index += thread_count) {
          const Instant sent = Now();
          call(*store_);
          millis[index] = (Now() - sent) / 1.0ms;
        }
      });
    }
    threads.clear();
    std::ranges::sort(millis);
    const auto count = static_cast<double>(calls);
    fmt::print(
        "{:22} {:7.0f}/s  p50 {:.1f} p99 {:.1f} p99.9 {:.1f} ms  GETs/call {:.3f}  CPU us: store {:.0f} client "
        "{:.0f}\n",
        name, count / ((Now() - start) / 1.0s), millis[calls / 2], millis[calls * 99 / 100], millis[calls * 999 / 1000],
        static_cast<double>(Gets() - gets) / count, (CpuMicros(server_) - server_cpu) / count,
        (CpuMicros(getpid()) - client_cpu) / count);
  }

 private:
  uint64_t Gets() const { return standin::FetchCounters(address_, kCredentials, 10s).gets; }

  pid_t server_;
  net::Address address_;
  std::shared_ptr<ObjectStore> store_;
};

void Main() {
  const ScratchDir dir;
  const std::string small = RandomBytes(64 << 10);
  File(dir.path() / "file", O_WRONLY | O_CREAT).Write(RandomBytes(200 << 20));
  {
    Bench bench(dir.path() / "store", 0s);
    bench.Run("upload 200 MB", 1, 3, [&](ObjectStore& store) { store.PutFile("large", dir.path() / "file"); });
    bench.Run("create 1 KB", 16, 20'000,
              [](ObjectStore& store) { store.Create(Hex(RandomBytes(8)), RandomBytes(1024)); });
    bench.Run("put 64 KB", 1, 100, [&](ObjectStore& store) { store.Put("small", small); });
    bench.Run("range 64 KB", 8, 40'000, [](ObjectStore& store) { store.GetRange("large", {0, 64 << 10}); });
    bench.Run("range 4 MB", 8, 2000, [](ObjectStore& store) { store.GetRange("large", {0, 4 << 20}); });
    bench.Run("list 10 of 20,000", 1, 2000, [](ObjectStore& store) { store.List("8", "", 10); });
  }
  Bench bench(dir.path() / "store", 27ms);
  bench.Run("64 KB, not hedged", 64, 20'000, [](ObjectStore& store) { store.Get("small"); });
  bench.Run("64 KB, hedged", 64, 20'000, [&](ObjectStore& store) { store.GetRange("small", {0, small.size()}); });
}

}  // namespace
}  // namespace varve::store

int main() { varve::store::Main(); }
