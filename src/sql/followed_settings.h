#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

namespace varve::sql {

// The settings by which a query's rows are computed. Those that only decide what its text means are not among them.
struct FollowedSettings {
  using Values = std::map<std::string, std::string>;

  void Add(const FollowedSettings& other);
  // Gives one of them that differs between the two.
  std::optional<std::string> FindChanged(const Values& before, const Values& after) const;

  std::set<std::string> names;  // It reads their values.
  bool lists_all = false;
  bool converts_by_zone = false;
};

// While it lives, it notes what the queries that its thread plans follow. A finished plan no longer shows that.
//
// Invariant: whatever is kept in order to spare a later statement some binding has the notes of that binding, and
// repeats them with Note when it is used.
class SettingsWatch {
 public:
  SettingsWatch() : outer_(std::exchange(current_, this)) {}
  SettingsWatch(const SettingsWatch&) = delete;
  // An outer watch gets the notes too.
  ~SettingsWatch() {
    current_ = outer_;
    Note(followed);
  }

  static bool IsOn() { return current_ != nullptr; }
  static void Note(const FollowedSettings& more) {
    if (IsOn()) current_->followed.Add(more);
  }

  FollowedSettings followed;

 private:
  static inline thread_local SettingsWatch* current_ = nullptr;

  SettingsWatch* const outer_;
};

}  // namespace varve::sql
