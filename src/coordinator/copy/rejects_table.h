#pragma once

#include <span>

#include "load/loader.h"
#include "load/support/rejects.h"

// The table in which a load sets rows aside.
namespace varve::coordinator {

std::vector<catalog::pb::Column> RejectsColumns();

// Throws 42703 unless it has those. It may have more.
void CheckRejectsTable(const catalog::TableDefinition& table);

std::vector<catalog::pb::NewFile> WriteRejects(std::span<const load::Reject> rejects, const load::WriteTarget& target,
                                               load::Loader& loader, const std::filesystem::path& scratch_dir,
                                               const Cancellation& cancel);

}  // namespace varve::coordinator
