#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/cancel.h"
#include "catalog/snapshot.h"
#include "sql/change_scan.h"
#include "sql/client_facts.h"
#include "sql/exchange.h"

namespace varve::sql {

inline constexpr const char* kTimeZoneSetting = "timezone";
inline constexpr const char* kReuseSetting = "result_reuse";
inline constexpr const char* kDerivedFilesSetting = "derived_files";

class DerivedUse;
struct NetChanges;
class ObjectLister;
class SmallTables;
class StoredRows;

using TextRow = std::vector<std::optional<std::string>>;

// A table of the schema "sys". Its cells are cast from text to the columns' types.
struct SystemTable {
  std::string name;
  std::vector<std::pair<std::string, std::string>> columns;  // Name and type.
  std::function<std::vector<TextRow>()> rows;                // Called only if a running statement reads the table.
  std::function<std::vector<TextRow>()> rows_in_policy;      // If set, in place of `rows` for a policy's subquery.
  std::shared_ptr<const StoredRows> stored;  // If set, in place of `rows`, for a table too large to hold.
};

// They are made when they are first asked for, which few statements do.
class SystemTables {
 public:
  explicit SystemTables(std::function<std::vector<SystemTable>()> make) : make_(std::move(make)) {}
  SystemTables() = default;

  std::vector<SystemTable>& operator()() const {
    if (make_) made_ = std::exchange(make_, nullptr)();
    return made_;
  }

 private:
  mutable std::function<std::vector<SystemTable>()> make_;
  mutable std::vector<SystemTable> made_;
};

// All that one statement can see and use.
struct StatementContext {
  std::optional<std::string> Setting(const std::string& name) const {
    const auto found = settings.find(name);
    return found == settings.end() ? client.Setting(name) : found->second;
  }

  std::shared_ptr<catalog::Snapshot> snapshot;
  std::optional<catalog::Version> as_of;  // For tables without their own AT clause.
  SystemTables system_tables;
  std::shared_ptr<Exchange> exchange;  // Describe needs it only for a PIVOT without an IN list.
  std::shared_ptr<Cancellation> cancel;
  ClientFacts client;
  Timestamp now;  // When its transaction began.
  Timestamp began_at;
  // Those that `client` has not taken. The time zone among them must have passed Engine::CheckSetting.
  SettingValues settings;
  // For pg_cancel_backend() and pg_terminate_backend(). Returns whether there is such a connection.
  std::function<bool(int32_t process_id, bool terminate)> signal;
  std::shared_ptr<ChangeScan> change;   // A DELETE, UPDATE or MERGE needs it to run.
  std::vector<std::string> cluster_by;  // In lower case, of the table that the result is written to.
  // Both may be empty, and may throw to refuse the statement.
  std::function<void()> before_planning;                  // Not called if a kept result is the answer.
  std::function<void(const ScanCounters&)> count_reused;  // For files that the exchange never hears of.
  std::function<void()> after_waits;  // If set. Nothing slow stands between it and the look-ups of the tables.
  // If set, gets the tables that it has read once it is over, also if it failed.
  std::shared_ptr<std::set<catalog::TableId>> tables_seen;
  // The least that a worker of the session's warehouse has for joins, groups and sorts. Empty, or 0, if unknown.
  std::function<uint64_t()> operator_bytes;
  std::shared_ptr<DerivedUse> derived;            // Null if it may read no sorted copy or summary.
  std::shared_ptr<SmallTables> small_tables;      // Null if none may be held.
  std::shared_ptr<const NetChanges> net_changes;  // Only the queries of PUBLISH have these.
  std::shared_ptr<ObjectLister> objects;          // Null if it may read no objects in place.
};

}  // namespace varve::sql
