#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>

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
// Gives each connection to `take` on the acceptor's loop, by the rule of AcceptOne, until that loop stops. The socket
// belongs to the loop that `choose_loop` gives, if it is set.
void AcceptAll(std::shared_ptr<Acceptor> acceptor, std::function<void(Socket)> take,
               std::function<asio::io_context&()> choose_loop = nullptr);
// Throws 08006: at once if the host refuses, after a few seconds if it is silent.
asio::awaitable<Socket> Connect(Address address);

asio::awaitable<void> Sleep(Duration duration);

}  // namespace varve::net
