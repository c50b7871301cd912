#include "sql/bind/snapshot_schema.h"

#include <duckdb/catalog/catalog_entry/type_catalog_entry.hpp>
#include <duckdb/catalog/catalog_search_path.hpp>
#include <duckdb/catalog/entry_lookup_info.hpp>
#include <duckdb/catalog/similar_catalog_entry.hpp>
#include <duckdb/main/client_data.hpp>
#include <duckdb/parser/parsed_data/create_schema_info.hpp>
#include <duckdb/parser/parsed_data/create_type_info.hpp>
#include <duckdb/planner/tableref/bound_at_clause.hpp>

#include "base/text.h"
#include "catalog/names.h"
#include "catalog/tables/functions.h"
#include "catalog/tables/tags.h"
#include "embedded/instance.h"
#include "sql/bind/source_recorder.h"
#include "sql/bind/sql_functions.h"
#include "sql/bind/table_entries.h"
#include "sql/bind/view_sources.h"
#include "sql/bind/views.h"
#include "sql/logical/statement_state.h"
#include "sql/search_path.h"
#include "sql/statement.h"

namespace varve::sql {
namespace {

using duckdb::CatalogEntry;
using duckdb::CatalogTransaction;
using duckdb::CatalogType;
using duckdb::ClientContext;
using duckdb::LogicalType;
using Entry = duckdb::optional_ptr<CatalogEntry>;
using Visitor = std::function<void(CatalogEntry&)>;

// Views may use others many times over, so a short statement could otherwise take any amount of memory to bind.
constexpr size_t kMaxViewBytesPerStatement = 4 << 20;
constexpr size_t kLeastBytesPerView = 1024;

void CountUse(const catalog::TableDefinition& view, StatementState& state) {
  state.view_bytes += std::max(view.view_query.size(), kLeastBytesPerView);
  if (state.view_bytes <= kMaxViewBytesPerStatement) return;
  throw Error(sqlstate::kTooComplex, "the statement uses too many views and functions, counting those that they use");
}

// Also if it is closed or has expired there, which only a look-up that goes on to that schema should be told.
bool IsOnSearchPath(const std::string& table, catalog::Version version, ClientContext& connection,
                    catalog::Snapshot& snapshot) try {
  return std::ranges::any_of(
      duckdb::ClientData::Get(connection).catalog_search_path->GetSetPaths(),
      [&](const auto& entry) { return snapshot.FindTable({entry.schema, table}, version) != nullptr; });
} catch (const Error&) {
  return true;
}

// A reader who is refused one of a view's tables is told what would let her in.
std::shared_ptr<const catalog::Table> FindWithOwnGrants(catalog::Snapshot& snapshot, const catalog::TableName& name,
                                                        catalog::Version version) try {
  return snapshot.FindTable(name, version);
} catch (const Error& error) {
  if (error.code() != sqlstate::kNotAllowed || !IsBindingView()) throw;
  if (CurrentLender()) throw error.Reworded("{}; a view lends its maker's grants only for the present", error.what());
  throw error.Reworded("{}; a view needs its reader's own grants, unless it is made WITH (security_invoker = false)",
                       error.what());
}

class ReadOnlySchema : public duckdb::SchemaCatalogEntry {
 public:
  using SchemaCatalogEntry::SchemaCatalogEntry;

  Entry LookupEntry(CatalogTransaction transaction, const duckdb::EntryLookupInfo& lookup) override {
    const CatalogType wanted = lookup.GetCatalogType();
    const bool is_call = wanted == CatalogType::SCALAR_FUNCTION_ENTRY;
    if (wanted != CatalogType::TABLE_ENTRY && wanted != CatalogType::TYPE_ENTRY && !is_call) return nullptr;
    StatementState* state = StatementState::Find(transaction.GetContext());
    if (state == nullptr) return nullptr;
    if (wanted == CatalogType::TYPE_ENTRY) return FindPivotType(*state, lookup.GetEntryName());
    if (is_call) {
      if (!state->context.snapshot || IsBuiltInFunction(transaction.GetContext(), lookup.GetEntryName()))
        return nullptr;
      return embedded::FromDuckDb([&] { return FindFunction(*state, lookup.GetEntryName()); });
    }
    return embedded::FromDuckDb([&] { return FindTable(transaction.GetContext(), *state, lookup); });
  }

  void Scan(ClientContext& connection, CatalogType wanted, const Visitor& visit) override {
    StatementState* state = StatementState::Find(connection);
    const bool relations = wanted == CatalogType::TABLE_ENTRY || wanted == CatalogType::VIEW_ENTRY;
    if (state != nullptr && relations) embedded::FromDuckDb([&] { VisitTables(*state, visit); });
  }
  void Scan(CatalogType, const Visitor&) override {}

