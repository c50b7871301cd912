#include "cluster/followed_certificate.h"

#include <spdlog/spdlog.h>

#include "base/crypto.h"
#include "base/files.h"
#include "cluster/secrets.h"

namespace varve::cluster {
namespace {

constexpr Duration kReadPeriod = 1s;

}  // namespace

FollowedCertificate::FollowedCertificate(std::filesystem::path certificate_file, std::filesystem::path key_file)
    : certificate_file_(std::move(certificate_file)), key_file_(std::move(key_file)) {
  Load();
  time_left_.emplace("certificate_seconds_left", "The time until the certificate that clients get expires.",
                     [this] { return Current()->TimeLeft() / 1.0s; });
  loop_.Every(kReadPeriod, [this] { Reload(); });
}

std::shared_ptr<const pgwire::TlsIdentity> FollowedCertificate::Current() const {
  const std::lock_guard lock(mutex_);
  return identity_;
}

bool FollowedCertificate::Load() {
  const std::string key = ReadPassword(key_file_);
  std::string digest = Sha256(ReadFile(certificate_file_) + key);
  if (digest == loaded_digest_) return false;
  auto identity = std::make_shared<const pgwire::TlsIdentity>(certificate_file_, key);
  loaded_digest_ = std::move(digest);
  const std::lock_guard lock(mutex_);
  identity_ = std::move(identity);
  return true;
}

void FollowedCertificate::Reload() {
  try {
    if (Load()) spdlog::info("using the new certificate in {}", certificate_file_.string());
    last_failure_.clear();
  } catch (const std::exception& error) {
    if (std::exchange(last_failure_, error.what()) == error.what()) return;
    spdlog::warn("keeping the earlier certificate: {}", error.what());
  }
}

}  // namespace varve::cluster
