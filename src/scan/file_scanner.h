#pragma once

#include <duckdb.hpp>
#include <duckdb/planner/table_filter.hpp>

#include <memory>
#include <vector>

#include "cache/chunk_reader.h"
#include "columns/column_source.h"
#include "columns/key_filter.h"
#include "columns/unit.h"

namespace varve::scan {

class FileBytes;
class Positions;
class Residence;
struct Footer;
struct ScanColumn;

struct ScanRequest {
  // Once it is complete. Spares each prefetch interpreting it.
  void Seal();

  // In output order, matched to a file's columns by ID. ID 0 asks only for the rows' number: its values are
  // unspecified.
  std::vector<catalog::pb::Column> columns;
  // Keyed by position in `columns`, and applied exactly unless a filter says that it is optional. May be null.
  const duckdb::TableFilterSet* filters = nullptr;
  std::shared_ptr<cache::ReadContext> reads;
  // Positions in `columns` that only the filters need. Their values in the output are unspecified.
  std::vector<size_t> filter_only;
  // The files are about to be replaced, so a scan-ready form of them would never be used.
  bool is_last_read = false;
  // A column source may then give each unit's rows in an order that suits the usual filters.
  bool allows_any_order = false;
  // Joins that such an order may serve, at most one for each column. The caller still applies them, unless they are
  // settled. They must outlive the source.
  std::vector<const columns::KeyFilter*> key_filters;
  std::shared_ptr<const std::vector<ScanColumn>> sealed;
  // If set, no other rows of a file are wanted.
  std::shared_ptr<const Positions> only_rows;
};

// Reads units for one request, one after another. For one thread. Throws both varve::Error and DuckDB's exceptions.
class UnitReader {
 public:
  virtual ~UnitReader() = default;
  // Costs no read beyond the footer if the row group's statistics exclude it.
  virtual void Start(const columns::Unit& unit) = 0;
  // Resets `out` and fills it with matching rows; false, with no rows, at the end of the unit.
  virtual bool Next(duckdb::DataChunk& out) = 0;
};

// Turns table files into vectors, through the cache, keeping a bounded set of parsed footers. Thread-safe.
class FileScanner {
 public:
  // No query may be running on `database`.
  FileScanner(duckdb::DatabaseInstance& database, cache::ChunkReader& reader);
  ~FileScanner();

  // `context` and the request's filters must outlive the reader.
  std::unique_ptr<UnitReader> NewReader(duckdb::ClientContext& context, ScanRequest request);
  // The same, for a request whose columns all have a scan-ready form.
  std::unique_ptr<columns::ColumnSource> NewColumnSource(duckdb::ClientContext& context, const ScanRequest& request);
  // Never blocks, and keeps no reference to `request`.
  void Prefetch(const ScanRequest& request, const columns::Unit& unit);
  // Flags those units that footers at hand show to have no row for a sealed request. Never blocks.
  std::vector<uint8_t> FindEmpty(const ScanRequest& request, std::span<const columns::Unit> units);
  Residence& residence();

  // For copying parts of a file without decoding them. It must have no mask.
  FileBytes BytesOf(const catalog::pb::DataFile& file, std::shared_ptr<cache::ReadContext> reads);
  std::shared_ptr<const Footer> FooterOf(FileBytes& bytes);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace varve::scan
