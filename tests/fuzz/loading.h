#pragma once

#include "embedded/instance.h"
#include "load/sources/csv_scan.h"
#include "load/support/session.h"

namespace varve::fuzz {

inline load::LoadSession& Loading() {
  static duckdb::DuckDB database(nullptr, embedded::InstanceConfig({.memory_bytes = 1 << 30}).get());
  [[maybe_unused]] static const bool reads_csv = (load::RegisterCsvScan(*database.instance), true);
  static const Cancellation never;
  static load::LoadSession session(database, 1 << 20, never);
  return session;
}

}  // namespace varve::fuzz
