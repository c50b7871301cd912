#pragma once

#include <memory>
#include <vector>

#include "load/file_writer.h"
#include "load/session.h"
#include "load/sized_chunk.h"

namespace varve::load {

// Turns a stream of rows into table files that keep its order: cuts it into row groups, has them encoded in parallel,
// and appends them to files in turn. For one thread.
class TableWriter {
 public:
  TableWriter(LoadSession& session, WriteResources& resources, const WriteTarget& target,
              const std::filesystem::path& scratch_dir);

  // `rows` has the table's columns.
  void Append(SizedChunk chunk);
  void AppendCopy(const duckdb::DataChunk& rows);
  std::vector<catalog::pb::NewFile> Finish();

 private:
  struct Encoded {
    std::unique_ptr<EncodedRowGroup> group;
    bool ends_file = false;
  };

  // The rows that the current row group can still take.
  uint64_t Room() const;
  void Gather(SizedChunk chunk);
  void Write(const Encoded& encoded);

  const uint64_t max_file_rows_;
  const RowGroupEncoder encoder_;
  FileWriter files_;
  Chunks gathered_;
  uint64_t gathered_rows_ = 0;
  uint64_t gathered_bytes_ = 0;
  uint64_t file_rows_ = 0;  // Counts only towards max_file_rows_, and includes the gathered rows.
  OrderedTasks<Encoded> encodings_;
};

}  // namespace varve::load
