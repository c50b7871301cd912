#pragma once

#include <future>
#include <string>

#include "base/error.h"

namespace varve {

// As get(), but throws a copy of an Error, made while this thread still holds the future's state. That orders its reads
// before the other thread's freeing of the original, in a way that ThreadSanitizer can see.
inline std::string TakeReply(std::future<std::string> reply) {
  const std::shared_future<std::string> held = reply.share();
  try {
    return std::move(const_cast<std::string&>(held.get()));
  } catch (const Error& error) {
    throw Error(error);
  }
}

}  // namespace varve
