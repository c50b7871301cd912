#pragma once

#include <duckdb/common/types/value.hpp>

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/bounded_map.h"
#include "base/cancel.h"
#include "sql/summary/queries.h"
#include "sql/table_scan.pb.h"

namespace varve::sql {

// A query over given files. It reads its nth input as varve_changed_files(n), whose columns are c0, c1 and so on.
struct Probe {
  std::string text;
  std::vector<pb::TableScan> inputs;
};
using ProbeAnswer = std::vector<duckdb::Value>;  // Its first column.

// What a coordinator's probes have found. All of it is about immutable files, so nothing goes stale. Thread-safe.
class ProbeAnswers {
 public:
  explicit ProbeAnswers(size_t capacity_bytes) : by_question_(capacity_bytes) {}

 private:
  friend class Probes;

  BoundedMap<std::string, ProbeAnswer> by_question_;
  std::mutex mutex_;
  std::condition_variable_any answered_;
  std::set<std::string> under_way_;
};

// The facts on which the use of a summary depends, and that only data can tell. Each call gives nothing if its probe
// fails, or would begin after the deadline; the summary is then not used. For one thread.
class Probes {
 public:
  using File = catalog::pb::DataFile;
  using Column = catalog::pb::Column;
  using FindTable = std::function<std::shared_ptr<const catalog::Table>(const SummaryLookUp&)>;

  // Some rows of a file, by the values that they have in an integer or date column.
  struct Touched {
    std::vector<int64_t> values;
    uint64_t rows = 0;  // That have one of the values.
  };

  Probes(ProbeAnswers& answers, std::function<ProbeAnswer(const Probe&)> run, const Cancellation* cancel,
         Instant deadline)
      : answers_(answers), run_(std::move(run)), cancel_(cancel), deadline_(deadline) {}

  // As DigestQuery gives it. Also empty if `find` gives null, or a table lacks a column.
  std::optional<std::string> Digest(const SummaryLookUp& look_up, const FindTable& find);
  // Likewise for MembersQuery.
  std::shared_ptr<const ProbeAnswer> Members(const SummaryLookUp& look_up, const FindTable& find,
                                             const std::set<int>& buckets);
  // Those of `others` that store a value of the column which `file` stores too. Masks are ignored.
  std::optional<std::vector<const File*>> Sharing(const File& file, const std::vector<const File*>& others,
                                                  const Column& column);
  // These two also give nothing if one of the rows has no `key`, or they have too many.
  std::optional<Touched> SharedRows(const File& file, const File& other, const Column& column, const Column& key);
  // Between two entries of one data file. Also empty if `now` has a row that `before` lacks.
  std::optional<Touched> DeletedRows(const File& before, const File& now, const Column& key);

 private:
  std::shared_ptr<const ProbeAnswer> Ask(const std::string& question, const std::function<Probe()>& probe);
  std::shared_ptr<const ProbeAnswer> AskOfTables(const std::string& question, const SummaryLookUp& look_up,
                                                 const FindTable& find,
                                                 const std::function<std::string(const TableText&)>& query);
  void Keep(const std::string& question, std::shared_ptr<const ProbeAnswer> answer);
  std::optional<Touched> AskForRows(const std::string& question, const File& file, const Column& key,
                                    const std::function<Probe()>& keys);

  ProbeAnswers& answers_;
  const std::function<ProbeAnswer(const Probe&)> run_;
  const Cancellation* const cancel_;  // May be null.
  const Instant deadline_;
};

}  // namespace varve::sql
