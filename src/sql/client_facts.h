#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace varve::sql {

using SettingValues = std::map<std::string, std::string>;

// What differs from one client to the next, and seldom decides an answer: its user, its process ID and a few settings.
// Clients could share nothing that is kept if these were in every key. So every read is noted, and a key holds the
// facts that were read (see ReuseKey). For one thread at a time.
class ClientFacts {
 public:
  ClientFacts() = default;
  explicit ClientFacts(std::string user, int32_t process_id = 0);

  // Moves the settings that are such facts out of `settings`, so that nothing can read them unnoted.
  void TakeFrom(SettingValues& settings);

  // SET ROLE changes the first, which is current_user, and not the second, which is session_user.
  std::string user() const;
  std::string login() const;
  int32_t process_id() const;
  std::optional<std::string> Setting(const std::string& name) const;
  const SettingValues& AllSettings() const;

  // It only ever grows.
  const SettingValues& read_so_far() const { return read_; }

 private:
  SettingValues settings_;
  int32_t process_id_ = 0;
  mutable SettingValues read_;
};

}  // namespace varve::sql
