#include "exec/load/cursor_scan.h"

#include <duckdb/main/client_context_state.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

#include "sql/column_type.h"
#include "sql/kernel.h"

namespace varve::exec {
namespace {

constexpr const char* kFunctionName = "varve_cursor";

struct CursorState : duckdb::ClientContextState {
  RowSource rows;
  duckdb::vector<duckdb::LogicalType> types;
};

CursorState& StateOf(duckdb::ClientContext& context) {
  return *context.registered_state->GetOrCreate<CursorState>(kFunctionName);
}

duckdb::unique_ptr<duckdb::FunctionData> Bind(duckdb::ClientContext& context, duckdb::TableFunctionBindInput&,
                                              duckdb::vector<duckdb::LogicalType>& types,
                                              duckdb::vector<std::string>& names) {
  types = StateOf(context).types;
  while (names.size() < types.size()) names.push_back(fmt::format("c{}", names.size()));
  return duckdb::make_uniq<duckdb::TableFunctionData>();
}

void Scan(duckdb::ClientContext& context, duckdb::TableFunctionInput&, duckdb::DataChunk& out) {
  sql::FromKernel([&] {
    // An empty chunk would end the scan.
    while (duckdb::DataChunk* chunk = StateOf(context).rows()) {
      if (chunk->size() > 0) return out.Reference(*chunk);
    }
  });
}

}  // namespace

void RegisterCursorScan(duckdb::DatabaseInstance& database) {
  duckdb::ExtensionLoader(database, "varve").RegisterFunction(duckdb::TableFunction(kFunctionName, {}, Scan, Bind));
}

std::string CursorSql(LoadSession& session, const RowSource& rows, const std::vector<catalog::pb::Column>& columns) {
  CursorState& state = StateOf(session.context());
  state.rows = rows;
  for (const auto& column : columns) state.types.push_back(sql::ParseType(column.type()));
  return fmt::format("SELECT * FROM {}()", kFunctionName);
}

}  // namespace varve::exec
