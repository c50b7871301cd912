#pragma once

#include <expected>
#include <map>
#include <mutex>

#include "base/bounded_map.h"
#include "sql/engine/engine.h"
#include "sql/summary/class_map.h"
#include "sql/summary/looked_up.h"

namespace varve::sql {

// These are the values of a query's rows, one row after the other.
using Integers = std::vector<int64_t>;

// The maps of classes that a coordinator keeps from step to step. Thread-safe.
struct ClassMaps {
  explicit ClassMaps(size_t bytes) : by_files(bytes), files_of_versions(bytes / 64) {}

  // A map that was made for a writer's uncommitted files is found again once they are committed.
  BoundedMap<std::string, ClassMap> by_files;
  // These are keys of the above, so that a step seldom needs the earlier version of a table.
  BoundedMap<std::string, std::string> files_of_versions;
};

// The answers that the summaries of one table share while they are led to one version. Most of a step's questions are
// the same for all of them, such as which rows have changed. Thread-safe.
class SharedAnswers {
 public:
  // Only the first caller with that question runs `find`. The others wait for it.
  // A question always has the same type of answer.
  std::shared_ptr<const void> Get(const std::string& question,
                                  const std::function<std::shared_ptr<const void>()>& find);

 private:
  struct Entry {
    std::mutex mutex;  // It guards `answer`.
    std::optional<std::shared_ptr<const void>> answer;
  };

  std::mutex mutex_;  // It guards the map, but not its entries.
  std::map<std::string, Entry> entries_;
};

// The rows that a summary's next state is to stand for: one table and those that it looks up, as a snapshot has them
// now or had them at the context's `as_of`. They may have uncommitted changes. This runs upkeep's queries over them.
// For one thread.
class SummaryTarget {
 public:
  // These bound the rows of a query. With either, their bytes are bounded too.
  struct Limits {
    std::optional<size_t> held;
    std::optional<size_t> read;
  };

  // The context must have an exchange and all rights. The references must outlive this, and all who share `answers`
  // must have the same snapshot. Only ShareSought uses the context's derived files.
  SummaryTarget(Engine& engine, StatementContext context, const catalog::Table& table, SharedAnswers& answers,
                ClassMaps& class_maps)
      : engine_(engine),
        derived_(std::move(context.derived)),
        context_(std::move(context)),
        table_(table),
        answers_(answers),
        class_maps_(class_maps) {}

  const catalog::Table& table() const { return table_; }
  const catalog::TableDefinition& definition() const { return table_.definition(); }
  catalog::Snapshot& snapshot() const { return *context_.snapshot; }
  // Returns the committed version of the rows, on top of which any uncommitted changes lie.
  catalog::Version version() const { return context_.as_of.value_or(snapshot().version()); }
  duckdb::LogicalType TypeOf(catalog::ColumnId column) const;

  // The query's columns must all be BIGINTs without NULLs.
  Integers Fetch(const Probe& query) const;
  // The same, but it runs only once for all who share the answers.
  std::shared_ptr<const Integers> Ask(const Probe& query) const;
  // Returns the rows of any query, or null past the limits. `revise` may change each chunk, and drop rows from it.
  Held Hold(const Probe& query, const Limits& limits, const std::function<void(duckdb::DataChunk&)>& revise = {}) const;
  // The same, but it runs only once for all who share the answers.
  Held Share(const Probe& query, size_t most) const;
  // The same for a query that only seeks rows, which a sorted copy or an index may then find.
  Held ShareSought(const Probe& query, size_t most) const;

  // Returns the name of a state for these rows. There can be none if a look-up lacks its table or a column, or can find
  // several rows, and the error then says so. For `earlier`, see ClassesNow.
  std::expected<catalog::pb::StateName, std::string> NameFor(const pb::Summary& summary,
                                                             const catalog::pb::StateName* earlier = nullptr) const;
  // Returns what the look-up finds for the key's values now, or null if it cannot be made. With an `earlier` state, it
  // may read only the rows that have changed since.
  std::shared_ptr<const ClassMap> ClassesNow(const SummaryKey& key, const SummaryLookUp& look_up,
                                             const catalog::pb::StateName* earlier = nullptr) const;
  // The same for the versions that an earlier state names. It is also null once those have left retention.
  std::shared_ptr<const ClassMap> ClassesOf(const SummaryKey& key, const SummaryLookUp& look_up,
                                            const catalog::pb::StateName& earlier) const;
  // All who share the answers compare two maps only once. The result keeps both.
  std::shared_ptr<const ClassChange> Compare(std::shared_ptr<const ClassMap> before,
                                             std::shared_ptr<const ClassMap> after) const;

 private:
  std::shared_ptr<const catalog::Table> FindNow(const SummaryLookUp& look_up) const;
  std::shared_ptr<const catalog::Table> FindEarlier(const catalog::pb::StateName::LookedUp& name) const;
  void AddNames(const SummaryLookUp& look_up, catalog::pb::StateName& state) const;
  std::shared_ptr<const ClassMap> Classes(const SummaryKey& key, const SummaryLookUp& look_up,
                                          const catalog::pb::StateName& versions, const FindTable& find,
                                          const catalog::pb::StateName* earlier) const;
  // Returns nothing unless only a few rows of the look-up's first table differ from the earlier state's.
  std::optional<ClassMap> RevisedClasses(const SummaryKey& key, const SummaryLookUp& look_up, const Probe& now,
                                         const catalog::pb::StateName& earlier) const;
  std::vector<ClassMap::Entry> FetchEntries(const Probe& query) const;
  FindTable TablesOf(const catalog::pb::StateName& earlier) const;

  Engine& engine_;
  const std::shared_ptr<DerivedUse> derived_;
  StatementContext context_;
  const catalog::Table& table_;
  SharedAnswers& answers_;
  ClassMaps& class_maps_;
};

// Runs a query that may group into many cells.
std::unique_ptr<Cursor> RunForCells(Engine& engine, const Probe& query, StatementContext context);

// These give a column of a flat chunk. They throw unless it has that type, and no NULL.
std::span<int64_t> IntegersIn(duckdb::DataChunk& chunk, size_t column);
std::span<Digest> DigestsIn(duckdb::DataChunk& chunk, size_t column);

// For the choice of summaries: draws each row that meets the condition by that chance, and gives a code for its class
// of each key. The keys must have no look-ups. The code of a whole column is that of a ClassMap's member.
Integers DrawClasses(const SummaryTarget& target, std::span<const SummaryKey> keys, const std::string& condition,
                     double chance);

}  // namespace varve::sql
