#pragma once

#include <duckdb/main/client_context.hpp>

namespace varve::sql::pg {

void InstallTimeTemplates(duckdb::ClientContext& connection);

}  // namespace varve::sql::pg
