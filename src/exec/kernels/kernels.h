#pragma once

#include <functional>
#include <memory>

#include "exec/fragment/open_fragment.h"
#include "exec/fragment/runner.h"
#include "exec/kernels/idle_connections.h"
#include "exec/kernels/joins/dimensions.h"
#include "exec/kernels/terms/vocabulary.h"

namespace varve::exec::kernels {

// Runs the fragments that make a sql::kernels::Pipeline. Their batches are those of the general path. Thread-safe.
class Kernels {
 public:
  using OpenGeneral = std::function<std::shared_ptr<OpenFragment>(RunnerSetup)>;

  Kernels(duckdb::DatabaseInstance& database, scan::FileScanner& scanner);

  // Calls `open_general` if the fragment needs the general path, which may show only at its first run.
  std::shared_ptr<OpenFragment> Open(RunnerSetup setup, const OpenGeneral& open_general);

 private:
  Dimensions dimensions_;
  Vocabularies vocabularies_;
  IdleConnections connections_;
};

}  // namespace varve::exec::kernels
