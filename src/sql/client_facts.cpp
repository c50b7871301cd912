#include "sql/client_facts.h"
#include "sql/setting_names.h"

namespace varve::sql {
namespace {

constexpr const char* kUserSetting = "session_authorization";

}  // namespace

ClientFacts::ClientFacts(std::string user, int32_t process_id)
    : settings_{{kUserSetting, std::move(user)}}, process_id_(process_id) {}

void ClientFacts::TakeFrom(SettingValues& settings) {
  for (const char* name :
       {kUserSetting, kRoleSetting, kSecurityInvokerSetting, "application_name", "default_transaction_isolation",
        "default_transaction_read_only", "idle_in_transaction_session_timeout", "max_statement_timeout",
        "max_statements", "query_tag", "statement_timeout", "transaction_isolation", "transaction_read_only"}) {
    settings_.insert(settings.extract(name));
  }
}

std::string ClientFacts::user() const {
  const std::string role = Setting(kRoleSetting).value_or(kNoRole);
  return role == kNoRole ? login() : role;
}

std::string ClientFacts::login() const { return Setting(kUserSetting).value_or(""); }

int32_t ClientFacts::process_id() const {
  read_.try_emplace("process ID", std::to_string(process_id_));
  return process_id_;
}

std::optional<std::string> ClientFacts::Setting(const std::string& name) const {
  const auto found = settings_.find(name);
  if (found == settings_.end()) return std::nullopt;
  read_.insert(*found);
  return found->second;
}

const SettingValues& ClientFacts::AllSettings() const {
  read_.insert_range(settings_);
  return settings_;
}

}  // namespace varve::sql
