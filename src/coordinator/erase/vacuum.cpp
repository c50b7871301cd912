#include "coordinator/erase/vacuum.h"

#include <algorithm>

#include "catalog/files/masked_file.h"
#include "catalog/state/state.h"
#include "coordinator/compaction/merges.h"
#include "coordinator/upkeep/upkeep.h"
#include "coordinator/write/rewrites.h"
#include "coordinator/write/write_tools.h"

namespace varve::coordinator {
namespace {

using catalog::Catalog;
using catalog::Version;

constexpr int kMostRounds = 32;
// Each write that began before a rewrite undoes it. After so many rewrites, the table's other commits wait.
constexpr int kRewritesBeforeHold = 2;
constexpr Duration kHold = 30s;

// A file does not tell the catalog which columns it has, but one that was committed after the table got its present
// columns has no others. This gives the last birth of a file that may have a dropped column, or 0 if there is none.
Version LastBirthWithDroppedColumns(const Catalog& catalog, catalog::TableId id) {
  const auto table = LastDefinitionOfTable(catalog, id);
  if (!table || table->last_column_id <= table->columns.size()) return 0;
  return std::max({table->columns_changed, table->epoch, catalog.state().tables.Find(id)->created()});
}

class Vacuum {
 public:
  Vacuum(const VacuumTools& tools, const sql::Vacuum& statement, std::span<const catalog::TableName> candidates)
      : tools_(tools), statement_(statement), erasure_(FindErasure(before_, candidates)) {}

  std::pair<ReportRows, Version> Run() && {
    if (statement_.is_dry_run) {
      for (const catalog::LiveFile& live : FilesToRewrite(*Pin())) CountRewrite(live.file);
      outcome_.derived_parts = StaleParts(before_, erasure_, MaskedCells::kAreStale, rewritten_).size();
      outcome_.through = LastToExpire(before_.version());
    } else {
      const auto listed = services_.optimized_tables.Add(erasure_.live);
      RewriteAndExpire();
      RebuildDerivedFiles();
    }
    try {
      outcome_.pins = services_.cluster.Pins();
    } catch (const Error& error) {
      if (error.code() != sqlstate::kUnavailable) throw;
    }
    const auto pinned = Pin();
    const Catalog after = services_.meta.CopyCatalog();
    catalog::Visibility visibility(*pinned, after.version(), {after.users(), tools_.user});
    return {Report(before_, after, erasure_, outcome_, visibility), after.version()};
  }

 private:
  std::shared_ptr<catalog::Snapshot> Pin() const {
    return services_.meta.Pin(tools_.run.id(), meta::PinScope::kTablesRead, cancel_);
  }

  // Pinning waits until the catalog has every acknowledged write.
  Catalog Newest() const {
    Pin();
    return services_.meta.CopyCatalog();
  }

  Version LastToExpire(Version newest) const {
    return statement_.retained == 0s ? newest : before_.state().timeline.AgedBy(statement_.retained);
  }

  // It is null if no table had the name.
  std::shared_ptr<const catalog::Table> LiveTable(catalog::Snapshot& snapshot) const {
    if (erasure_.live == 0) return nullptr;
    auto table = snapshot.FindTable(erasure_.name, snapshot.version());
    if (table && table->definition().id == erasure_.live) return table;
    throw Error(sqlstate::kWriteConflict, "table \"{}\" was dropped, renamed or replaced meanwhile; run VACUUM again",
                catalog::DisplayName(erasure_.name));
  }

  // A file that has been seen without a mask or a dropped column, or was written here, has nothing that was deleted
  // before the statement. Any other may, even a new one: a compaction that catches up with a DELETE masks the row in
  // its output.
  bool IsClean(catalog::FileId data_file) const {
    return seen_clean_.contains(data_file) || written_.contains(data_file);
  }

  std::vector<catalog::LiveFile> FilesToRewrite(catalog::Snapshot& snapshot) {
    const auto table = LiveTable(snapshot);
    std::vector<catalog::LiveFile> files = table ? table->Prune({}) : std::vector<catalog::LiveFile>();
    for (const catalog::LiveFile& live : files) {
      if (!live.file.has_mask() && live.file.birth_version() > last_birth_with_dropped_)
        seen_clean_.insert(live.file.id());
    }
    std::erase_if(files, [&](const catalog::LiveFile& live) { return IsClean(catalog::DataId(live.file)); });
    return files;
  }

  // Whether a write has brought such a file back since that version, even if it has gone again.
  bool HasRelapsedSince(Version clean, catalog::Snapshot& snapshot) const {
    const auto table = LiveTable(snapshot);
    const auto is_relapse = [&](const catalog::IndexedFile& file) {
      const bool may_have_any = file.mask.data_id != 0 || file.born <= last_birth_with_dropped_;
      return file.added > clean && may_have_any && !IsClean(file.data_id());
    };
    return table && std::ranges::any_of(table->files().index.Changed(clean, snapshot.version()), is_relapse);
  }

