#include "cluster/monitor.h"

#include <openssl/ssl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/crypto.h"
#include "base/error.h"
#include "base/metrics.h"
#include "cluster/secrets.h"
#include "net/event_loop.h"
#include "net/sockets.h"
#include "pgwire/tls.h"

namespace varve::cluster {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace fs = std::filesystem;
namespace http = beast::http;
using Request = http::request<http::empty_body>;
using Response = http::response<http::string_body>;

constexpr const char* kAddressFile = "metrics-address";
constexpr Duration kRequestLimit = 5s;
constexpr size_t kMaxConnections = 64;

Response Reply(http::status status, std::string body, const char* type = "text/plain; version=0.0.4") {
  Response response(status, 11, std::move(body));
  response.set(http::field::content_type, type);
  response.keep_alive(false);
  response.prepare_payload();
  return response;
}

double CpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

double ResidentBytes() {
  double all_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> all_pages >> resident_pages;
  return resident_pages * getpagesize();
}

double OpenFiles() {
  std::error_code out_of_descriptors;
  return std::ranges::distance(fs::directory_iterator("/proc/self/fd", out_of_descriptors));
}

// In the form of Prometheus's HTTP service discovery.
std::string Targets(const fs::path& nodes_dir) {
  auto targets = nlohmann::json::array();
  for (const fs::path& dir : fs::directory_iterator(nodes_dir)) {
    const auto address = MonitorAddress(dir);
    if (address) targets.push_back({{"targets", {*address}}, {"labels", {{"node", dir.filename()}}}});
  }
  return targets.dump();
}

}  // namespace

struct Monitor::State {
  // The loop's unfinished requests refer to the other members.
  ~State() { loop.Stop(); }

  Response Answer(const Request& request) const {
    if (!token.empty() && !SecretsEqual(request[http::field::authorization], "Bearer " + token)) {
      return Reply(http::status::unauthorized, "send the token as Authorization: Bearer\n");
    }
    if (request.target() == "/metrics") return Reply(http::status::ok, metrics::Render());
    if (request.target() == "/targets" && !nodes_dir.empty()) {
      return Reply(http::status::ok, Targets(nodes_dir), "application/json");
    }
    if (request.target() != "/health") return Reply(http::status::not_found, "try /metrics or /health\n");
    const std::string trouble = health();
    return trouble.empty() ? Reply(http::status::ok, "ok\n") : Reply(http::status::service_unavailable, trouble + "\n");
  }

  asio::awaitable<void> Exchange(auto& stream) const {
    beast::flat_buffer buffer;
    Request request;
    co_await http::async_read(stream, buffer, request);
    const Response response = Answer(request);
    co_await http::async_write(stream, response);
  }

  asio::awaitable<void> Serve(net::Socket socket) const {
    beast::tcp_stream stream(std::move(socket));
    stream.expires_after(kRequestLimit);
    if (!tls) co_return co_await Exchange(stream);
    asio::ssl::stream<beast::tcp_stream&> encrypted(stream, tls->NewSession().release());
    co_await encrypted.async_handshake(asio::ssl::stream_base::server);
    co_await Exchange(encrypted);
  }

  void Take(net::Socket socket) {
    if (connections == kMaxConnections) return;
    const std::shared_ptr<void> counted(&++connections, [this](void*) { --connections; });
    asio::co_spawn(loop.context(), Serve(std::move(socket)), [counted](const std::exception_ptr&) {});
  }

  HealthCheck health;
  fs::path nodes_dir;
  std::string token;
  std::optional<pgwire::TlsIdentity> tls;
  size_t connections = 0;
  metrics::Gauge cpu{"cpu_seconds_total", "Processor time of this node.", CpuSeconds};
  metrics::Gauge memory{"resident_bytes", "Memory of this node.", ResidentBytes};
  metrics::Gauge files{"open_files", "Descriptors of this node.", OpenFiles};
  net::EventLoop loop;
};

Monitor::Monitor(const MonitorOptions& options, const fs::path& dir, HealthCheck health, fs::path nodes_dir)
    : state_(std::make_unique<State>()) {
  state_->health = std::move(health);
  state_->nodes_dir = std::move(nodes_dir);
  if (!options.token_file.empty()) state_->token = ReadToken(options.token_file);
  if (!options.listen.IsLoopback()) {
    if (state_->token.empty()) {
      throw Error(sqlstate::kInvalidParameter, "--metrics-listen beyond loopback needs --metrics-token-file");
    }
    state_->tls.emplace();
  }
  const auto acceptor = std::make_shared<net::Acceptor>(net::Listen(state_->loop.context(), options.listen));
  const std::string address = net::Address{options.listen.host, acceptor->local_endpoint().port()}.ToString();
  std::ofstream(dir / kAddressFile) << address;  // A full disk need not keep the node from serving.
  spdlog::info("metrics and health on {}", address);
  net::AcceptAll(acceptor, std::bind_front(&State::Take, state_.get()));
}

Monitor::~Monitor() = default;

std::optional<std::string> MonitorAddress(const fs::path& dir) {
  std::string address;
  return std::ifstream(dir / kAddressFile) >> address ? std::optional(address) : std::nullopt;
}

}  // namespace varve::cluster
