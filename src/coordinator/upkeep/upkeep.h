#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "coordinator/upkeep/attachment_reader.h"
#include "coordinator/upkeep/build_failures.h"
#include "coordinator/upkeep/build_plan.h"
#include "coordinator/upkeep/builder.h"
#include "coordinator/upkeep/claims.h"
#include "coordinator/upkeep/summary_rules.h"
#include "coordinator/upkeep/traffic.h"
#include "coordinator/upkeep/view_needs.h"
#include "sql/derived/derived_use.h"

namespace varve::coordinator {

// Builds and drops the sorted copies and summaries of the tables that hash to this coordinator. If two coordinators
// disagree about that, they only waste work. Thread-safe.
class Upkeep : public sql::DerivedHost {
 public:
  Upkeep(const Services& services, std::shared_ptr<store::ObjectStore> store);

  // The work in the background runs between these two.
  void Start();
  void Stop();

  void Serve(net::Server& server) const { failures_.Serve(server); }
  Traffic& traffic() { return traffic_; }

  // Whether its queries cost so much, for want of what was chosen, that sorting and building should not give way.
  bool IsHurried(catalog::TableId table);

  // For OPTIMIZE: builds all that the table's present files lack, on that warehouse.
  void Complete(const catalog::TableName& table, const std::string& warehouse, const Cancellation& cancel);

  std::string ReadAttachment(const catalog::pb::DataFile& attachment) override;
  void DropDamaged(const Error& error) override;
  std::vector<sql::DerivedState> List(const catalog::Table& table) override;

 private:
  struct Visit;
  struct Task;
  // How a table gets from what it has to what was last chosen.
  struct Transition {
    Instant hurry_until;
    uint64_t unsorted_rows = 0;                // When the hurry was last renewed.
    std::set<catalog::DefinitionId> minor;     // These gain too little to be built urgently.
    std::set<catalog::DefinitionId> retiring;  // These serve until the others are built.
    Instant retire_by;
    std::map<catalog::DefinitionId, double> gains;
  };

  void Work(const std::stop_token& stop);
  std::vector<catalog::TableId> FindTables(const Cancellation& cancel);
  // By declarations and materialized views.
  Definitions RequiredFor(const catalog::TableDefinition& table);
  // Makes the table's claims those that it requires, and these.
  catalog::pb::DerivedChange Claim(const catalog::TableDefinition& table, const catalog::DerivedFiles& registry,
                                   const Definitions& chosen, const Cancellation& cancel);
  Visit VisitOf(catalog::TableId table, const Cancellation& cancel) const;
  void Choose(catalog::TableId table, std::vector<Sample> samples, const Cancellation& cancel);
  void HurryIfBusy(const catalog::Table& table);
  void Adopt(const BuildTools& tools, const catalog::DerivedFiles& registry, Choice choice);
  void EndTransition(catalog::TableId table, const Transition& transition, const Cancellation& cancel);
  void CheckSuspected();
  void ForgetPassedFailures();
  void DropReported(const Cancellation& cancel);
  // Returns whether it built anything.
  bool Tend(Visit visit);
  std::vector<Task> PlanTasks(const Visit& visit);
  void Build(const Visit& visit, const Task& task);
  // Keeps the error with that set, so that the others go on. Throws only if the visit must fail.
  void NoteFailure(const Visit& visit, const catalog::DerivedSet& set, const catalog::pb::DataFile* source,
                   bool is_declared, const Error& error);
  void Commit(catalog::pb::DerivedChange change, const Cancellation& cancel);

  const Services& services_;
  const std::shared_ptr<store::ObjectStore> store_;
  const Builders builders_ = MakeBuilders();
  AttachmentReader attachments_{*store_};
  Traffic traffic_{services_, *store_};
  ViewNeeds view_needs_{services_};
  BuildFailures failures_;
  Soundings soundings_;  // Only for its own thread.

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::set<catalog::TableId> tended_;  // By some thread, just now.
  std::set<catalog::PartId> damaged_;
  std::map<catalog::PartId, catalog::pb::DataFile> suspected_;  // With the object that could not be read.
  std::map<catalog::TableId, Transition> transitions_;
  Instant paid_until_;  // Work that is not urgent waits until then, and so keeps to its share of the cores.
  std::jthread thread_;
};

}  // namespace varve::coordinator
