#include "coordinator/write/masking.h"

#include <algorithm>
#include <set>

#include "base/text.h"
#include "catalog/files/masked_file.h"
#include "coordinator/write/checks.h"
#include "exec/write/worker_writes.h"

namespace varve::coordinator {
namespace {

// Costs are in bytes rewritten. See journal/masks.md.
// Another object for each scan to read, and the small file of updated rows that compaction must merge.
constexpr uint64_t kCostOfMask = 256 << 10;
// With more than this part of a file dead, compaction would soon rewrite it anyway.
constexpr uint64_t kRowsPerDeadRow = 8;
// A smaller table is likely to be joined whole, which is cheapest if its rows stay in one file and in their order.
constexpr double kLeastTableBytes = 16 << 20;

std::set<std::string> NamesMadeNotNull(const sql::AlterColumns& statement) {
  std::set<std::string> names;
  for (const sql::ColumnChange& change : statement.changes) {
    if (change.verb == sql::ColumnChange::Verb::kSetNotNull && change.to.not_null())
      names.insert(Lowercase(change.name));
  }
  for (const sql::DeclaredKey& key : statement.new_keys) {
    if (key.kind == catalog::pb::Key::PRIMARY) names.insert_range(key.columns | std::views::transform(Lowercase));
  }
  return names;
}

}  // namespace

bool ShouldMask(const catalog::Table& table, const exec::FileChanges& changes, std::string_view setting) {
  const catalog::pb::DataFile& file = changes.input.file();
  const uint64_t rows = catalog::StoredRows(file);
  // An entry takes its birth from a committed one.
  if (setting == "never" || !changes.covers_file() || file.birth_version() == 0 || rows > UINT32_MAX) return false;
  if (setting == "always") return true;
  const double row_bytes = static_cast<double>(file.bytes()) / static_cast<double>(rows);
  const uint64_t dead_rows = file.mask().dead_rows() + changes.positions.size();
  const double cost = kCostOfMask + row_bytes * static_cast<double>(dead_rows * kRowsPerDeadRow);
  return cost < static_cast<double>(file.bytes()) &&
         row_bytes * static_cast<double>(table.row_count()) >= kLeastTableBytes;
}

Masking::Masking(load::Loader& loader, Rewrites& rewrites, meta::Upload& upload, const catalog::TableDefinition& table,
                 exec::pb::WritePlan plan, const Cancellation& cancel)
    : loader_(loader),
      rewrites_(rewrites),
      cancel_(cancel),
      plan_(std::move(plan)),
      target_{table, [&upload] { return upload.NewFileId(); }},
      masks_(loader.NewMaskWriter()) {
  plan_.set_only_updated_rows(true);
  target_.table.columns.assign_range(plan_.columns());
}

void Masking::Add(exec::FileChanges changes, NewFiles& outputs) {
  masks_->Add(changes.input.file(), std::move(changes.positions), target_.new_file_id(),
              [&outputs](catalog::pb::NewFile masked) { outputs.push_back(std::move(masked)); });
  if (changes.updated == 0) return;
  plan_.clear_inputs();
  *plan_.add_inputs() = std::move(changes.input);
  rewrites_.StartForRows(plan_, [this](const exec::pb::Written& written) {
    files_.append_range(written.files());
    gathered_ += written.rows();
    if (gathered_.size() >= loader_.encoding_bytes()) WriteGathered();
  });
}

NewFiles Masking::Finish() {
  WriteGathered();
  masks_->Finish();
  return std::move(files_);
}

void Masking::WriteGathered() {
  if (gathered_.empty()) return;
  files_.append_range(loader_.WriteRows(exec::RowsOfBatch(plan_, gathered_), target_, cancel_));
  gathered_.clear();
}

void FoldMasksOverNulls(const WriteTools& tools, Transaction& transaction, const sql::AlterColumns& statement) {
  const std::set<std::string> names = NamesMadeNotNull(statement);
  const auto table = names.empty() ? nullptr : transaction.Find(statement.table);
  if (!table) return;
  using Kind = catalog::Predicate::Kind;
  catalog::Predicate has_null{.kind = Kind::kOr};
  for (const catalog::pb::Column& column : table->definition().columns) {
    if (!column.not_null() && names.contains(Lowercase(column.name()))) {
      has_null.children.push_back({.kind = Kind::kIsNull, .column = column.id()});
    }
  }
  std::vector<catalog::LiveFile> masked = table->Prune(has_null);
  std::erase_if(masked, [](const catalog::LiveFile& live) { return !live.file.has_mask(); });
  if (masked.empty()) return;

  transaction.rights().Require(catalog::pb::ADMIN, table->definition());
  transaction.snapshot()->ExpectRewrites();
  const sql::StatementContext context = tools.new_context();
  const FileNames::Ticket ticket(tools.services.file_names, transaction.upload());
  Rewrites rewrites(*context.exchange, RewritesAtOnce(tools.services, tools.warehouse));
  NewFiles added;
  uint64_t rows = 0;
  for (const catalog::LiveFile& live : masked) {
    exec::pb::WritePlan plan = RewritePlan(table->definition(), /*sorted=*/false);
    *plan.mutable_namer() = ticket.namer();
    exec::pb::RewriteInput& input = *plan.add_inputs();
    *input.mutable_file() = live.file;
    input.set_end_row(catalog::StoredRows(live.file));
    rewrites.Start(plan, [&](const NewFiles& files) { added.append_range(files); });
    rows += live.file.row_count();
  }
  rewrites.Finish();
  catalog::pb::Operation operation = RewriteOperation(table->definition(), "ALTER TABLE", masked, added);
  operation.mutable_rewrite()->set_rows_carried(rows);
  CheckNewFiles(tools, transaction, table->definition(), operation);
  transaction.Stage({operation});
}

}  // namespace varve::coordinator
