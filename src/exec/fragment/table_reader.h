#pragma once

#include <duckdb/execution/operator/scan/physical_table_scan.hpp>
#include <duckdb/main/client_context_state.hpp>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "scan/file_scanner.h"

// Connects the Varve scans of a plan to the file scanner.
namespace varve::exec {

// What the scans of one connection read with. It is registered with that connection's context.
struct ScanEnvironment : duckdb::ClientContextState {
  static constexpr const char* kKey = "varve_scan_environment";

  ScanEnvironment(scan::FileScanner& scanner, std::shared_ptr<cache::ReadContext> reads)
      : scanner(scanner), reads(std::move(reads)) {}

  scan::FileScanner& scanner;
  std::shared_ptr<cache::ReadContext> reads;
  // Feeds the driving scan. It is told how many rows that has produced since it started.
  std::function<std::optional<columns::Unit>(uint64_t rows)> next_unit;
};

// sql::TableScanFunction with the callbacks that read.
duckdb::TableFunction TableReaderFunction();

// What `scan` asks of the file scanner, given the filters that are known by now.
scan::ScanRequest MakeRequest(const duckdb::PhysicalTableScan& scan, const duckdb::TableFilterSet* filters,
                              std::shared_ptr<cache::ReadContext> reads);

// Starts fetching the first units of a scan that reads its own files.
void PrefetchFiles(const duckdb::PhysicalTableScan& scan, const ScanEnvironment& environment);

}  // namespace varve::exec