  void CountRewrite(const catalog::pb::DataFile& file) {
    if (rewritten_.insert(catalog::DataId(file)).second)
      ++(file.has_mask() ? outcome_.masked_files : outcome_.files_of_dropped_columns);
  }

  void Rewrite(const std::shared_ptr<catalog::Snapshot>& snapshot, std::vector<catalog::LiveFile> files) {
    const auto table = LiveTable(*snapshot);
    Merges merges({services_, cancel_, Effort::kComplete, tools_.user.name}, tools_.exchange);
    merges.SetLimits(RewritesAtOnce(services_, tools_.warehouse), 1);
    for (catalog::LiveFile& live : files) {
      CountRewrite(live.file);
      merges.Add(snapshot, table->definition(), {{std::move(live)}, RewritePlan(table->definition(), /*sorted=*/true)});
    }
    while (!merges.is_idle()) {
      for (const Merges::Ended& ended : merges.Await()) {
        if (ended.error) std::rethrow_exception(ended.error);
        written_.insert(ended.outputs.begin(), ended.outputs.end());
      }
    }
  }

  void Expire(Version newest) {
    catalog::pb::Write write;
    write.set_user_name(tools_.user.name);
    write.set_user_id(tools_.user.id);
    catalog::pb::Expiry& expiry = *write.mutable_expiry();
    expiry.mutable_table()->set_schema(erasure_.name.schema);
    expiry.mutable_table()->set_name(erasure_.name.name);
    expiry.mutable_table()->set_id(erasure_.live);
    expiry.mutable_table_ids()->Assign(expiring_.begin(), expiring_.end());
    expiry.set_through(outcome_.through = LastToExpire(newest));
    services_.meta.Commit(write, cancel_);
  }

  // Once the expiry is committed, no write can undo the rewrites. So it ends with a look that follows an expiry.
  void RewriteAndExpire() {
    if (expiring_.empty()) return;
    std::optional<TableHolds::Hold> hold;
    std::optional<Version> expired_at;
    for (int round = 0, rewrites = 0; round < kMostRounds; ++round) {
      if (rewrites >= kRewritesBeforeHold) {
        if (!hold) hold.emplace(services_.table_holds, erasure_.live);
        hold->BeginTry(kHold, cancel_);
      }
      const auto snapshot = Pin();
      if (std::vector<catalog::LiveFile> files = FilesToRewrite(*snapshot); !files.empty()) {
        Rewrite(snapshot, std::move(files));
        ++rewrites;
        expired_at.reset();
      } else if (expired_at && !HasRelapsedSince(*expired_at, *snapshot)) {
        return;
      } else {
        Expire(*(expired_at = snapshot->version()));
      }
    }
    throw Error(sqlstate::kWriteConflict, "other writes kept undoing the rewrites of table \"{}\"; run VACUUM again",
                catalog::DisplayName(erasure_.name));
  }

  size_t DropStaleParts(MaskedCells masks) {
    const std::vector<uint64_t> stale = StaleParts(Newest(), erasure_, masks);
    if (stale.empty()) return 0;
    catalog::pb::Write write;
    write.mutable_derived()->mutable_drop_parts()->Assign(stale.begin(), stale.end());
    services_.meta.Commit(write, cancel_);
    return stale.size();
  }

  // The parts go first, so that a build that fails leaves none of them. A build that was under way may add another. A
  // summary with masked cells is folded rather than built anew, but goes too if that fails.
  void RebuildDerivedFiles() {
    outcome_.derived_parts = DropStaleParts(MaskedCells::kWillBeFolded);
    try {
      if (erasure_.live != 0) services_.upkeep.Complete(erasure_.name, tools_.warehouse, cancel_);
    } catch (const Error&) {
      DropStaleParts(MaskedCells::kAreStale);
      throw;
    }
    outcome_.derived_parts += DropStaleParts(MaskedCells::kAreStale);
  }

  const VacuumTools& tools_;
  const sql::Vacuum& statement_;
  const Services& services_ = tools_.services;
  const Cancellation& cancel_ = *tools_.run.cancel();
  const Catalog before_ = Newest();
  const catalog::Rights rights_{before_.users(), tools_.user};
  const Erasure erasure_;
  const std::vector<catalog::TableId> expiring_ = TablesToExpire(before_, erasure_, rights_);
  const Version last_birth_with_dropped_ = LastBirthWithDroppedColumns(before_, erasure_.live);
  DataFiles written_;
  DataFiles seen_clean_;
  DataFiles rewritten_;
  ErasureOutcome outcome_{.is_dry_run = statement_.is_dry_run};
};

}  // namespace

std::pair<ReportRows, Version> RunVacuum(const VacuumTools& tools, const sql::Vacuum& statement,
                                         std::span<const catalog::TableName> candidates) {
  return Vacuum(tools, statement, candidates).Run();
}

}  // namespace varve::coordinator
