#include "store/http_client.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/chrono.h>

#include <algorithm>
#include <exception>
#include <list>
#include <new>
#include <regex>

#include "base/cancel_scope.h"
#include "base/crypto.h"
#include "base/error.h"
#include "store/trusted_certificates.h"
#include "store/write_guard.h"

namespace varve::store {
namespace {

constexpr std::string_view kBucketInHost = "{bucket}";
constexpr size_t kMaxIdleChannels = 64;
constexpr long kReceiveBufferBytes = 256 << 10;
constexpr curl_off_t kMaxReservedBytes = 256 << 20;
// Ends a transfer that trickles, and so never counts as silent.
constexpr long kMinBytesPerSecond = 1024;
constexpr long kTrickleSeconds = 60;
// A canceled statement may still have to clean up, so a request gets long enough for a healthy store.
constexpr Duration kTimeWhenCanceled = 300ms;
constexpr Duration kCancelPoll = 100ms;
// When all requests are slow at once, hedging each would double the load of a store that has too much.
constexpr int kFreeHedges = 8;
constexpr int kRequestsPerHedge = 8;

template <typename Handle>
Handle* Allocated(Handle* handle) {
  if (handle == nullptr) throw std::bad_alloc();
  return handle;
}

}  // namespace

// One request on the wire. Destroying it early closes its connection.
class HttpClient::Transfer {
 public:
  Transfer(const HttpClient& client, CURLM* channel, const HttpRequest& request)
      : channel_(channel), is_write_(request.method != "GET") {
    Connect(client.UrlOf(request));
    if (request.is_signed) Sign(client, request.body);
    Describe(request);
    Set(CURLOPT_HTTPHEADER, headers_.get());
    Set(CURLOPT_WRITEFUNCTION, &Transfer::Receive);
    Set(CURLOPT_WRITEDATA, this);
    Set(CURLOPT_PREREQFUNCTION, &Transfer::BeforeSending);
    Set(CURLOPT_PREREQDATA, this);
    VARVE_CHECK(curl_multi_add_handle(channel_, handle()) == CURLM_OK);
  }
  Transfer(const Transfer&) = delete;
  ~Transfer() { curl_multi_remove_handle(channel_, handle()); }

  CURL* handle() const { return handle_.get(); }

  curl_off_t BytesMoved() const {
    return Info<curl_off_t>(CURLINFO_SIZE_DOWNLOAD_T) + Info<curl_off_t>(CURLINFO_SIZE_UPLOAD_T);
  }

  HttpResponse Finish(CURLcode result) {
    if (refusal_) std::rethrow_exception(refusal_);
    if (result == CURLE_PEER_FAILED_VERIFICATION) ForgetCertificates();  // The operator may be adding one.
    if (result != CURLE_OK) {
      return {.failure = curl_easy_strerror(result),
              .untrusted = result == CURLE_PEER_FAILED_VERIFICATION || result == CURLE_SSL_CACERT_BADFILE};
    }
    return {.status = Info<long>(CURLINFO_RESPONSE_CODE),
            .body = std::move(body_),
            .etag = Header("ETag"),
            .location = Header("Location"),
            .date = Header("Date"),
            .resent = sendings_ > 1};
  }

 private:
  std::string Header(const char* name) const {
    curl_header* header = nullptr;
    return curl_easy_header(handle(), name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK ? header->value : "";
  }

  void Connect(const std::string& url) {
    Set(CURLOPT_URL, url.c_str());
    Set(CURLOPT_PROXY, "");
    Set(CURLOPT_NOSIGNAL, 1L);
    Set(CURLOPT_CAINFO, nullptr);
    Set(CURLOPT_CAPATH, nullptr);
    Set(CURLOPT_SSL_CTX_FUNCTION, &TrustCertificates);
    Set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});  // A hedge must not share the slow connection.
    Set(CURLOPT_BUFFERSIZE, kReceiveBufferBytes);
    Set(CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
    Set(CURLOPT_LOW_SPEED_TIME, kTrickleSeconds);
  }

