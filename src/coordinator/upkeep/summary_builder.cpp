#include "coordinator/upkeep/summary_builder.h"

#include "sql/engine/summary_work.h"
#include "sql/summary/definitions.h"
#include "sql/summary/queries.h"

namespace varve::coordinator {
namespace {

const catalog::DerivedPart* PartOfSameRows(const BuildJob& job) {
  constexpr auto kId = &catalog::pb::DataFile::id;
  const bool is_same = job.replaced.size() == 1 && !job.replaced[0]->stored.files().empty() &&
                       std::ranges::is_permutation(job.replaced[0]->stored.sources(), job.sources, {}, kId, kId);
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
    const std::optional<sql::pb::SummaryFacts> facts = work.FindFacts(PartOfSameRows(job));
    if (!facts) return part;
    part.set_facts(facts->SerializeAsString());
    const load::WriteTarget target{sql::LayoutOfCells(summary, tools.table->definition()),
                                   [&] { return tools.upload.NewFileId(); }};
    for (auto& file : tools.services.loader.WriteRows(*work.Cells(), target, *tools.cancel))
      *part.add_files() = std::move(file);
    return part;
  }

  double Decay(const catalog::DerivedSet& set, const catalog::DerivedPart& part,
               const std::vector<catalog::pb::DataFile>& live, const BuildTools& tools) override {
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
