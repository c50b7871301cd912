#pragma once

#include <vector>

#include "catalog/write.pb.h"
#include "load/sources/source_file.h"

namespace varve::load {

// The columns of a table that can hold all the files: every name that occurs in them or their folders, in a type that
// every value fits. That takes a pass over each CSV file.
std::vector<catalog::pb::Column> UniteColumns(LoadSession& session, const std::vector<SourceFile>& files,
                                              size_t threads, const Notify& notify);

}  // namespace varve::load
