#include "scan/residence.h"

#include "embedded/instance.h"
#include "scan/unit_columns.h"

namespace varve::scan {

HeatMap& Residence::heat() { return footers_.heat(); }

uint64_t Residence::Open(const catalog::pb::DataFile& file, const Reads& reads) {
  return embedded::IntoDuckDb([&] {
    FileBytes bytes(chunks_, file, reads);
    return footers_.Get(bytes)->schema->kind();
  });
}

Residence::Columns Residence::Fetch(const columns::Unit& unit, const Columns& columns, const Reads& reads,
                                    std::optional<cache::Heat> heat) {
  if (IsOneChunk(unit.file)) return {};
  return embedded::IntoDuckDb([&] {
    FileBytes bytes(chunks_, unit.file, reads);
    const std::shared_ptr<const Footer> footer = footers_.Get(bytes);
    const auto plan = PlanUnit(ScanColumnsOf({.columns = columns}), *footer, unit, bytes, {.any_order = true});
    Columns unconverted;
    if (!plan) return unconverted;
    bytes.FetchHere(plan->chunks);
    cache::DiskCache& cache = chunks_.cache();
    for (const cache::ChunkId& id : heat ? std::span(plan->chunks) : std::span<const cache::ChunkId>())
      cache.Inherit(cache.Contains(id.form) ? id.form : cache::EntryName(id), *heat);
    for (const auto [column, step] : std::views::zip(columns, plan->columns)) {
      if (!step.first_chunk) continue;
      const std::string& form = plan->chunks[*step.first_chunk].form;
      if (!form.empty() && !cache.Contains(form)) unconverted.push_back(column);
    }
    return unconverted;
  });
}

void Residence::Convert(const columns::Unit& unit, const Columns& columns, const Reads& reads) {
  embedded::IntoDuckDb([&] {
    const duckdb::Connection connection(database_);
    UnitColumns source(*connection.context, chunks_, footers_, {.columns = columns, .reads = reads},
                       UnitColumns::Convert::kIfKept);
    source.Start(unit);
    for (size_t position = 0; position < columns.size(); ++position) source.Find(position);
    if (const auto footer = footers_.Find(unit.file.id())) reorderer_.ConsiderNew(*footer, unit);
  });
}

}  // namespace varve::scan
