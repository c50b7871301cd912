#pragma once

#include <functional>
#include <memory>
#include <string>

#include "exec/write/write_plan.pb.h"
#include "load/loader.h"

namespace varve::exec {

// The plan of a fragment that writes files: the rows of the fragment with `plan`, or without one, `write`'s inputs.
std::string WithWriting(std::string plan, const pb::WritePlan& write);

// Of a batch that has the plan's columns, and outlives the result.
load::RowSource RowsOfBatch(const pb::WritePlan& plan, std::string_view batch);

// For the fragments that write files.
struct WorkerWrites {
  load::LoaderOptions loader;
  std::shared_ptr<store::ObjectStore> store;
  std::function<catalog::FileId(const pb::FileNamer&)> new_file_id;  // Thread-safe.
  std::function<std::shared_ptr<store::ObjectStore>(const std::string& bucket)> open_bucket;
  // A write holds the result, and the cache makes room for it meanwhile.
  std::function<std::shared_ptr<void>()> borrow_memory = [] { return nullptr; };
};

}  // namespace varve::exec
