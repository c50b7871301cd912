#include "store/standin/connection.h"

#include <fmt/chrono.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>
#include <sys/sendfile.h>
#include <boost/asio/cancel_after.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include <expected>
#include <functional>

#include "base/crypto.h"
#include "base/error.h"
#include "net/sockets.h"
#include "store/standin/signature.h"

namespace varve::store::standin {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::awaitable;

// Longer than clients keep an idle connection.
constexpr Duration kMaxSilence = 3min;
constexpr uint64_t kMaxObjectBytes = uint64_t{5} << 30;
constexpr uint64_t kMaxXmlBytes = 8 << 20;
constexpr uint32_t kMaxHeaderBytes = 32 << 10;
constexpr uint64_t kPieceBytes = 1 << 20;

auto UnlessSilent() { return asio::cancel_after(kMaxSilence, asio::use_awaitable); }

awaitable<void> SleepUntil(Instant time) {
  if (const Duration left = time - Now(); left > 0s) co_await net::Sleep(left);
}

std::optional<Refusal> RefusalOf(const std::function<void()>& work) try {
  work();
  return std::nullopt;
} catch (const Refusal& refusal) {
  return refusal;
} catch (const std::exception& error) {
  spdlog::error("the stand-in store failed a request: {}", error.what());
  if (CurrentError().code() == "53100") return Refusal(507, "InsufficientStorage", error.what());
  return Refusal(500, "InternalError", error.what());
}

// Runs `work` on a thread that may block, and resumes with the refusal that it met, if any.
awaitable<std::optional<Refusal>> RunOn(ThreadPool& pool, std::function<void()> work) {
  std::optional<Refusal> refusal;
  const auto start = [&](auto resume) {
    pool.Submit([&, resume = std::move(resume)]() mutable {
      refusal = RefusalOf(work);
      asio::post(std::move(resume));
    });
  };
  co_await asio::async_initiate<const asio::use_awaitable_t<>&, void()>(start, asio::use_awaitable);
  co_return refusal;
}

awaitable<Reply> Apply(Service service, const Request& request, std::optional<Fault> fault) {
  Reply reply;
  const auto serve = [&] { reply = service.api.Serve(request, fault); };
  std::optional<Refusal> refusal;
  if (request.operation == Operation::kGet) {
    refusal = RefusalOf(serve);  // Opening a file costs less than a change of threads.
  } else {
    refusal = co_await RunOn(service.disk, serve);
  }
  co_return refusal ? ErrorReply(*refusal) : std::move(reply);
}

awaitable<void> ApplyLate(Service service, Request request, Duration lateness) {
  co_await net::Sleep(lateness);
  co_await Apply(service, request, std::nullopt);
}

// Takes a request's body piece by piece.
class BodySink {
 public:
  BodySink(Request& request, ObjectFolder& objects) : request_(request), objects_(objects) {
    VARVE_CHECK(EVP_DigestInit(digest_.get(), EVP_sha256()) == 1);
  }

  void Add(std::string_view piece) {
    EVP_DigestUpdate(digest_.get(), piece.data(), piece.size());
    if (request_.header.method() == http::verb::put) {
      if (!request_.staged) request_.staged = objects_.Stage(request_.path);
      request_.staged->Append(piece);
      objects_.RequireRoomAfter(*request_.staged);
    } else {
      request_.body += piece;
      if (request_.body.size() > kMaxXmlBytes) throw Refusal(400, "MaxMessageLengthExceeded", "The body is too long.");
    }
  }

  void Finish() {
    unsigned char digest[SHA256_DIGEST_LENGTH];
    EVP_DigestFinal(digest_.get(), digest, nullptr);
    request_.body_sha256 = Hex(std::string(std::begin(digest), std::end(digest)));
    const std::string_view claimed = request_.Header("x-amz-content-sha256");
    if (claimed != request_.body_sha256 && claimed != "UNSIGNED-PAYLOAD") {
      throw Refusal(400, "XAmzContentSHA256Mismatch", "The body does not match its digest.");
    }
  }

 private:
  Request& request_;
  ObjectFolder& objects_;
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> digest_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
};

class Connection {
 public:
  Connection(asio::ip::tcp::socket socket, Service service) : socket_(std::move(socket)), service_(service) {
    socket_.native_non_blocking(true);
  }

