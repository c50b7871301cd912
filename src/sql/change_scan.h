#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "catalog/snapshot.h"
#include "sql/change.pb.h"

namespace varve::sql {

// How one run of an INSERT, DELETE, UPDATE or MERGE reads the table that it writes. Other tables are read as usual.
struct ChangeScan {
  // What other rows of the table can do to the statement's effect on a row.
  enum class Reach {
    kOwnRow,       // Nothing, so the files can be treated one by one.
    kJoinedRows,   // A row that a MERGE's source joins keeps that source row from being inserted.
    kWholeResult,  // Anything, as when a subquery reads the table.
  };

  struct KeyColumn {
    catalog::ColumnId id = 0;
    bool null_matches = false;
  };

  // Set by the caller.
  std::shared_ptr<const catalog::Table> table;  // Read in place of the snapshot's, whose columns it must have.
  std::optional<std::set<catalog::FileId>> only_files;
  bool only_joined_rows = false;  // Every row of the table that a MERGE looks at, changed or not, and no other.
  bool wants_keys = false;  // In place of the changes, the keys that a join looks for in the table, if there is one.
  // Only rows with these keys matter. For each of some columns, it has any of some ranges, in order, or else NULL.
  catalog::Predicate keys{.kind = catalog::Predicate::Kind::kAnd};

  // Set by planning.
  std::vector<KeyColumn> key_columns;  // If the result is the wanted keys: what each of its columns must equal.
  pb::ChangeShape shape;
  Reach reach = Reach::kOwnRow;
  // Holds for every row that could matter, in whatever file it may yet arrive.
  catalog::Predicate reads{.kind = catalog::Predicate::Kind::kOr};
  // By ID, since a statement that starts again is planned again.
  std::map<catalog::FileId, catalog::LiveFile> scanned;
  std::map<catalog::FileId, catalog::LiveFile> deleted_unread;
};

}  // namespace varve::sql
