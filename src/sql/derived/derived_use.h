#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/cancel.h"
#include "base/error.h"
#include "catalog/derived/derived_files.h"
#include "sql/derived/derived_rights.h"

namespace varve::sql {

struct StatementContext;

// A row of sys.derived.
struct DerivedState {
  std::string name;
  catalog::pb::DerivedDefinition::Kind kind{};
  bool is_chosen = false;
  std::string definition;
  uint64_t rows_covered = 0;  // Of the table.
  uint64_t rows = 0;
  uint64_t files = 0;
  uint64_t bytes = 0;
  std::string error;
  std::vector<catalog::FileId> objects;
  // These are estimates, as shares of the CPU that the table's queries take.
  std::optional<double> spares;
  std::optional<double> costs;
};

// What pruning has left a statement's scans of one table.
struct Listing {
  uint64_t most_rows = 0;              // Of any one scan.
  std::vector<catalog::FileId> files;  // These are the DataIds of all scans' large files.
};

// What a coordinator does for the statements that read derived files. Thread-safe.
class DerivedHost {
 public:
  virtual ~DerivedHost() = default;
  // The whole of a part's attachment, from the store. Throws if it is missing or damaged.
  virtual std::string ReadAttachment(const catalog::pb::DataFile& attachment) = 0;
  // Drops the parts that have an object which the error names.
  virtual void DropDamaged(const Error& error) = 0;
  // A query has just needed this summary, so writes should bring its next state with them.
  virtual void NoteWanted(catalog::DefinitionId summary) = 0;
  // Has a thread of its own call `work`, with a context for queries on that warehouse, unless too much is waiting.
  virtual void RunLater(catalog::TableId table, std::string warehouse, std::function<void(StatementContext)> work) = 0;
  virtual std::vector<DerivedState> List(const catalog::Table& table, const DerivedRights& rights) = 0;
};

// A statement would read about so many rows of the table, because each of these summaries lags behind its version.
struct Lag {
  catalog::TableId table = 0;
  std::vector<catalog::DefinitionId> summaries;
  double rows = 0;
  std::function<bool(const catalog::DerivedSet&)> serves;  // It tells whether the set has a state for the statement.
};
// May wait for a step. Returns newer files if one of the summaries serves now, and otherwise null.
using AwaitStep = std::function<std::shared_ptr<const catalog::DerivedFiles>(const Lag&)>;

// One statement's use of sorted copies and summaries. It keeps their files from collection, so nothing that outlives
// the statement may hold it, nor a file that it gave. For one thread at a time.
class DerivedUse {
 public:
  // `show` gets the text for sys.queries whenever that changes.
  DerivedUse(DerivedHost& host, std::shared_ptr<const catalog::DerivedFiles> files, DerivedRights rights,
             std::function<void(std::string)> show, AwaitStep await_step = {})
      : host_(host),
        files_{std::move(files)},
        rights_(std::move(rights)),
        show_(std::move(show)),
        await_step_(std::move(await_step)) {}

  DerivedHost& host() const { return host_; }
  const DerivedRights& rights() const { return rights_; }
  // Only those that the user's rights allow, and none once the statement has given them up.
  std::vector<const catalog::DerivedSet*> SetsFor(const catalog::TableDefinition& table,
                                                  catalog::pb::DerivedDefinition::Kind kind) const;
  // Returns whether SetsFor now gives a set that serves. Those that it gave earlier stay valid.
  bool CatchUp(const Lag& lag);

  // Pruning has left a scan these of the table's files.
  void NoteListed(const catalog::Table& table, const google::protobuf::RepeatedPtrField<catalog::pb::DataFile>& files);
  // Only of the tables that are large enough to choose derived files for.
  const std::map<catalog::TableId, Listing>& listed() const { return listed_; }
  // A scan would read about so many rows if there were no summaries.
  void NoteWork(double rows) { work_ += rows; }
  double work() const { return work_; }
  // A scan of the table reads the set in place of so many of its files.
  void NoteServed(const catalog::TableDefinition& table, const catalog::DerivedSet& set, size_t files);
  // The order of the statement's rows may follow from these columns too.
  void NoteLookedUp(const LookedUpColumns& columns) { looked_up_.insert_range(columns); }
  // These are all that went into the files which have served it.
  const LookedUpColumns& looked_up() const { return looked_up_; }
  catalog::DefinitionId last_served() const { return last_served_; }
  // The reason reads like "it lacks the column price".
  void NoteUnused(const catalog::TableDefinition& table, const catalog::DerivedSet& set, std::string_view reason);
  // For EXPLAIN.
  std::vector<std::string> Describe() const;

  // Whether the error may be due to a derived file. If so, the statement must start again, and then gets none.
  bool GiveUpAfter(const Error& error);
  void GiveUp(std::string_view reason);

 private:
  struct Note {
    std::string name;
    size_t files = 0;
    std::string reason;
  };

  Note& NoteOf(const catalog::TableDefinition& table, const catalog::DerivedSet& set);

  DerivedHost& host_;
  std::vector<std::shared_ptr<const catalog::DerivedFiles>> files_;  // The last is the newest.
  const DerivedRights rights_;
  const std::function<void(std::string)> show_;
  const AwaitStep await_step_;
  std::map<std::pair<catalog::TableId, catalog::DefinitionId>, Note> notes_;
  std::map<catalog::pb::DerivedDefinition::Kind, std::string> first_reasons_;
  std::map<catalog::TableId, Listing> listed_;
  LookedUpColumns looked_up_;
  double work_ = 0;
  catalog::DefinitionId last_served_ = 0;
  mutable bool was_offered_ = false;
  bool has_given_up_ = false;
};

// The name under which it was declared, or else one like sales_summary_3fa9c1.
std::string NameOfDerived(const catalog::TableDefinition& table, const catalog::pb::DerivedDefinition& definition);

}  // namespace varve::sql
