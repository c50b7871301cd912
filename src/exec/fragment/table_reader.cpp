#include "exec/fragment/table_reader.h"

#include <duckdb/main/client_context.hpp>

#include <algorithm>

#include "embedded/instance.h"
#include "sql/hidden_columns.h"
#include "sql/table_scan.h"

namespace varve::exec {
namespace {

constexpr size_t kPrefetchedUnits = 16;

const sql::pb::TableScan& ScanOf(const duckdb::PhysicalTableScan& scan) {
  return scan.bind_data->Cast<sql::TableScanData>().scan;
}

// All row groups of a scan's own files.
class FileUnits : public columns::UnitSource {
 public:
  explicit FileUnits(const sql::pb::TableScan& scan) : scan_(scan) {}

  std::optional<columns::Unit> Next() override {
    for (; file_ < scan_.files_size(); ++file_, row_group_ = 0) {
      if (row_group_ < scan_.files(file_).row_groups()) return columns::UnitOf(scan_.files(file_), row_group_++);
    }
    return std::nullopt;
  }

 private:
  const sql::pb::TableScan& scan_;
  int file_ = 0;
  uint32_t row_group_ = 0;
};

class TableReader : public duckdb::GlobalTableFunctionState {
 public:
  TableReader(duckdb::ClientContext& context, const duckdb::PhysicalTableScan& scan,
              const duckdb::TableFilterSet* filters)
      : environment_(*context.registered_state->Get<ScanEnvironment>(ScanEnvironment::kKey)),
        scan_(scan),
        request_(MakeRequest(scan, filters, environment_.reads)),
        reader_(environment_.scanner.NewReader(context, request_)),
        own_units_(ScanOf(scan)),
        units_ahead_(ScanOf(scan)) {
    duckdb::vector<duckdb::LogicalType> types;
    for (const duckdb::ColumnIndex& column : scan.column_ids) {
      types.push_back(column.IsVirtualColumn() ? scan.virtual_columns.at(column.GetPrimaryIndex()).type
                                               : scan.returned_types[column.GetPrimaryIndex()]);
    }
    columns_.Initialize(context, types);
    for (size_t i = 0; i < kPrefetchedUnits; ++i) units_ahead_.Next();
  }

  // Leaves `out` empty at the end.
  void Read(duckdb::DataChunk& out) {
    while (true) {
      environment_.reads->cancel.ThrowIfCanceled();
      if (in_unit_ && reader_->Next(columns_)) break;
      const std::optional<columns::Unit> unit = NextUnit();
      in_unit_ = unit.has_value();
      if (!unit) return;
      reader_->Start(*unit);
    }
    rows_ += columns_.size();
    if (scan_.projection_ids.empty()) {
      out.Reference(columns_);
    } else {
      out.ReferenceColumns(columns_, scan_.projection_ids);
    }
  }

 private:
  std::optional<columns::Unit> NextUnit() {
    if (ScanOf(scan_).driving()) return environment_.next_unit(rows_);
    if (const std::optional<columns::Unit> ahead = units_ahead_.Next()) environment_.scanner.Prefetch(request_, *ahead);
    return own_units_.Next();
  }

  ScanEnvironment& environment_;
  const duckdb::PhysicalTableScan& scan_;
  scan::ScanRequest request_;
  std::unique_ptr<scan::UnitReader> reader_;
  FileUnits own_units_;
  FileUnits units_ahead_;
  duckdb::DataChunk columns_;
  bool in_unit_ = false;
  uint64_t rows_ = 0;
};

duckdb::unique_ptr<duckdb::GlobalTableFunctionState> StartScan(duckdb::ClientContext& context,
                                                               duckdb::TableFunctionInitInput& input) {
  return embedded::FromDuckDb([&] {
    return duckdb::make_uniq<TableReader>(context, input.op->Cast<duckdb::PhysicalTableScan>(), input.filters.get());
  });
}

void Scan(duckdb::ClientContext&, duckdb::TableFunctionInput& input, duckdb::DataChunk& out) {
  embedded::FromDuckDb([&] { input.global_state->Cast<TableReader>().Read(out); });
}

}  // namespace

duckdb::TableFunction TableReaderFunction() {
  duckdb::TableFunction function = sql::TableScanFunction();
  function.init_global = StartScan;
  function.function = Scan;
  // Otherwise DuckDB starts the scan before the joins above it have made their filters.
  function.global_initialization = duckdb::TableFunctionInitialization::INITIALIZE_ON_EXECUTE;
  return function;
}

scan::ScanRequest MakeRequest(const duckdb::PhysicalTableScan& scan, const duckdb::TableFilterSet* filters,
                              std::shared_ptr<cache::ReadContext> reads) {
  scan::ScanRequest request;
  request.filters = filters;
  request.reads = std::move(reads);
  for (size_t position = 0; position < scan.column_ids.size(); ++position) {
    const duckdb::ColumnIndex& column = scan.column_ids[position];
    request.columns.push_back(sql::ColumnAt(ScanOf(scan), column.GetPrimaryIndex()).value_or(catalog::pb::Column()));
    if (!scan.projection_ids.empty() && !std::ranges::contains(scan.projection_ids, position)) {
      request.filter_only.push_back(position);
    }
  }
  return request;
}

void PrefetchFiles(const duckdb::PhysicalTableScan& scan, const ScanEnvironment& environment) {
  const scan::ScanRequest request = MakeRequest(scan, scan.table_filters.get(), environment.reads);
  FileUnits units(ScanOf(scan));
  for (size_t i = 0; i < kPrefetchedUnits; ++i) {
    const std::optional<columns::Unit> unit = units.Next();
    if (!unit) return;
    environment.scanner.Prefetch(request, *unit);
  }
}

}  // namespace varve::exec