  // False when the connection must close.
  awaitable<bool> ServeRequest() {
    http::request_parser<http::empty_body> parser;
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(kMaxObjectBytes);
    co_await http::async_read_header(socket_, buffer_, parser, UnlessSilent());
    if (parser.chunked()) {
      co_await Send(ErrorReply({411, "MissingContentLength", "A body needs a Content-Length."}));
      co_return false;
    }
    const bool keep_alive = parser.keep_alive();
    unread_body_bytes_ = parser.content_length().value_or(0);
    std::expected<Request, Refusal> request = Admit(std::move(parser.release().base()));
    if (request && (unread_body_bytes_ > 0 || request->header.method() != http::verb::get)) {
      if (const auto refusal = co_await ReceiveBody(*request)) request = std::unexpected(*refusal);
    }
    if (request) co_return co_await Answer(std::move(*request)) && keep_alive;
    // A client that is still sending would miss the refusal if the connection closed.
    while (unread_body_bytes_ > 0) co_await ReadPiece();
    co_await Send(ErrorReply(request.error()));
    co_return keep_alive;
  }

 private:
  std::expected<Request, Refusal> Admit(RequestHeader header) const try {
    Request request(std::move(header));
    VerifySignature(request, service_.credentials);
    return request;
  } catch (const Refusal& refusal) {
    return std::unexpected(refusal);
  }

  awaitable<std::optional<Refusal>> ReceiveBody(Request& request) {
    BodySink sink(request, service_.api.objects());
    while (true) {
      const std::string piece = co_await ReadPiece();
      auto refusal = co_await RunOn(service_.disk, [&] {
        sink.Add(piece);
        if (unread_body_bytes_ == 0) sink.Finish();
      });
      if (refusal || unread_body_bytes_ == 0) co_return refusal;
    }
  }

  awaitable<std::string> ReadPiece() {
    std::string piece(std::min(unread_body_bytes_, kPieceBytes), '\0');
    const size_t buffered = asio::buffer_copy(asio::buffer(piece), buffer_.data());
    buffer_.consume(buffered);
    if (buffered < piece.size()) co_await asio::async_read(socket_, asio::buffer(piece) + buffered, UnlessSilent());
    unread_body_bytes_ -= piece.size();
    co_return piece;
  }

  // A request takes effect halfway through its latency, as if the rest were the way back.
  awaitable<bool> Answer(Request request) {
    const Fate fate = service_.faults.Draw(request.operation);
    const Instant arrival = Now();
    co_await SleepUntil(arrival + fate.latency / 2);
    const bool late = fate.fault == Fault::kLateWrite;
    const Reply reply = co_await Apply(service_, request, late ? Fault::kInternalError : fate.fault);
    if (late) {
      asio::co_spawn(socket_.get_executor(), ApplyLate(service_, std::move(request), fate.lateness), asio::detached);
    }
    co_await SleepUntil(arrival + fate.latency);
    if (fate.fault == Fault::kLostReply) co_return false;
    const bool cut_short = fate.fault == Fault::kShortBody;
    co_await Send(reply, cut_short);
    co_return !cut_short;
  }

  awaitable<void> Send(const Reply& reply, bool cut_short = false) {
    http::response<http::span_body<const char>> response;
    response.result(reply.status);
    for (const auto& [name, value] : reply.headers) response.set(name, value);
    const auto now = std::chrono::floor<std::chrono::seconds>(WallNow());
    response.set(http::field::date, fmt::format("{:%a, %d %b %Y %T} GMT", now));
    response.content_length(reply.body.size() + reply.file_range.length);
    const int divisor = cut_short ? 2 : 1;
    response.body() = {reply.body.data(), reply.body.size() / divisor};
    co_await http::async_write(socket_, response, UnlessSilent());
    if (reply.file) co_await SendFile(*reply.file, {reply.file_range.offset, reply.file_range.length / divisor});
  }

  awaitable<void> SendFile(const File& file, ByteRange range) {
    auto offset = static_cast<off_t>(range.offset);
    while (range.length > 0) {
      const ssize_t sent = sendfile(socket_.native_handle(), file.descriptor(), &offset, range.length);
      if (sent > 0) {
        range.length -= sent;
      } else if (sent < 0 && errno == EAGAIN) {
        co_await socket_.async_wait(asio::socket_base::wait_write, UnlessSilent());
      } else {
        throw Error(sqlstate::kIoError, "cannot send an object");
      }
    }
  }

  asio::ip::tcp::socket socket_;
  Service service_;
  boost::beast::flat_buffer buffer_;
  uint64_t unread_body_bytes_ = 0;
};

}  // namespace

awaitable<void> ServeConnection(asio::ip::tcp::socket socket, Service service) {
  try {
    Connection connection(std::move(socket), service);
    while (co_await connection.ServeRequest()) {
    }
  } catch (const std::exception& error) {
    spdlog::trace("a connection to the stand-in store ended: {}", error.what());
  }
}

}  // namespace varve::store::standin
