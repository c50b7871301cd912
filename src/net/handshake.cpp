#include "net/handshake.h"

#include <absl/strings/str_split.h>

#include <array>
#include <boost/asio/steady_timer.hpp>
#include <boost/endian/buffers.hpp>

#include "base/crypto.h"
#include "base/error.h"

namespace varve::net {
namespace {

constexpr Duration kHandshakeDeadline = 10s;
constexpr std::array<char, 4> kMagic = {'V', 'A', 'R', 'V'};
constexpr size_t kProofBytes = 32;

// Every release must keep this record, so that any two can tell each other their versions.
struct Hello {
  std::array<char, 4> magic = kMagic;
  boost::endian::little_uint32_buf_t version;
  uint8_t encrypt = 0;
  std::array<char, 32> nonce{};

  std::span<char> bytes() { return {reinterpret_cast<char*>(this), sizeof *this}; }
  std::string_view view() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }
};

enum Verdict : char { kAccepted = 'A', kNoSuchService = 'S', kWrongSecret = 'W' };

Error WrongSecret() { return {sqlstate::kConnectionFailure, "the two nodes have different cluster secrets"}; }

// Closes the channel if it is still alive at the deadline.
asio::steady_timer StartDeadline(const ChannelPtr& channel) {
  asio::steady_timer timer(channel->executor(), kHandshakeDeadline);
  timer.async_wait([weak = std::weak_ptr(channel)](boost::system::error_code canceled) {
    if (!canceled) CloseIfAlive(weak);
  });
  return timer;
}

Error Interrupted(const boost::system::system_error& error) {
  const bool late = error.code() == asio::error::operation_aborted;
  return {sqlstate::kConnectionFailure, "no handshake: {}", late ? "it took too long" : error.code().message()};
}

// In both halves, `keys` has one for each of the node's secrets, and the answer is one that the other node has too. The
// client shows a mark of each, and the server says which mark it knows. The proofs that follow expose a false answer.
std::string MarkOf(const std::string& key) { return HmacSha256(key, "mark"); }

asio::awaitable<std::string> OfferKeys(Channel& channel, std::vector<std::string> keys) {
  keys.resize(kMaxSecrets, keys.front());
  std::string marks;
  for (const std::string& key : keys) marks += MarkOf(key);
  co_await channel.Write(marks);
  char chosen = 0;
  co_await channel.Read({&chosen, 1});
  if (static_cast<uint8_t>(chosen) >= kMaxSecrets) throw WrongSecret();
  co_return keys[chosen];
}

asio::awaitable<std::string> ChooseKey(Channel& channel, std::vector<std::string> keys) {
  std::string marks(kMaxSecrets * kProofBytes, '\0');
  co_await channel.Read(marks);
  for (size_t place = 0; place < kMaxSecrets; ++place) {
    for (const std::string& key : keys) {
      if (!SecretsEqual(marks.substr(place * kProofBytes, kProofBytes), MarkOf(key))) continue;
      co_await channel.Write(std::string(1, static_cast<char>(place)));
      co_return key;
    }
  }
  co_await channel.Write(std::string(1, kWrongSecret));
  throw WrongSecret();
}

// Gives a key that belongs to a shared secret and these two hellos.
asio::awaitable<std::string> ExchangeHellos(Channel& channel, const Terms& terms, Side side) {
  Hello ours{.encrypt = terms.encrypt_on_loopback || !channel.RemoteAddress().IsLoopback()};
  ours.version = terms.version;
  RandomBytes(ours.nonce.size()).copy(ours.nonce.data(), ours.nonce.size());
  co_await channel.Write(ours.view());

  Hello theirs{};
  co_await channel.Read(theirs.bytes());
  if (theirs.magic != kMagic) throw Error(sqlstate::kConnectionFailure, "the other end is not a Varve node");
  if (theirs.version.value() != terms.version) {
    throw Error(sqlstate::kConnectionFailure, "the other node speaks protocol version {}, and this one version {}",
                theirs.version.value(), terms.version);
  }

  const auto& [client, server] = side == Side::kClient ? std::tie(ours, theirs) : std::tie(theirs, ours);
  std::vector<std::string> keys;
  for (const std::string_view secret : absl::StrSplit(terms.secret, '\n')) {
    keys.push_back(HmacSha256(secret, fmt::format("{}{}", client.view(), server.view())));
  }
  std::string key = co_await (side == Side::kClient ? OfferKeys : ChooseKey)(channel, std::move(keys));
  if (ours.encrypt || theirs.encrypt) {
    try {
      co_await channel.Encrypt(side, HmacSha256(key, "tls"));
    } catch (const boost::system::system_error& error) {
      if (error.code().category() == asio::error::get_ssl_category()) throw WrongSecret();
      throw;
    }
  }
  co_return key;
}

// A claim followed by its proof. The side is part of it, so that a proof cannot be sent back to its author.
std::string Signed(const std::string& key, Side side, std::string_view claim) {
  return fmt::format("{}{}", claim, HmacSha256(key, fmt::format("{}:{}", std::to_underlying(side), claim)));
}

// The other side's claim; empty if its proof is wrong.
asio::awaitable<std::string> ReadClaim(Channel& channel, const std::string& key, Side author, size_t claim_bytes) {
  std::string record(claim_bytes + kProofBytes, '\0');
  co_await channel.Read(record);
  const std::string claim = record.substr(0, claim_bytes);
  co_return SecretsEqual(record, Signed(key, author, claim)) ? claim : std::string();
}

}  // namespace

asio::awaitable<void> Introduce(ChannelPtr channel, Terms terms, std::string service) {
  VARVE_CHECK(service.size() <= kMaxServiceNameBytes);
  const auto deadline = StartDeadline(channel);
  try {
    const std::string key = co_await ExchangeHellos(*channel, terms, Side::kClient);
    std::string padded = service;
    padded.resize(kMaxServiceNameBytes);
    co_await channel->Write(Signed(key, Side::kClient, padded));
    const std::string verdict = co_await ReadClaim(*channel, key, Side::kServer, sizeof(Verdict));
    if (verdict.empty()) throw WrongSecret();
    if (verdict[0] != kAccepted) throw Error(sqlstate::kConnectionFailure, "it does not serve \"{}\"", service);
  } catch (const boost::system::system_error& error) {
    throw Interrupted(error);
  }
}

asio::awaitable<std::string> Admit(ChannelPtr channel, Terms terms, std::function<bool(const std::string&)> serves) {
  const auto deadline = StartDeadline(channel);
  try {
    const std::string key = co_await ExchangeHellos(*channel, terms, Side::kServer);
    const std::string padded = co_await ReadClaim(*channel, key, Side::kClient, kMaxServiceNameBytes);
    if (padded.empty()) {
      // Unsigned: a stranger gets nothing that was made from the secret.
      co_await channel->Write(std::string(sizeof(Verdict) + kProofBytes, kWrongSecret));
      throw WrongSecret();
    }
    const std::string service = padded.substr(0, padded.find('\0'));
    const bool served = serves(service);
    co_await channel->Write(Signed(key, Side::kServer, std::string(1, served ? kAccepted : kNoSuchService)));
    co_return served ? service : std::string();
  } catch (const boost::system::system_error& error) {
    throw Interrupted(error);
  }
}

}  // namespace varve::net
