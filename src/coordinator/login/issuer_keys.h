#pragma once

#include <nlohmann/json.hpp>

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/time.h"

namespace varve::coordinator {

// The signing keys that an OpenID Connect issuer publishes. They are fetched when a login needs them. Thread-safe.
class IssuerKeys {
 public:
  // Throws 22023 unless `issuer` is a URL with HTTPS, or on loopback.
  explicit IssuerKeys(std::string issuer);

  // Gives the JSON Web Key with this ID, if the issuer has one. Throws 57P03 if that cannot be known.
  std::optional<nlohmann::json> Find(const std::string& id);

 private:
  struct Fetched {
    nlohmann::json keys;
    Instant at = Now();
  };

  void Refresh();

  const std::string issuer_;
  std::atomic<std::shared_ptr<const Fetched>> fetched_;
  std::atomic<bool> has_failed_ = false;  // In its last try.
  std::mutex fetching_;                   // It guards `next_try_`.
  Instant next_try_;
};

}  // namespace varve::coordinator