  // A spelling hint must not turn "no such table" into an error about the other tables' retention.
  duckdb::SimilarCatalogEntry GetSimilarEntry(CatalogTransaction transaction,
                                              const duckdb::EntryLookupInfo& lookup) override {
    const StatementState* state = StatementState::Find(transaction.GetContext());
    if (state == nullptr || state->context.as_of) return {};
    return SchemaCatalogEntry::GetSimilarEntry(transaction, lookup);
  }

  Entry CreateIndex(CatalogTransaction, duckdb::CreateIndexInfo&, duckdb::TableCatalogEntry&) override {
    RefuseChange();
  }
  Entry CreateFunction(CatalogTransaction, duckdb::CreateFunctionInfo&) override { RefuseChange(); }
  Entry CreateTable(CatalogTransaction, duckdb::BoundCreateTableInfo&) override { RefuseChange(); }
  Entry CreateView(CatalogTransaction, duckdb::CreateViewInfo&) override { RefuseChange(); }
  Entry CreateSequence(CatalogTransaction, duckdb::CreateSequenceInfo&) override { RefuseChange(); }
  Entry CreateTableFunction(CatalogTransaction, duckdb::CreateTableFunctionInfo&) override { RefuseChange(); }
  Entry CreateCopyFunction(CatalogTransaction, duckdb::CreateCopyFunctionInfo&) override { RefuseChange(); }
  Entry CreatePragmaFunction(CatalogTransaction, duckdb::CreatePragmaFunctionInfo&) override { RefuseChange(); }
  Entry CreateCollation(CatalogTransaction, duckdb::CreateCollationInfo&) override { RefuseChange(); }
  Entry CreateType(CatalogTransaction, duckdb::CreateTypeInfo&) override { RefuseChange(); }
  void DropEntry(ClientContext&, duckdb::DropInfo&) override { RefuseChange(); }
  void Alter(CatalogTransaction, duckdb::AlterInfo&) override { RefuseChange(); }

 private:
  virtual Entry FindTable(ClientContext& connection, StatementState& state, const duckdb::EntryLookupInfo& lookup) = 0;
  virtual void VisitTables(StatementState& state, const Visitor& visit) = 0;

  Entry FindFunction(StatementState& state, const std::string& called) {
    const auto meant = FunctionMeant(catalog::StoredNameOfFunction({name, called}));
    const auto found = meant ? state.context.snapshot->FindTable(*meant, state.default_version()) : nullptr;
    if (!found || found->definition().kind != catalog::pb::FUNCTION) return nullptr;
    const catalog::TableDefinition& function = found->definition();
    CountUse(function, state);
    if (auto* recorder = dynamic_cast<SourceRecorder*>(duckdb::ViewScope::Current())) recorder->NoteCall(function);
    auto& entry = state.tables[{function.name.schema, Lowercase(function.name.name), state.default_version()}];
    if (!entry) entry = MakeFunctionEntry(*this, function);
    return entry.get();
  }

  Entry FindPivotType(StatementState& state, const std::string& type_name) {
    const auto found = state.pivot_types.find(type_name);
    if (found == state.pivot_types.end()) return nullptr;
    duckdb::CreateTypeInfo info(type_name, found->second);
    auto& entry = state.types[type_name];
    if (!entry) entry = std::make_unique<duckdb::TypeCatalogEntry>(catalog, *this, info);
    return entry.get();
  }
};

class UserSchema : public ReadOnlySchema {
 public:
  using ReadOnlySchema::ReadOnlySchema;

 private:
  Entry FindTable(ClientContext& connection, StatementState& state, const duckdb::EntryLookupInfo& lookup) override {
    catalog::Snapshot& snapshot = *state.context.snapshot;
    const auto at = lookup.GetAtClause();
    const catalog::Version version =
        at ? VersionOf(Lowercase(at->Unit()) == "timestamp", at->GetValue(), connection, snapshot)
           : state.default_version();
    // At a later snapshot this look-up would be taken for one of the current version.
    if (at && version == snapshot.version()) state.stability.stable = false;
    const catalog::TableName wanted = NameInCatalog({name, lookup.GetEntryName()}, at);
    // Its reader must not slip in a table of her own, nor get one that its maker never named.
    if (CurrentLender() && !IsRecordedSource({name, lookup.GetEntryName()})) return nullptr;
    // An earlier version may have what the view has hidden since.
    const catalog::pb::UserRef* lender = at || state.context.as_of ? nullptr : CurrentLender();
    const auto table = lender ? snapshot.FindLent(wanted, *lender) : FindWithOwnGrants(snapshot, wanted, version);
    if (table && catalog::IsTableOrView(table->definition())) {
      state.borrows |= table->definition().options.is_lent();
      if (table->definition().kind == catalog::pb::VIEW) CountUse(table->definition(), state);
      const auto offset = lookup.GetErrorContext().query_location;
      if (offset.IsValid()) state.schemas_found[{offset.GetIndex(), lookup.GetEntryName()}] = name;
      auto& parent = wanted.schema == name
                         ? *this
                         : catalog.GetSchema(connection, duckdb::EntryLookupInfo::SchemaLookup(lookup, wanted.schema))
                               .Cast<UserSchema>();
      return parent.EntryOf(state, table->definition(), version, lender);
    }
    // Without AT, the name may also be that of a view in pg_catalog.
    if (!at || IsOnSearchPath(lookup.GetEntryName(), version, connection, snapshot)) return nullptr;
    throw Error(sqlstate::kUndefinedTable, "table \"{}\" does not exist at version {}", lookup.GetEntryName(), version);
  }

