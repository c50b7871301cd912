#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "net/channel.h"

namespace varve::net {

// Raise it with any change to the messages between nodes that an older node would misread.
inline constexpr uint32_t kProtocolVersion = 7;
inline constexpr size_t kMaxServiceNameBytes = 64;

struct Terms {
  std::string secret;
  uint32_t version = kProtocolVersion;
  // Traffic that leaves loopback is encrypted in any case.
  bool encrypt_on_loopback = false;
};

// The two halves of opening a link. Each side sends a hello (version, wish to encrypt, nonce), TLS starts if either
// wishes it, and each side proves that it knows the secret. Every record has a fixed size, and the whole has a
// deadline. Both throw 08006 with the reason.

asio::awaitable<void> Introduce(ChannelPtr channel, Terms terms, std::string service);
// Gives the service asked for. One for which `serves` is false is refused, and the answer is empty.
asio::awaitable<std::string> Admit(ChannelPtr channel, Terms terms, std::function<bool(const std::string&)> serves);

}  // namespace varve::net
