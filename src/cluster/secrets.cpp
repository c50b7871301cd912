#include "cluster/secrets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <functional>
#include <map>
#include <mutex>

#include "base/crypto.h"
#include "base/error.h"
#include "base/files.h"

namespace varve::cluster {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMinSecretLength = 32;
constexpr size_t kNewSecretBytes = 24;
constexpr Duration kKeysReadPeriod = 1s;
constexpr const char* kAccessKey = "AWS_ACCESS_KEY_ID";
constexpr const char* kSecretKey = "AWS_SECRET_ACCESS_KEY";
constexpr const char* kSessionToken = "AWS_SESSION_TOKEN";

std::string ReadPrivateFile(const fs::path& file) {
  std::string content = ReadFile(file);
  if ((fs::status(file).permissions() & fs::perms::others_all) != fs::perms::none) {
    throw Error(sqlstate::kNotAllowed, "{0} is open to every user; run: chmod 600 {0}", file.string());
  }
  return content;
}

std::optional<store::Credentials> KeysFrom(const std::function<std::string(const char*)>& variable) {
  store::Credentials keys{variable(kAccessKey), variable(kSecretKey), variable(kSessionToken)};
  return keys.access_key.empty() || keys.secret_key.empty() ? std::nullopt : std::optional(keys);
}

}  // namespace

std::string ReadPassword(const fs::path& file) {
  std::string password = ReadPrivateFile(file);
  if (password.ends_with('\n')) password.pop_back();
  if (password.empty()) throw Error(sqlstate::kInvalidParameter, "{} is empty", file.string());
  return password;
}

std::string ReadClusterSecret(const fs::path& file) {
  std::string secret = ReadPassword(file);
  if (secret.size() < kMinSecretLength) {
    throw Error(sqlstate::kInvalidParameter, "the secret in {} needs {} characters or more; try: openssl rand -hex 32",
                file.string(), kMinSecretLength);
  }
  return secret;
}

std::string NewSecret() { return Hex(RandomBytes(kNewSecretBytes)); }

std::optional<store::Credentials> StoreKeysFromEnvironment() {
  return KeysFrom([](const char* name) {
    const char* value = std::getenv(name);
    return value == nullptr ? "" : value;
  });
}

store::Credentials ReadStoreKeys(const fs::path& file) {
  std::optional<store::Credentials> keys = StoreKeysFromEnvironment();
  if (!file.empty()) {
    std::map<std::string, std::string> variables;
    const std::string content = ReadPrivateFile(file);
    for (const std::string_view line : absl::StrSplit(content, '\n')) {
      variables.insert(absl::StrSplit(absl::StripAsciiWhitespace(line), absl::MaxSplits('=', 1)));
    }
    keys = KeysFrom([&](const char* name) { return variables[name]; });
  }
  if (!keys) {
    throw Error(sqlstate::kInvalidParameter, "the object store's keys are missing: set {} and {} in {}", kAccessKey,
                kSecretKey, file.empty() ? "the environment" : file.string());
  }
  return *keys;
}

std::function<store::Credentials()> FollowStoreKeys(const fs::path& file) {
  struct Followed {
    store::Credentials keys;
    Instant read_at = Now();
    std::mutex mutex;
  };
  return [file, followed = std::make_shared<Followed>(ReadStoreKeys(file))] {
    const std::lock_guard lock(followed->mutex);
    if (file.empty() || Now() - followed->read_at < kKeysReadPeriod) return followed->keys;
    followed->read_at = Now();
    try {
      followed->keys = ReadStoreKeys(file);
    } catch (const std::exception& error) {
      spdlog::warn("keeping the store's earlier keys: {}", error.what());
    }
    return followed->keys;
  };
}

void WriteStoreKeys(const fs::path& file, const store::Credentials& keys) {
  ReplaceFile(file, fmt::format("{}={}\n{}={}\n{}={}\n", kAccessKey, keys.access_key, kSecretKey, keys.secret_key,
                                kSessionToken, keys.session_token));
}

}  // namespace varve::cluster
