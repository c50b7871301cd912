#include "coordinator/dispatch/parked_outputs.h"

#include <deque>
#include <optional>

#include "base/error.h"
#include "base/memory/budget.h"
#include "base/take_reply.h"
#include "exec/shuffle/shuffle.pb.h"
#include "worker/protocol/services.h"

namespace varve::coordinator {
namespace {

constexpr Duration kFetchTimeout = 20s;
constexpr Duration kStopPoll = 50ms;
// With a full disk, segments stay in memory for as long as this much is left for others.
constexpr uint64_t kLeastSpareBytes = 64 << 20;

}  // namespace

class ParkedOutputs::Output : public Pieces {
 public:
  Output(ParkedOutputs& all, const schedule::pb::FromWorker::Parked& parked)
      : all_(all), segments_of_piece_(std::from_range, parked.segments_of_piece()) {}
  ~Output() override { all_.free_memory_ += reserved_bytes_; }

  void Add(std::string segment) {
    if (all_.folders_ && !Reserve(segment.size())) {
      try {
        if (!on_disk_) on_disk_.emplace(*all_.folders_, 0, all_.disk_bytes_);
        on_disk_->Add(std::nullopt, segment);
        segments_.emplace_back();
        return;
      } catch (const std::exception&) {
        if (memory::SpareBytes() < kLeastSpareBytes) throw;
      }
    }
    segments_.emplace_back(std::move(segment));
  }

  std::optional<std::string> Next() override {
    if (segments_of_piece_.empty()) return std::nullopt;
    const size_t count = segments_of_piece_.front();
    segments_of_piece_.pop_front();
    std::string piece = Take();
    piece.reserve(count * piece.size());
    for (size_t taken = 1; taken < count; ++taken) piece += Take();
    return piece;
  }

 private:
  bool Reserve(uint64_t bytes) {
    for (uint64_t free = all_.free_memory_; free >= bytes;) {
      if (!all_.free_memory_.compare_exchange_weak(free, free - bytes)) continue;
      reserved_bytes_ += bytes;
      return true;
    }
    return false;
  }

  std::string Take() {
    std::optional<std::string> segment = std::move(segments_.front());
    segments_.pop_front();
    return segment ? std::move(*segment) : on_disk_->Pop().value();
  }

  ParkedOutputs& all_;
  std::deque<uint32_t> segments_of_piece_;
  std::deque<std::optional<std::string>> segments_;  // Empty for those on disk.
  std::optional<ResultSpool> on_disk_;
  uint64_t reserved_bytes_ = 0;
};

std::unique_ptr<Pieces> ParkedOutputs::Fetch(const net::Address& worker, const schedule::pb::FromWorker::Parked& parked,
                                             const std::stop_token& stop) {
  auto output = std::make_unique<Output>(*this, parked);
  const uint64_t segments = std::ranges::fold_left(parked.segments_of_piece(), uint64_t{0}, std::plus());
  exec::pb::SegmentRequest request;
  request.set_output(parked.id());
  uint64_t bytes = 0;
  for (; request.segment() < segments; request.set_segment(request.segment() + 1)) {
    auto reply = caller_.Call(worker, worker::kSegmentService, request.SerializeAsString(), kFetchTimeout);
    do {
      if (stop.stop_requested()) return nullptr;
    } while (reply.wait_for(kStopPoll) != std::future_status::ready);
    exec::pb::SegmentCopy copy;
    if (!copy.ParseFromString(TakeReply(std::move(reply)))) break;
    bytes += copy.data().size();
    output->Add(std::move(*copy.mutable_data()));
  }
  if (bytes != parked.bytes() || std::ranges::contains(parked.segments_of_piece(), 0U)) {
    throw Error(sqlstate::kProtocolViolation, "a worker's output is not as it announced");
  }
  return output;
}

}  // namespace varve::coordinator
