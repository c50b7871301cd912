#include "sql/bind/snapshot_catalog.h"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/entry_lookup_info.hpp>
#include <duckdb/main/attached_database.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>
#include <duckdb/storage/database_size.hpp>
#include <duckdb/transaction/transaction.hpp>
#include <duckdb/transaction/transaction_manager.hpp>

#include "base/text.h"
#include "catalog/ids.h"
#include "catalog/names.h"
#include "embedded/instance.h"
#include "sql/bind/snapshot_schema.h"
#include "sql/bind/table_entries.h"
#include "sql/bind/view_sources.h"
#include "sql/search_path.h"
#include "sql/statement.h"

namespace varve::sql {
namespace {

using duckdb::ClientContext;
using duckdb::optional_ptr;
using duckdb::PhysicalOperator;
using duckdb::SchemaCatalogEntry;
using Generator = duckdb::PhysicalPlanGenerator;

// For the past, a table's own name decides whether it exists, and it may be kept for longer than its schema is.
std::optional<catalog::TableDefinition> FindSchema(StatementState& state, const duckdb::EntryLookupInfo& lookup) {
  const std::string temporary = TemporarySchemaOf(state.context.settings);
  const std::string& name =
      Lowercase(lookup.GetEntryName()) == catalog::kTemporarySchema ? temporary : lookup.GetEntryName();
  if (name.empty() || (IsReservedSchema(name) && name != temporary)) return std::nullopt;
  catalog::TableDefinition presumed{.name = catalog::NameOfSchema(name)};
  if (lookup.GetAtClause()) return presumed;
  try {
    const auto schema = state.context.snapshot->FindTable(presumed.name, state.default_version());
    return schema ? std::optional(schema->definition()) : std::nullopt;
  } catch (const Error& error) {
    if (error.code() != sqlstate::kVersionExpired) throw;
    return presumed;
  }
}

// DuckDB lists the schemas for a spelling hint too, which must not turn "no such table" into an error about retention.
// A listing of tables still gets that error.
std::vector<catalog::TableDefinition> ListSchemas(StatementState& state) {
  std::vector<catalog::TableDefinition> schemas;
  try {
    // A schema precedes its tables, which may keep a version at which it has expired.
    for (const catalog::TableDefinition& object : ListObjects(state)) {
      const std::string schema = Lowercase(object.name.schema);
      if (object.kind == catalog::pb::SCHEMA) {
        schemas.push_back(object);
      } else if (schema != catalog::kDefaultSchema &&
                 (schemas.empty() || Lowercase(schemas.back().name.schema) != schema)) {
        schemas.push_back({.name = catalog::NameOfSchema(object.name.schema)});
      }
    }
  } catch (const Error& error) {
    if (error.code() != sqlstate::kVersionExpired) throw;
  }
  return schemas;
}

class SnapshotCatalog : public duckdb::Catalog {
 public:
  using Catalog::Catalog;

  void Initialize(bool) override {
    for (const char* name : {catalog::kDefaultSchema, kSystemSchema}) schemas_.push_back(MakeSchema(*this, name));
  }

  optional_ptr<SchemaCatalogEntry> LookupSchema(duckdb::CatalogTransaction transaction,
                                                const duckdb::EntryLookupInfo& lookup,
                                                duckdb::OnEntryNotFound if_missing) override {
    for (const auto& schema : schemas_) {
      if (duckdb::StringUtil::CIEquals(schema->name, lookup.GetEntryName())) return schema.get();
    }
    StatementState* state = transaction.context ? StatementState::Find(*transaction.context) : nullptr;
    if (state && state->context.snapshot) {
      const auto schema = embedded::FromDuckDb([&] { return FindSchema(*state, lookup); });
      if (schema) return &EntryOf(*state, *schema);
      if (IsSchemaOfTiedSource(lookup.GetEntryName())) {
        return &EntryOf(*state, {.name = catalog::NameOfSchema(lookup.GetEntryName())});
      }
    }
    if (if_missing == duckdb::OnEntryNotFound::RETURN_NULL) return nullptr;
    embedded::ThrowThroughDuckDb(
        Error(sqlstate::kUndefinedSchema, "schema \"{}\" does not exist", lookup.GetEntryName()));
  }

