#include "pgwire/handshake.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <vector>

#include "base/text.h"
#include "base/units.h"
#include "pgtypes/bytes.h"
#include "pgwire/limits.h"

namespace varve::pgwire {
namespace {

// A first packet starts with a protocol version, or with a code that no version has.
constexpr int32_t kProtocolVersion = 3 << 16;
constexpr int32_t kCancelRequest = 1234 << 16 | 5678;
constexpr int32_t kSslRequest = 1234 << 16 | 5679;
constexpr int32_t kGssRequest = 1234 << 16 | 5680;
constexpr int kMaxEncryptionRequests = 2;

// A backslash keeps the next character in its word.
std::vector<std::string> SplitWords(std::string_view text) {
  std::vector<std::string> words;
  while (!(text = absl::StripLeadingAsciiWhitespace(text)).empty()) {
    std::string& word = words.emplace_back();
    for (; !text.empty() && !absl::ascii_isspace(text.front()); text.remove_prefix(1)) {
      if (text.size() > 1 && text.front() == '\\') text.remove_prefix(1);
      word += text.front();
    }
  }
  return words;
}

// Reads "-c name=value" and "--name=value". What the packet sets directly wins.
void AddOptions(std::string_view options, std::map<std::string, std::string>& settings) {
  std::map<std::string, std::string> found;
  const std::vector<std::string> words = SplitWords(options);
  for (size_t i = 0; i < words.size(); ++i) {
    std::string_view word = words[i];
    const bool is_setting = absl::ConsumePrefix(&word, "-c") || absl::ConsumePrefix(&word, "--");
    if (word.empty() && i + 1 < words.size()) word = words[++i];
    const size_t equals = word.find('=');
    if (!is_setting || equals == std::string_view::npos) {
      throw Error(sqlstate::kSyntaxError, "invalid connection option \"{}\"; write -c name=value", words[i]);
    }
    std::string name = Lowercase(word.substr(0, equals));
    std::ranges::replace(name, '-', '_');
    found[name] = word.substr(equals + 1);
  }
  settings.merge(found);
}

Login ReadStartup(int32_t version, pgtypes::FieldReader& reader, Outbox& out) {
  if (version >> 16 != kProtocolVersion >> 16) {
    throw Error(sqlstate::kNotSupported, "unsupported protocol {}.{}; the server speaks 3.0", version >> 16,
                version & 0xffff);
  }
  Login login;
  std::string options;
  std::vector<std::string> extensions;
  for (std::string name = reader.Text(); !name.empty(); name = reader.Text()) {
    std::string value = reader.Text();
    if (name == "user") {
      login.user = std::move(value);
    } else if (name == "options") {
      options = std::move(value);
    } else if (name == "replication") {
      if (value == "database" || ParseSwitch(name, value)) {
        throw Error(sqlstate::kNotSupported, "replication connections are not supported");
      }
    } else if (name.starts_with("_pq_.")) {
      extensions.push_back(name);
    } else if (name != "database") {  // A cluster is one database, by whatever name.
      login.settings[Lowercase(name)] = std::move(value);
    }
  }
  reader.ExpectEnd();
  if (login.user.empty()) throw Error(sqlstate::kInvalidAuthorization, "the start-up packet names no user");
  AddOptions(options, login.settings);
  if (version != kProtocolVersion || !extensions.empty()) out.NegotiateProtocolVersion(kProtocolVersion, extensions);
  return login;
}

}  // namespace

std::optional<Handshake::Result> Handshake::Advance(Inbox& in, Outbox& out) {
  while (!login_) {
    const auto packet = in.TakeUntyped(kMaxLoginMessageBytes);
    if (!packet) return std::nullopt;
    if (auto result = OnFirstPacket(*packet, in, out)) return result;
  }
  while (const auto message = in.Take(kMaxLoginMessageBytes)) {
    if (message->type != 'p') throw Error(sqlstate::kProtocolViolation, "expected a SASL response");
    if (awaits_token_ || scram_) {
      awaits_token_ ? OnToken(message->body, out) : OnSaslProof(message->body, out);
      return std::move(*login_);
    }
    OnSaslStart(message->body, out);
  }
  return std::nullopt;
}

std::optional<Handshake::Result> Handshake::OnFirstPacket(std::string_view packet, const Inbox& in, Outbox& out) {
  pgtypes::FieldReader reader(packet);
  const auto code = reader.Int<int32_t>();
  if (code == kCancelRequest) return CancelKey{reader.Int<int32_t>(), reader.Int<uint32_t>()};
  if ((code == kSslRequest || code == kGssRequest) && ++encryption_requests_ <= kMaxEncryptionRequests) {
    const bool accept = code == kSslRequest && encryption_.offered && !encrypted_;
    // It would pass for part of the encrypted stream.
    if (accept && !in.empty()) throw Error(sqlstate::kProtocolViolation, "plain data followed the request for TLS");
    out.AnswerEncryptionRequest(accept);
    encrypted_ |= accept;
    return accept ? std::optional<Result>(StartTls()) : std::nullopt;
  }
  if (encryption_.required && !encrypted_) {
    throw Error(sqlstate::kInvalidAuthorization, "connections from other hosts need TLS; set sslmode=require");
  }
  login_ = ReadStartup(code, reader, out);
  // A token comes as it is, so whoever saw it could use it.
  awaits_token_ = encrypted_ && backend_.takes_tokens() && !backend_.FindVerifier(login_->user);
  if (awaits_token_) {
    out.Authentication(AuthenticationStep::kPassword);
    return std::nullopt;
  }
  const std::string bound = end_point().empty() ? "" : std::string(kBoundScramMechanism) + '\0';
  out.Authentication(AuthenticationStep::kSasl, bound + std::string(kScramMechanism).append(2, '\0'));
  return std::nullopt;
}

void Handshake::OnToken(std::string_view body, Outbox& out) {
  pgtypes::FieldReader reader(body);
  const std::string token = reader.Text();
  reader.ExpectEnd();
  login_->user_of_token = backend_.AcceptToken(login_->user, token);
  out.Authentication(AuthenticationStep::kOk);
}

void Handshake::OnSaslStart(std::string_view body, Outbox& out) {
  pgtypes::FieldReader reader(body);
  const std::string mechanism = reader.Text();
  const bool bound = mechanism == kBoundScramMechanism && !end_point().empty();
  if (mechanism != kScramMechanism && !bound) throw Error(sqlstate::kProtocolViolation, "expected {}", kScramMechanism);
  const std::string client_first = reader.Sized().value_or("");
  reader.ExpectEnd();
  login_->verifier = backend_.FindVerifier(login_->user).value_or(DecoyVerifier(decoy_secret_ + login_->user));
  scram_.emplace(login_->verifier, random_bytes_);
  out.Authentication(AuthenticationStep::kSaslContinue, scram_->Challenge(client_first, end_point(), bound));
}

void Handshake::OnSaslProof(std::string_view body, Outbox& out) {
  const auto signature = scram_->Verify(body);
  if (!signature) throw WrongPassword(login_->user);
  out.Authentication(AuthenticationStep::kSaslFinal, *signature);
  out.Authentication(AuthenticationStep::kOk);
}

}  // namespace varve::pgwire
