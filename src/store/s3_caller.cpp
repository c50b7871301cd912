#include "store/s3_caller.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/metrics.h"
#include "store/s3_text.h"

namespace varve::store {
namespace {

constexpr Duration kFirstReadTimeout = 2s;
constexpr Duration kFirstWriteTimeout = 5s;
constexpr uint64_t kSlowestStoredBytesPerSecond = 16 << 20;

void Count(const HttpRequest& request, const HttpResponse& response, Duration elapsed) {
  static metrics::Histogram reads("store_read_seconds", "GET requests to the object store.");
  static metrics::Histogram writes("store_write_seconds", "Its other requests.");
  static metrics::Counter failures("store_failures_total", "Those that got a 5xx or no answer.");
  static metrics::Counter bytes("store_received_bytes_total", "The bytes of its answers.");
  (request.method == "GET" ? reads : writes).Add(elapsed);
  failures.Add(response.status == 0 || response.status >= 500 ? 1 : 0);
  bytes.Add(response.body.size());
}

bool IsPassing(long status, std::string_view code) {
  if (status / 100 == 2) return true;  // With an error or nonsense inside.
  if (status / 100 == 5) return status != 501;
  if (status == 408 || status == 409 || status == 429) return true;
  // The request was damaged on its way, or held up by a pause of either side.
  return code == "RequestTimeout" || code == "RequestTimeTooSkewed" || code == "IncompleteBody" ||
         code == "BadDigest" || code == "XAmzContentSHA256Mismatch";
}

}  // namespace

S3Reply S3Caller::Call(const S3Call& call) {
  Retries retries = NewRetries(call);
  while (true) {
    auto reply = Attempt(call, retries.timeout());
    if (reply) return std::move(*reply);
    spdlog::debug("retrying {}", reply.error());
    retries.PauseOrGiveUp(reply.error());
  }
}

bool S3Caller::TryOnce(const S3Call& call) {
  const auto reply = Attempt(call, NewRetries(call).timeout());
  return reply && reply->succeeded;
}

Retries S3Caller::NewRetries(const S3Call& call) const {
  if (call.request.method == "GET") return {give_up_after_, kFirstReadTimeout};
  const std::chrono::seconds to_store((call.request.body.size() + call.bytes_to_store) / kSlowestStoredBytesPerSecond);
  return {give_up_after_ + to_store, kFirstWriteTimeout + to_store};
}

std::expected<S3Reply, std::string> S3Caller::Attempt(const S3Call& call, Duration timeout) {
  Patience patience{.abandon_after = timeout};
  if (call.hedge) patience.hedge_after = hedge_delay_.Get();
  const Instant start = Now();
  S3Reply reply{.http = http_.Send(call.request, patience)};
  const HttpResponse& http = reply.http;
  Count(call.request, http, Now() - start);
  const auto describe = [&](std::string_view cause) {
    return fmt::format("{} {}{}: {}", call.request.method, http_.endpoint(), call.request.target, cause);
  };
  if (http.untrusted) throw Error(sqlstate::kIoError, "cannot trust the object store: {}", describe(http.failure));
  if (http.status == 0) return std::unexpected(describe(http.failure));

  const bool accepted = http.status / 100 == 2;
  if (accepted && call.hedge) hedge_delay_.Record(http.hedged);
  if (!accepted || call.root != nullptr) reply.xml = ParseXml(http.body);
  reply.succeeded = accepted && (call.root == nullptr || reply.xml.child(call.root));
  if (reply.succeeded) return reply;

  const pugi::xml_node error = reply.xml.child("Error");
  const std::string_view code = error.child_value("Code");
  if (!code.empty() && code == call.tolerated) return reply;
  const std::string failure = describe(fmt::format("HTTP {} {} {}", http.status, code, error.child_value("Message")));
  if (IsPassing(http.status, code)) return std::unexpected(failure);
  const char* what = http.status == 403 ? "our credentials" : "a request";
  throw Error(sqlstate::kIoError, "the object store refused {}: {}", what, failure);
}

}  // namespace varve::store
