#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

namespace varve::pgwire {

struct Message {
  char type = 0;
  std::string_view body;  // Valid until its inbox receives more.
};

// Cuts the bytes from a client into messages. Throws at a bad length, and again at every later call.
class Inbox {
 public:
  void Receive(std::string_view bytes);

  // Both are empty until the whole message has arrived.
  std::optional<Message> Peek(size_t max_bytes) const;
  std::optional<Message> Take(size_t max_bytes);
  // The packets that open a connection have no type.
  std::optional<std::string_view> TakeUntyped(size_t max_bytes);

  // Whether the next message is of this type, as far as is known yet.
  bool NextIs(char type) const { return unread().starts_with(type); }
  bool empty() const { return unread().empty(); }
  size_t capacity() const { return bytes_.capacity(); }
  void FreeIfLarge();

 private:
  std::string_view unread() const { return std::string_view(bytes_).substr(taken_); }

  std::string bytes_;
  size_t taken_ = 0;
};

}  // namespace varve::pgwire