  void VisitTables(StatementState& state, const Visitor& visit) override {
    for (const catalog::TableDefinition& table : ListObjects(state)) {
      if (!catalog::IsTableOrView(table) || Lowercase(table.name.schema) != Lowercase(name)) continue;
      visit(EntryOf(state, table, state.default_version()));
    }
  }

  CatalogEntry& EntryOf(StatementState& state, const catalog::TableDefinition& table, catalog::Version version,
                        const catalog::pb::UserRef* lender = nullptr) {
    std::string key = Lowercase(table.name.name);
    if (lender) key += '\0' + std::to_string(lender->id());
    auto& entry = state.tables[{name, std::move(key), version}];
    if (entry) return *entry;
    entry = table.kind == catalog::pb::VIEW ? MakeViewEntry(*this, table, lender)
                                            : MakeTableEntry(*this, table, version, lender);
    return *entry;
  }
};

class SystemSchema : public ReadOnlySchema {
 public:
  using ReadOnlySchema::ReadOnlySchema;

 private:
  Entry FindTable(ClientContext&, StatementState& state, const duckdb::EntryLookupInfo& lookup) override {
    if (lookup.GetAtClause()) throw Error(sqlstate::kNotSupported, "system tables have no past versions");
    const auto& tables = state.context.system_tables();
    const auto found = std::ranges::find(tables, Lowercase(lookup.GetEntryName()), &SystemTable::name);
    return found == tables.end() ? Entry() : EntryOf(state, found - tables.begin());
  }

  void VisitTables(StatementState& state, const Visitor& visit) override {
    for (size_t i = 0; i < state.context.system_tables().size(); ++i) visit(EntryOf(state, i));
  }

  CatalogEntry& EntryOf(StatementState& state, size_t index) {
    const SystemTable& table = state.context.system_tables()[index];
    auto& entry = state.tables[{name, table.name, 0}];
    if (!entry) entry = MakeSystemEntry(*this, table, index);
    return *entry;
  }
};

}  // namespace

std::unique_ptr<duckdb::SchemaCatalogEntry> MakeSchema(duckdb::Catalog& catalog, const std::string& name) {
  duckdb::CreateSchemaInfo info;
  info.schema = name;
  if (name == kSystemSchema) return std::make_unique<SystemSchema>(catalog, info);
  return std::make_unique<UserSchema>(catalog, info);
}

const std::vector<catalog::TableDefinition>& ListObjects(StatementState& state) {
  if (state.objects) return *state.objects;
  state.objects = state.context.snapshot->ListObjects(state.default_version());
  std::erase_if(*state.objects, [own = TemporarySchemaOf(state.context.settings)](const auto& object) {
    return catalog::IsTemporary(object.name.schema) && object.name.schema != own;
  });
  return *state.objects;
}

catalog::Version VersionOf(bool by_time, const duckdb::Value& value, ClientContext& connection,
                           catalog::Snapshot& snapshot) {
  if (value.IsNull()) throw Error(sqlstate::kInvalidParameter, "NULL names no version");
  if (by_time) {
    const duckdb::Value instant = value.CastAs(connection, LogicalType::TIMESTAMP_TZ);
    return snapshot.VersionAt(Timestamp(Duration(instant.GetValueUnsafe<int64_t>())));
  }
  if (value.type() == LogicalType::STRUCT({{"tag", LogicalType::VARCHAR}})) {
    const duckdb::Value& name = duckdb::StructValue::GetChildren(value).at(0);
    if (name.IsNull()) throw Error(sqlstate::kInvalidParameter, "NULL names no tag");
    return snapshot.VersionOfTag(name.ToString());
  }
  if (value.type().id() == duckdb::LogicalTypeId::VARCHAR && catalog::MayBeTagName(value.ToString()))
    return snapshot.VersionOfTag(value.ToString());
  duckdb::Value version;
  std::string ignored;  // Without a place for the message, the cast throws.
  if (!value.TryCastAs(connection, LogicalType::UBIGINT, version, &ignored, /*strict=*/true) ||
      (value.type().IsNumeric() && version != value) || version.GetValue<uint64_t>() >= catalog::kStaged) {
    throw Error(sqlstate::kInvalidParameter, "{} is not a version", value.ToString());
  }
  return version.GetValue<uint64_t>();
}

void RefuseChange() {
  embedded::ThrowThroughDuckDb(Error(sqlstate::kInternal, "internal error: a query changes the catalog"));
}

}  // namespace varve::sql
