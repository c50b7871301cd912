#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "catalog/snapshot.h"
#include "pgtypes/copy_format.h"
#include "sql/definition.h"
#include "sql/dialect.h"

namespace varve::sql {

inline constexpr const char* kDatabaseName = "varve";
inline constexpr const char* kSystemSchema = "sys";
inline constexpr const char* kQueryHistoryTable = "query_history";

// Lowercase names with their values as text, in the order written. An empty value resets the option.
using OptionList = std::vector<std::pair<std::string, std::optional<std::string>>>;

struct Explain {
  Query query;
  bool analyze = false;
};

struct CreateTable {
  catalog::TableName table;
  std::vector<catalog::pb::Column> columns;  // With IDs and canonical types; none with `as`.
  std::optional<Query> as;
  OptionList options;
  bool if_not_exists = false;
  bool or_replace = false;
  std::vector<DeclaredKey> keys;
  std::optional<catalog::TableName> like;  // Its columns stand in for `columns`.
  bool likes_defaults = false;
  catalog::pb::TableOptions::OnCommit on_commit = catalog::pb::TableOptions::PRESERVE_ROWS;
};

struct DropTable {
  catalog::TableName table;
  bool if_exists = false;
  bool restricts = false;  // It says RESTRICT, so nothing may read it.
  bool cascade = false;    // The views that read it go too.
  Dialect dialect = Dialect::kDuckDb;
};

struct Truncate {
  catalog::TableName table;
  bool cascade = false;
};

struct Insert {
  catalog::TableName table;
  Query rows;  // Evaluates to all the table's columns, in its order and types.
};

// DELETE, UPDATE or MERGE.
struct Change {
  const char* verb = nullptr;
  catalog::TableName table;
  Query rows;                // Evaluates to its changes, as StatementContext::change describes.
  bool deletes_all = false;  // Whatever rows the table has.
};

// DELETE FROM sys.query_history
struct DeleteHistory {
  Query statements;  // It gives the ID of each, and the microseconds from 1970 at which it began.
};

struct Optimize {
  catalog::TableName table;
};

// VACUUM table RETAIN n HOURS [DRY RUN]
struct Vacuum {
  catalog::TableName table;
  Duration retained{};
  bool is_dry_run = false;
};

struct SetTableOptions {
  catalog::TableName table;
  OptionList options;
};

// COPY table [(columns)] FROM STDIN | 's3://...' [(options)]
struct CopyIn {
  catalog::TableName table;
  std::vector<std::string> columns;
  std::optional<std::string> location;
  pgtypes::CopyFormat format;
  std::optional<catalog::TableName> rejects_table;
};

// COPY table [(columns)] | (query) TO STDOUT [(options)]
struct CopyOut {
  Query query;
  pgtypes::CopyFormat format;
};

struct WarehouseChange {
  enum class Verb { kCreate, kAlter, kDrop };
  Verb verb = Verb::kAlter;
  std::string name;
  OptionList options;
};

// SET and RESET. The name is lowercase; RESET ALL has the name "all".
struct Set {
  std::string name;
  std::optional<std::string> value;
  bool local = false;
};

struct Show {
  std::string name;  // Of a setting, in lowercase.
};

// What a statement asks of a transaction. A mode that it leaves out is empty.
struct TransactionModes {
  std::optional<bool> read_only;
  std::optional<std::string> isolation;  // The level is spelled as SHOW spells it, as in "read committed".
};

struct SetTransaction {
  TransactionModes modes;
  bool sets_defaults = false;  // It is SET SESSION CHARACTERISTICS, which is meant for later transactions.
};

struct Begin {
  TransactionModes modes;
};
struct Commit {};
struct Rollback {};

struct Savepoint {
  enum class Verb { kMake, kRelease, kRollBackTo };
  Verb verb = Verb::kMake;
  std::string name;
};

// Connection pools send it. There is never anything to stop listening to.
struct Unlisten {};

struct DeclareCursor {
  std::string name;
  Query query;
  bool binary = false;
};

struct Fetch {
  std::string cursor;
  std::optional<uint64_t> count;  // Empty for ALL.
  bool move = false;
};

// For both, no name means ALL.
struct CloseCursor {
  std::optional<std::string> name;
};
struct Deallocate {
  std::optional<std::string> name;
};

struct DiscardAll {};

// One part of DISCARD ALL, for a pool that keeps its prepared statements.
struct DiscardPart {
  enum class Part { kPlans, kSequences, kTemporaryTables };
  Part part = Part::kPlans;
};

struct Statement {
  std::string text;
  std::variant<Query, Explain, CreateTable, DropTable, Truncate, Insert, Change, Optimize, SetTableOptions, CopyIn,
               CopyOut, WarehouseChange, Set, SetTransaction, Show, Begin, Commit, Rollback, Savepoint, Unlisten,
               DeclareCursor, Fetch, CloseCursor, Deallocate, DiscardAll, DiscardPart, Definition, Vacuum,
               DeleteHistory>
      body;
  Dialect dialect = Dialect::kDuckDb;
};

// Needs no catalog. Throws 42601 for bad syntax, 0A000 for any statement or clause that is not listed above, and 54xxx
// for text that is too long or too deeply nested.
std::vector<Statement> Parse(std::string_view text, Dialect dialect = Dialect::kDuckDb);

}  // namespace varve::sql
