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
#include "sql/summary/looked_up.h"

namespace varve::sql {

using ProbeAnswer = std::vector<duckdb::Value>;  // It has the values of the first column.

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
  // Probes that are too long for a statement to wait for. They run later, at the newest version and with all rights.
  using Errand = std::function<void(Probes&, catalog::Snapshot&)>;

  Probes(ProbeAnswers& answers, std::function<ProbeAnswer(const Probe&)> run,
         std::function<void(catalog::TableId, Errand)> leave, const Cancellation* cancel, Duration patience)
      : answers_(answers), run_(std::move(run)), leave_(std::move(leave)), cancel_(cancel), patience_(patience) {}

  // The errand is about that table, and must hold nothing of the statement. It may be dropped without having run.
  void Leave(catalog::TableId table, Errand errand) const { leave_(table, std::move(errand)); }

  void RaisePatience(Duration patience) { patience_ = std::max(patience_, patience); }
  // The statement has spent this time on something else.
  void AddPatience(Duration time) { patience_ += time; }

  // Whether the look-up finds at most one row for each value. False if `find` gives null, or a table lacks a column.
  // `with_columns`, rows may share a key if they differ in the columns that it reads.
  bool IsUnique(const SummaryLookUp& look_up, const FindTable& find, bool with_columns = false);
  // Whether each row of its first table leads to a value in each of its columns.
  bool FindsNoNull(const SummaryLookUp& look_up, const FindTable& find);
  using BoundsByDataFile = absl::flat_hash_map<catalog::FileId, catalog::Bounds>;
  std::shared_ptr<const BoundsByDataFile> BoundsOf(const catalog::Table& table, catalog::ColumnId column);

  // Runs the probe, unless its answer is kept or another statement is running it.
  std::shared_ptr<const ProbeAnswer> Ask(const Probe& probe);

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
  // Gives the truth that the query finds in the look-up's tables. `subject` names that query.
  bool Holds(std::string subject, const SummaryLookUp& look_up, const FindTable& find,
             const std::function<std::string(const TableText&)>& query);
  // Empty if it has changes that are not committed.
  static std::optional<std::string> NameOfVersion(const catalog::Table& table);

  ProbeAnswers& answers_;
  const std::function<ProbeAnswer(const Probe&)> run_;
  const std::function<void(catalog::TableId, Errand)> leave_;
  const Cancellation* const cancel_;  // May be null.
  const Instant began_ = Now();
  Duration patience_;
};

}  // namespace varve::sql
