#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/time.h"
#include "catalog/ids.h"
#include "sql/engine.h"

namespace varve::coordinator {

// A session's settings, by lowercase name. Copyable, so that a transaction can put them back.
class Settings {
 public:
  Settings(sql::Engine& engine, std::string user) : engine_(&engine), user_(std::move(user)) {}

  // No value means the default. Throws 42704 for an unknown name and 22023 for a bad value.
  void Set(const std::string& name, const std::optional<std::string>& value);
  // Takes the setting's value from `other`.
  void CopyFrom(const Settings& other, const std::string& name);
  std::string Show(const std::string& name) const;
  // Those that clients follow through ParameterStatus, under PostgreSQL's spelling of their names.
  std::map<std::string, std::string> Reported() const;

  std::string warehouse() const { return Show("warehouse"); }
  bool work_stealing() const { return Show("work_stealing") == "on"; }
  bool read_only() const { return Show("default_transaction_read_only") == "on"; }
  std::optional<catalog::Version> as_of() const;
  // Zero for none.
  Duration statement_timeout() const;
  const std::map<std::string, std::string>& kernel() const { return kernel_; }

  bool operator==(const Settings&) const = default;

 private:
  sql::Engine* engine_;
  std::string user_;
  // Both hold only what was set.
  std::map<std::string, std::string> own_;
  std::map<std::string, std::string> kernel_;
};

}  // namespace varve::coordinator
