#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/thread_pool.h"
#include "store/s3_client.h"
#include "store/standin/api.h"
#include "store/standin/faults.h"

namespace varve::store::standin {

// What all connections share.
struct Service {
  const Credentials& credentials;
  Api& api;
  Faults& faults;
  ThreadPool& disk;  // Runs every request but a GET, since they may wait for syncs.
};

// Answers the requests on `socket` until it closes, breaks or stays silent. SIGPIPE must be ignored.
boost::asio::awaitable<void> ServeConnection(boost::asio::ip::tcp::socket socket, Service service);

}  // namespace varve::store::standin
