#pragma once

#include <pugixml.hpp>

#include <cstdint>
#include <expected>
#include <string>
#include <string_view>

#include "store/http_client.h"
#include "store/read_window.h"
#include "store/retry.h"

namespace varve::store {

inline constexpr std::string_view kConditionFailed = "PreconditionFailed";

struct S3Call {
  HttpRequest request;
  std::string_view tolerated;  // An S3 error code that is an answer to this call, such as NoSuchKey.
  std::string_view also_tolerated;
  const char* root = nullptr;   // The XML element that a success must hold: S3 can report an error inside a 200.
  uint64_t bytes_to_store = 0;  // Beyond the request's body. The store may be silent while it makes them durable.
  bool hedge = false;
  bool is_conditional = false;    // Then a failed condition is an answer too.
  bool ends_at_conflict = false;  // And so is a 409, after which this request cannot succeed.
  bool* is_in_doubt = nullptr;    // The call sets this once an attempt may have had its effect unheard.
};

struct S3Reply {
  bool succeeded = false;  // Otherwise the store gave the tolerated error.
  bool repeated = false;   // An earlier attempt may have had its effect.
  HttpResponse http;
  pugi::xml_document xml;
};

std::string DigestHeader(std::string_view body);

// Tells successes, passing faults and refusals apart. A refusal, such as a 403 or a missing bucket, throws 58030 at
// once, or 53100 if the store says that it is full. Thread-safe.
class S3Caller {
 public:
  explicit S3Caller(const S3Options& options) : http_(options), give_up_after_(options.give_up_after) {}

  // Retries passing faults, and throws 57P03 if they last.
  S3Reply Call(const S3Call& call);
  // False after a passing fault.
  bool TryOnce(const S3Call& call);

  // For work that spans several calls and may have to start over.
  Retries NewRetries(const S3Call& call = {}) const;

 private:
  static constexpr Duration kFirstReadTimeout = 2s;
  static constexpr Duration kFirstWriteTimeout = 5s;

  std::expected<S3Reply, std::string> Attempt(const S3Call& call, Duration timeout, bool awaits_keys,
                                              ReadWindow::Turn* turn = nullptr);
  // Repeats the request as the store demands: with a digest, or at another address.
  HttpResponse Send(HttpRequest request, const Patience& patience);

  HttpClient http_;
  const Duration give_up_after_;
  // Follows a slow store, or every request would lose its first attempt.
  std::atomic<Duration> first_read_timeout_ = kFirstReadTimeout;
  std::atomic<Duration> first_write_timeout_ = kFirstWriteTimeout;
  HedgeDelay hedge_delay_;
  ReadWindow window_;  // Of the calls that may be hedged, which come by the hundred.
  // A bucket with Object Lock does. Others are spared a second pass over each body.
  std::atomic<bool> demands_digests_ = false;
  std::atomic<int> throttled_in_a_row_ = 0;
};

}  // namespace varve::store
