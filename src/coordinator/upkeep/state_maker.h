#pragma once

#include <expected>

#include "coordinator/upkeep/summary_plan.h"
#include "coordinator/upkeep/visit.h"
#include "load/support/turns.h"
#include "sql/engine/summary_spreads.h"

namespace varve::coordinator {

// Makes states of one table's summaries for the rows of one visit, which may have uncommitted changes. The workers
// compute the cells as ordinary queries. It uploads files, but commits nothing. Thread-safe.
class StateMaker {
 public:
  enum class Obstacle : uint8_t {
    kBlocked,     // A look-up lacks its table or a column, or finds several rows.
    kNeedsBuild,  // No step leads there, and the table is too large to be built in passing.
    kTooFar,      // One step would cost far more than several that stop at versions in between.
  };
  struct Stop {
    Obstacle obstacle;
    std::string reason;  // This tells users why it is blocked.
  };
  using Made = std::expected<catalog::pb::DerivedPart, Stop>;

  // A summary, and the state to step from.
  struct Start {
    const catalog::DerivedSet& set;
    const catalog::DerivedPart& state;
    bool can_stop = false;  // The changes since are of several versions. Only then can it be too far.
  };

  // All builds that share the `turns` together run so many queries at once, and hold about so much on the workers.
  struct Room {
    load::Turns& turns;
    size_t queries = 1;
    uint64_t bytes = UINT64_MAX;
  };

  // The visit must have an upload. The references must outlive this. `starts` are all the summaries that may be
  // stepped, which share their questions, or those from which a build may take facts.
  StateMaker(const Visit& visit, Pace pace, sql::ClassMaps& class_maps, std::span<const Start> starts);

  // `held` may be an earlier version of the table that has the state's rows, and that the caller keeps pinned.
  Made Step(const Start& start, Folding folding, const catalog::Table* held = nullptr);
  // It also finds the facts of the `unbuilt` summaries, which may come next. `before_query` may throw to end it.
  Made Build(
      const catalog::DerivedSet& set, const Room& room, std::span<const sql::pb::Summary* const> unbuilt = {},
      const std::function<void()>& before_query = [] {});

  // Returns the CPU time that all this has taken so far.
  Duration work() const { return Duration(work_.load()); }

 private:
  // Returns the CPU time that the job took.
  Duration Run(const std::function<void(const BuildTools&, const sql::SummaryTarget&)>& job);

  const Visit& visit_;
  const Pace pace_;
  sql::ClassMaps& class_maps_;
  std::vector<sql::SummaryAndState> round_;
  sql::SharedAnswers answers_;
  std::atomic<Duration::rep> work_ = 0;
};

}  // namespace varve::coordinator
