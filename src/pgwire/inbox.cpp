#include "pgwire/inbox.h"

#include "pgtypes/bytes.h"
#include "pgwire/limits.h"

namespace varve::pgwire {
namespace {

constexpr size_t kLengthBytes = sizeof(uint32_t);

std::optional<std::string_view> BodyAfterLength(std::string_view bytes, size_t max_bytes) {
  if (bytes.size() < kLengthBytes) return std::nullopt;
  const size_t length = pgtypes::FieldReader(bytes).Int<uint32_t>();
  if (length < kLengthBytes) throw Error(sqlstate::kProtocolViolation, "invalid message length");
  if (length > max_bytes) {
    throw Error(sqlstate::kLimitExceeded, "a message of {} bytes is past the limit of {}", length, max_bytes);
  }
  if (bytes.size() < length) return std::nullopt;
  return bytes.substr(kLengthBytes, length - kLengthBytes);
}

}  // namespace

void Inbox::Receive(std::string_view bytes) {
  bytes_.erase(0, std::exchange(taken_, 0));
  bytes_ += bytes;
}

std::optional<Message> Inbox::Peek(size_t max_bytes) const {
  if (empty()) return std::nullopt;
  const auto body = BodyAfterLength(unread().substr(1), max_bytes);
  if (!body) return std::nullopt;
  return Message{unread().front(), *body};
}

std::optional<Message> Inbox::Take(size_t max_bytes) {
  const auto message = Peek(max_bytes);
  if (message) taken_ += 1 + kLengthBytes + message->body.size();
  return message;
}

std::optional<std::string_view> Inbox::TakeUntyped(size_t max_bytes) {
  const auto body = BodyAfterLength(unread(), max_bytes);
  if (body) taken_ += kLengthBytes + body->size();
  return body;
}

void Inbox::FreeIfLarge() {
  if (!empty() || bytes_.capacity() <= kIdleBufferBytes) return;
  std::string().swap(bytes_);
  taken_ = 0;
}

}  // namespace varve::pgwire