  void Sign(const HttpClient& client, std::string_view body) {
    const Credentials credentials = client.key_source_ ? client.key_source_->Current() : client.fixed_keys_;
    Set(CURLOPT_AWS_SIGV4, client.signing_scope_.c_str());
    Set(CURLOPT_USERNAME, credentials.access_key.c_str());
    Set(CURLOPT_PASSWORD, credentials.secret_key.c_str());
    AddHeader("x-amz-content-sha256: " + Hex(Sha256(body)));
    if (const Duration lead = client.store_clock_lead_; lead != 0s) {
      AddHeader(
          fmt::format("X-Amz-Date: {:%Y%m%dT%H%M%SZ}", std::chrono::floor<std::chrono::seconds>(WallNow() + lead)));
    }
    if (!credentials.session_token.empty()) AddHeader("x-amz-security-token: " + credentials.session_token);
  }

  void Describe(const HttpRequest& request) {
    Set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
    for (const std::string& header : request.headers) AddHeader(header);
    if (request.method != "PUT" && request.method != "POST") return;
    Set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    Set(CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
    AddHeader(fmt::format("Content-Type: {}", request.content_type));
    AddHeader("Expect:");  // Saves a round trip.
  }

  void AddHeader(const std::string& header) {
    curl_slist* first = Allocated(curl_slist_append(headers_.get(), header.c_str()));
    if (!headers_) headers_.reset(first);
  }

  // A pause may have come while connecting, or before a redirect or libcurl's own repeat. The guard's requests take
  // another channel.
  static int BeforeSending(Transfer* self, char*, char*, int, int) try {
    if (self->is_write_) WriteGuard::Check();
    ++self->sendings_;
    return CURL_PREREQFUNC_OK;
  } catch (...) {
    self->refusal_ = std::current_exception();
    return CURL_PREREQFUNC_ABORT;
  }

  static size_t Receive(const char* bytes, size_t, size_t count, Transfer* self) try {
    if (self->body_.empty()) {
      const auto announced = self->Info<curl_off_t>(CURLINFO_CONTENT_LENGTH_DOWNLOAD_T);
      self->body_.reserve(std::clamp<curl_off_t>(announced, 0, kMaxReservedBytes));
    }
    self->body_.append(bytes, count);
    return count;
  } catch (const std::bad_alloc&) {
    return CURL_WRITEFUNC_ERROR;
  }

  template <typename Value>
  void Set(CURLoption option, Value value) {
    const CURLcode result = curl_easy_setopt(handle(), option, value);
    if (result != CURLE_OK) throw Error(sqlstate::kIoError, "cannot make a request: {}", curl_easy_strerror(result));
  }

  template <typename Value>
  Value Info(CURLINFO name) const {
    Value value = 0;
    curl_easy_getinfo(handle(), name, &value);
    return value;
  }

  CURLM* channel_;
  const bool is_write_;
  std::exception_ptr refusal_;  // What the WriteGuard threw.
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{nullptr, curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{Allocated(curl_easy_init()), curl_easy_cleanup};
  std::string body_;
  int sendings_ = 0;
};

HttpClient::HttpClient(const S3Options& options)
    : endpoint_(options.endpoint),
      signing_scope_(fmt::format("aws:amz:{}:s3", options.region)),
      fixed_keys_(options.credentials),
      key_source_(options.key_source) {
  static const CURLcode initialized = curl_global_init(CURL_GLOBAL_DEFAULT);
  VARVE_CHECK(initialized == CURLE_OK);
  if (!std::regex_match(endpoint_,
                        std::regex(R"(https?://((\{bucket\}\.)?[\w.-]+|\[[0-9a-fA-F:.]+\])(:\d{1,5})?/?)"))) {
    throw Error(sqlstate::kInvalidParameter, "\"{}\" is not a store endpoint; write http(s)://HOST[:PORT]", endpoint_);
  }
  if (endpoint_.ends_with('/')) endpoint_.pop_back();
}

std::string HttpClient::UrlOf(const HttpRequest& request) const {
  if (!request.redirected_to.empty()) return request.redirected_to;
  const size_t place = endpoint_.find(kBucketInHost);
  if (place == std::string::npos) return endpoint_ + request.target;
  const size_t end = std::min(request.target.find_first_of("/?", 1), request.target.size());
  const std::string rest = request.target.substr(end);
  return std::string(endpoint_).replace(place, kBucketInHost.size(), request.target.substr(1, end - 1)) +
         (rest.starts_with('/') ? rest : "/" + rest);
}

HttpResponse HttpClient::Send(const HttpRequest& request, const Patience& patience) {
  Channel channel = TakeChannel();
  // A new one takes a descriptor, as a connection does.
  if (!channel) return {.failure = "this node has no descriptor or memory to spare"};
  HttpResponse response = Race(channel.get(), request, patience);
  // After a network failure the channel's other connections are suspect too.
  if (response.status != 0) KeepChannel(std::move(channel));
  if (response.status == 403 && response.body.contains("RequestTimeTooSkewed")) FollowStoreClock(response);
  return response;
}

void HttpClient::NoteKeysRefused() {
  if (key_source_) key_source_->NoteRefused();
}

void HttpClient::FollowStoreClock(const HttpResponse& response) {
  const time_t date = curl_getdate(response.date.c_str(), nullptr);
  if (date > 0) store_clock_lead_ = Timestamp(std::chrono::seconds(date)) - WallNow();
}

HttpResponse HttpClient::Race(CURLM* channel, const HttpRequest& request, const Patience& patience) {
  std::list<Transfer> transfers;
  transfers.emplace_back(*this, channel, request);
  bool hedged = false;
  ++requests_;
  const absl::Cleanup count_out = [&] {
    --requests_;
    hedges_ -= hedged ? 1 : 0;
  };
  int ready_sockets = 0;
  curl_off_t last_moved = 0;
  const Instant began = Now();
  Instant last_progress = began;
  while (true) {
    int count = 0;
    curl_multi_perform(channel, &count);
    while (const CURLMsg* done = curl_multi_info_read(channel, &count)) {
      const auto transfer = std::ranges::find(transfers, done->easy_handle, &Transfer::handle);
      HttpResponse response = transfer->Finish(done->data.result);
      response.hedged = hedged;
      if (response.status / 100 == 2 || transfers.size() == 1) return response;
      transfers.erase(transfer);
    }

    curl_off_t moved = 0;
    for (const Transfer& transfer : transfers) moved += transfer.BytesMoved();
    // The kernel takes a little more of an upload after each timeout, even when nobody reads it. That is no progress.
    if (std::exchange(last_moved, moved) != moved && ready_sockets > 0) last_progress = Now();
    const Duration silence = Now() - last_progress;
    if (silence >= patience.abandon_after) return {.failure = "no answer in time", .hedged = hedged};

    if (Now() - began >= kTimeWhenCanceled) CancelScope::ThrowIfCanceled();

    Duration next_step = std::min(patience.abandon_after, silence + kCancelPoll);
    if (patience.hedge_after && !hedged) {
      if (silence < *patience.hedge_after) {
        next_step = std::min(next_step, *patience.hedge_after);
      } else if (hedges_ < kFreeHedges + requests_ / kRequestsPerHedge && patience.may_still_hedge()) {
        ++hedges_;
        hedged = true;
        transfers.emplace_back(*this, channel, request);
        continue;
      }
    }
    const auto wait = std::chrono::ceil<std::chrono::milliseconds>(next_step - silence);
    curl_multi_poll(channel, nullptr, 0, static_cast<int>(wait.count()), &ready_sockets);
  }
}

HttpClient::Channel HttpClient::TakeChannel() {
  const std::lock_guard lock(mutex_);
  if (idle_channels_.empty()) return {curl_multi_init(), curl_multi_cleanup};
  Channel channel = std::move(idle_channels_.back());
  idle_channels_.pop_back();
  return channel;
}

void HttpClient::KeepChannel(Channel channel) {
  const std::lock_guard lock(mutex_);
  if (idle_channels_.size() < kMaxIdleChannels) idle_channels_.push_back(std::move(channel));
}

}  // namespace varve::store