  void ScanSchemas(ClientContext& connection, std::function<void(SchemaCatalogEntry&)> visit) override {
    for (const auto& schema : schemas_) visit(*schema);
    StatementState* state = StatementState::Find(connection);
    if (!state || !state->context.snapshot) return;
    for (const auto& schema : embedded::FromDuckDb([&] { return ListSchemas(*state); })) visit(EntryOf(*state, schema));
  }

  std::string GetCatalogType() override { return kDatabaseName; }
  std::string GetDefaultSchema() const override { return catalog::kDefaultSchema; }
  bool SupportsTimeTravel() const override { return true; }
  bool InMemory() override { return true; }
  std::string GetDBPath() override { return ""; }
  duckdb::DatabaseSize GetDatabaseSize(ClientContext&) override { return {}; }

  optional_ptr<duckdb::CatalogEntry> CreateSchema(duckdb::CatalogTransaction, duckdb::CreateSchemaInfo&) override {
    RefuseChange();
  }
  void DropSchema(ClientContext&, duckdb::DropInfo&) override { RefuseChange(); }
  PhysicalOperator& PlanCreateTableAs(ClientContext&, Generator&, duckdb::LogicalCreateTable&,
                                      PhysicalOperator&) override {
    RefuseChange();
  }
  PhysicalOperator& PlanInsert(ClientContext&, Generator&, duckdb::LogicalInsert&,
                               optional_ptr<PhysicalOperator>) override {
    RefuseChange();
  }
  PhysicalOperator& PlanDelete(ClientContext&, Generator&, duckdb::LogicalDelete&, PhysicalOperator&) override {
    RefuseChange();
  }
  PhysicalOperator& PlanUpdate(ClientContext&, Generator&, duckdb::LogicalUpdate&, PhysicalOperator&) override {
    RefuseChange();
  }

 private:
  SchemaCatalogEntry& EntryOf(StatementState& state, const catalog::TableDefinition& schema) {
    auto& entry = state.schemas[schema.name.schema];
    if (!entry) entry = MakeSchema(*this, schema.name.schema);
    if (schema.id != 0) entry->oid = kFirstTableOid + schema.id;
    return entry->Cast<SchemaCatalogEntry>();
  }

  std::vector<std::unique_ptr<SchemaCatalogEntry>> schemas_;  // Those that always exist.
};

// Isolation comes from the snapshot, so a connection needs just one object that stands for all its transactions.
class NoTransactions : public duckdb::TransactionManager {
 public:
  using TransactionManager::TransactionManager;

  duckdb::Transaction& StartTransaction(ClientContext& connection) override {
    return connection.registered_state->GetOrCreate<Token>("varve_transaction", *this, connection)->transaction;
  }
  duckdb::ErrorData CommitTransaction(ClientContext&, duckdb::Transaction&) override { return {}; }
  void RollbackTransaction(duckdb::Transaction&) override {}
  void Checkpoint(ClientContext&, bool) override {}

 private:
  struct Token : duckdb::ClientContextState {
    Token(TransactionManager& manager, ClientContext& connection) : transaction(manager, connection) {}
    duckdb::Transaction transaction;
  };
};

}  // namespace

duckdb::unique_ptr<duckdb::StorageExtension> SnapshotStorage() {
  using Info = optional_ptr<duckdb::StorageExtensionInfo>;
  auto storage = duckdb::make_uniq<duckdb::StorageExtension>();
  storage->attach = [](Info, ClientContext&, duckdb::AttachedDatabase& database, const std::string&,
                       duckdb::AttachInfo&, duckdb::AttachOptions&) -> duckdb::unique_ptr<duckdb::Catalog> {
    return duckdb::make_uniq<SnapshotCatalog>(database);
  };
  storage->create_transaction_manager = [](Info, duckdb::AttachedDatabase& database,
                                           duckdb::Catalog&) -> duckdb::unique_ptr<duckdb::TransactionManager> {
    return duckdb::make_uniq<NoTransactions>(database);
  };
  return storage;
}

}  // namespace varve::sql
