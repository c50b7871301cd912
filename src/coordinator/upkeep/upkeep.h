#pragma once

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "coordinator/upkeep/attachment_reader.h"
#include "coordinator/upkeep/build_failures.h"
#include "coordinator/upkeep/chooser.h"
#include "coordinator/upkeep/copy_builder.h"
#include "coordinator/upkeep/damage_reports.h"
#include "coordinator/upkeep/errands.h"
#include "coordinator/upkeep/running_builds.h"
#include "coordinator/upkeep/state_preparer.h"
#include "coordinator/upkeep/step_waits.h"
#include "coordinator/upkeep/summary_keeper.h"
#include "coordinator/upkeep/table_plan.h"
#include "sql/derived/derived_use.h"

namespace varve::coordinator {

// Builds and drops the sorted copies and summaries of the tables that hash to this coordinator. If two coordinators
// disagree about that, they only waste work. It carries out what others decide: Chooser says what a table should have,
// UpkeepPlanner when to visit it and at what pace, and TablePlan which parts of copies to build. SummaryKeeper looks
// after the summaries on threads of its own. Thread-safe.
class Upkeep : public sql::DerivedHost {
 public:
  Upkeep(const Services& services, std::shared_ptr<store::ObjectStore> store);
  ~Upkeep() override { Stop(); }

  // The work in the background runs between these two.
  void Start();
  void Stop();

  void Serve(net::Server& server) const { failures_.Serve(server); }
  Traffic& traffic() { return traffic_; }
  StatePreparer& preparer() { return preparer_; }
  StepWaits& step_waits() { return step_waits_; }

  Hurry HurryOf(catalog::TableId table) const { return planner_.HurryOf(table, Now()); }

  // For OPTIMIZE: builds all that the table's present files lack, on that warehouse.
  void Complete(const catalog::TableName& table, const std::string& warehouse, const Cancellation& cancel);

  std::string ReadAttachment(const catalog::pb::DataFile& attachment) override { return attachments_.Read(attachment); }
  void DropDamaged(const Error& error) override { damage_.Note(error); }
  void NoteWanted(catalog::DefinitionId summary) override { summary_planner_.NoteWanted(summary, Now()); }
  void RunLater(catalog::TableId table, std::string warehouse, Errands::Work work) override {
    errands_.Add({table, std::move(warehouse), std::move(work)});
  }
  std::vector<sql::DerivedState> List(const catalog::Table& table, const sql::DerivedRights& rights) override;

 private:
  using Outcome = UpkeepPlanner::Outcome;

  static size_t BytesOfClassMaps();

  void Work(const std::stop_token& stop);
  // Choices have a thread of their own, since building a part of a copy can take a minute.
  void Choose(const std::stop_token& stop);
  std::vector<catalog::TableId> FindTables(const Cancellation& cancel);
  // Returns whether it has begun to build anything.
  bool TendIfDue(catalog::TableId table, const Cancellation& cancel);
  Outcome Tend(const Visit& visit);
  // Commits the plan's drops, and returns its tasks. `outcome` becomes kPutOff if part of the plan must wait.
  std::vector<BuildTask> Plan(const Visit& visit, const catalog::DerivedFiles& registry, Outcome& outcome);
  // It waits for the builds only if the visit is an OPTIMIZE's.
  Outcome BuildAll(const Visit& visit, const std::vector<BuildTask>& tasks);
  // Returns false if it has noted a failure.
  bool TryToBuild(const Visit& visit, const BuildTask& task);
  void Build(const Visit& visit, const BuildTask& task);
  void ForgetPassedFailures();

  const Services& services_;
  const std::shared_ptr<store::ObjectStore> store_;
  const std::unique_ptr<Builder> copies_ = NewCopyBuilder();
  AttachmentReader attachments_{*store_};
  Traffic traffic_{services_, *store_};
  UpkeepPlanner planner_;
  Chooser chooser_{services_, traffic_, planner_};
  DamageReports damage_{services_.meta};
  BuildFailures failures_;
  OverloadPause minor_copies_;
  SummaryPlanner summary_planner_;
  sql::ClassMaps class_maps_{BytesOfClassMaps()};
  SummaryKeeper summaries_{services_, *store_, {summary_planner_, planner_, failures_, damage_, class_maps_}};
  StatePreparer preparer_{services_, *store_, summary_planner_, class_maps_};
  StepWaits step_waits_{services_};
  Errands errands_{services_, *store_};

  std::mutex mutex_;  // It guards `tended_`.
  std::condition_variable_any changed_;
  std::set<catalog::TableId> tended_;  // Some thread is visiting each of these just now.
  Cancellation stopping_;
  RunningBuilds copy_builds_{UpkeepPlanner::kMostCopyJobs};
  std::jthread thread_;
  std::jthread choosing_;
};

}  // namespace varve::coordinator
