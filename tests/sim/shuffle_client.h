#pragma once

#include <algorithm>
#include <functional>
#include <ranges>

#include "schedule/scheduler.h"
#include "sim/process.h"
#include "sim/shuffle_rows.h"

namespace varve::sim {

// A statement that starts a random graph of stages one by one, as a planner does, and starts again when it is told to.
// It checks that each gathered stage gives every row once, and that no two attempts at a unit reach the statement.
class ShuffleClient {
 public:
  struct Rules {
    bool may_fail = false;
    bool may_redo = true;
    std::optional<bool> keeps_spares;
    size_t units_per_worker = schedule::kUnitsPerWorker;
  };

  ShuffleClient(World& world, Process& process, schedule::Scheduler& scheduler, ShuffleBoard& board, Rules rules)
      : world_(world), random_(world.random), process_(process), scheduler_(scheduler), board_(board), rules_(rules) {
    for (uint64_t count = 2 + random_.Below(6); stages_.size() < count;) AddStage(stages_.size() + 1 == count);
    Later();
    if (random_.Chance(0.1)) process_.After(random_.Between(0s, 1s), [this] { Finish(); });
  }

  bool Owns(schedule::ScanId id) const { return std::ranges::contains(stages_, id, &Stage::id); }
  bool done() const { return done_; }

  void Deliver(schedule::ScanId id, schedule::WorkerId from, const schedule::pb::FromWorker::Batch& batch) {
    Stage& stage = Find(id);
    if (stage.request.shuffled) return;
    stage.held.push_back(board_.results.at(std::stoull(batch.output())));
    if (stage.let_go) Read(stage);
    process_.After(random_.Between(0s, read_time_), [this, id, from, bytes = batch.output().size()] {
      scheduler_.Consumed(id, from, bytes, world_.now());
    });
  }

  void LetGo(schedule::ScanId id) {
    Find(id).let_go = true;
    Read(Find(id));
  }

  void Retract(schedule::ScanId id) {
    if (Find(id).let_go) throw Breach("stage {} took back rows that were read", id);
    Find(id).held.clear();
  }

  void End(schedule::ScanId id, const std::optional<Error>& error, const sql::ScanCounters& counters) {
    Stage& stage = Find(id);
    world_.Trace("{} ends stage {}: {}", process_.name(), id, error ? error->what() : "complete");
    if (counters.units_redone > 0 && !rules_.may_redo) throw Breach("stage {} ran units again", id);
    if (error && !rules_.may_fail && (error->code() != sql::kRestartStatement || !rules_.may_redo)) {
      throw Breach("stage {} failed: {}", id, error->what());
    }
    stage.ended = true;
    stage.error = error;
    if (!error && !stage.request.shuffled) {
      Read(stage);
      std::ranges::sort(stage.read);
      if (stage.read != stage.rows) throw Breach("stage {} gave other rows than its {}", id, stage.rows.size());
    }
    if (awaited_ == &stage) Later();
  }

 private:
  struct Stage {
    schedule::ScanRequest request;  // Its inputs are positions in `stages_`.
    ShufflePlan plan;
    std::vector<ShuffleRows::Row> rows;  // What it must give, sorted.
    bool awaited = false;                // Before the next one starts.

    schedule::ScanId id = 0;
    bool ended = false;
    bool let_go = false;
    std::optional<Error> error;
    std::vector<std::shared_ptr<const ShuffleRows>> held;
    std::vector<ShuffleRows::Row> read;
  };

