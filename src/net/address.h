#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

namespace varve::net {

struct Address {
  std::string host = "127.0.0.1";
  uint16_t port = 0;  // To a listener, 0 means any free port.

  // "host:port" or "[::1]:port". Throws 22023.
  static Address Parse(std::string_view text);
  std::string ToString() const;
  bool IsLoopback() const;

  auto operator<=>(const Address&) const = default;
};

}  // namespace varve::net
