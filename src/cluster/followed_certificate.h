#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <string>

#include "base/metrics.h"
#include "net/event_loop.h"
#include "pgwire/tls.h"

namespace varve::cluster {

// The certificate and key in two files, within a second of their renewal. The files are seldom replaced at the same
// instant, so the last good pair stays while they are unusable. Thread-safe.
class FollowedCertificate {
 public:
  // Throws if they are unusable now.
  FollowedCertificate(std::filesystem::path certificate_file, std::filesystem::path key_file);
  ~FollowedCertificate() { loop_.Stop(); }

  std::shared_ptr<const pgwire::TlsIdentity> Current() const;

 private:
  // Returns whether the files have changed.
  bool Load();
  void Reload();

  const std::filesystem::path certificate_file_;
  const std::filesystem::path key_file_;
  std::string loaded_digest_;
  std::string last_failure_;
  mutable std::mutex mutex_;  // It guards `identity_`.
  std::shared_ptr<const pgwire::TlsIdentity> identity_;
  std::optional<metrics::Gauge> time_left_;
  net::EventLoop loop_;  // It is its own, so that a hung disk holds up no client.
};

}  // namespace varve::cluster