  void AddStage(bool is_last) {
    std::vector<size_t> shuffles;
    for (size_t i = 0; i < stages_.size(); ++i) {
      if (stages_[i].request.shuffled) shuffles.push_back(i);
    }
    Stage stage;
    schedule::ScanRequest& request = stage.request;
    request = {.stealing = random_.Chance(0.9), .buffer_bytes = 16'000, .query = query_};
    request.units_per_worker = rules_.units_per_worker;
    request.keeps_spares = rules_.keeps_spares;
    request.shuffled = shuffles.empty() || (!is_last && random_.Chance(0.75));
    request.hold_bytes = random_.OneOf<uint64_t>({0, 10'000, UINT64_MAX, UINT64_MAX});
    stage.awaited = is_last || random_.Chance(request.shuffled ? 0.3 : 0.8);
    stage.plan.row_bytes = random_.OneOf({1000, 300'000, 5'000'000});
    stage.plan.skew = random_.OneOf({0.0, 0.0, 0.7});

    const bool scans = shuffles.empty() || random_.Chance(0.3);
    for (uint64_t file = scans ? random_.Below(random_.OneOf({3, 12})) : 0; file > 0; --file) {
      auto& data = request.fragment.files.emplace_back();
      data.set_id(file);
      data.set_row_groups(1 + random_.Below(4));
      for (uint32_t group = 0; group < data.row_groups(); ++group) stage.rows.emplace_back(file, group);
    }
    std::ranges::sort(stage.rows);
    for (uint64_t i = shuffles.empty() ? 0 : random_.Below(2) + (scans ? 0 : 1); i > 0; --i) {
      const size_t source = random_.Chance(0.5) ? shuffles.back() : random_.Among(shuffles);
      const bool drives = !scans && request.inputs.empty();
      const bool whole = scans || (!drives && random_.Chance(0.5));
      if (drives) stage.rows = stages_[source].rows;
      request.inputs.push_back({source, whole, drives && random_.Chance(0.5)});
      stage.plan.whole_rows.push_back(whole ? stages_[source].rows.size() : SIZE_MAX);
    }
    stages_.push_back(std::move(stage));
  }

  void Later() {
    awaited_ = nullptr;
    process_.After(random_.Between(0s, think_time_), [this] { Step(); });
  }

  // A failure is noticed only in a stage that is waited for.
  void Step() {
    if (done_) return;
    for (Stage& stage : stages_) {
      if (stage.id == 0) {
        Start(stage);
        return Later();
      }
      if (stage.awaited && !Await(stage)) return;
    }
    for (Stage& stage : stages_) {
      if (!stage.request.shuffled && !Await(stage)) return;
    }
    Finish();
  }

  bool Await(Stage& stage) {
    if (!stage.ended) awaited_ = &stage;
    if (stage.error) stage.error->code() == sql::kRestartStatement ? Restart() : Finish();
    return stage.ended && !stage.error && !done_;
  }

  void Start(Stage& stage) {
    stage.id = stage.plan.stage = kFirstStageId + ++board_.last_number;
    schedule::ScanRequest request = stage.request;
    request.attempt = attempt_;
    request.fragment.plan = std::to_string(board_.plans.size());
    board_.plans.push_back(stage.plan);
    for (schedule::StageInput& input : request.inputs) input.stage = stages_[input.stage].id;
    world_.Trace("{} starts stage {} with {} inputs", process_.name(), stage.id, request.inputs.size());
    request.NumberUnits();
    scheduler_.Start(stage.id, std::move(request), world_.now());
  }

  void Read(Stage& stage) {
    for (const auto& batch : std::exchange(stage.held, {})) {
      seen_.AddLineage(batch->lineage);
      if (seen_.mixed || batch->mixed) throw Breach("stage {} mixed two attempts at one unit", stage.id);
      stage.read.append_range(batch->rows | std::views::values);
    }
  }

  void Restart() {
    if (++attempt_ > kMostRestarts) throw Breach("a statement starts again for ever");
    for (Stage& stage : stages_ | std::views::reverse) {
      if (stage.id == 0 || (stage.request.shuffled && stage.ended && !stage.error)) continue;
      scheduler_.Stop(stage.id, world_.now());
      stage = {stage.request, stage.plan, stage.rows, stage.awaited};
    }
    seen_ = {};
    Later();
  }

  void Finish() {
    if (std::exchange(done_, true)) return;
    for (const Stage& stage : stages_ | std::views::reverse) {
      if (stage.id != 0) scheduler_.Stop(stage.id, world_.now());
    }
  }

  Stage& Find(schedule::ScanId id) { return *std::ranges::find(stages_, id, &Stage::id); }

  static constexpr schedule::ScanId kFirstStageId = 1000;
  static constexpr uint32_t kMostRestarts = 1000;

  World& world_;
  Random& random_;
  Process& process_;
  schedule::Scheduler& scheduler_;
  ShuffleBoard& board_;
  const Rules rules_;
  const uint64_t query_ = ++board_.last_number;
  const Duration read_time_ = random_.OneOf<Duration>({0s, 0s, 300ms});
  const Duration think_time_ = random_.OneOf<Duration>({0s, 20ms, 500ms});

  std::vector<Stage> stages_;
  Stage* awaited_ = nullptr;
  uint32_t attempt_ = 0;
  ShuffleRows seen_;
  bool done_ = false;
};

}  // namespace varve::sim
