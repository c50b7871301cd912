#include "sql/engine/summary_changes.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include "catalog/derived/state_name.h"
#include "catalog/files/masked_file.h"
#include "catalog/files/table_files.h"
#include "catalog/find_column.h"
#include "catalog/stored_places.h"
#include "sql/bind/table_changes.h"
#include "sql/engine/summary_difference.h"
#include "sql/engine/summary_pieces.h"
#include "sql/hidden_columns.h"
#include "sql/summary/expression_text.h"

namespace varve::sql {
namespace {

using catalog::pb::DataFile;
using catalog::pb::StateName;
using TablePtr = std::shared_ptr<const catalog::Table>;

constexpr size_t kMostChanges = 1000;

// Returns null if the table did not exist at that version, or it has left retention.
TablePtr TableAt(catalog::Snapshot& snapshot, catalog::TableId table, catalog::Version at) try {
  return snapshot.FindTableById(table, at);
} catch (const Error& error) {
  if (error.code() != sqlstate::kVersionExpired) throw;
  return nullptr;
}

// A clone or a restore shares files with its source. Any other table's files are not this table's to read.
bool ShareAnyFile(const catalog::Table& one, const catalog::Table& other) {
  absl::flat_hash_set<catalog::FileId> files;
  for (const catalog::LiveFile& live : one.Prune({})) files.insert(catalog::DataId(live.file));
  return std::ranges::any_of(other.Prune({}),
                             [&](const catalog::LiveFile& live) { return files.contains(catalog::DataId(live.file)); });
}

// The files of a version are read with the target's columns, so they give its rows only if it has those too. A
// compaction keeps the rows, but not a column that was dropped before it.
using HasColumns = std::function<bool(const catalog::Table&)>;

// Goes back from change to change, and so passes over loads and compactions.
std::optional<Difference> OfEachChange(const SummaryTarget& target, const StateName& state,
                                       const HasColumns& has_columns) {
  if (target.definition().id != state.table_id()) return std::nullopt;
  catalog::Snapshot& snapshot = target.snapshot();
  const auto table_at = [&](catalog::Version at) {
    TablePtr found = TableAt(snapshot, state.table_id(), at);
    return found && has_columns(*found) ? found : nullptr;
  };
  Difference difference;
  TablePtr table = table_at(target.version());
  if (table && !target.table().files().committed) difference.Add(*table, target.table());
  for (size_t changes = 0; table && table->files().rows_revised > state.as_of() && changes < kMostChanges; ++changes) {
    const catalog::Version change = table->files().rows_revised;
    const TablePtr after = table_at(change);
    table = after ? table_at(change - 1) : nullptr;
    if (table) difference.Add(*table, *after);
  }
  return table && catalog::HasRowsOf(state, *table) ? std::optional(std::move(difference)) : std::nullopt;
}

std::optional<Difference> OfTwoVersions(const SummaryTarget& target, const StateName& state,
                                        const HasColumns& has_columns, const catalog::Table* held) {
  catalog::Snapshot& snapshot = target.snapshot();
  const auto has_rows = [&](const catalog::Table* table) {
    return table != nullptr && catalog::HasRowsOf(state, *table) && has_columns(*table);
  };
  TablePtr found;
  for (const catalog::Version at : {target.version(), state.as_of()}) {
    if (has_rows(held)) break;
    found = TableAt(snapshot, state.table_id(), at);
    held = found.get();
  }
  if (!has_rows(held) || (state.table_id() != target.definition().id && !ShareAnyFile(*held, target.table())))
    return std::nullopt;
  Difference difference;
  difference.Add(*held, target.table());
  return difference;
}

}  // namespace

std::optional<Probe> ChangedRows(const SummaryTarget& target, const StateName& state,
                                 const std::set<catalog::ColumnId>& columns, const catalog::Table* held) {
  const catalog::pb::DerivedDefinition wanted =
      catalog::DefineDerived(catalog::pb::DerivedDefinition::SUMMARY, target.definition(), columns, "");
  const HasColumns has_columns = [&](const catalog::Table& table) { return catalog::Fits(wanted, table.definition()); };
  std::optional<Difference> difference = OfEachChange(target, state, has_columns);
  if (!difference) difference = OfTwoVersions(target, state, has_columns, held);
  if (!difference || (difference->rows > target.table().row_count() && !IsOnePiece(target.table())))
    return std::nullopt;
  if (difference->gone.empty() && difference->come.empty()) return Probe();

  // A row that was deleted and inserted again is in the tail now, so the version that loaded it is compared too.
  catalog::TableDefinition listed{.columns = {HiddenColumn(catalog::kLoadedVersionColumn)}};
  for (const catalog::ColumnId id : columns)
    listed.columns.push_back(catalog::ColumnWithId(target.definition().columns, id));
  const std::vector<catalog::pb::Column> read = catalog::AsStored(std::move(listed)).columns;
  std::vector<std::string> compared;
  compared.reserve(read.size());
  for (const catalog::pb::Column& column : read) compared.push_back(TextsToCompare(column, TextOfColumn(column.id())));
  Probe query;
  std::vector<std::string> sides;
  for (const auto& [files, sign] : {std::pair(&difference->gone, -1), std::pair(&difference->come, 1)}) {
    // One file can come and go several times, but a scan lists each only once.
    std::map<catalog::FileId, size_t> listings;
    std::vector<std::vector<DataFile>> scans;
    for (const DataFile& file : *files) {
      const size_t scan = listings[catalog::DataId(file)]++;
      (scan == scans.size() ? scans.emplace_back() : scans[scan]).push_back(file);
    }
    for (const std::vector<DataFile>& scan : scans) {
      sides.push_back(fmt::format("SELECT *, {} AS weight FROM (FROM varve_changed_files({})) AS input({})", sign,
                                  query.inputs.size(), NamesOf(read)));
      query.inputs.push_back(ProbeInput(scan, read));
    }
  }
  query.text = fmt::format(
      "SELECT {0}, sum(weight)::BIGINT AS sign FROM ({1}) WHERE {2} <= {3} OR {2} = {4} GROUP BY {5} HAVING "
      "sum(weight) <> 0",
      NamesOf(read), fmt::join(sides, " UNION ALL "), TextOfColumn(catalog::kLoadedVersionColumn), state.through(),
      state.as_of(), fmt::join(compared, ", "));
  return query;
}

}  // namespace varve::sql
