#include "exec/shuffle/session.h"

#include <algorithm>
#include <map>

#include "base/take_reply.h"
#include "base/time.h"
#include "exec/shuffle/slice.h"

#include "base/waiting.h"

namespace varve::exec {
namespace {

constexpr size_t kRepliesAhead = 4;
// Small slices cost round trips and not memory, so each lets this many more be asked for, up to the last figure.
constexpr size_t kSmallReplyBytes = 256 << 10;
constexpr size_t kMoreForSmallReply = 8;
constexpr size_t kMostRepliesAhead = 32;
constexpr size_t kMostOutputsInRequest = 256;
constexpr Duration kCancelCheckPeriod = 10ms;
// A leaving worker may be gone a moment before the news of where its outputs went.
constexpr Duration kWaitForMove = 500ms;

}  // namespace

ShuffleSession::ShuffleSession(ShuffleStore& store, Fetch fetch, pb::ShuffleTask task)
    : store_(store), fetch_(std::move(fetch)), task_(std::move(task)) {
  Relocate(std::move(*task_.mutable_locations()));
  task_.clear_locations();
  lost_holders_.insert_range(task_.lost_holders());
}

void ShuffleSession::GiveUpOn(uint64_t holder) {
  const std::lock_guard lock(mutex_);
  lost_holders_.insert(holder);
  moved_.notify_all();
}

bool ShuffleSession::IsLost(uint64_t holder) const {
  const std::lock_guard lock(mutex_);
  return lost_holders_.contains(holder);
}

void ShuffleSession::Relocate(pb::InputLocations locations) {
  const std::lock_guard lock(mutex_);
  // One that was only paused may have been given outputs again.
  for (const auto& input : locations.inputs()) {
    for (const uint32_t position : input.holders())
      lost_holders_.erase(locations.holders().at(static_cast<int>(position)).worker());
  }
  locations_ = std::make_shared<pb::InputLocations>(std::move(locations));
  moved_.notify_all();
}

std::optional<uint64_t> ShuffleSession::unreadable() const {
  const std::lock_guard lock(mutex_);
  return unreadable_;
}

ShuffleSession::Locations ShuffleSession::locations() const {
  const std::lock_guard lock(mutex_);
  return locations_;
}

ShuffleSession::Locations ShuffleSession::AwaitMove(const Locations& known, uint64_t holder,
                                                    const Cancellation& cancel) {
  std::unique_lock lock(mutex_);
  moved_.wait_for(lock, cancel.token(), kWaitForMove,
                  [&] { return locations_ != known || lost_holders_.contains(holder); });
  if (locations_ != known) return locations_;
  unreadable_ = holder;
  return nullptr;
}

SliceFetcher::SliceFetcher(ShuffleSession& session, uint32_t input, const pb::Partition& partition,
                           const std::vector<uint32_t>& columns, const Cancellation& cancel)
    : session_(session), input_(static_cast<int>(input)), cancel_(cancel) {
  request_.set_first_bucket(partition.first_bucket());
  request_.set_end_bucket(partition.end_bucket());
  request_.mutable_columns()->Assign(columns.begin(), columns.end());

  const ShuffleSession::Locations locations = session.locations();
  const auto& holders = locations->inputs().at(input_).holders();
  const bool divided = partition.pieces() > 0 && partition.divided_input() == input;
  std::map<uint32_t, Errand> errands;
  for (int output = 0; output < holders.size(); ++output) {
    if (!divided || output % partition.pieces() == partition.piece())
      errands[holders[output]].outputs.push_back(output);
  }
  for (auto& [holder, errand] : errands) waiting_.push_back(std::move(errand));
  // Or all readers would ask the same holder first.
  if (!waiting_.empty())
    std::ranges::rotate(waiting_, waiting_.begin() + partition.first_bucket() % std::ssize(waiting_));
  SendMore();
}

std::optional<std::string> SliceFetcher::Next() {
  while (!under_way_.empty()) {
    Errand errand = std::move(under_way_.front());
    under_way_.pop_front();
    if (errand.reply.wait_for(0s) == std::future_status::timeout) {
      const Waiting waiting;
      while (errand.reply.wait_for(kCancelCheckPeriod) == std::future_status::timeout &&
             !session_.IsLost(errand.holder))
        cancel_.ThrowIfCanceled();
    }
    std::string reply;
    try {
      if (errand.reply.wait_for(0s) == std::future_status::timeout)
        throw Error(sqlstate::kUnavailable, "the worker that has them is lost");
      reply = TakeReply(std::move(errand.reply));
    } catch (const Error& error) {
      if (!session_.AwaitMove(errand.locations, errand.holder, cancel_)) {
        throw Error(sqlstate::kUnavailable, "cannot read shuffled rows: {}", error.what());
      }
      Send(std::move(errand));
      continue;
    }
    std::string_view bytes = reply;
    const auto next = TakeHeader<ReplyHeader>(bytes);
    if (next.outputs_done > errand.asked) throw Error(sqlstate::kProtocolViolation, "a worker sent unasked rows");
    errand.outputs.erase(errand.outputs.begin(), errand.outputs.begin() + next.outputs_done);
    errand.first_segment = next.next_segment;
    if (!errand.outputs.empty()) waiting_.push_back(std::move(errand));
    SendMore();
    const size_t ahead = reply.size() > kSmallReplyBytes ? 0 : under_way_.size() + kMoreForSmallReply;
    for (; !waiting_.empty() && under_way_.size() < std::min(ahead, kMostRepliesAhead); waiting_.pop_front())
      Send(std::move(waiting_.front()));
    return reply;
  }
  return std::nullopt;
}

void SliceFetcher::SendMore() {
  for (; !waiting_.empty() && under_way_.size() < kRepliesAhead; waiting_.pop_front())
    Send(std::move(waiting_.front()));
}

void SliceFetcher::Send(Errand errand) {
  errand.locations = session_.locations();
  const pb::InputLocations::Outputs& outputs = errand.locations->inputs().at(input_);
  const uint32_t position = outputs.holders().at(errand.outputs.front());
  pb::SliceRequest request = request_;
  request.set_first_segment(errand.first_segment);
  // After a move they may have several holders.
  for (const int output : errand.outputs) {
    if (outputs.holders().at(output) != position || request.outputs_size() == kMostOutputsInRequest) break;
    request.add_outputs(outputs.ids().at(output));
  }
  const pb::InputLocations::Holder& holder = errand.locations->holders().at(static_cast<int>(position));
  errand.asked = request.outputs_size();
  errand.holder = holder.worker();
  ShuffleStore& store = session_.store_;
  errand.reply = store.Has(request.outputs(0))
                     ? std::async(std::launch::deferred, [&store, request] { return store.Read(request); })
                     : session_.fetch_(holder.address(), request);
  under_way_.push_back(std::move(errand));
}

}  // namespace varve::exec
