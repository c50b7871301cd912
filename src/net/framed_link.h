#pragma once

#include "net/channel.h"
#include "net/link.h"

namespace varve::net {

// A link is closed when this much already waits to be sent.
inline constexpr size_t kMaxQueuedBytes = kMaxMessageBytes;

// Carries messages, each after its length, over a channel whose handshake is done. Ends after on_close.
// Their bytes are counted under `service` in the metrics.
asio::awaitable<void> RunLink(ChannelPtr channel, std::string service, LinkHandlers handlers);

}  // namespace varve::net
