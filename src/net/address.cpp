#include "net/address.h"

#include <absl/strings/numbers.h>

#include <boost/asio/ip/address.hpp>
#include <limits>

#include "base/error.h"

namespace varve::net {

Address Address::Parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  uint32_t port = 0;
  if (colon == std::string_view::npos || host.empty() || (!bracketed && host.contains(':')) ||
      !absl::SimpleAtoi(text.substr(colon + 1), &port) || port > std::numeric_limits<uint16_t>::max()) {
    throw Error(sqlstate::kInvalidParameter, "\"{}\" is not an address; write HOST:PORT or [IPV6]:PORT", text);
  }
  return {.host = std::string(host), .port = static_cast<uint16_t>(port)};
}

std::string Address::ToString() const {
  return host.contains(':') ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

bool Address::IsLoopback() const {
  boost::system::error_code error;
  const auto ip = boost::asio::ip::make_address(host, error);
  if (error) return host == "localhost";
  // A listener on [::] sees its IPv4 clients in this form.
  if (ip.is_v6() && ip.to_v6().is_v4_mapped())
    return make_address_v4(boost::asio::ip::v4_mapped, ip.to_v6()).is_loopback();
  return ip.is_loopback();
}

}  // namespace varve::net
