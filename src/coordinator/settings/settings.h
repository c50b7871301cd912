#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/time.h"
#include "catalog/ids.h"
#include "sql/engine/engine.h"

namespace varve::coordinator {

inline constexpr char kClientEncodingSetting[] = "client_encoding";
// These two are modes of the current transaction. Each transaction begins with the values of their default_ forms.
inline constexpr const char* kReadOnlySetting = "transaction_read_only";
inline constexpr const char* kIsolationSetting = "transaction_isolation";
inline constexpr const char* kSerializable = "serializable";

// A session's settings, by lowercase name. Copyable, so that a transaction can put them back.
class Settings {
 public:
  Settings(sql::Engine& engine, const std::string& user);

  // No value means the default. Throws 42704 for an unknown name and 22023 for a bad value.
  void Set(const std::string& name, const std::optional<std::string>& value);
  // One snapshot is serializable only for a transaction that writes nothing, so this throws 0A000 if one could. Call it
  // once all the settings of a statement or a login are made.
  void CheckModes() const;

  std::string Show(const std::string& name) const;
  // Those that clients follow through ParameterStatus, under PostgreSQL's spelling of their names.
  std::map<std::string, std::string> Reported() const;

  std::string warehouse() const { return Show("warehouse"); }
  sql::Dialect dialect() const { return sql::DialectNamed(values_.at(sql::kDialectSetting)); }
  bool work_stealing() const { return Show("work_stealing") == "on"; }
  bool read_only() const { return Show(kReadOnlySetting) == "on"; }
  // Whether the transaction has asked for READ COMMITTED, or for READ UNCOMMITTED, which means the same.
  bool reads_committed() const { return values_.at(kIsolationSetting).starts_with("read "); }
  std::optional<catalog::Version> as_of() const;
  // Zero for none.
  Duration statement_timeout() const;
  // DuckDB's are among them only if they were set.
  const std::map<std::string, std::string>& all() const { return values_; }

  bool operator==(const Settings&) const = default;

 private:
  sql::Engine* engine_;
  std::map<std::string, std::string> values_;
};

}  // namespace varve::coordinator
