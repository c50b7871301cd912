#include "store/role_keys.h"

#include <nlohmann/json.hpp>

#include <sstream>

#include "base/error.h"
#include "store/http_client.h"
#include "store/s3_text.h"
#include "store/write_guard.h"

namespace varve::store {
namespace {

const Patience kPatience{.abandon_after = 3s};

std::string Ask(const std::string& service, HttpRequest request) {
  // This is no write to the store. The caller's guard would ask the store, which needs the keys that are being fetched.
  const WriteGuard unchecked([] {});
  request.is_signed = false;
  HttpResponse response = HttpClient({.endpoint = service}).Send(request, kPatience);
  if (response.status == 200) return std::move(response.body);
  throw Error(sqlstate::kIoError, "{} gave no keys for the role: {}", service,
              response.status == 0 ? response.failure : fmt::format("HTTP {}", response.status));
}

RoleKeys Checked(const std::string& service, Credentials keys, const std::string& expiration) {
  RoleKeys role{.keys = std::move(keys)};
  std::istringstream text(expiration);
  if (!std::chrono::from_stream(text, "%FT%T", role.expires_at) || role.keys.access_key.empty() ||
      role.keys.secret_key.empty()) {
    throw Error(sqlstate::kIoError, "the answer of {} does not hold a role's keys", service);
  }
  return role;
}

}  // namespace

RoleKeys FetchInstanceKeys(const std::string& service) {
  const std::string token =
      Ask(service,
          {.method = "PUT", .target = "/latest/api/token", .headers = {"X-aws-ec2-metadata-token-ttl-seconds: 60"}});
  HttpRequest request{.target = "/latest/meta-data/iam/security-credentials/",
                      .headers = {"X-aws-ec2-metadata-token: " + token}};
  const std::string roles = Ask(service, request);
  request.target += roles.substr(0, roles.find('\n'));
  const auto answer = nlohmann::json::parse(Ask(service, request), nullptr, /*allow_exceptions=*/false);
  const auto field = [&](const char* name) {
    return answer.contains(name) && answer.at(name).is_string() ? answer.at(name).get<std::string>() : "";
  };
  return Checked(service, {field("AccessKeyId"), field("SecretAccessKey"), field("Token")}, field("Expiration"));
}

RoleKeys FetchWebIdentityKeys(const std::string& service, const std::string& role, const std::string& token) {
  const std::string form = fmt::format(
      "Action=AssumeRoleWithWebIdentity&Version=2011-06-15&RoleSessionName=varve&RoleArn={}&WebIdentityToken={}",
      EscapeUrl(role), EscapeUrl(token));
  const pugi::xml_document answer = ParseXml(Ask(
      service, {.method = "POST", .target = "/", .body = form, .content_type = "application/x-www-form-urlencoded"}));
  const pugi::xml_node keys = answer.document_element().child("AssumeRoleWithWebIdentityResult").child("Credentials");
  return Checked(
      service, {keys.child_value("AccessKeyId"), keys.child_value("SecretAccessKey"), keys.child_value("SessionToken")},
      keys.child_value("Expiration"));
}

}  // namespace varve::store
