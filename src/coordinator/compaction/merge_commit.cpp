#include "coordinator/compaction/merge_commit.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "coordinator/compaction/catch_up.h"
#include "coordinator/transaction/transaction.h"
#include "coordinator/write/rewrites.h"
#include "load/write/attachments.h"
#include "load/write/mask_writer.h"

namespace varve::coordinator {
namespace {

constexpr int kMostCatchUps = 4;

bool LostARace(const Error& error) {
  return error.code() == sqlstate::kWriteConflict || error.code() == sqlstate::kUndefinedTable;
}

std::optional<catalog::Version> Replace(const MergeCommitter& committer, Transaction& transaction,
                                        const catalog::TableDefinition& table,
                                        const std::vector<catalog::LiveFile>& inputs, const NewFiles& outputs) {
  catalog::pb::Operation operation =
      RewriteOperation(table, committer.effort == Effort::kComplete ? "OPTIMIZE" : "COMPACT", inputs, outputs);
  operation.mutable_rewrite()->set_same_rows(true);
  try {
    transaction.Stage({operation});
    return transaction.Commit(committer.user, {}, committer.cancel).version;
  } catch (const Error& error) {
    if (!LostARace(error)) throw;
    return std::nullopt;
  }
}

// Gives the masked positions of `entry`. Rows outside a piece are no concern of that piece's merge.
std::vector<uint32_t> DeadWithin(const load::MaskWriter& masks, std::optional<Piece> piece,
                                 const catalog::pb::DataFile& entry) {
  std::vector<uint32_t> dead = entry.has_mask() ? masks.Read(entry) : std::vector<uint32_t>();
  if (piece) std::erase_if(dead, [&](uint32_t position) { return position < piece->begin || position >= piece->end; });
  return dead;
}

// Gives the entries that replace the inputs as they are now, or nothing if another has moved all rows of the piece.
std::optional<NewFiles> Replacements(const MergedFiles& merged, const CaughtUp& caught_up, load::MaskWriter& masks,
                                     meta::Upload& upload) {
  NewFiles entries;
  if (merged.piece) {
    const catalog::pb::DataFile& input = caught_up.inputs.at(0).file;
    std::vector<uint32_t> moved;
    std::ranges::set_difference(std::views::iota(merged.piece->begin, merged.piece->end),
                                DeadWithin(masks, merged.piece, input), std::back_inserter(moved));
    if (moved.empty()) return std::nullopt;
    if (moved.size() < input.row_count()) {
      masks.Add(input, std::move(moved), upload.NewFileId(),
                [&entries](catalog::pb::NewFile rest) { entries.push_back(std::move(rest)); });
      masks.Finish();
    }
  }
  for (const auto& [file, dead] : std::views::zip(merged.outputs, caught_up.dead)) {
    if (dead.empty()) {
      entries.push_back(file);
    } else if (dead.size() < file.file().row_count()) {
      masks.Add(file.file(), dead, upload.NewFileId(), [&entries, stats = file.stats()](catalog::pb::NewFile masked) {
        *entries.emplace_back(std::move(masked)).mutable_stats() = stats;
      });
    }
  }
  masks.Finish();
  return entries;
}

}  // namespace

std::optional<catalog::Version> MergeCommitter::Commit(Transaction& transaction, const catalog::TableDefinition& table,
                                                       const MergedFiles& merged) const {
  // A piece always catches up, since the other pieces of its file change that file's mask.
  if (!merged.piece) {
    if (const auto version = Replace(*this, transaction, table, merged.inputs, merged.outputs)) return version;
    if (!std::ranges::all_of(merged.origins, &load::Origins::are_known)) return std::nullopt;
  }
  const std::shared_ptr<const catalog::Table> before = transaction.base()->FindTable(table.name, transaction.version());
  // A sort takes longer than the time between two repairs of a busy table, so starting again might never end.
  for (int attempt = 0; attempt < kMostCatchUps; ++attempt) {
    transaction.Rebase(services.meta.Pin(user, meta::PinScope::kTablesRead, cancel));
    const auto now = transaction.Find(table.name);
    if (!now || now->definition().id != table.id || now->definition().columns_changed != table.columns_changed) break;
    const std::unique_ptr<load::MaskWriter> masks = services.loader.NewMaskWriter();
    auto caught_up = CatchUp(merged.inputs, merged.outputs, merged.origins, catalog::DiffFiles(before.get(), now.get()),
                             std::bind_front(DeadWithin, std::cref(*masks), merged.piece),
                             std::bind_front(load::GetAttachment, std::ref(services.loader.store())));
    const auto entries = caught_up ? Replacements(merged, *caught_up, *masks, transaction.upload()) : std::nullopt;
    if (!entries) break;
    const auto version = Replace(*this, transaction, table, caught_up->inputs, *entries);
    if (!version) continue;
    if (!merged.piece || !std::ranges::all_of(caught_up->dead, &std::vector<uint32_t>::empty))
      spdlog::info("a compaction of {} has caught up with changes to its rows", catalog::DisplayName(table.name));
    return version;
  }
  return std::nullopt;
}

}  // namespace varve::coordinator
