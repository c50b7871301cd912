#include "coordinator/upkeep/table_plan.h"

#include <absl/container/flat_hash_set.h>
#include <cmath>

#include "catalog/files/masked_file.h"
#include "catalog/state/state.h"
#include "coordinator/compaction/compaction.h"
#include "sql/derived/copy_order.h"

namespace varve::coordinator {
namespace {

using catalog::pb::DataFile;

// With so much of a table unserved, its queries cost more than building does.
constexpr double kUrgentShare = 0.02;

// Returns the data files of every version that is kept of these tables.
absl::flat_hash_set<catalog::FileId> KeptDataFiles(const catalog::Catalog& catalog,
                                                   const std::vector<catalog::TableId>& tables) {
  absl::flat_hash_set<catalog::FileId> kept;
  for (const catalog::TableId table : tables) {
    const auto* history = catalog.state().tables.Find(table);
    if (!history) continue;
    for (const catalog::FileIndex& index : history->indexes()) {
      for (const catalog::IndexedFile& file : index.Changed(0, catalog.version())) kept.insert(file.data_id());
    }
  }
  return kept;
}

// Returns those of the table's `files` that the copy is to have.
std::vector<DataFile> FilesOfCopy(const catalog::DerivedSet& set, const catalog::Table& table,
                                  std::vector<DataFile> files) {
  const double share = sql::ShareOfCopy(set.definition->stored);
  if (share == 1) return files;
  std::erase_if(files, [&, ages = AgesOfFiles(table)](const DataFile& file) {
    return ages.at(catalog::DataId(file)) >= share * (set.PartOf(file) ? kGrowthOfBuiltShare : 1);
  });
  return files;
}

}  // namespace

std::shared_ptr<const catalog::Table> NewestOf(const catalog::Catalog& catalog, catalog::TableId table) {
  const auto* history = catalog.state().tables.Find(table);
  return history ? history->At(catalog.version()) : nullptr;
}

TablePlan::TablePlan(const catalog::Table& table, const catalog::DerivedFiles& registry, const catalog::Catalog& newest,
                     Transition transition, bool is_complete, Instant now)
    : table_(table),
      registry_(registry),
      newest_(newest),
      transition_(std::move(transition)),
      is_complete_(is_complete),
      is_hurried_(!is_complete && now < transition_.hurry_until),
      files_(FilesByTime(table)),
      short_lived_(is_complete ? std::set<catalog::FileId>() : FilesAboutToBeReplaced(table)) {}

bool TablePlan::AwaitsSort() const { return is_hurried_ && IsBeingSorted(table_); }

void TablePlan::Add(const catalog::DerivedFiles::Claim& claim, const Builder& builder, const Decay& decay) {
  const catalog::DerivedSet& set = *registry_.sets().at(claim.definition);
  const catalog::TableId own_id = table_.definition().id;
  const std::vector<catalog::TableId> claimants = registry_.ClaimantsOf(set.id);
  // A table without a claim may have a source for ever, but never reads the part.
  std::optional<absl::flat_hash_set<catalog::FileId>> kept;
  const auto outlives_source = [&](const catalog::DerivedPart& part) {
    if (!kept) kept = KeptDataFiles(newest_, claimants);
    return std::ranges::any_of(part.stored.sources(),
                               [&](const DataFile& file) { return !kept->contains(catalog::DataId(file)); });
  };
  const BuildRules rules{.full_part_rows = builder.RowsOfFullPart(),
                         .most_source_rows = builder.MostSourceRows(),
                         .is_complete = is_complete_,
                         .decay = decay,
                         .outlives_source = outlives_source};

  // Clones share files. Each is built for the oldest table that has it, or they would replace each other's parts.
  std::vector<DataFile> own = FilesOfCopy(set, table_, files_);
  std::vector<DataFile> live = own;
  std::set<catalog::FileId> of_elders;
  for (const catalog::TableId other : claimants) {
    const auto clone = other == own_id ? nullptr : NewestOf(newest_, other);
    if (!clone) continue;
    for (const DataFile& file : FilesOfCopy(set, *clone, FilesByTime(*clone))) {
      live.push_back(file);
      if (other < own_id) of_elders.insert(catalog::DataId(file));
    }
  }
  std::erase_if(own, [&](const DataFile& file) { return of_elders.contains(catalog::DataId(file)); });
  for (const catalog::PartId part : PlanDrops(set, live, rules)) drops_.add_drop_parts(part);

  std::vector<PlannedBuild> builds = PlanBuilds(set, own, rules);
  if (builds.empty() && claimants.size() == 1) settled_.insert(set.id);
  if (transition_.retiring.contains(set.id))
    std::erase_if(builds, [&](const PlannedBuild& build) { return !set.PartOf(build.sources.front()); });
  std::erase_if(builds, [&](const PlannedBuild& build) {
    return std::ranges::any_of(build.sources, [&](const DataFile& file) { return short_lived_.contains(file.id()); });
  });
  AddTasks(claim, std::move(builds));
}

void TablePlan::AddTasks(const catalog::DerivedFiles::Claim& claim, std::vector<PlannedBuild> builds) {
  const auto& set = registry_.sets().at(claim.definition);
  const bool is_minor = transition_.minor.contains(set->id);
  const double unserved =
      std::ranges::fold_left(builds | std::views::transform(&PlannedBuild::unserved_rows), 0.0, std::plus());
  const bool is_urgent =
      is_complete_ || (!is_minor && unserved > kUrgentShare * static_cast<double>(table_.row_count()));
  for (PlannedBuild& build : builds | std::views::reverse) {
    BuildJob job{set, std::move(build.sources)};
    for (const DataFile& source : job.sources) {
      const auto* part = set->PartOf(source);
      if (part && !std::ranges::contains(job.replaced, part)) job.replaced.push_back(part);
    }
    // Queries that lack a chosen copy can take all cores. Its minor jobs are rationed before they begin.
    job.is_hurried = (claim.is_chosen && !is_complete_) || (is_urgent && is_hurried_);
    tasks_.push_back({.job = std::move(job),
                      .is_urgent = is_urgent,
                      .is_declared = !claim.is_chosen,
                      .unserved_rows = build.unserved_rows,
                      .serves_nothing = build.unserved_rows >= static_cast<double>(build.rows)});
  }
}

std::vector<BuildTask> TablePlan::TakeTasks() {
  // Refreshes never end, so they follow the rows that have no part at all.
  std::ranges::stable_sort(tasks_, std::greater(), [&](const BuildTask& task) {
    const auto gain = task.is_urgent ? transition_.gains.find(task.job.set->id) : transition_.gains.end();
    return std::tuple(task.is_urgent, task.is_urgent && task.job.replaced.empty(),
                      gain == transition_.gains.end() ? HUGE_VAL : gain->second, task.job.set->parts.empty(),
                      task.is_urgent && task.serves_nothing, task.is_urgent ? 0 : task.unserved_rows);
  });
  return std::move(tasks_);
}

}  // namespace varve::coordinator
