#pragma once

#include <cstdint>
#include <string>

#include "exec/shuffle/store.h"
#include "schedule/messages.pb.h"
#include "sql/wire/overflow.h"

namespace varve::worker {

// Keeps one turn's output beside the shuffled rows, and so on disk if need be, for the coordinator to fetch.
class Parking : public sql::Overflow {
 public:
  explicit Parking(exec::ShuffleStore& store) : store_(store) {}

  void Add(std::string piece) override;
  void NoteSize(size_t bytes) override { output_bytes_ = bytes; }
  void Clear() override;

  size_t output_bytes() const { return output_bytes_; }
  bool is_used() const { return !segments_.empty() || !unparked_.empty(); }
  // Adds the last piece, and gives `batch` its output. If the disk was full, that is sent after all.
  void Finish(std::string piece, schedule::pb::FromWorker::Batch& batch);

 private:
  exec::ShuffleStore& store_;
  exec::ShuffleStore::Output segments_;
  schedule::pb::FromWorker::Parked parked_;
  std::string unparked_;
  size_t output_bytes_ = 0;
};

}  // namespace varve::worker
