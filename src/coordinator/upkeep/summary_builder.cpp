#include "coordinator/upkeep/summary_builder.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "sql/engine/summary_work.h"
#include "sql/summary/definitions.h"
#include "sql/summary/queries.h"

namespace varve::coordinator {
namespace {

bool HasSources(const catalog::DerivedPart& part, const std::vector<catalog::pb::DataFile>& entries) {
  constexpr auto kId = &catalog::pb::DataFile::id;
  return std::ranges::is_permutation(part.stored.sources(), entries, {}, kId, kId);
}

const catalog::DerivedPart* PartOfSameRows(const BuildJob& job) {
  const bool is_same =
      job.replaced.size() == 1 && !job.replaced[0]->stored.files().empty() && HasSources(*job.replaced[0], job.sources);
  return is_same ? job.replaced[0] : nullptr;
}

class SummaryBuilder : public Builder {
 public:
  uint64_t RowsOfFullPart() const override { return sql::kCellsOfPart; }
  uint64_t MostSourceRows() const override { return sql::kSourceRowsOfPart; }

  catalog::pb::DerivedPart Build(const BuildJob& job, const BuildTools& tools) override {
    const sql::pb::Summary& summary = sql::SummaryOf(*job.set);
    const sql::SummaryWork work(tools.services.engine, tools.ContextOver(job.sources), *tools.table, summary);
    catalog::pb::DerivedPart part;
    const catalog::DerivedPart* earlier = PartOfSameRows(job);
    const std::optional<sql::pb::SummaryFacts> facts = work.FindFacts(earlier);
    if (!facts) return part;
    part.set_facts(facts->SerializeAsString());
    const load::WriteTarget target{sql::LayoutOfCells(summary, tools.table->definition()),
                                   [&] { return tools.upload.NewFileId(); }};
    const auto write = [&](sql::Cursor& cells) {
      for (auto& file : tools.services.loader.WriteRows(cells, target, *tools.cancel))
        *part.add_files() = std::move(file);
    };
    try {
      if (const auto cells = earlier ? work.CellsSince(*earlier, *facts) : nullptr) {
        static metrics::Counter refreshed("summary_refreshes_total",
                                          "Parts of summaries of which only changed classes were computed");
        write(*cells);
        refreshed.Add();
        return part;
      }
    } catch (const Error& error) {
      tools.cancel->ThrowIfCanceled();
      spdlog::warn("a summary is built without its earlier cells: {}", error.what());
    }
    write(*work.Cells());
    return part;
  }

  double Decay(const catalog::DerivedSet& set, const catalog::DerivedPart& part,
               const std::vector<catalog::pb::DataFile>& live, const BuildTools& tools) override {
    const bool looks_up = !sql::FactsOf(part).digests().empty() || part.stored.files().empty();
    const bool counts =
        std::ranges::contains(sql::SummaryOf(set).measures(), sql::Measure::DISTINCT_COUNT, &sql::Measure::kind);
    if (!looks_up && !counts && HasSources(part, live)) return 0;
    if (std::cmp_less(live.size(), part.stored.sources_size())) return 1;
    return sql::SummaryWork(tools.services.engine, tools.Context(), *tools.table, sql::SummaryOf(set))
        .Decay(part, live);
  }

  std::string Describe(const catalog::pb::DerivedDefinition& definition,
                       const catalog::TableDefinition& table) const override {
    return sql::Describe(sql::SummaryOf(definition), table);
  }
};

}  // namespace

std::unique_ptr<Builder> NewSummaryBuilder() { return std::make_unique<SummaryBuilder>(); }

}  // namespace varve::coordinator
