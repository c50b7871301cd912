#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "coordinator/session/transaction.h"
#include "sql/statement.h"

namespace varve::coordinator {

// Which requests have gone into each of a session's temporary tables, also by way of other temporary tables. A repeat
// changes those that lack it, so that each has it once. Names are in lower case.
class TemporaryLineage {
 public:
  // A request_id, hashed with the version that its committed try read.
  using Try = uint64_t;
  using Tries = std::shared_ptr<const absl::flat_hash_set<Try>>;  // Null if there are none.

  struct Rows {
    Tries tries;
    bool is_doubtful = false;  // In a repeat, they may not be what the first try made.
  };

  // The open transaction's part, which a savepoint keeps.
  struct Staged {
    std::map<std::string, Rows> tables;  // Those that it wrote or dropped.
    Rows new_tables;                     // All together, since they have no IDs to be told apart by.
    bool doubts_lasting_tables = false;
  };

  // How a write of a repeat compares with the first try's.
  enum class Outcome { kSame, kOtherCount, kFailed };

  struct Write {
    const sql::Statement& statement;
    int first_operation = 0;
    const std::set<catalog::TableId>& tables_read;
    std::optional<Try> repeats;
    Outcome outcome = Outcome::kSame;
  };

  bool Has(const std::string& name, Try one) const;
  bool AnyHas(Try one) const;

  // After the write was staged.
  void Note(const Transaction& transaction, const Write& write);
  const Staged& staged() const { return staged_; }
  void RollBackTo(Staged staged) { staged_ = std::move(staged); }
  // If the outcome is unknown, each table is taken to have all that it had, too.
  void Commit(const Transaction& transaction, std::optional<Try> one, bool is_certain);

 private:
  Rows RowsOf(const std::string& name) const;
  Rows SourcesOf(const Transaction& transaction, const Write& write) const;

  std::map<std::string, Tries> committed_;
  Staged staged_;
};

}  // namespace varve::coordinator
