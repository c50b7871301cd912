#include "sql/plan/snapshot_catalog.h"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/entry_lookup_info.hpp>
#include <duckdb/main/attached_database.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>
#include <duckdb/storage/database_size.hpp>
#include <duckdb/transaction/transaction.hpp>
#include <duckdb/transaction/transaction_manager.hpp>

#include "catalog/ids.h"
#include "sql/kernel.h"
#include "sql/plan/snapshot_schema.h"
#include "sql/statement.h"

namespace varve::sql {
namespace {

using duckdb::ClientContext;
using duckdb::optional_ptr;
using duckdb::PhysicalOperator;
using duckdb::SchemaCatalogEntry;
using Generator = duckdb::PhysicalPlanGenerator;

class SnapshotCatalog : public duckdb::Catalog {
 public:
  using Catalog::Catalog;

  void Initialize(bool) override {
    for (const char* name : {catalog::kDefaultSchema, kSystemSchema}) schemas_.push_back(MakeSchema(*this, name));
  }

  optional_ptr<SchemaCatalogEntry> LookupSchema(duckdb::CatalogTransaction, const duckdb::EntryLookupInfo& lookup,
                                                duckdb::OnEntryNotFound if_missing) override {
    for (const auto& schema : schemas_) {
      if (duckdb::StringUtil::CIEquals(schema->name, lookup.GetEntryName())) return schema.get();
    }
    if (if_missing == duckdb::OnEntryNotFound::RETURN_NULL) return nullptr;
    ThrowThroughKernel(Error(sqlstate::kUndefinedSchema, "schema \"{}\" does not exist", lookup.GetEntryName()));
  }

  void ScanSchemas(ClientContext&, std::function<void(SchemaCatalogEntry&)> visit) override {
    for (const auto& schema : schemas_) visit(*schema);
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
  std::vector<std::unique_ptr<SchemaCatalogEntry>> schemas_;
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
