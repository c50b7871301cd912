#include "sql/run/workspace.h"

#include <duckdb/catalog/catalog_search_path.hpp>
#include <duckdb/main/client_data.hpp>
#include <duckdb/main/database_manager.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/transaction/meta_transaction.hpp>

#include <spdlog/spdlog.h>

#include "base/fallback.h"
#include "catalog/names.h"
#include "embedded/key_set_filter.h"
#include "embedded/zoned_call.h"
#include "sql/aggregates/set_functions.h"
#include "sql/bind/guard.h"
#include "sql/bind/session_functions.h"
#include "sql/bind/snapshot_catalog.h"
#include "sql/bind/system_scan.h"
#include "sql/bind/table_changes.h"
#include "sql/bind/table_entries.h"
#include "sql/dialect/reading.h"
#include "sql/dialect/rewrite.h"
#include "sql/logical/open_conditions.h"
#include "sql/net_changes.h"
#include "sql/pg_catalog/pg_catalog.h"
#include "sql/search_path.h"
#include "sql/split/splitter.h"
#include "sql/statement.h"
#include "sql/summary/probes.h"
#include "sql/table_scan.h"

namespace varve::sql {
namespace {

constexpr size_t kMaxIdleConnections = 256;

std::filesystem::path Created(const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  return folder;
}

std::unique_ptr<duckdb::DBConfig> PlanningConfig(const std::filesystem::path& spill_dir, uint64_t memory_bytes) {
  auto config = embedded::InstanceConfig({.scratch_dir = spill_dir, .memory_bytes = memory_bytes});
  config->options.disabled_optimizers.insert(kPassesToDisable.begin(), kPassesToDisable.end());
  // The binder asks for this with every comparison, and would parse the default each time.
  config->options.set_variables["old_implicit_casting"] = duckdb::Value::BOOLEAN(false);
  config->storage_extensions[kDatabaseName] = SnapshotStorage();
  return config;
}

void Command(duckdb::Connection& connection, const std::string& text) {
  const auto result = connection.Query(text);
  if (result->HasError()) result->ThrowError();
}

void SetSearchPath(duckdb::ClientContext& connection, const StatementContext& context) {
  duckdb::vector<duckdb::CatalogSearchEntry> path;
  for (std::string& schema : SearchPathOf(context.settings, context.client)) {
    if (schema == catalog::kTemporarySchema) continue;
    // DuckDB searches pg_catalog by itself, and would look for it in our catalog only.
    if (!IsReservedSchema(schema) || schema == kSystemSchema || catalog::IsTemporary(schema))
      path.emplace_back(kDatabaseName, std::move(schema));
  }
  duckdb::ClientData::Get(connection)
      .catalog_search_path->Set(std::move(path), duckdb::CatalogSetPathType::SET_DIRECTLY);
}

}  // namespace

PlanningDatabase::PlanningDatabase(const EngineOptions& options)
    : split_(options.split),
      probe_answers_(std::make_shared<ProbeAnswers>(options.memory_bytes / 32)),
      spill_dir_(Created(options.scratch_dir)),
      database_(nullptr, PlanningConfig(spill_dir_.path(), options.memory_bytes).get()) {
  duckdb::ExtensionLoader loader(*database_.instance, kDatabaseName);
  loader.RegisterFunction(TableScanFunction());
  loader.RegisterFunction(SystemScanFunction());
  loader.RegisterFunction(embedded::KeySetFunction());
  loader.RegisterFunction(embedded::ZonedCallFunction());
  RegisterTableChanges(loader);
  RegisterOpenConditions(loader);
  RegisterSetFunctions(loader);
  dialect::InstallFunctions(*database_.instance);

  duckdb::Connection setup(database_);
  duckdb::ClientContext& connection = *setup.context;
  Command(setup, fmt::format("ATTACH '' AS {0} (TYPE {0})", kDatabaseName));
  connection.RunFunctionInTransaction([&] {
    duckdb::DatabaseManager::Get(connection).SetDefaultDatabase(connection, kDatabaseName);
    ReplaceSessionFunctions(connection);
    InstallPgCatalog(connection);
    dialect::ExtendToQueryFunction(connection);
    DisarmFunctions(connection);
  });
  Command(setup, "DETACH memory");
  Command(setup, "SET enable_external_access = false");
  Command(setup, "SET lock_configuration = true");
}

std::unique_ptr<duckdb::Connection> PlanningDatabase::Take() {
  {
    const std::lock_guard lock(mutex_);
    if (!idle_.empty()) {
      auto connection = std::move(idle_.back());
      idle_.pop_back();
      return connection;
    }
  }
  auto connection = std::make_unique<duckdb::Connection>(database_);
  duckdb::ClientContext& fresh = *connection->context;
  fresh.config.use_replacement_scans = false;
  fresh.config.streaming_buffer_size = 1;  // One chunk: the first rows leave at once, and an idle cursor holds little.
  return connection;
}

void PlanningDatabase::Return(std::unique_ptr<duckdb::Connection> connection) {
  const std::lock_guard lock(mutex_);
  if (idle_.size() < kMaxIdleConnections) idle_.push_back(std::move(connection));
}

Workspace::Workspace(std::shared_ptr<PlanningDatabase> database, StatementContext context, std::string text)
    : account_(context.cancel ? context.cancel : std::make_shared<Cancellation>()),
      database_(std::move(database)),
      connection_(database_->Take()),
      state_(duckdb::make_shared_ptr<StatementState>()) {
  state_->context = std::move(context);
  state_->text = std::move(text);
  const StatementContext& session = state_->context;
  if (session.net_changes) state_->changed_files = {session.net_changes->scan};
  connection().registered_state->Insert(StatementState::kKey, state_);
  if (const auto zone = session.settings.find(kTimeZoneSetting); zone != session.settings.end()) {
    connection().config.set_variables[kTimeZoneSetting] = zone->second;
  }
  SetSearchPath(connection(), session);
  connection().transaction.SetAutoCommit(false);
  duckdb::MetaTransaction::Get(connection()).start_timestamp =
      duckdb::timestamp_t(session.now.time_since_epoch().count());
  if (session.cancel) on_cancel_.emplace(session.cancel->token(), [this] { connection().Interrupt(); });
}

Workspace::~Workspace() {
  on_cancel_.reset();
  try {
    if (const auto& seen = state_->context.tables_seen) seen->insert_range(state_->tables_read);
    connection().CancelTransaction();  // Clears an interrupt.
    connection().transaction.Rollback(nullptr);
    connection().registered_state->Remove(StatementState::kKey);
    connection().registered_state->Remove(BoundTables::kKey);
    connection().config.set_variables.clear();
    database_->Return(std::move(connection_));
  } catch (...) {
    const Error error = embedded::CurrentDuckDbError();
    spdlog::warn("closing a SQL connection that could not be cleared: {}", error.what());
    NoteFallback("clearing a SQL connection", error, Expected::kFaults);
  }
}

void Workspace::ForgetBinding() const {
  connection().registered_state->Remove(BoundTables::kKey);
  state_->view_bytes = 0;
}

int32_t Workspace::Today() const {
  const duckdb::timestamp_tz_t now(state_->context.now.time_since_epoch().count());
  return duckdb::DateValue::Get(duckdb::Value::TIMESTAMPTZ(now).CastAs(connection(), duckdb::LogicalType::DATE)).days;
}

void Workspace::ThrowIfCanceled() const { account_.ThrowIfStopped(); }

}  // namespace varve::sql
