#include "coordinator/write/compaction.h"

#include <ranges>

#include "catalog/files/masked_file.h"
#include "coordinator/transaction/transaction.h"
#include "coordinator/write/rewrites.h"

namespace varve::coordinator {
namespace {

// Small files are among the newest, and so is whatever a compaction wrote.
constexpr size_t kFilesSeenUnasked = 20'000;
constexpr size_t kFilesSeenByOptimize = 1'000'000;
// A round keeps its version pinned, and one table should not keep the others waiting.
constexpr size_t kMostGroupsUnasked = 8;
constexpr int kMostRounds = 32;

// Its upload is its own, so that the files of a lost race are swept at once.
struct Merge {
  Merge(const Services& services, std::shared_ptr<catalog::Snapshot> snapshot)
      : transaction(services.meta, std::move(snapshot)), ticket(services.file_names, transaction.upload()) {}

  Transaction transaction;
  FileNames::Ticket ticket;
};

bool LostARace(const Error& error) {
  return error.code() == sqlstate::kWriteConflict || error.code() == sqlstate::kUndefinedTable;
}

}  // namespace

bool Compaction::RunRound(const std::shared_ptr<catalog::Snapshot>& snapshot, const catalog::Table& table) {
  const catalog::TableDefinition& definition = table.definition();
  const bool asked = effort == Effort::kComplete;
  const auto& cluster_by = definition.options.cluster_by();
  auto files = catalog::NewestFiles(table, cluster_by.empty() ? 0 : cluster_by[0],
                                    asked ? kFilesSeenByOptimize : kFilesSeenUnasked);
  std::erase_if(files, [&](const catalog::RangedFile& ranged) {
    return born_by && ranged.live.file.birth_version() > *born_by && !written.contains(ranged.live.file.id());
  });
  auto groups = PlanCompaction(std::move(files), definition.options, effort);
  if (!asked && groups.size() > kMostGroupsUnasked) groups.resize(kMostGroupsUnasked);
  return Rewrite(snapshot, definition, groups);
}

bool Compaction::AddChecksums(const std::shared_ptr<catalog::Snapshot>& snapshot, const catalog::Table& table) {
  std::vector<std::vector<catalog::LiveFile>> groups;
  const size_t limit = effort == Effort::kComplete ? kFilesSeenByOptimize : kMostGroupsUnasked;
  for (catalog::LiveFile& file : catalog::UncheckedFiles(table, limit)) groups.push_back({std::move(file)});
  return Rewrite(snapshot, table.definition(), groups);
}

bool Compaction::Rewrite(const std::shared_ptr<catalog::Snapshot>& snapshot, const catalog::TableDefinition& definition,
                         const std::vector<std::vector<catalog::LiveFile>>& groups) {
  const bool asked = effort == Effort::kComplete;
  Rewrites rewrites(exchange, rewrites_at_once);
  for (const std::vector<catalog::LiveFile>& group : groups) {
    const auto merge = std::make_shared<Merge>(services, snapshot);
    exec::pb::WritePlan plan = RewritePlan(definition, /*sorted=*/true);
    *plan.mutable_namer() = merge->ticket.namer();
    for (const catalog::LiveFile& live : group) {
      exec::pb::RewriteInput& input = *plan.add_inputs();
      *input.mutable_file() = live.file;
      input.set_end_row(catalog::StoredRows(live.file));
    }
    rewrites.Start(plan, [&, merge](const NewFiles& added) {
      catalog::pb::Operation operation = RewriteOperation(definition, asked ? "OPTIMIZE" : "COMPACT", group, added);
      operation.mutable_rewrite()->set_same_rows(true);
      merge->transaction.Stage({operation});
      try {
        newest_version = merge->transaction.Commit(user, {}, cancel).version;
      } catch (const Error& error) {
        if (!LostARace(error)) throw;
      }
      for (const catalog::pb::NewFile& file : added) written.insert(file.file().id());
    });
  }
  rewrites.Finish();
  return !groups.empty();
}

void Compaction::Complete(const catalog::TableName& name, const std::string& pin_holder) {
  for (int round = 0; round < kMostRounds; ++round) {
    const auto snapshot = services.meta.Pin(pin_holder, meta::PinScope::kTablesRead, cancel);
    const auto table = snapshot->FindTable(name, snapshot->version());
    if (!table || table->definition().kind != catalog::pb::TABLE) {
      throw Error(sqlstate::kUndefinedTable, "table \"{}\" does not exist", catalog::DisplayName(name));
    }
    newest_version = snapshot->version();
    if (!born_by) born_by = newest_version;
    if (!RunRound(snapshot, *table) && !AddChecksums(snapshot, *table)) return;
  }
}

}  // namespace varve::coordinator
