#pragma once

#include <duckdb/common/types/value.hpp>

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/bounded_map.h"
#include "base/cancel.h"
#include "catalog/files/bounds.h"
#include "sql/summary/digest.h"
#include "sql/table_scan.pb.h"

namespace varve::sql {

// A query over given files. It reads its nth input as varve_changed_files(n), whose columns are c0, c1 and so on.
struct Probe {
  std::string text;
  std::vector<pb::TableScan> inputs;
};
using ProbeAnswer = std::vector<duckdb::Value>;  // Its first column.

pb::TableScan ProbeInput(const std::vector<catalog::pb::DataFile>& files,
                         const std::vector<catalog::pb::Column>& columns);
// All that decides which values a file gives for it.
std::string NameOfProbed(const catalog::pb::Column& column);

// What a coordinator's probes have found. All of it is about immutable files, so nothing goes stale. Thread-safe.
class ProbeAnswers {
 public:
  explicit ProbeAnswers(size_t capacity_bytes) : by_question_(capacity_bytes) {}

 private:
  friend class Probes;

  BoundedMap<std::string, void> by_question_;
  std::mutex mutex_;
  std::condition_variable_any answered_;
  std::map<std::string, Instant> under_way_;  // With the time at which each began.
};

// The facts on which the use of a summary depends, and that only data can tell. Each call gives nothing if its probe
// fails, or would begin once the patience has run out; the summary is then not used. For one thread.
class Probes {
 public:
  using File = catalog::pb::DataFile;
  using Column = catalog::pb::Column;
  using FindTable = std::function<std::shared_ptr<const catalog::Table>(const SummaryLookUp&)>;

  // Some rows, by the values that they have in an integer or date column.
  struct Touched {
    std::vector<int64_t> values;
    uint64_t rows = 0;  // That have one of the values.
  };

  Probes(ProbeAnswers& answers, std::function<ProbeAnswer(const Probe&)> run, const Cancellation* cancel,
         Duration patience)
      : answers_(answers), run_(std::move(run)), cancel_(cancel), patience_(patience) {}

  void RaisePatience(Duration patience) { patience_ = std::max(patience_, patience); }

  // Whether the look-up finds at most one row for each value. False if `find` gives null, or a table lacks a column.
  // `with_columns`, rows may share a key if they differ in the columns that it reads.
  bool IsUnique(const SummaryLookUp& look_up, const FindTable& find, bool with_columns = false);
  // Null unless it IsUnique, also for the type of the column that looks it up.
  std::shared_ptr<const std::string> Digest(const Column& from, const SummaryLookUp& look_up, const FindTable& find);
  // As MembersQuery gives them.
  std::shared_ptr<const ProbeAnswer> Members(const SummaryLookUp& look_up, const FindTable& find,
                                             const std::vector<int64_t>& classes);
  // These three also give nothing if one of the rows has no `key`, or they have too many.
  std::optional<Touched> SharedRows(const File& file, const File& other, const Column& column, const Column& key);
  // Also empty unless it HasOnlyLostRows.
  std::optional<Touched> DeletedRows(const File& before, const File& now, const Column& key);
  // Those of the part's sources that have one of the values in the column, whether they are masked or not.
  std::optional<Touched> RowsWith(const catalog::DerivedPart& part, const Column& column,
                                  const std::vector<int64_t>& values, const Column& key);

  // Of two entries of one data file.
  bool HasOnlyLostRows(const File& before, const File& now);
  using BoundsByDataFile = absl::flat_hash_map<catalog::FileId, catalog::Bounds>;
  std::shared_ptr<const BoundsByDataFile> BoundsOf(const catalog::Table& table, catalog::ColumnId column);

  std::shared_ptr<const ProbeAnswer> Ask(const std::string& question, const std::function<Probe()>& probe);

  // These keep what follows from answers. A subject's first word tells the type.
  template <typename Finding>
  std::shared_ptr<const Finding> Find(const std::string& subject) {
    return std::static_pointer_cast<const Finding>(answers_.by_question_.Find(subject));
  }
  void Keep(const std::string& subject, std::shared_ptr<const void> finding, size_t bytes);
  // Gives `make()`, a container with an item for each file, which is kept for that version of the table.
  template <typename Make>
  auto OfVersion(const std::string& subject, const catalog::Table& table, const Make& make) {
    using Finding = decltype(make());
    const std::optional<std::string> version = NameOfVersion(table);
    auto finding = version ? Find<Finding>(subject + *version) : nullptr;
    if (finding) return finding;
    const memory::WorkingFor shared(memory::kNobody);
    finding = std::make_shared<const Finding>(make());
    if (version) Keep(subject + *version, finding, 2 * finding->size() * sizeof(typename Finding::value_type));
    return finding;
  }

 private:
  struct LookedUp;

  // Empty if it has changes that are not committed.
  static std::optional<std::string> NameOfVersion(const catalog::Table& table);
  // Spares listing the tables' files while their versions stay.
  std::shared_ptr<const std::string> OfLookUp(std::string subject, const SummaryLookUp& look_up, const FindTable& find,
                                              const std::function<std::optional<std::string>(LookedUp&)>& make);
  std::shared_ptr<const ProbeAnswer> AskOfTables(const std::string& question, const LookedUp& found,
                                                 const std::function<std::string(const TableText&)>& query);
  // The probe gives the rows' keys. Its last input has the keys of all rows.
  std::optional<Touched> AskForRows(const std::string& question, const Column& key, const std::function<Probe()>& keys);

  ProbeAnswers& answers_;
  const std::function<ProbeAnswer(const Probe&)> run_;
  const Cancellation* const cancel_;  // May be null.
  const Instant began_ = Now();
  Duration patience_;
};

}  // namespace varve::sql
