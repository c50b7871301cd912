#pragma once

#include <span>

#include "catalog/files/file_index.h"

namespace varve::catalog {

// Every node applies a commit before it serves the next read, so the files that it removes are named in runs of IDs.
void NameRemovedFiles(pb::Operation::Rewrite& rewrite, std::span<const LiveFile> files);
FileSelection RemovedFilesOf(const pb::Operation::Rewrite& rewrite);

}  // namespace varve::catalog
