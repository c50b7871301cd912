#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <string>

#include "coordinator/transaction/transaction.h"
#include "sql/statement.h"

namespace varve::coordinator {

// How far each of a session's temporary tables has come through the session's requests. A repeat changes those that
// have not come as far as it, so that each has it once. Names are in lower case.
class TemporaryLineage {
 public:
  // A request_id, hashed with the version that its committed try read.
  using Try = uint64_t;
  // The place of a request among the session's, from 1. A repeat keeps it.
  using Turn = uint64_t;

  struct Rows {
    Turn newest = 0;           // That has gone into them, also by way of other temporary tables.
    bool are_fresh = false;    // The open transaction has made or emptied the table.
    bool is_doubtful = false;  // In a repeat, they may not be what the first try made.
  };

  // The open transaction's part, which a savepoint keeps.
  struct Staged {
    std::map<std::string, Rows> tables;  // Those that it wrote or dropped.
    std::set<std::string> used;          // Its writes have read or added to the rows that these had before.
    std::set<std::string> copied;        // Those of them that they have read for another table,
    std::set<std::string> rewritten;     // or for the table itself.
    std::set<std::string> filled;        // By INSERT or COPY.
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

  // Whether the session may have committed it, or its changes to temporary tables.
  bool Knows(Try one) const { return turns_.contains(one); }
  // Whether the table has its changes, or later rows that the repeat has built on.
  bool Has(const std::string& name, Try one) const;
  bool AnyHas(Try one) const;
  // Whether the repeats of earlier requests have set the table back to before it.
  bool IsSetBack(const std::string& name, Try one) const;

  // After the write was staged.
  void Note(const Transaction& transaction, const Write& write);
  const Staged& staged() const { return staged_; }
  void RollBackTo(Staged staged) { staged_ = std::move(staged); }
  // An open outcome of a request shows later, by its Try. That of a repeat's changes never does.
  enum class Ending { kCommitted, kRequestOpen, kRepeatOpen };
  void Commit(const Transaction& transaction, std::optional<Try> one, Ending ending);

 private:
  // The requests that a table has.
  struct Span {
    Turn first = 0;
    Turn last = 0;
    bool is_unknown = false;
    bool has_earlier = false;  // A repeat has brought back rows that the first of them had discarded.
    std::set<Turn> unread;     // No later request has read their changes.
  };

  // What a commit does with the rows that a table had.
  enum class Effect {
    kNone,      // It only adds to them, though it may also count or clean them.
    kAmends,    // It changes them where they are.
    kDiscards,  // None is left, and none has gone elsewhere.
    kTakes,     // They have gone into another table, or into a new one under this name.
  };

  static Effect EffectOn(const std::string& name, const Staged& staged, const Transaction& transaction);
  bool WasDiscarded(const std::string& name, Turn turn) const;
  Rows RowsOf(const std::string& name) const;
  // What a write gets from the table.
  Rows Use(const std::string& name, const Write& write);
  Rows SourcesOf(const Transaction& transaction, const Write& write, const std::string& own_name);
  // Whether the write repeats a request whose rows in the table were discarded, and that added rather than amended.
  bool Refills(const std::string& name, const Write& write) const;

  absl::flat_hash_map<Try, Turn> turns_;
  std::map<std::string, Span> committed_;
  std::map<std::string, std::set<Turn>> discarded_;     // With the table's rows, before any request had read them.
  std::set<std::pair<std::string, Turn>> amendments_;   // Made again only after the rows that they changed.
  std::set<std::pair<std::string, Turn>> found_empty_;  // By a first try that then read it for another.
  Staged staged_;
};

}  // namespace varve::coordinator
