#include "cluster/secrets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <cstdlib>
#include <functional>
#include <map>
#include <mutex>

#include "base/crypto.h"
#include "base/error.h"
#include "base/files.h"
#include "store/role_keys.h"

namespace varve::cluster {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMinSecretLength = 32;
constexpr size_t kNewSecretBytes = 24;
constexpr Duration kKeysReadPeriod = 1s;
// After this long, requests stop waiting for the one that reads the keys, and try the earlier ones.
constexpr Duration kLongestWaitForKeys = 3s;
constexpr const char* kAccessKey = "AWS_ACCESS_KEY_ID";
constexpr const char* kSecretKey = "AWS_SECRET_ACCESS_KEY";
constexpr const char* kSessionToken = "AWS_SESSION_TOKEN";
constexpr const char* kRole = "VARVE_STORE_ROLE";
constexpr const char* kRoleService = "VARVE_STORE_ROLE_URL";
constexpr const char* kRoleName = "AWS_ROLE_ARN";
constexpr const char* kTokenFile = "AWS_WEB_IDENTITY_TOKEN_FILE";

using Variables = std::function<std::string(const char*)>;

std::string FromEnvironment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

std::string ReadPrivateFile(const fs::path& file) {
  std::string content = ReadFile(file);
  const bool may_be_read = FromEnvironment("VARVE_ALLOW_READABLE_SECRETS") == "1";
  const fs::perms forbidden = may_be_read ? fs::perms::others_write : fs::perms::others_all;
  if ((fs::status(file).permissions() & forbidden) != fs::perms::none) {
    throw Error(sqlstate::kNotAllowed, "{0} is open to every user; run: chmod 600 {0}", file.string());
  }
  return content;
}

std::string RoleLines(const Variables& variable) {
  std::string lines;
  for (const char* name : {kRole, kRoleService, kRoleName, kTokenFile}) {
    lines += fmt::format("{}={}\n", name, variable(name));
  }
  return lines;
}

store::RoleKeys FetchRoleKeys(const Variables& variable) {
  const auto required = [&](const char* name) {
    if (variable(name).empty()) throw Error(sqlstate::kInvalidParameter, "{} needs {} too", kRole, name);
    return variable(name);
  };
  if (variable(kRole) == "instance") return store::FetchInstanceKeys(required(kRoleService));
  if (variable(kRole) != "web-identity") {
    throw Error(sqlstate::kInvalidParameter, "{} must be instance or web-identity", kRole);
  }
  const std::string token(absl::StripAsciiWhitespace(ReadFile(required(kTokenFile))));
  return store::FetchWebIdentityKeys(required(kRoleService), required(kRoleName), token);
}

// They are kept until half of their life is over or the store refuses them, and beyond that while the service fails.
store::Credentials KeysOfRole(const Variables& variable, bool were_refused) {
  struct Kept {
    store::RoleKeys role;
    Timestamp renew_at;
  };
  static std::mutex mutex;
  static std::map<std::string, Kept> by_source;
  std::unique_lock lock(mutex);
  Kept& kept = by_source[RoleLines(variable)];
  if (!were_refused && WallNow() < kept.renew_at) return kept.role.keys;
  lock.unlock();
  try {
    store::RoleKeys fetched = FetchRoleKeys(variable);
    lock.lock();
    kept.renew_at = WallNow() + (fetched.expires_at - WallNow()) / 2;
    kept.role = std::move(fetched);
  } catch (const Error& error) {
    lock.lock();
    if (WallNow() >= kept.role.expires_at) throw;
    spdlog::warn("keeping the role's earlier keys: {}", error.what());
  }
  return kept.role.keys;
}

std::optional<store::Credentials> KeysFrom(const Variables& variable, bool were_refused) {
  if (!variable(kRole).empty()) return KeysOfRole(variable, were_refused);
  store::Credentials keys{variable(kAccessKey), variable(kSecretKey), variable(kSessionToken)};
  return keys.access_key.empty() || keys.secret_key.empty() ? std::nullopt : std::optional(keys);
}

std::map<std::string, std::string> VariablesIn(std::string_view content) {
  std::map<std::string, std::string> lines;
  for (const std::string_view line : absl::StrSplit(content, '\n')) {
    lines.insert(absl::StrSplit(absl::StripAsciiWhitespace(line), absl::MaxSplits('=', 1)));
  }
  return lines;
}

store::Credentials ReadKeys(const fs::path& file, bool were_refused) {
  auto lines = VariablesIn(file.empty() ? "" : ReadPrivateFile(file));
  const auto variable = [&](const char* name) { return file.empty() ? FromEnvironment(name) : lines[name]; };
  if (const std::optional<store::Credentials> keys = KeysFrom(variable, were_refused)) return *keys;
  throw Error(sqlstate::kInvalidParameter, "the object store's keys are missing: set {} and {} in {}", kAccessKey,
              kSecretKey, file.empty() ? "the environment" : file.string());
}

// Reads the keys again at most once a second, on the thread of whichever request finds them due. A role's service may
// be slow, so other requests go on with the earlier keys. They wait only if those may have expired, and only briefly.
class FollowedKeys final : public store::KeySource {
 public:
  explicit FollowedKeys(fs::path file) : file_(std::move(file)), keys_(ReadKeys(file_, /*were_refused=*/false)) {}

