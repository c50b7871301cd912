#include "coordinator/write/read_check.h"

#include <algorithm>

#include "base/fallback.h"
#include "catalog/state/state.h"
#include "sql/bind/changed_files.h"
#include "sql/engine/matching_rows.h"

namespace varve::coordinator {
namespace {

// One thread judges so many in a few seconds. Beyond that, bounds decide.
constexpr uint64_t kMostRows = 16'000'000;

// Under row policies, a refusal would tell the writer the values of rows that are hidden from her.
bool CanBeReadAs(const catalog::Table* table, const catalog::TableDefinition& seen) {
  if (table == nullptr) return false;
  const catalog::TableDefinition& own = table->definition();
  return own.id == seen.id && own.columns_changed == seen.columns_changed && own.epoch == seen.epoch &&
         !own.options.has_row_rule() && !seen.options.has_row_rule();
}

bool HaveRowsStayed(sql::Engine& engine, const Transaction& work, catalog::TableId id, const catalog::Predicate& rows,
                    const sql::StatementContext& context) {
  catalog::Snapshot& newest = *context.snapshot;
  const auto named = std::ranges::find(work.operations(), id, [](const auto& each) { return each.table().id(); });
  if (named == work.operations().end()) return false;
  // An operation gives the name that the transaction had for the table then, which is mostly the committed one.
  const catalog::TableName name{named->table().schema(), named->table().name()};
  const auto seen = work.committed().FindTable(name, work.version());
  if (!seen || seen->definition().id != id) return false;
  const catalog::TableDefinition& table = seen->definition();
  if (!CanBeReadAs(newest.FindTable(name, newest.version()).get(), table)) return false;

  std::vector<catalog::pb::DataFile> files;
  uint64_t count = 0;
  const auto add = [&](const std::vector<catalog::LiveFile>& some, const std::vector<catalog::LiveFile>& others) {
    for (catalog::LiveFile& live : sql::WithoutSharedRows(some, others)) {
      if (!live.file.has_except()) count += live.file.row_count();
      files.push_back(std::move(live.file));
    }
  };
  for (const catalog::VersionChange& change : newest.Changes(name, work.reads_checked_at(), newest.version())) {
    if (!CanBeReadAs(change.before.get(), table) || !CanBeReadAs(change.after.get(), table)) return false;
    if (change.same_rows) continue;
    add(change.files.added, change.files.removed);
    add(change.files.removed, change.files.added);
  }
  return count <= kMostRows && !sql::MayAnyRowMatch(engine, table, files, rows, context);
}

}  // namespace

bool ClearReadsByRows(const Services& services, Transaction& work, const sql::StatementContext& context) try {
  // This is no older than the snapshot, so what its bounds clear needs no look.
  const catalog::Catalog catalog = services.meta.CopyCatalog();
  const catalog::Version version = context.snapshot->version();
  if (version <= work.reads_checked_at() || catalog.version() < version) return false;
  bool had_doubt = false;
  for (const catalog::pb::Write::Read& read : work.sent_reads()) {
    const catalog::Predicate rows = catalog::ToPredicate(read.rows());
    const catalog::TableHistory* history = catalog.state().tables.Find(read.table_id());
    if (history && !history->MayHaveChanged(work.reads_checked_at(), rows, /*trusts_pins=*/true)) continue;
    if (!HaveRowsStayed(services.engine, work, read.table_id(), rows, context)) return false;
    had_doubt = true;
  }
  if (had_doubt) work.set_reads_checked_at(version);
  return had_doubt;
} catch (const Error& error) {
  context.cancel->ThrowIfCanceled();
  NoteFallback("checking a commit's reads", error, Expected::kFaultsAndRefusals);
  return false;
}

}  // namespace varve::coordinator
