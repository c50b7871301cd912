#include "coordinator/login/issuer_keys.h"

#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include <regex>

#include "base/error.h"
#include "store/http_client.h"

namespace varve::coordinator {
namespace {

using nlohmann::json;

// A key that the issuer has withdrawn counts for this long, or for the longer time while the issuer is away.
constexpr Duration kKeysFresh = 5min;
constexpr Duration kKeysUsable = 1h;
// Anyone can name an unknown key, and must not make us flood the issuer.
constexpr Duration kPauseBetweenFetches = 1s;
constexpr Duration kFetchPatience = 3s;
constexpr size_t kLongestUrl = 2048;

// Gives its server and its path. Whoever could change the keys on their way could log in as anyone.
std::pair<std::string, std::string> SplitSafeUrl(const std::string& url) {
  static const std::regex kSafe(R"(((?:https://[\w.-]+|http://127(?:\.\d{1,3}){3})(?::\d{1,5})?)(/[!-~]*)?)");
  std::smatch parts;
  if (url.size() <= kLongestUrl && std::regex_match(url, parts, kSafe)) return {parts[1], parts[2]};
  throw Error(sqlstate::kInvalidParameter, "the issuer's URL {:.200?} must begin with https://, or lie on loopback",
              url);
}

json Get(const std::string& url) {
  const auto [server, path] = SplitSafeUrl(url);
  const store::HttpResponse response =
      store::HttpClient({.endpoint = server})
          .Send({.target = path, .is_signed = false}, {.abandon_after = kFetchPatience});
  if (response.status == 200) return json::parse(response.body);
  throw Error(sqlstate::kUnavailable, "{}: {}", url,
              response.status == 0 ? response.failure : fmt::format("HTTP {}", response.status));
}

json FetchKeys(const std::string& issuer) {
  const json configuration = Get(fmt::format("{}/.well-known/openid-configuration", absl::StripSuffix(issuer, "/")));
  if (configuration.at("issuer") != issuer)
    throw Error(sqlstate::kInvalidParameter, "it calls itself {}", configuration.at("issuer").dump());
  return Get(configuration.at("jwks_uri")).at("keys").get<json::array_t>();
}

std::optional<json> SigningKey(const json& keys, const std::string& id) {
  for (const json& key : keys) {
    const bool is_named = id.empty() ? keys.size() == 1 : key.contains("kid") && key["kid"] == id;
    if (is_named && (!key.contains("use") || key["use"] == "sig")) return std::optional<json>(std::in_place, key);
  }
  return std::nullopt;
}

}  // namespace

IssuerKeys::IssuerKeys(std::string issuer) : issuer_(std::move(issuer)) { SplitSafeUrl(issuer_); }

std::optional<json> IssuerKeys::Find(const std::string& id) {
  auto known = fetched_.load();
  if (!known || Now() - known->at > kKeysFresh || !SigningKey(known->keys, id)) {
    Refresh();
    known = fetched_.load();
  }
  const bool is_usable = known && Now() - known->at <= kKeysUsable;
  std::optional<json> key = is_usable ? SigningKey(known->keys, id) : std::nullopt;
  if (key || (is_usable && !has_failed_)) return key;
  throw Error(sqlstate::kUnavailable,
              "the keys of the token's issuer cannot be fetched; the coordinator's log says why");
}

void IssuerKeys::Refresh() {
  // Logins with passwords share these threads, so only one at a time waits for an issuer that is away.
  const auto lock = has_failed_ ? std::unique_lock(fetching_, std::try_to_lock) : std::unique_lock(fetching_);
  if (!lock || Now() < next_try_) return;
  try {
    const auto fetched = std::make_shared<Fetched>();
    fetched->keys = FetchKeys(issuer_);
    fetched_ = fetched;
    has_failed_ = false;
  } catch (const std::exception& error) {
    spdlog::warn("cannot fetch the keys of {}: {}", issuer_, error.what());
    has_failed_ = true;
  }
  next_try_ = Now() + kPauseBetweenFetches;
}

}  // namespace varve::coordinator
