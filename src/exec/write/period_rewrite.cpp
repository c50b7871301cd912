#include "exec/write/period_rewrite.h"

#include <deque>

#include "exec/write/rewritten_rows.h"
#include "load/periods.h"
#include "load/row_origins.h"

namespace varve::exec {
namespace {

constexpr uint64_t kFewestRowsOfShare = 500'000;

struct Share {
  pb::WritePlan plan;
  uint64_t rows = 0;
  std::optional<RewrittenRows> reader;  // Only while it is read, since it fetches ahead.
};

}  // namespace

pb::Written RewritePeriods(duckdb::DatabaseInstance& database, scan::FileScanner& scanner, const pb::WritePlan& plan,
                           const std::shared_ptr<cache::ReadContext>& reads, load::Loader& loader,
                           const load::WriteTarget& target) {
  std::deque<Share> shares;
  for (const pb::RewriteInput& input : plan.inputs()) {
    if (shares.empty() || shares.back().rows >= kFewestRowsOfShare)
      *shares.emplace_back().plan.mutable_columns() = plan.columns();
    *shares.back().plan.add_inputs() = input;
    shares.back().rows += input.file().row_count();
  }
  std::vector<load::RowShare> sources;
  sources.reserve(shares.size());
  for (uint64_t before = 0; Share& share : shares) {
    const auto next = [&] {
      if (!share.reader) share.reader.emplace(database, scanner, share.plan, reads);
      duckdb::DataChunk* const rows = share.reader->Next();
      if (rows == nullptr) share.reader.reset();
      return rows;
    };
    sources.emplace_back(next, std::exchange(before, before + share.rows));
  }
  const pb::PeriodCuts& cuts = plan.period_cuts();
  load::RowOrigins origins(std::min(plan.most_origin_bytes(), loader.encoding_bytes() / 2));
  const auto files =
      loader.WritePeriods(sources, {cuts.fewest_rows(), {std::from_range, cuts.settled()}, cuts.fewest_joining()},
                          origins, target, reads->cancel);
  pb::Written written;
  written.mutable_files()->Assign(files.begin(), files.end());
  written.set_origins(std::move(origins).Finish());
  return written;
}

}  // namespace varve::exec
