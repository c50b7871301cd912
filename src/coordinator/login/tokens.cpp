#include "coordinator/login/tokens.h"

#include <jwt-cpp/traits/nlohmann-json/defaults.h>

namespace varve::coordinator {
namespace {

using nlohmann::json;
using Token = jwt::decoded_jwt<jwt::traits::nlohmann_json>;
using Verifier = decltype(jwt::verify());

constexpr size_t kSecondsOfClockSkew = 60;

// The token names its algorithm, so only those with public keys may be listed here. With "none" or a shared key,
// anyone could sign.
Verifier VerifierFor(const std::string& algorithm, const json& key) {
  using namespace jwt::algorithm;
  const auto rsa_key = [&] { return jwt::helper::create_public_key_from_rsa_components(key.at("n"), key.at("e")); };
  const auto ec_key = [&] {
    return jwt::helper::create_public_key_from_ec_components(key.at("crv"), key.at("x"), key.at("y"));
  };
  if (key.value("alg", algorithm) == algorithm) {
    if (algorithm == "RS256") return jwt::verify().allow_algorithm(rs256(rsa_key()));
    if (algorithm == "RS384") return jwt::verify().allow_algorithm(rs384(rsa_key()));
    if (algorithm == "RS512") return jwt::verify().allow_algorithm(rs512(rsa_key()));
    if (algorithm == "PS256") return jwt::verify().allow_algorithm(ps256(rsa_key()));
    if (algorithm == "ES256") return jwt::verify().allow_algorithm(es256(ec_key()));
    if (algorithm == "ES384") return jwt::verify().allow_algorithm(es384(ec_key()));
  }
  throw RefusedToken("its algorithm is not accepted");
}

void Verify(const Token& token, const json& key, const OidcOptions& options) {
  using enum jwt::error::token_verification_error;
  std::error_code failure;
  VerifierFor(token.get_algorithm(), key)
      .with_issuer(options.issuer)
      .with_audience(options.audience)
      .leeway(kSecondsOfClockSkew)
      .verify(token, failure);
  if (failure == token_expired) throw RefusedToken("it has expired, or is not valid yet");
  if (failure == audience_missmatch) throw RefusedToken("it is meant for another audience");
  if (failure) throw RefusedToken(failure.message());
  if (!token.has_expires_at()) throw RefusedToken("it never expires");
  if (token.has_header_claim("crit")) throw RefusedToken("it needs an extension");
}

Identity IdentityOf(const json& claims, const OidcOptions& options) {
  const auto text = [&](const std::string& name) {
    std::string value = claims.value(name, "");
    if (value.empty()) throw RefusedToken(fmt::format("it lacks the claim {}", name));
    return value;
  };
  // Some issuers send the switch as text.
  if (const json verified = claims.value("email_verified", json(true));
      options.user_claim == "email" && verified != true && verified != "true")
    throw RefusedToken("its address is not verified");
  Identity identity{text(options.user_claim), fmt::format("{} {}", options.issuer, text("sub"))};
  const json groups = claims.value(options.groups_claim, json::array());
  identity.groups =
      groups.is_string() ? std::vector{groups.get<std::string>()} : groups.get<std::vector<std::string>>();
  return identity;
}

}  // namespace

TokenChecker::TokenChecker(OidcOptions options) : options_(std::move(options)), keys_(options_.issuer) {
  if (options_.audience.empty()) throw Error(sqlstate::kInvalidParameter, "--oidc-issuer needs --oidc-audience");
}

Identity TokenChecker::Check(const std::string& token) try {
  const Token decoded = jwt::decode(token);
  if (decoded.get_issuer() != options_.issuer) throw RefusedToken("it is from another issuer");
  const std::optional<json> key = keys_.Find(decoded.has_key_id() ? decoded.get_key_id() : "");
  if (!key) throw RefusedToken("it is not signed with one of the issuer's keys");
  Verify(decoded, *key, options_);
  return IdentityOf(json::parse(decoded.get_payload()), options_);
} catch (const Error&) {
  throw;
} catch (const std::exception&) {
  throw Error(sqlstate::kInvalidPassword, "the password is wrong, or is no well-formed token");
}

}  // namespace varve::coordinator
