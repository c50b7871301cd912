#include "coordinator/settings/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <ranges>

#include "base/text.h"
#include "base/units.h"
#include "catalog/access/users.h"
#include "coordinator/settings/option_values.h"
#include "pgwire/client_encoding.h"
#include "sql/search_path.h"

namespace varve::coordinator {
namespace {

constexpr size_t kLongestValue = 1024;
constexpr size_t kMostOwnSettings = 100;

struct Definition {
  std::string default_value;
  // Gives the value to keep, or throws. Without it the setting is a fact, and can only be set to what it is.
  std::function<std::string(const std::string& name, const std::string& value)> accept;
};

// Such as app.tenant, which only carries a value to current_setting.
bool IsUsersOwn(const std::string& name) { return name.contains('.') && !name.starts_with("varve."); }

std::string AnyText(const std::string&, const std::string& value) { return value; }
std::string Name(const std::string&, const std::string& value) { return Lowercase(value); }
std::string Switch(const std::string& name, const std::string& value) {
  return ParseSwitch(name, value) ? "on" : "off";
}
std::string ExchangeKind(const std::string& name, const std::string& value) {
  std::string kind = Lowercase(value);
  if (kind == "off" || kind == "shuffle" || kind == "broadcast") return kind;
  throw Error(sqlstate::kInvalidParameter, "{} must be off, shuffle or broadcast, not \"{}\"", name, value);
}
std::string MaskChoice(const std::string& name, const std::string& value) {
  std::string choice = Lowercase(value);
  if (choice == "auto" || choice == "always" || choice == "never") return choice;
  throw Error(sqlstate::kInvalidParameter, "{} must be auto, always or never, not \"{}\"", name, value);
}
std::string DialectName(const std::string& name, const std::string& value) {
  std::string dialect = Lowercase(value);
  if (dialect == sql::NameOf(sql::DialectNamed(dialect))) return dialect;
  throw Error(sqlstate::kInvalidParameter, "{} must be postgres or duckdb, not \"{}\"", name, value);
}
std::string Schemas(const std::string&, const std::string& value) {
  std::vector<std::string> schemas = sql::ParseSearchPath(value);
  if (schemas.empty()) schemas.emplace_back();  // Poolers know "" as PostgreSQL's spelling of none.
  return fmt::to_string(fmt::join(schemas | std::views::transform(sql::AsItemOfSearchPath), ", "));
}
std::string Encoding(const std::string&, const std::string& value) { return pgwire::ClientEncoding::NameOf(value); }
std::string Timeout(const std::string&, const std::string& value) { return FormatDuration(ParseDuration(value, 1ms)); }

std::string Count(const std::string& name, const std::string& value) { return std::to_string(ParseCount(name, value)); }

// Any of these gives a float's shortest exact text in PostgreSQL. Lower ones would round it.
std::string FloatDigits(const std::string& name, const std::string& value) {
  if (value == "1" || value == "2" || value == "3") return value;
  throw Error(sqlstate::kNotSupported, "{} can only be 1, 2 or 3, not \"{}\"", name, value);
}

// Dates are read only if they start with their year, so the order changes nothing.
std::string DateStyle(const std::string& name, const std::string& value) {
  std::string order = "MDY";
  for (const std::string_view word : absl::StrSplit(value, absl::ByAnyChar(", \"'"), absl::SkipEmpty())) {
    const std::string upper = absl::AsciiStrToUpper(word);
    if (upper == "MDY" || upper == "DMY" || upper == "YMD") {
      order = upper;
    } else if (upper != "ISO") {
      throw Error(sqlstate::kNotSupported, "{} can only be ISO, with MDY, DMY or YMD, not \"{}\"", name, value);
    }
  }
  return "ISO, " + order;
}

std::string IsolationLevel(const std::string& name, const std::string& value) {
  std::string level = Lowercase(value);
  if (level == kSerializable || level == "repeatable read" || level == "read committed" || level == "read uncommitted")
    return level;
  throw Error(sqlstate::kInvalidParameter,
              "{} must be 'serializable', 'repeatable read', 'read committed' or 'read uncommitted', not \"{}\"", name,
              value);
}

// For a setting that drivers send, but of which we have only one behaviour.
Definition SpelledAs(std::string value, std::vector<std::string> spellings) {
  return {value, [=](const std::string& name, const std::string& given) {
            std::string squeezed = Lowercase(given);
            std::erase_if(squeezed, [](char c) { return c == ' ' || c == '"' || c == '\'' || c == '-'; });
            if (std::ranges::contains(spellings, squeezed)) return value;
            throw Error(sqlstate::kNotSupported, "{} can only be {}, not \"{}\"", name, value, given);
          }};
}

const std::map<std::string, Definition>& Definitions() {
  static const std::map<std::string, Definition> definitions = {
      {"warehouse", {catalog::kDefaultWarehouse, Name}},
      // A database that this release made has a default of its own.
      {sql::kDialectSetting, {sql::NameOf(sql::Dialect::kDuckDb), DialectName}},
      {"as_of", {"", AnyText}},
      {"result_reuse", {"on", Switch}},
      {"derived_files", {"on", Switch}},
      {"masks", {"auto", MaskChoice}},
      {"fused_kernels", {"on", Switch}},
      {"optimizer", {"on", Switch}},
      {sql::kPruningSetting, {"on", Switch}},
      // Overrides the estimates that choose between a shuffle and a broadcast. Off, since either is slower
      // where it does not fit; turn it on to test an exchange or get past a wrong estimate
      // (journal/planning-shuffles.md).
      {sql::kForceExchangeSetting, {"off", ExchangeKind}},
      {"work_stealing", {"on", Switch}},
      {"shuffle_spares", {"auto", MaskChoice}},
      {"statement_timeout", {"0", Timeout}},
      {catalog::kMaxTimeoutSetting, {"0", Timeout}},
      {catalog::kMaxStatementsSetting, {"0", Count}},
      {"lock_timeout", {"0", Timeout}},  // There are no locks to wait for.
      {"idle_in_transaction_session_timeout", {"0", Timeout}},
      {"idle_session_timeout", SpelledAs("0", {"0"})},
      {"transaction_timeout", SpelledAs("0", {"0"})},
      {"default_transaction_read_only", {"off", Switch}},
      {kReadOnlySetting, {"off", Switch}},
      {"application_name", {"", AnyText}},
      {"query_tag", {"", AnyText}},
      {"client_min_messages", {"notice", Name}},
      {"extra_float_digits", {"1", FloatDigits}},
      {kClientEncodingSetting, {"UTF8", Encoding}},
      {"datestyle", {"ISO, MDY", DateStyle}},
      {"intervalstyle", SpelledAs("postgres", {"postgres"})},
      {"password_encryption", SpelledAs("scram-sha-256", {"scramsha256"})},
      {"search_path", {catalog::kDefaultSchema, Schemas}},
      {"standard_conforming_strings", SpelledAs("on", {"on", "true"})},
      {kIsolationSetting, {"repeatable read", IsolationLevel}},
      {"default_transaction_isolation", {"repeatable read", IsolationLevel}},
      {"bytea_output", SpelledAs("hex", {"hex"})},
      {"role", SpelledAs("none", {"none"})},
      // Hooks tune PostgreSQL with these. They change no answer there, and nothing here.
      {"enable_hashjoin", {"on", Switch}},
      {"enable_mergejoin", {"on", Switch}},
      {"enable_nestloop", {"on", Switch}},
      {"enable_seqscan", {"on", Switch}},
      {"max_parallel_workers_per_gather", {"2", AnyText}},
      {"synchronous_commit", {"on", Name}},
      {"work_mem", {"4MB", AnyText}},
      {"maintenance_work_mem", {"64MB", AnyText}},
      {"session_authorization", {}},
      {"server_version", {"16.0 (Varve " VARVE_VERSION ")"}},
      {"server_version_num", {"160000"}},
      {"server_encoding", {"UTF8"}},
      {"integer_datetimes", {"on"}},
      {"in_hot_standby", {"off"}},
      {"default_table_access_method", {"parquet"}},
      {"jit", {"off"}},
      {"max_identifier_length", {"63"}},
  };
  return definitions;
}

}  // namespace

Settings::Settings(sql::Engine& engine, const std::string& user) : engine_(&engine) {
  for (const auto& [name, definition] : Definitions()) values_[name] = definition.default_value;
  values_["session_authorization"] = user;
  Set("timezone", std::nullopt);
}

void Settings::Set(const std::string& name, const std::optional<std::string>& value) {
  if (value && value->size() > kLongestValue) {
    throw Error(sqlstate::kLimitExceeded, "a setting's value may have at most {} bytes", kLongestValue);
  }
  const auto definition = Definitions().find(name);
  if (IsUsersOwn(name)) {
    if (name.size() > kLongestValue ||
        (!values_.contains(name) && values_.size() > Definitions().size() + kMostOwnSettings)) {
      throw Error(sqlstate::kLimitExceeded, "a session may have {} settings of its own, with names of up to {} bytes",
                  kMostOwnSettings, kLongestValue);
    }
    values_[name] = value.value_or("");
  } else if (definition == Definitions().end()) {
    std::string checked = engine_->CheckSetting(name, value);
    values_[name] = std::move(checked);
  } else if (definition->second.accept) {
    values_[name] = value ? definition->second.accept(name, *value) : definition->second.default_value;
  } else if (value && *value != values_.at(name)) {
    throw Error(sqlstate::kInvalidParameter, "{} cannot be changed", name);
  }
  if (name == "default_transaction_read_only") values_[kReadOnlySetting] = values_.at(name);
  if (name == "default_transaction_isolation") values_[kIsolationSetting] = values_.at(name);
}

void Settings::CheckModes() const {
  for (const std::string prefix : {"", "default_"}) {
    if (values_.at(prefix + kIsolationSetting) == kSerializable && values_.at(prefix + kReadOnlySetting) != "on")
      throw Error(sqlstate::kNotSupported, "SERIALIZABLE without READ ONLY is not supported");
  }
}

std::string Settings::Show(const std::string& name) const {
  const auto found = values_.find(name);
  return found == values_.end() ? engine_->CheckSetting(name, std::nullopt) : found->second;
}

std::map<std::string, std::string> Settings::Reported() const {
  std::map<std::string, std::string> reported;
  for (const char* name :
       {"application_name", "client_encoding", "DateStyle", "default_transaction_read_only", "in_hot_standby",
        "integer_datetimes", "IntervalStyle", "server_encoding", "server_version", "session_authorization",
        "standard_conforming_strings", "TimeZone",
        // A pooler must carry these from one connection to the next, since they change answers or commits.
        "as_of", "dialect", "search_path", "warehouse"}) {
    reported[name] = Show(Lowercase(name));
  }
  return reported;
}

std::optional<catalog::Version> Settings::as_of() const { return AsCount(Show("as_of")); }

Duration Settings::statement_timeout() const {
  const Duration chosen = ParseDuration(Show("statement_timeout"));
  const Duration limit = ParseDuration(Show(catalog::kMaxTimeoutSetting));
  return chosen == 0s || limit == 0s ? std::max(chosen, limit) : std::min(chosen, limit);
}

}  // namespace varve::coordinator
