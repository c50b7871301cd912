#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "catalog/files/masked_file.h"
#include "exec/write/write_plan.pb.h"
#include "load/loader.h"
#include "sql/change_scan.h"

namespace varve::exec {

// The changes to one file, or to a range of its rows if they are too many for one message.
struct FileChanges {
  pb::RewriteInput input;
  std::vector<uint32_t> positions;  // Of the changed rows.
  uint64_t deleted = 0;
  uint64_t updated = 0;

  // With those that a mask has deleted.
  uint64_t rows() const { return input.end_row() - input.begin_row(); }
  bool covers_file() const { return rows() == catalog::StoredRows(input.file()); }
};

// For ChangeScan::keys, from a query that gives them. It has no condition if they are too many.
catalog::Predicate ReadKeys(sql::Cursor& rows, const std::vector<sql::ChangeScan::KeyColumn>& columns);

// Cuts the rows of a DELETE, UPDATE or MERGE into the changes to each file. For one thread.
class ChangeReader {
 public:
  // Both must outlive the reader.
  ChangeReader(sql::Cursor& rows, const sql::ChangeScan& scan);
  ~ChangeReader();

  // The ranges given for one file cover it. Throws 21000 if a MERGE changes a row twice.
  std::optional<FileChanges> Next();
  // Once Next has given nothing: the rows that a MERGE inserts, if there are any.
  std::optional<load::RowSource> InsertedRows();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace varve::exec
