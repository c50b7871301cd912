#pragma once

#include <vector>

#include "load/support/session.h"
#include "load/write/file_writer.h"
#include "load/write/row_group_encoder.h"
#include "load/write/row_group_line.h"

namespace varve::load {

// Turns a stream of rows into table files that keep its order. For one thread.
class TableWriter {
 public:
  TableWriter(LoadSession& session, WriteResources& resources, const WriteTarget& target,
              const std::filesystem::path& scratch_dir);

  void PlanFile(uint64_t rows) { groups_.PlanFile(rows); }
  // `rows` has the table's columns.
  void Append(SizedChunk chunk) { groups_.Append(std::move(chunk)); }
  void AppendCopy(duckdb::DataChunk& rows) { groups_.AppendCopy(rows); }
  std::vector<catalog::pb::NewFile> Finish();

 private:
  const RowGroupEncoder encoder_;
  FileWriter files_;
  RowGroupLine groups_;
};

}  // namespace varve::load
