#pragma once

#include <memory>
#include <string>

#include "coordinator/write/rewrites.h"
#include "coordinator/write/write_tools.h"
#include "exec/write/change_reader.h"
#include "load/write/mask_writer.h"

namespace varve::coordinator {

inline constexpr const char* kMasksSetting = "masks";

// Whether to mask the changed rows, and not to rewrite their file. `setting` is auto, always or never.
bool ShouldMask(const catalog::Table& table, const exec::FileChanges& changes, std::string_view setting);

// Changes files by masks. The files' owners give the updated rows, which then share a new file. For one thread.
class Masking {
 public:
  // `plan` has the changes' shape and a namer. All the references must outlive it.
  Masking(load::Loader& loader, Rewrites& rewrites, meta::Upload& upload, const catalog::TableDefinition& table,
          exec::pb::WritePlan plan, const Cancellation& cancel);

  // The masked entry is in `outputs` by the end of Finish.
  void Add(exec::FileChanges changes, NewFiles& outputs);
  // Once the rewrites have finished. Gives the files of all the updated rows.
  NewFiles Finish();

 private:
  void WriteGathered();

  load::Loader& loader_;
  Rewrites& rewrites_;
  const Cancellation& cancel_;
  exec::pb::WritePlan plan_;
  load::WriteTarget target_;
  const std::unique_ptr<load::MaskWriter> masks_;
  std::string gathered_;  // A batch of updated rows.
  NewFiles files_;
};

// Rewrites the masked files that may have a NULL in a column that the statement makes NOT NULL. The commit judges by
// statistics, and those count deleted rows too.
void FoldMasksOverNulls(const WriteTools& tools, Transaction& transaction, const sql::AlterColumns& statement);

}  // namespace varve::coordinator
