#pragma once

#include <cstdint>
#include <vector>

namespace varve::cluster {

// Keeps consecutive loopback ports from other clusters that are starting, while leaving them free for nodes to bind.
class PortReservation {
 public:
  // Picks free ports at random, outside the range from which the kernel gives ports to connections.
  explicit PortReservation(size_t count);
  PortReservation(const PortReservation&) = delete;
  ~PortReservation() { Release(); }

  uint16_t first() const { return first_; }

 private:
  bool Reserve(uint16_t port);
  void Release();

  uint16_t first_ = 0;
  std::vector<int> sockets_;
};

// Whether a node could listen on this loopback port now.
bool CanListen(uint16_t port);

}  // namespace varve::cluster
