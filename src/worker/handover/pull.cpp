#include "worker/handover/pull.h"

#include <future>
#include <thread>

namespace varve::worker {
namespace {

// What the threads of one pull share.
class Transfer {
 public:
  Transfer(Shelf& shelf, net::Caller& caller, std::vector<Move> moves, const PullOptions& options)
      : shelf_(shelf), caller_(caller), options_(options), progress_(moves), moves_(std::move(moves)) {}

  void Work() {
    std::deque<UnderWay> under_way;
    TransferWindow window;
    while (Now() < options_.deadline && !options_.stop.stop_requested()) {
      // Replies that lay waiting through a rest would pass for a slow link.
      const bool may_send = window.HasRoom() && (under_way.empty() || Now() >= rest_until_);
      if (std::optional<MoveQueue::Batch> batch = may_send ? Next() : std::nullopt) {
        if (batch->peer == Move::kOwnDisk) {
          Keep(batch->entries, batch->entries);
          continue;
        }
        window.Sent(batch->bytes);
        under_way.push_back(Ask(*std::move(batch)));
        continue;
      }
      if (under_way.empty()) return;
      Receive(under_way.front(), window);
      under_way.pop_front();
    }
  }

  uint64_t pulled_bytes() const { return pulled_bytes_; }

 private:
  struct UnderWay {
    MoveQueue::Batch batch;
    HandoverCall call;
    Instant sent = Now();
  };

  std::optional<MoveQueue::Batch> Next() {
    const std::lock_guard lock(mutex_);
    return moves_.Next();
  }

  UnderWay Ask(MoveQueue::Batch batch) {
    if (options_.are_standbys) {
      std::this_thread::sleep_until(rest_until_);
      rest_until_ = Now() + Duration(1s) * batch.bytes / (options_.threads * kStandbyBytesPerThreadSecond);
    }
    pb::HandoverRequest request;
    *request.mutable_pull() = batch.entries;
    HandoverCall call(caller_, batch.peer, request, options_.patience);
    return {std::move(batch), std::move(call)};
  }

  void Receive(UnderWay& asked, TransferWindow& window) {
    std::optional<pb::Entries> reply = asked.call.Await();
    window.Answered(asked.batch.bytes, Now() - asked.sent - Duration(reply ? reply->busy_us() : 0));
    if (reply) return Keep(asked.batch.entries, *std::move(reply));
    const std::lock_guard lock(mutex_);
    moves_.GiveUp(asked.batch.peer);
  }

  // What its holder no longer had counts as made too.
  void Keep(const pb::Entries& asked, pb::Entries come) {
    for (const pb::Entry& entry : come.entries()) pulled_bytes_ += entry.blocks().size();
    shelf_.PutIn(std::move(come), options_.are_standbys);
    if (!options_.on_warm) return;
    std::unique_lock lock(mutex_);
    const std::vector<placement::Key> warm = progress_.NoteMade(asked);
    lock.unlock();
    std::ranges::for_each(warm, options_.on_warm);
  }

  Shelf& shelf_;
  net::Caller& caller_;
  const PullOptions& options_;
  std::atomic<uint64_t> pulled_bytes_ = 0;
  Instant rest_until_;  // Only standbys rest, and they have one thread.
  std::mutex mutex_;
  KeyProgress progress_;
  MoveQueue moves_;
};

}  // namespace

uint64_t Pull(Shelf& shelf, net::Caller& caller, std::vector<Move> moves, const PullOptions& options) {
  if (moves.empty()) return 0;
  Transfer transfer(shelf, caller, std::move(moves), options);
  const size_t threads = options.are_standbys ? 1 : std::clamp(options.threads, kFewestPullThreads, kMostPullThreads);
  // If the system refuses a thread, std::async leaves its work to this one.
  std::vector<std::future<void>> helpers(threads - 1);
  for (std::future<void>& helper : helpers) helper = std::async(&Transfer::Work, &transfer);
  transfer.Work();
  for (std::future<void>& helper : helpers) helper.get();
  return transfer.pulled_bytes();
}

}  // namespace varve::worker
