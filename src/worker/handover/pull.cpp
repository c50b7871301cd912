#include "worker/handover/pull.h"

#include <absl/cleanup/cleanup.h>

#include <condition_variable>
#include <future>
#include <semaphore>
#include <set>
#include <thread>

namespace varve::worker {
namespace {

// What the lanes of one pull share. A lane is a thread with one batch at a time, so a slow peer holds up no other's
// answer, and no answer's time includes that of storing another.
class Transfer {
 public:
  Transfer(Shelf& shelf, net::Caller& caller, std::vector<Move> moves, const PullOptions& options, size_t threads)
      : shelf_(shelf),
        caller_(caller),
        options_(options),
        cores_(static_cast<ptrdiff_t>(threads)),
        progress_(moves),
        moves_(std::move(moves), threads) {}

  void RunLane() {
    while (const std::optional<MoveQueue::Batch> batch = Next()) {
      std::optional<pb::Entries> come = batch->peer == Move::kOwnDisk ? batch->entries : Fetch(*batch);
      if (come) Keep(batch->entries, *std::move(come));
    }
  }

  uint64_t pulled_bytes() const { return pulled_bytes_; }

 private:
  // A lane waits only while another has a call under way, and each call ends within its patience.
  std::optional<MoveQueue::Batch> Next() {
    std::unique_lock lock(mutex_);
    const absl::Cleanup wake_another = [this] { changed_.notify_one(); };
    for (; !moves_.empty() && Now() < options_.deadline && !options_.stop.stop_requested(); changed_.wait(lock)) {
      if (std::optional<MoveQueue::Batch> batch = moves_.Next()) return batch;
    }
    return std::nullopt;
  }

  std::optional<pb::Entries> Fetch(const MoveQueue::Batch& batch) {
    if (options_.are_standbys) {
      std::this_thread::sleep_until(rest_until_);
      rest_until_ = Now() + Duration(1s) * batch.bytes / (options_.threads * kStandbyBytesPerThreadSecond);
    }
    const Instant sent = Now();
    std::optional<Duration> source_was_busy;
    const absl::Cleanup make_room = [&] {
      const std::lock_guard lock(mutex_);
      moves_.Answered(batch.peer, Now() - sent - source_was_busy.value_or(0s));
      if (!source_was_busy) moves_.GiveUp(batch.peer);
      changed_.notify_one();
    };
    pb::HandoverRequest request;
    *request.mutable_pull() = batch.entries;
    std::optional<pb::Entries> reply = HandoverCall(caller_, batch.peer, request, options_.patience).Await();
    if (reply) source_was_busy = Duration(reply->busy_us());
    return reply;
  }

  // What its holder no longer had counts as made too.
  void Keep(const pb::Entries& asked, pb::Entries come) {
    cores_.acquire();
    const absl::Cleanup release = [this] { cores_.release(); };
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
  std::counting_semaphore<> cores_;
  std::atomic<uint64_t> pulled_bytes_ = 0;
  Instant rest_until_;  // Only standbys rest, and they have one lane.
  std::mutex mutex_;
  std::condition_variable changed_;
  KeyProgress progress_;
  MoveQueue moves_;
};

size_t LanesFor(std::span<const Move> moves) {
  std::set<std::string_view> peers;
  uint64_t bytes = 0;
  for (const Move& move : moves) {
    peers.insert(move.peer);
    bytes += DiskBytesOf(move.entry);
  }
  return std::min(peers.size() + bytes / kBatchBytes, TransferWindow::kMostBatches);
}

}  // namespace

uint64_t Pull(Shelf& shelf, net::Caller& caller, std::vector<Move> moves, const PullOptions& options) {
  if (moves.empty()) return 0;
  const size_t lanes = options.are_standbys ? 1 : LanesFor(moves);
  const size_t threads = std::clamp(options.threads, kFewestPullThreads, kMostPullThreads);
  Transfer transfer(shelf, caller, std::move(moves), options, threads);
  // If the system refuses a thread, std::async leaves its work to this one.
  std::vector<std::future<void>> helpers(lanes - 1);
  for (std::future<void>& helper : helpers) helper = std::async(&Transfer::RunLane, &transfer);
  transfer.RunLane();
  for (std::future<void>& helper : helpers) helper.get();
  return transfer.pulled_bytes();
}

}  // namespace varve::worker
