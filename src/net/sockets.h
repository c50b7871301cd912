#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/time.h"
#include "net/address.h"

namespace varve::net {

namespace asio = boost::asio;
using Socket = asio::ip::tcp::socket;
using Acceptor = asio::ip::tcp::acceptor;

// No socket made here is inherited by a child process. Connected ones send without delay, and fail within seconds once
// the other host falls silent.

// Throws 08006.
Acceptor Listen(asio::io_context& context, const Address& address);
// Waits out a shortage of descriptors. Throws only once `acceptor` is closed.
asio::awaitable<Socket> Accept(Acceptor& acceptor);
// Throws 08006: at once if the host refuses, after a few seconds if it is silent.
asio::awaitable<Socket> Connect(Address address);

asio::awaitable<void> Sleep(Duration duration);

}  // namespace varve::net
