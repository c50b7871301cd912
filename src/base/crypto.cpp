#include "base/crypto.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <cstring>

#include "base/error.h"

namespace varve {
namespace {

const unsigned char* In(std::string_view bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }
unsigned char* Out(std::string& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

}  // namespace

std::string RandomBytes(size_t count) {
  std::string bytes(count, '\0');
  VARVE_CHECK(RAND_bytes(Out(bytes), static_cast<int>(count)) == 1);
  return bytes;
}

uint64_t RandomId() {
  uint64_t id = 0;
  std::memcpy(&id, RandomBytes(sizeof id).data(), sizeof id);
  return id;
}

std::string Sha256(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  // Looking it up takes longer than the digest of a query's text.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  VARVE_CHECK(EVP_Digest(bytes.data(), bytes.size(), Out(digest), nullptr, algorithm, nullptr) == 1);
  return digest;
}

std::string HmacSha256(std::string_view key, std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  const std::string terminated_key(key);  // OpenSSL reads a null pointer as "no key", even with length 0.
  VARVE_CHECK(HMAC(EVP_sha256(), terminated_key.c_str(), static_cast<int>(key.size()), In(bytes), bytes.size(),
                   Out(digest), nullptr) != nullptr);
  return digest;
}

std::string StretchPassword(std::string_view password, std::string_view salt, int rounds) {
  std::string key(SHA256_DIGEST_LENGTH, '\0');
  VARVE_CHECK(PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()), In(salt),
                                static_cast<int>(salt.size()), rounds, EVP_sha256(), static_cast<int>(key.size()),
                                Out(key)) == 1);
  return key;
}

bool SecretsEqual(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

std::string Hex(std::string_view bytes) {
  std::string hex;
  for (const unsigned char byte : bytes) fmt::format_to(std::back_inserter(hex), "{:02x}", byte);
  return hex;
}

std::string Base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(Out(text), In(bytes), static_cast<int>(bytes.size()));
  return text;
}

}  // namespace varve
