#include "exec/write/period_rewrite.h"

#include <deque>

#include "catalog/files/masked_file.h"
#include "exec/write/rewritten_rows.h"
#include "load/periods.h"
#include "load/row_origins.h"
#include "load/write/attachments.h"

namespace varve::exec {
namespace {

constexpr uint64_t kFewestRowsOfShare = 500'000;
constexpr size_t kBytesOfOriginPart = 4 << 20;

struct Share {
  // The reader's next rows, each with its origin.
  duckdb::DataChunk* Next() {
    duckdb::DataChunk* const read = reader->Next();
    numbered.Destroy();
    if (read == nullptr) {
      reader.reset();
      return nullptr;
    }
    for (duckdb::Vector& column : read->data) numbered.data.emplace_back(column);
    auto* const origins = duckdb::FlatVector::GetData<int64_t>(numbered.data.emplace_back(duckdb::LogicalType::BIGINT));
    std::ranges::transform(reader->positions(), origins, std::bind_front(std::plus(), firsts[reader->input()]));
    numbered.SetCapacity(STANDARD_VECTOR_SIZE);
    numbered.SetCardinality(*read);
    return &numbered;
  }

  pb::WritePlan plan;
  std::vector<int64_t> firsts;  // The origin of each input's first position.
  uint64_t rows = 0;
  std::optional<RewrittenRows> reader;  // Only while it is read, since it fetches ahead.
  duckdb::DataChunk numbered;
};

}  // namespace

pb::Written RewritePeriods(duckdb::DatabaseInstance& database, scan::FileScanner& scanner, const pb::WritePlan& plan,
                           const std::shared_ptr<cache::ReadContext>& reads, load::Loader& loader,
                           const load::WriteTarget& target) {
  std::deque<Share> shares;
  pb::WritePlan without_inputs = plan;
  without_inputs.clear_inputs();
  for (uint64_t end = 0; const pb::RewriteInput& input : plan.inputs()) {
    if (shares.empty() || shares.back().rows >= kFewestRowsOfShare) shares.emplace_back().plan = without_inputs;
    *shares.back().plan.add_inputs() = input;
    shares.back().firsts.push_back(static_cast<int64_t>(std::exchange(end, end + catalog::StoredRows(input.file()))));
    shares.back().rows += input.file().row_count();
  }
  std::vector<load::RowSource> sources;
  sources.reserve(shares.size());
  for (Share& share : shares) {
    sources.emplace_back([&] {
      if (!share.reader) share.reader.emplace(database, scanner, share.plan, reads);
      return share.Next();
    });
  }
  const pb::PeriodCuts& cuts = plan.period_cuts();
  load::RowOrigins origins(kBytesOfOriginPart, [&](std::string_view bytes) {
    return load::PutAttachment(loader.store(), target.new_file_id(), bytes);
  });
  const auto files =
      loader.WritePeriods(sources, {cuts.fewest_rows(), {std::from_range, cuts.settled()}, cuts.fewest_joining()},
                          origins, target, reads->cancel);
  pb::Written written;
  written.mutable_files()->Assign(files.begin(), files.end());
  load::Origins recorded = std::move(origins).Finish();
  written.mutable_origin_parts()->Assign(recorded.parts.begin(), recorded.parts.end());
  written.set_end_of_origins(std::move(recorded.end));
  return written;
}

}  // namespace varve::exec
