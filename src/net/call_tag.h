#pragma once

#include <array>
#include <boost/endian/buffers.hpp>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/error.h"

namespace varve::net {

// Ends each request and each reply of a call. At the end, it comes off without moving the body.
struct CallTag {
  boost::endian::little_uint64_buf_t id;
  std::array<char, 5> error_code{};  // If set, the body is that error's message.
  Cause error_cause{};
  boost::endian::little_uint64_buf_t error_object{0};

  std::string AppendTo(std::string body) const {
    body.append(reinterpret_cast<const char*>(this), sizeof *this);
    return body;
  }

  std::string Failure(const Error& error) const {
    CallTag tag = *this;
    error.code().copy(tag.error_code.data(), tag.error_code.size());
    tag.error_cause = error.cause();
    tag.error_object = error.object();
    return tag.AppendTo(error.what());
  }

  // Returns the error that Failure has put into a reply with this tag and body.
  Error ErrorOf(std::string_view body) const {
    return Error(std::string_view(error_code), "{}", body).Because(error_cause, error_object.value());
  }

  static CallTag TakeFrom(std::string& message) {
    CallTag tag{};
    if (message.size() < sizeof tag) throw Error(sqlstate::kProtocolViolation, "a call's message is cut short");
    message.copy(reinterpret_cast<char*>(&tag), sizeof tag, message.size() - sizeof tag);
    message.resize(message.size() - sizeof tag);
    return tag;
  }

  bool failed() const { return error_code[0] != '\0'; }
};

}  // namespace varve::net
