#pragma once

#include <vector>

#include "catalog/snapshot.h"
#include "catalog/write.pb.h"
#include "sql/statement.h"

namespace varve::coordinator {

// The options of CREATE TABLE ... WITH and ALTER TABLE ... SET, for a table with these columns.
catalog::pb::Operation::SetOptions ParseTableOptions(const sql::OptionList& options,
                                                     const std::vector<catalog::pb::Column>& columns);

// Those of a replaced table, as its successor with these columns would state them.
sql::OptionList OptionsToKeep(const catalog::TableDefinition& replaced,
                              const std::vector<catalog::pb::Column>& columns);

}  // namespace varve::coordinator
