#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "coordinator/settings/settings.h"

namespace varve::coordinator {

// Settings as PostgreSQL scopes them: a rollback undoes SET, any end of a transaction undoes SET LOCAL, and RESET goes
// back to the values of the connection's start.
class SessionSettings {
 public:
  struct Mark {
    Settings current;
    Settings on_commit;
  };

  explicit SessionSettings(const Settings& initial)
      : initial_(initial), committed_(initial), on_commit_(initial), current_(initial) {}

  const Settings& current() const { return current_; }

  void Set(const std::string& name, const std::optional<std::string>& value, bool local) {
    is_settled_ = is_reported_ = false;
    current_.Set(name, value || !initial_.all().contains(name) ? value : initial_.Show(name));
    if (!local && name != kReadOnlySetting && name != kIsolationSetting) on_commit_.Set(name, current_.Show(name));
  }
  void CheckModes() const {
    current_.CheckModes();
    on_commit_.CheckModes();
  }
  void ResetAll() { RollBackTo({initial_, initial_}); }
  void Commit() { Settle(on_commit_); }
  void Rollback() { Settle(committed_); }
  Mark mark() const { return {current_, on_commit_}; }
  void RollBackTo(const Mark& mark) {
    is_settled_ = is_reported_ = false;
    current_ = mark.current;
    on_commit_ = mark.on_commit;
  }

  // The reported settings that changed since the last call.
  std::map<std::string, std::string> TakeChanged() {
    if (std::exchange(is_reported_, true) || reported_ == current_) return {};
    auto changed = current_.Reported();
    if (reported_)
      std::erase_if(changed,
                    [old = reported_->Reported()](const auto& entry) { return old.at(entry.first) == entry.second; });
    reported_ = current_;
    return changed;
  }

 private:
  void Settle(const Settings& settings) {
    if (std::exchange(is_settled_, true)) return;
    is_reported_ = false;
    current_ = committed_ = on_commit_ = Settings(settings);
  }

  Settings initial_;
  Settings committed_;
  Settings on_commit_;
  Settings current_;
  std::optional<Settings> reported_;
  // Few statements change a setting, and the others need not copy or compare them all.
  bool is_settled_ = true;
  bool is_reported_ = false;
};

}  // namespace varve::coordinator
