#include "store/standin/signature.h"

#include <fmt/ranges.h>

#include <ctime>
#include <ranges>

#include "base/crypto.h"
#include "base/time.h"
#include "store/s3_text.h"

namespace varve::store::standin {
namespace {

constexpr std::string_view kAlgorithm = "AWS4-HMAC-SHA256";
constexpr Duration kMaxClockSkew = 15min;

// The value of `name` in "ALGORITHM Name=value, Name=value".
std::string_view Field(std::string_view authorization, std::string_view name) {
  const size_t start = authorization.find(name);
  if (start == std::string_view::npos) throw Refusal(403, "AccessDenied", "The request is not signed.");
  const std::string_view rest = authorization.substr(start + name.size());
  return rest.substr(0, rest.find(','));
}

std::string CanonicalRequest(const Request& request, std::string_view signed_headers) {
  std::map<std::string, std::string> sorted;
  for (const auto& [name, value] : request.query) sorted[EscapeUrl(name)] = EscapeUrl(value);
  std::string query;
  for (const auto& [name, value] : sorted) query += fmt::format("{}{}={}", query.empty() ? "" : "&", name, value);
  std::string headers;
  for (const auto part : std::views::split(signed_headers, ';')) {
    const std::string_view name(part);
    headers += fmt::format("{}:{}\n", name, request.Header(name));
  }
  const std::string_view target = request.header.target();
  return fmt::format("{}\n{}\n{}\n{}\n{}\n{}", std::string_view(request.header.method_string()),
                     target.substr(0, target.find('?')), query, headers, signed_headers,
                     request.Header("x-amz-content-sha256"));
}

bool IsRecent(const std::string& date) {
  std::tm fields{};
  if (strptime(date.c_str(), "%Y%m%dT%H%M%SZ", &fields) == nullptr) return false;
  return std::chrono::abs(WallNow() - Timestamp(std::chrono::seconds(timegm(&fields)))) <= kMaxClockSkew;
}

}  // namespace

void VerifySignature(const Request& request, const Credentials& credentials) {
  const std::string_view authorization = request.Header("Authorization");
  const std::string_view credential = Field(authorization, "Credential=");
  if (!credential.starts_with(credentials.access_key + "/")) {
    throw Refusal(403, "InvalidAccessKeyId", "The access key is unknown.");
  }
  // DAY/REGION/s3/aws4_request. The signing key is derived through each part in turn.
  const std::string_view scope = credential.substr(credentials.access_key.size() + 1);
  std::string key = "AWS4" + credentials.secret_key;
  for (const auto part : std::views::split(scope, '/')) key = HmacSha256(key, std::string_view(part));

  const std::string date(request.Header("x-amz-date"));
  const std::string digest = Hex(Sha256(CanonicalRequest(request, Field(authorization, "SignedHeaders="))));
  const std::string expected = Hex(HmacSha256(key, fmt::format("{}\n{}\n{}\n{}", kAlgorithm, date, scope, digest)));
  if (!SecretsEqual(expected, Field(authorization, "Signature="))) {
    throw Refusal(403, "SignatureDoesNotMatch", "The signature is wrong. Check the secret key.");
  }
  if (!IsRecent(date)) throw Refusal(403, "RequestTimeTooSkewed", "The two clocks are over 15 minutes apart.");
}

}  // namespace varve::store::standin
