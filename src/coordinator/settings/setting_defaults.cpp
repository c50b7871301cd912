#include "coordinator/settings/setting_defaults.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "catalog/access/users.h"
#include "catalog/state/catalog.h"
#include "coordinator/settings/settings.h"

namespace varve::coordinator {
namespace {

constexpr auto kWithDefaults =
    std::to_array<std::string_view>({"default_transaction_isolation", sql::kDerivedFilesSetting, sql::kDialectSetting,
                                     "masks", catalog::kMaxTimeoutSetting, catalog::kMaxStatementsSetting,
                                     "search_path", "statement_timeout", sql::kTimeZoneSetting, "warehouse"});

std::shared_ptr<const catalog::Users> NewestUsers(meta::Client& meta) {
  const auto snapshot = meta.PinEvenUnleased("login", meta::PinScope::kTablesRead, Cancellation());
  // A new database gets its defaults with its first lease.
  const bool may_lack_them = snapshot->version() == 0 && snapshot->users()->defaults().empty();
  return (may_lack_them ? meta.Pin("login", meta::PinScope::kTablesRead, Cancellation()) : snapshot)->users();
}

}  // namespace

void CheckDefault(sql::Engine& engine, catalog::pb::SettingDefault& setting) {
  if (setting.name().empty()) return;
  Settings trial(engine, "");
  if (setting.has_value()) trial.Set(setting.name(), setting.value());
  trial.CheckModes();
  const std::string value = trial.Show(setting.name());
  if (!std::ranges::contains(kWithDefaults, setting.name())) {
    throw Error(sqlstate::kNotSupported, "only these settings can have a default: {}", fmt::join(kWithDefaults, ", "));
  }
  if (setting.has_value()) setting.set_value(value);
}

std::map<std::string, std::string> DefaultsAtLogin(meta::Client& meta, const std::string& user) {
  const auto knows_some = [&] { return meta.CopyCatalog().slot() > 0; };
  try {
    if (!meta.IsCutOff() || !knows_some()) return NewestUsers(meta)->DefaultsFor(user);
  } catch (const Error&) {
    if (!knows_some()) throw;
  }
  return meta.CopyCatalog().users()->DefaultsFor(user);
}

}  // namespace varve::coordinator
