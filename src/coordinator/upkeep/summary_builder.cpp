#include "coordinator/upkeep/summary_builder.h"

#include <spdlog/spdlog.h>

#include "base/fallback.h"
#include "base/metrics.h"
#include "catalog/files/masked_file.h"
#include "catalog/find_column.h"
#include "coordinator/upkeep/build_plan.h"
#include "coordinator/write/bulk_load.h"
#include "coordinator/write/insertion.h"
#include "sql/engine/summary_work.h"
#include "sql/summary/definitions.h"
#include "sql/summary/queries.h"

namespace varve::coordinator {
namespace {

// Fewer cells cost a coordinator less than a further shuffle costs the workers.
constexpr double kFewestCellsForWorkers = 500'000;

bool HasSources(const catalog::DerivedPart& part, const std::vector<catalog::pb::DataFile>& entries) {
  constexpr auto kId = &catalog::pb::DataFile::id;
  return std::ranges::is_permutation(part.stored.sources(), entries, {}, kId, kId);
}

const catalog::DerivedPart* PartOfSameFiles(const BuildJob& job) {
  const bool is_same =
      job.replaced.size() == 1 && !job.replaced[0]->stored.files().empty() &&
      std::ranges::is_permutation(job.replaced[0]->stored.sources(), job.sources, {}, catalog::DataId, catalog::DataId);
  return is_same ? job.replaced[0] : nullptr;
}

// Empty if `compute` gives no cursor.
std::optional<NewFiles> WriteCells(
    const BuildJob& job, const BuildTools& tools, sql::StatementContext context,
    const std::function<std::unique_ptr<sql::Cursor>(const sql::SummaryWork&)>& compute) {
  static metrics::Counter by_workers("summary_files_of_workers_total", "Files of summaries that workers wrote");
  const sql::pb::Summary& summary = sql::SummaryOf(*job.set);
  const catalog::TableDefinition layout = sql::LayoutOfCells(summary, tools.table->definition());
  double rows = 0;
  for (const catalog::pb::DataFile& source : job.sources) rows += static_cast<double>(source.row_count());
  std::shared_ptr<WritingExchange> writing;
  if (!job.set->parts.empty() && rows * DensityOf(*job.set).rows >= kFewestCellsForWorkers) {
    std::vector<std::string> keys;
    for (const catalog::ColumnId key : layout.options.cluster_by())
      keys.push_back(catalog::ColumnWithId(layout.columns, key).name());
    writing = WritingExchange::Into(context, std::move(keys),
                                    ReadyWorkers(tools.services, catalog::kDefaultWarehouse).size());
    writing->plan = PlanOf(layout, tools.ticket);
    writing->plan->set_is_hurried(job.is_hurried);
  }
  const auto cells = compute(sql::SummaryWork(tools.services.engine, std::move(context), *tools.table, summary));
  if (!cells) return std::nullopt;
  NewFiles files = tools.services.loader.WriteRows(
      *cells, {.table = layout, .new_file_id = [&] { return tools.upload.NewFileId(); }, .is_hurried = job.is_hurried},
      *tools.cancel);
  if (writing) {
    by_workers.Add(writing->files.size());
    files.append_range(writing->files);
  }
  return files;
}

// Masks take nothing from that use, so only OPTIMIZE builds such a part again for them.
constexpr double kDecayOfLocator = 0.001;

bool OnlyLocates(const catalog::DerivedSet& set, const catalog::DerivedPart& part) {
  constexpr uint64_t kMostRowsOfCell = 64;
  uint64_t cells = 0;
  uint64_t rows = 0;
  for (const auto& file : part.stored.files()) cells += file.file().row_count();
  for (const auto& source : part.stored.sources()) rows += source.row_count();
  return sql::IsLocator(sql::SummaryOf(set)) && rows < kMostRowsOfCell * cells;
}

class SummaryBuilder : public Builder {
 public:
  uint64_t RowsOfFullPart() const override { return sql::kCellsOfPart; }
  uint64_t MostSourceRows() const override { return sql::kSourceRowsOfPart; }

  catalog::pb::DerivedPart Build(const BuildJob& job, const BuildTools& tools) override {
    const sql::pb::Summary& summary = sql::SummaryOf(*job.set);
    const sql::StatementContext context = tools.ContextOver(job.sources);
    const sql::SummaryWork work(tools.services.engine, context, *tools.table, summary);
    catalog::pb::DerivedPart part;
    const catalog::DerivedPart* earlier = PartOfSameFiles(job);
    if (earlier && sql::MayHaveMiscomparedTexts(summary, *earlier, tools.table->definition())) earlier = nullptr;
    const std::optional<std::string> outdated = earlier ? work.FindOutdated(*earlier, job.sources) : std::nullopt;
    if (earlier && !outdated && !HasSources(*earlier, job.sources)) earlier = nullptr;
    std::optional<sql::pb::SummaryFacts> facts = work.FindFacts(earlier);
    if (!facts) return part;
    work.AddComparisons(*job.set, job.sources, *facts);
    part.set_facts(facts->SerializeAsString());
    if (outdated == "") {
      *part.mutable_files() = earlier->stored.files();
      return part;
    }
    const auto since = [&](const sql::SummaryWork& writing) {
      return outdated ? writing.CellsWith(*earlier, *outdated) : writing.CellsSince(*earlier, *facts);
    };
    try {
      if (const auto files = earlier ? WriteCells(job, tools, context, since) : std::nullopt) {
        static metrics::Counter refreshed("summary_refreshes_total",
                                          "Parts of summaries of which only outdated cells were computed");
        part.mutable_files()->Assign(files->begin(), files->end());
        refreshed.Add();
        return part;
      }
    } catch (const Error& error) {
      tools.cancel->ThrowIfCanceled();
      NoteFallback("refreshing a summary", error, Expected::kFaultsAndRefusals);
      spdlog::warn("a summary is built without its earlier cells: {}", error.what());
    }
    const NewFiles files = WriteCells(job, tools, context, &sql::SummaryWork::Cells).value();
    part.mutable_files()->Assign(files.begin(), files.end());
    return part;
  }

  double Decay(const catalog::DerivedSet& set, const catalog::DerivedPart& part,
               const std::vector<catalog::pb::DataFile>& live, const BuildTools& tools) override {
    if (sql::MayHaveMiscomparedTexts(sql::SummaryOf(set), part, tools.table->definition())) return 1;
    const bool looks_up = !sql::FactsOf(part).digests().empty() || part.stored.files().empty();
    const bool counts =
        std::ranges::contains(sql::SummaryOf(set).measures(), sql::Measure::DISTINCT_COUNT, &sql::Measure::kind);
    if (!looks_up && !counts && HasSources(part, live)) return 0;
    if (OnlyLocates(set, part)) return kDecayOfLocator;
    if (std::cmp_less(live.size(), part.stored.sources_size())) return 1;
    return sql::SummaryWork(tools.services.engine, tools.Context(), *tools.table, sql::SummaryOf(set))
        .Decay(set, part, live);
  }

  std::string Describe(const catalog::pb::DerivedDefinition& definition,
                       const catalog::TableDefinition& table) const override {
    return sql::Describe(sql::SummaryOf(definition), table);
  }
};

}  // namespace

std::unique_ptr<Builder> NewSummaryBuilder() { return std::make_unique<SummaryBuilder>(); }

}  // namespace varve::coordinator
