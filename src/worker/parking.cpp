#include "worker/parking.h"

#include "base/error.h"

namespace varve::worker {
namespace {

// The coordinator holds one for each fetch under way.
constexpr size_t kSegmentBytes = 2 << 20;
// No query with stages has this number, so all parked outputs have one query's share of the memory.
constexpr uint64_t kNoQuery = 0;

}  // namespace

void Parking::Add(std::string piece) {
  if (piece.empty()) return;
  if (!unparked_.empty()) {
    unparked_ += piece;
    return;
  }
  const size_t before = segments_.size();
  try {
    for (size_t start = 0; start < piece.size(); start += kSegmentBytes) {
      segments_.push_back(store_.Add(kNoQuery, {}, piece.substr(start, kSegmentBytes)));
    }
  } catch (...) {
    if (CurrentError().code() == sqlstate::kOutOfMemory) throw;
    segments_.resize(before);
    std::string all;
    for (const auto& segment : segments_) all += exec::ShuffleStore::DataOf(*segment);
    Clear();
    unparked_ = std::move(all) + piece;
    return;
  }
  parked_.add_segments_of_piece(segments_.size() - before);
  parked_.set_bytes(parked_.bytes() + piece.size());
}

void Parking::Clear() {
  segments_.clear();
  parked_.Clear();
  unparked_.clear();
  output_bytes_ = 0;
}

void Parking::Finish(std::string piece, schedule::pb::FromWorker::Batch& batch) {
  Add(std::move(piece));
  if (segments_.empty()) return batch.set_output(std::move(unparked_));
  *batch.mutable_parked() = std::move(parked_);
  batch.mutable_parked()->set_id(store_.Publish(std::move(segments_)).id());
}

}  // namespace varve::worker
