#pragma once

#include <vector>

#include "catalog/snapshot.h"
#include "catalog/write.pb.h"
#include "sql/statement.h"

namespace varve::coordinator {

// The options of CREATE TABLE ... WITH and ALTER TABLE ... SET, for a table with these columns. A period without a
// length gets one that suits the rows of `table`.
catalog::pb::Operation::SetOptions ParseTableOptions(const sql::OptionList& options,
                                                     const std::vector<catalog::pb::Column>& columns,
                                                     const catalog::Table* table = nullptr);

// Those of a replaced table, as its successor with these columns would state them.
sql::OptionList OptionsToKeep(const catalog::TableDefinition& replaced,
                              const std::vector<catalog::pb::Column>& columns);

// The names by which loads sort, in lower case: a table's, and those that a new one will have if it has such columns.
std::vector<std::string> ClusterKeys(const catalog::TableDefinition& table);
std::vector<std::string> ClusterKeys(const sql::OptionList& options,
                                     const std::optional<catalog::TableDefinition>& replaced);

}  // namespace varve::coordinator
