#pragma once

#include <duckdb/function/table_function.hpp>

#include "exec/write/fragment_writer.h"

namespace varve::exec {

// sql::ObjectScanFunction with the callbacks that read. They use the loader of `writer`, so that an object gives a
// query the rows that it would give COPY.
duckdb::TableFunction ObjectReaderFunction(FragmentWriter& writer);

}  // namespace varve::exec
