#include "cluster/ports.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <ranges>

#include "base/crypto.h"
#include "base/error.h"

namespace varve::cluster {
namespace {

constexpr size_t kLowestPort = 10'000;
constexpr size_t kPortCount = 65'536;
constexpr int kMaxAttempts = 1000;

bool Bind(int descriptor, uint16_t port) {
  const sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

void ShareAddress(int descriptor) {
  const int on = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
}

}  // namespace

PortReservation::PortReservation(size_t count) {
  size_t ephemeral_low = 32'768;
  size_t ephemeral_high = 60'999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> ephemeral_low >> ephemeral_high;

  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const size_t first = kLowestPort + RandomId() % (kPortCount - kLowestPort - count);
    // Some hosts give nearly every port to connections; then any free one has to do.
    const bool ephemeral = first + count > ephemeral_low && first <= ephemeral_high;
    if (ephemeral && attempt < kMaxAttempts / 2) continue;
    if (std::ranges::all_of(std::views::iota(first, first + count), [this](size_t port) { return Reserve(port); })) {
      first_ = first;
      return;
    }
    Release();
  }
  throw Error(sqlstate::kConnectionFailure, "this host has no {} free ports in a row", count);
}

// Bound without SO_REUSEADDR, it fails against any other socket. With the option set afterwards, and no listen(), it
// lets in only those that set the option too: nodes do, and other reservations do not.
bool PortReservation::Reserve(uint16_t port) {
  sockets_.push_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!Bind(sockets_.back(), port)) return false;
  ShareAddress(sockets_.back());
  return true;
}

void PortReservation::Release() {
  for (const int descriptor : std::exchange(sockets_, {})) close(descriptor);
}

bool CanListen(uint16_t port) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  ShareAddress(descriptor);
  const bool bound = Bind(descriptor, port);
  close(descriptor);
  return bound;
}

}  // namespace varve::cluster