  store::Credentials Current() override {
    std::unique_lock lock(mutex_);
    if (is_reading_) was_read_.wait_until(lock, Instant(wait_until_), [this] { return !is_reading_; });
    if (is_reading_ || Now() - read_at_ < kKeysReadPeriod) return keys_;
    const bool were_refused = std::exchange(were_refused_, false);
    const bool may_have_expired = were_refused || Now() - read_at_ > 2 * kKeysReadPeriod;
    is_reading_ = true;
    wait_until_ = Now() + (may_have_expired ? kLongestWaitForKeys : 0s);
    store::Credentials keys = keys_;
    lock.unlock();
    try {
      keys = ReadKeys(file_, were_refused);
    } catch (const std::exception& error) {
      spdlog::warn("keeping the store's earlier keys: {}", error.what());
    }
    lock.lock();
    keys_ = std::move(keys);
    read_at_ = Now();
    is_reading_ = false;
    was_read_.notify_all();
    return keys_;
  }

  void NoteRefused() override {
    const std::lock_guard lock(mutex_);
    were_refused_ = true;
  }

 private:
  const fs::path file_;
  std::mutex mutex_;
  std::condition_variable was_read_;
  store::Credentials keys_;
  Instant read_at_ = Now();
  bool were_refused_ = false;
  bool is_reading_ = false;
  Instant wait_until_;  // Other requests wait for the present reading until then.
};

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
  return KeysFrom(FromEnvironment, /*were_refused=*/false);
}

store::Credentials ReadStoreKeys(const fs::path& file) { return ReadKeys(file, /*were_refused=*/false); }

bool AgreesWithEnvironment(const fs::path& file) {
  auto lines = VariablesIn(fs::exists(file) ? ReadFile(file) : "");
  const auto agrees = [&](const char* name) { return lines[name] == FromEnvironment(name); };
  return FromEnvironment(kRole).empty()
             ? std::ranges::all_of(std::array{kRole, kAccessKey, kSecretKey, kSessionToken}, agrees)
             : std::ranges::all_of(std::array{kRole, kRoleService, kRoleName, kTokenFile}, agrees);
}

std::shared_ptr<store::KeySource> FollowStoreKeys(const fs::path& file) { return std::make_shared<FollowedKeys>(file); }

void WriteStoreKeys(const fs::path& file, const store::Credentials& keys) {
  ReplaceFile(file, fmt::format("{}={}\n{}={}\n{}={}\n", kAccessKey, keys.access_key, kSecretKey, keys.secret_key,
                                kSessionToken, keys.session_token));
}

bool WriteStoreRole(const fs::path& file) {
  if (FromEnvironment(kRole).empty()) return false;
  ReplaceFile(file, RoleLines(FromEnvironment));
  return true;
}

}  // namespace varve::cluster
