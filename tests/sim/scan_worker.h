#pragma once

#include <map>
#include <optional>

#include "schedule/relocation.h"
#include "schedule/scan_queue.h"
#include "schedule/thresholds.h"
#include "sim/scan_link.h"
#include "sim/shuffle_rows.h"

namespace varve::sim {

// The shipped ScanQueue with simulated threads. A batch's output lists the row groups that were really "scanned", as
// lines of "file row_group", so that it can be checked without trusting the units that the batch names.
// Stages give ShuffleRows instead; see shuffle_worker.cpp.
class ScanWorker : schedule::ScanQueue::Effects {
 public:
  using Receiver = std::function<void(schedule::pb::FromWorker)>;

  ScanWorker(World& world, ShuffleBoard& board, std::string name)
      : process(world, std::move(name)), world_(world), board_(board), threads_(1 + world.random.Below(3)) {
    board.workers[process.name()] = this;
  }

  void Start() {
    process.Start();
    links_.clear();
    outputs.clear();
    queue_.emplace(static_cast<Effects&>(*this), kPartitionBytes);
    free_threads_ = threads_;
    busy_until = world_.now();
    process.Every(schedule::kHeartbeatPeriod, [this] {
      queue_->Heartbeat(world_.now());
      Wake();
    });
  }

  void Crash(Duration noticed_within) {
    process.Crash();
    for (const auto& [id, link] : links_) link.first->Break(noticed_within);
  }

  void Accept(schedule::LinkId id, const std::shared_ptr<ScanLink>& link, Receiver coordinator) {
    links_[id] = {link, std::move(coordinator)};
    link->OnClose(ScanLink::kWorker, [this, id] {
      queue_->CloseLink(id);
      links_.erase(id);
    });
    queue_->OpenLink(id, world_.now());
  }

  void Receive(schedule::LinkId id, const schedule::pb::ToWorker& message) {
    queue_->Receive(id, message, world_.now());
    Wake();
  }

  schedule::ScanQueue& queue() { return *queue_; }

  Process process;
  Duration unit_time = 5ms;
  size_t padding_bytes = 0;
  bool reaches_store = true;
  std::string_view store_error = sqlstate::kUnavailable;
  bool reaches_peers = true;
  std::map<schedule::OutputId, std::shared_ptr<const ShuffleRows>> outputs;
  Instant warming_until;
  Instant busy_until;

 private:
  static constexpr uint64_t kPartitionBytes = 8 << 20;
  static constexpr Duration kFetchTimeout = 3s;

  struct OpenScan : schedule::ScanQueue::Attachment {
    void OnWork(const schedule::pb::FileWork&) override {}
    void OnDropped() override { dropped = true; }
    void OnRelocated(const schedule::pb::Relocation& moves) override {
      schedule::Apply(moves, *task.mutable_locations());
    }

    std::optional<ShufflePlan> plan;  // Of a stage.
    exec::pb::ShuffleTask task;
    std::optional<ShuffleRows> broadcasts;  // Read once.
    bool dropped = false;
  };

  struct Thread {
    OpenScan& scan() const { return static_cast<OpenScan&>(*turn.attachment); }

    schedule::ScanQueue::Turn turn;
    std::string output;
    ShuffleRows rows;
  };

  void Copy(schedule::pb::ToWorker::Copy, uint64_t) override {
    process.After(world_.random.Between(0s, 100ms), [this] { queue_->Copied(world_.random.Below(4), world_.now()); });
  }
  void Discard(schedule::OutputId output) override { outputs.erase(output); }
  void Adopt(schedule::LinkId link, uint64_t move, schedule::pb::ToWorker::Adopt request) override;
  // Null if it cannot be had now.
  std::shared_ptr<const ShuffleRows> Fetch(const std::string& address, schedule::OutputId output) const;
  // Gives the holder that it could not read, if any.
  std::optional<uint64_t> ReadInput(const OpenScan& scan, int input, const exec::pb::Partition& part,
                                    ShuffleRows& into) const;
  std::optional<uint64_t> RunUnit(Thread& thread, const columns::Unit& unit);
  void StepStage(const std::shared_ptr<Thread>& thread, const columns::Unit& unit, Instant give_up);
  void SetStageOutput(Thread& thread, schedule::pb::FromWorker::Batch& batch);

  void Send(schedule::LinkId id, schedule::pb::FromWorker message) override {
    const auto& [link, receive] = links_.at(id);
    // A padded batch stands for a large one, whose status goes by itself.
    if (padding_bytes > 0 && !message.batch().output().empty()) {
      schedule::pb::FromWorker status;
      status.mutable_status()->Swap(message.mutable_status());
      message.clear_status();
      link->SendBehind(ScanLink::kCoordinator, [receive, message] { receive(message); });
      message = std::move(status);
    }
    link->Send(ScanLink::kCoordinator, [receive, message = std::move(message)] { receive(message); });
  }

  std::shared_ptr<schedule::ScanQueue::Attachment> Attach(schedule::pb::ToWorker::Assign& first) override {
    const auto scan = std::make_shared<OpenScan>();
    if (first.has_shuffle()) scan->plan = board_.plans.at(std::stoull(first.plan()));
    scan->task = first.shuffle();
    return scan;
  }

  void Wake() {
    while (free_threads_ > 0) {
      auto turn = queue_->BeginTurn(schedule::Lane::kShort, world_.now());
      if (!turn) turn = queue_->BeginTurn(schedule::Lane::kLong, world_.now());
      if (!turn) return;
      --free_threads_;
      Step(std::make_shared<Thread>(*std::move(turn)));
    }
  }

  std::optional<schedule::UnitName> NextUnit(schedule::ScanQueue::Turn& turn) {
    if (auto reserved = turn.NextReserved(world_.now())) return reserved;
    return queue_->NextUnit(turn, world_.now()).transform([](const auto& step) { return step.unit; });
  }

  void Step(const std::shared_ptr<Thread>& thread) {
    if (const auto next = reaches_store ? NextUnit(thread->turn) : std::nullopt) {
      thread->output += fmt::format("{} {}\n", next->file->id(), next->row_group);
      const Duration longest = world_.random.Chance(0.01) ? 100 * unit_time : 2 * unit_time;
      const Duration time = world_.random.Between(10us, longest);
      busy_until = std::max(busy_until, world_.now() + time);
      process.After(time, [this, thread, unit = next->ToUnit()] {
        thread->scan().plan ? StepStage(thread, unit, world_.now() + kFetchTimeout) : Step(thread);
      });
      return;
    }
    if (reaches_store) return Finish(*thread);
    queue_->Fail(thread->turn, Error(store_error, "no store"));
    FreeThread();
  }

  void Finish(Thread& thread) {
    schedule::pb::FromWorker::Batch batch;
    batch.set_output(thread.output + std::string(padding_bytes, ' '));
    batch.set_cpu_us((world_.now() - thread.turn.began).count());
    if (thread.scan().plan) SetStageOutput(thread, batch);
    queue_->Finish(thread.turn, std::move(batch), world_.now());
    FreeThread();
  }

  void FreeThread() {
    process.After(10us, [this] {
      ++free_threads_;
      Wake();
    });
  }

  World& world_;
  ShuffleBoard& board_;
  const size_t threads_;
  size_t free_threads_ = 0;
  std::optional<schedule::ScanQueue> queue_;
  std::map<schedule::LinkId, std::pair<std::shared_ptr<ScanLink>, Receiver>> links_;
};

}  // namespace varve::sim
