#pragma once

#include <curl/curl.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "store/s3_client.h"

namespace varve::store {

struct HttpRequest {
  std::string method = "GET";
  std::string target;  // Path and query, already escaped.
  std::vector<std::string> headers;
  std::string_view body;
  const char* content_type = "application/octet-stream";
  bool is_signed = true;
  std::string redirected_to;  // A whole URL, which replaces the endpoint and the target.
};

struct HttpResponse {
  long status = 0;  // 0 if no complete reply arrived; `failure` says why.
  std::string body;
  std::string etag;
  std::string location;
  std::string date;
  std::string failure;
  bool untrusted = false;  // The server's certificate was not accepted.
  bool hedged = false;
  bool resent = false;  // By libcurl itself, since a kept connection closed without a reply.
};

// Both count the time in which no byte moved, so a large transfer that makes progress is left alone.
struct Patience {
  Duration abandon_after{};
  std::optional<Duration> hedge_after;  // Then a second copy of the request races the first.
  std::function<bool()> may_still_hedge = [] { return true; };
};

// Sends signed requests to one endpoint over kept-alive connections, on the caller's thread. Thread-safe.
class HttpClient {
 public:
  // Throws 22023 unless the endpoint is http(s)://host[:port]. If the host starts with "{bucket}.", the first part of
  // each target goes there.
  explicit HttpClient(const S3Options& options);

  // One attempt.
  HttpResponse Send(const HttpRequest& request, const Patience& patience);

  // Asks for new keys, if they have a source.
  void NoteKeysRefused();

  const std::string& endpoint() const { return endpoint_; }

 private:
  class Transfer;
  // A libcurl multi handle, which keeps the connections of the transfers that it ran.
  using Channel = std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)>;

  HttpResponse Race(CURLM* channel, const HttpRequest& request, const Patience& patience);
  std::string UrlOf(const HttpRequest& request) const;
  void FollowStoreClock(const HttpResponse& response);
  Channel TakeChannel();
  void KeepChannel(Channel channel);

  std::string endpoint_;
  const std::string signing_scope_;
  const Credentials fixed_keys_;
  const std::shared_ptr<KeySource> key_source_;  // If set, it replaces those.
  std::atomic<Duration> store_clock_lead_{};     // Zero until the store refuses this host's time.
  std::atomic<int> requests_ = 0;                // Under way.
  std::atomic<int> hedges_ = 0;
  std::mutex mutex_;
  std::vector<Channel> idle_channels_;
};

}  // namespace varve::store
