#pragma once

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"

// The fields that PostgreSQL's messages and binary values are made of. Integers are big-endian.
namespace varve::pgtypes {

inline constexpr int32_t kNullLength = -1;

template <std::integral T>
void AppendInt(std::string& out, T value) {
  value = std::byteswap(value);
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}

// Appends what `fill` appends, after its length. A message's length counts the length field too; a value's does not.
template <bool kCountsItself = false>
void AppendSized(std::string& out, const std::invocable auto& fill) {
  const size_t start = out.size();
  AppendInt<int32_t>(out, 0);
  fill();
  const size_t size = out.size() - start - (kCountsItself ? 0 : sizeof(int32_t));
  if (size > INT32_MAX) throw Error(sqlstate::kLimitExceeded, "a row of more than 2 GB cannot be sent");
  const int32_t field = std::byteswap(static_cast<int32_t>(size));
  std::memcpy(out.data() + start, &field, sizeof field);
}

void AppendMessage(std::string& out, char type, const std::invocable auto& fill) {
  out += type;
  AppendSized<true>(out, fill);
}

// Throws 22021 unless `text` is UTF-8 without a zero byte.
void CheckText(std::string_view text);

// Takes fields from the front of bytes that a client sent. Running past their end throws the SQLSTATE `code`.
class FieldReader {
 public:
  explicit FieldReader(std::string_view bytes, std::string_view code = sqlstate::kProtocolViolation)
      : rest_(bytes), code_(code) {}

  template <std::integral T>
  T Int() {
    T value = 0;
    Bytes(sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value);
    return std::byteswap(value);
  }
  std::string_view Bytes(size_t count);
  std::string_view Rest() { return Bytes(rest_.size()); }
  // Bytes after their length; empty for NULL.
  std::optional<std::string> Sized();
  // Ended by a zero byte, and checked with CheckText.
  std::string Text();
  void ExpectEnd() const;

 private:
  std::string_view rest_;
  std::string_view code_;
};

}  // namespace varve::pgtypes
