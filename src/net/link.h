#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>

namespace varve::net {

inline constexpr size_t kMaxMessageBytes = size_t{1} << 30;

// An authenticated connection between two nodes that carries whole messages, in order. Thread-safe.
class Link {
 public:
  virtual ~Link() = default;
  // Never blocks, and never calls a handler itself. A closed link drops the message; one whose other end has stopped
  // reading is closed once its queue passes a bound.
  virtual void Send(std::string message) = 0;
  // The same for a large message that need not keep its place. It goes in pieces, behind all that Send is given and
  // behind shorter ones like it.
  virtual void SendBehind(std::string message) = 0;
  virtual void Close() = 0;
};

using LinkPtr = std::shared_ptr<Link>;

// Called on the event loop; any may be empty. A handler that throws an Error closes its link, which is for
// messages that it cannot accept. Any other exception stops the process.
struct LinkHandlers {
  std::function<void(const LinkPtr&)> on_open;
  std::function<void(const LinkPtr&, std::string message)> on_message;
  // Exactly once for each on_open. Messages sent shortly before may be lost.
  std::function<void(const LinkPtr&)> on_close;
};

}  // namespace varve::net
