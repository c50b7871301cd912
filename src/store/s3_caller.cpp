#include "store/s3_caller.h"

#include <openssl/evp.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "base/crypto.h"
#include "base/error.h"
#include "base/metrics.h"
#include "store/outage.h"
#include "store/s3_text.h"
#include "store/write_guard.h"

namespace varve::store {
namespace {

constexpr Duration kLongestFirstTimeout = 15s;
// Larger requests and answers may have been slow for their size.
constexpr size_t kSmallAnswerBytes = 64 << 10;
constexpr uint64_t kSlowestStoredBytesPerSecond = 16 << 20;
// Replaced keys are noticed within a second. After this, another node may as well do the work.
constexpr Duration kNewKeysLimit = 3s;
// A single attempt is the log's. Its answer must be heard if it comes before the commit's 10 s are over, since only
// that tells a slow store from a silent one.
constexpr Duration kShortestSingleTimeout = 8s;
constexpr int kThrottledWithoutPause = 3;
constexpr Duration kFirstThrottledPause = 50ms;
constexpr int kMostThrottledDoublings = 5;
constexpr int kMostRedirects = 5;

void Count(const HttpRequest& request, const HttpResponse& response, Duration elapsed) {
  static metrics::Histogram reads("store_read_seconds", "GET requests to the object store.");
  static metrics::Histogram writes("store_write_seconds", "Its other requests.");
  static metrics::Counter failures("store_failures_total", "Those that got a 5xx or no answer.");
  static metrics::Counter bytes("store_received_bytes_total", "The bytes of its answers.");
  (request.method == "GET" ? reads : writes).Add(elapsed);
  failures.Add(response.status == 0 || response.status >= 500 ? 1 : 0);
  bytes.Add(response.body.size());
}

bool IsThrottling(long status, std::string_view code) {
  return status == 429 || code == "SlowDown" || code.starts_with("Throttl") || code == "RequestLimitExceeded";
}

// S3 itself is never full. Others answer 507, or name their quota, as in QuotaExceeded (Ceph) and
// XMinioAdminBucketQuotaExceeded. With a status that asks for a repeat, a quota is one of requests.
bool SaysFull(long status, std::string_view code, std::string_view message) {
  // MinIO has no code for a disk that fills during the write. It passes its system's error on in an InternalError.
  const bool is_disk_full = message.contains("no space left on device") || message.contains("disk quota exceeded");
  return status == 507 || is_disk_full || (code.ends_with("QuotaExceeded") && status != 429 && status != 503);
}

bool SaysKeysExpired(std::string_view code) { return code == "ExpiredToken" || code == "TokenRefreshRequired"; }

// Some stores forget temporary keys as they expire, and then call them unknown.
bool RefusesKeys(std::string_view code) {
  return SaysKeysExpired(code) || code.starts_with("InvalidToken") || code == "InvalidAccessKeyId";
}

bool IsSafeRedirect(const HttpResponse& response, std::string_view endpoint) {
  if (response.status != 301 && response.status != 307 && response.status != 308) return false;
  return response.location.starts_with("https://") ||
         (response.location.starts_with("http://") && endpoint.starts_with("http://"));
}

bool IsPassing(long status, std::string_view code) {
  if (status / 100 == 2) return true;  // With an error or nonsense inside.
  if (status / 100 == 5) return status != 501;
  if (status == 408 || status == 409 || IsThrottling(status, code)) return true;
  // The request was damaged on its way, or held up by a pause of either side.
  return code == "RequestTimeout" || code == "RequestTimeTooSkewed" || code == "IncompleteBody" ||
         code == "BadDigest" || code == "XAmzContentSHA256Mismatch";
}

std::string_view Refusal(long status, std::string_view code) {
  if (code == "InvalidObjectState") return "has archived the object, which must be restored first";
  return status == 403 ? "refused our credentials" : "refused a request";
}

}  // namespace

std::string DigestHeader(std::string_view body) {
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned length = 0;
  VARVE_CHECK(EVP_Digest(body.data(), body.size(), digest, &length, EVP_md5(), nullptr) == 1);
  return "Content-MD5: " + Base64(std::string(digest, digest + length));
}

S3Reply S3Caller::Call(const S3Call& call) {
  const Instant start = Now();
  Retries retries = NewRetries(call);
  for (bool repeated = false;; repeated = true) {
    std::optional<ReadWindow::Turn> turn;
    if (call.hedge) {
      const Instant arrived = Now();
      turn.emplace(window_, start, give_up_after_);
      retries.BeginAttempt(window_.SilenceSince(arrived));
    }
    auto reply = Attempt(call, retries.timeout(), Now() - start < kNewKeysLimit, turn ? &*turn : nullptr);
    turn.reset();
    if (reply) {
      reply->repeated = repeated || reply->http.resent;
      return std::move(*reply);
    }
    if (call.is_in_doubt != nullptr) *call.is_in_doubt = true;
    spdlog::debug("retrying {}", reply.error());
    retries.PauseOrGiveUp(reply.error());
  }
}

bool S3Caller::TryOnce(const S3Call& call) {
  const auto reply =
      Attempt(call, std::max(NewRetries(call).timeout(), std::min(kShortestSingleTimeout, give_up_after_)), true);
  // The caller tries again by itself, and cannot tell throttling from other faults.
  if (const int excess = throttled_in_a_row_ - kThrottledWithoutPause; !reply && excess >= 0) {
    spdlog::warn("the object store is throttling writes: {}", reply.error());
    std::this_thread::sleep_for(kFirstThrottledPause * (1 << std::min(excess, kMostThrottledDoublings)));
  }
  return reply && reply->succeeded;
}

Retries S3Caller::NewRetries(const S3Call& call) const {
  // The log must hear from a store that has turned slow before its commits time out. Its reads are not hedged.
  if (call.request.method == "GET") return {give_up_after_, first_read_timeout_, call.hedge ? 2 : 3};
  const std::chrono::seconds to_store((call.request.body.size() + call.bytes_to_store) / kSlowestStoredBytesPerSecond);
  return {give_up_after_ + to_store, std::max(first_write_timeout_.load(), first_read_timeout_.load()) + to_store};
}

HttpResponse S3Caller::Send(HttpRequest request, const Patience& patience) {
  const bool with_digest = request.method == "PUT" && demands_digests_;
  if (with_digest) request.headers.push_back(DigestHeader(request.body));
  HttpResponse response = http_.Send(request, patience);
  for (int hops = 0; hops < kMostRedirects && IsSafeRedirect(response, http_.endpoint()); ++hops) {
    request.redirected_to = response.location;
    response = http_.Send(request, patience);
  }
  if (request.method != "PUT" || with_digest || response.status != 400 || !response.body.contains("Content-MD5")) {
    return response;
  }
  demands_digests_ = true;
  request.headers.push_back(DigestHeader(request.body));
  return http_.Send(request, patience);
}

std::expected<S3Reply, std::string> S3Caller::Attempt(const S3Call& call, Duration timeout, bool awaits_keys,
                                                      ReadWindow::Turn* turn) {
  if (call.request.method != "GET") WriteGuard::Check();
  Patience patience{.abandon_after = timeout};
  if (turn && !turn->IsCongested()) {
    patience.hedge_after = hedge_delay_.Get();
    patience.may_still_hedge = [turn] { return !turn->IsCongested(); };
  }
  const Instant start = Now();
  S3Reply reply{.http = Send(call.request, patience)};
  const HttpResponse& http = reply.http;
  const Duration elapsed = Now() - start;
  Count(call.request, http, elapsed);
  if (call.is_in_doubt != nullptr && http.resent) *call.is_in_doubt = true;
  const bool is_small = call.request.body.size() + call.bytes_to_store + http.body.size() <= kSmallAnswerBytes;
  if (http.status != 0 && is_small && elapsed < timeout) {
    if (call.request.method == "GET") {
      first_read_timeout_ = std::clamp(2 * elapsed, kFirstReadTimeout, kLongestFirstTimeout);
    } else {
      first_write_timeout_ = std::clamp(2 * elapsed, kFirstWriteTimeout, kLongestFirstTimeout);
    }
  }
  const auto describe = [&](std::string_view cause) {
    return fmt::format("{} {}{}: {}", call.request.method, http_.endpoint(), call.request.target, cause);
  };
  if (http.untrusted) throw Error(sqlstate::kIoError, "cannot trust the object store: {}", describe(http.failure));
  if (turn && http.status == 0 && Now() - start >= timeout) turn->NoteOverload(describe(http.failure));
  if (http.status == 0) return std::unexpected(describe(http.failure));

  const bool accepted = http.status / 100 == 2;
  if (accepted && turn) turn->NoteAnswer();
  if (accepted && patience.hedge_after) hedge_delay_.Record(http.hedged);
  if (!accepted || call.root != nullptr) reply.xml = ParseXml(http.body);
  reply.succeeded = accepted && (call.root == nullptr || reply.xml.child(call.root));
  const pugi::xml_node error = reply.xml.child("Error");
  const std::string_view code = error.child_value("Code");
  if (call.request.method == "PUT") throttled_in_a_row_ = IsThrottling(http.status, code) ? throttled_in_a_row_ + 1 : 0;
  if (reply.succeeded) return reply;

  if (!code.empty() && (code == call.tolerated || code == call.also_tolerated)) return reply;
  if (call.is_conditional && code == kConditionFailed) return reply;
  if (call.ends_at_conflict && (http.status == 409 || code == "ConditionalRequestConflict")) return reply;
  const std::string_view message = error.child_value("Message");
  const std::string failure = describe(fmt::format("HTTP {} {} {}", http.status, code, message));
  if (turn && IsThrottling(http.status, code)) turn->NoteRefusal(failure);
  if (call.request.method != "GET" && SaysFull(http.status, code, message))
    throw Full("; add room, or free some: " + failure);
  if (RefusesKeys(code)) http_.NoteKeysRefused();
  if (IsPassing(http.status, code) || (awaits_keys && SaysKeysExpired(code))) return std::unexpected(failure);
  throw Error(sqlstate::kIoError, "the object store {}: {}", Refusal(http.status, code), failure);
}

}  // namespace varve::store
