#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "cache/chunk_reader.h"
#include "exec/fragment/open_fragment.h"
#include "exec/write/worker_writes.h"

namespace varve::scan {
class Residence;
}

namespace varve::exec {

class ShuffleSession;

struct ExecutorOptions {
  std::filesystem::path scratch_dir;  // For spilling; without one, what does not fit gives 53200.
  uint64_t memory_bytes = 0;
  WorkerWrites writes;
};

// A worker's DuckDB and kernels. Thread-safe; it and its fragments throw nothing but varve::Error.
class Executor {
 public:
  Executor(ExecutorOptions options, cache::ChunkReader& reader);
  ~Executor();

  // Does not wait for I/O. `plan` is sql::Fragment::plan. Canceling `reads` interrupts the fragment's runs.
  // A plan that reads or makes a shuffle needs `shuffles`; the batches of one that makes it are pb::KeptOutput.
  std::shared_ptr<OpenFragment> Open(const std::string& plan, std::shared_ptr<cache::ReadContext> reads,
                                     std::shared_ptr<ShuffleSession> shuffles = nullptr);
  scan::Residence& residence();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace varve::exec
