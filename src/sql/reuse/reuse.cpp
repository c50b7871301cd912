#include "sql/reuse/reuse.h"

#include <deque>

#include "base/metrics.h"
#include "sql/derived/derived_use.h"
#include "sql/followed_settings.h"
#include "sql/keys/contents.h"
#include "sql/run/query_cursor.h"
#include "sql/savings.h"
#include "sql/short_cuts.h"
#include "sql/split/stage.h"
#include "sql/wire/batch.h"

namespace varve::sql {
namespace {

using Chunk = duckdb::unique_ptr<duckdb::DataChunk>;

constexpr size_t kQuarters = 4;  // Of the memory: one for whole results, the others for partial ones.
constexpr size_t kLargestResultBytes = 1 << 20;
// Rows may be very wide, so they are copied a few at a time.
constexpr duckdb::idx_t kRowsPerCopy = 128;

// Reads the whole result as a batch, unless it is too large. Leaves the chunks that it read in `read`.
std::optional<std::string> ReadIfSmall(Execution& execution, std::deque<Chunk>& read) {
  BatchWriter writer(duckdb::Allocator::DefaultAllocator(), execution.types());
  while (Chunk chunk = execution.Next()) {
    const duckdb::DataChunk& rows = *read.emplace_back(std::move(chunk));
    for (duckdb::idx_t first = 0; first < rows.size(); first += kRowsPerCopy) {
      const duckdb::idx_t count = std::min(kRowsPerCopy, rows.size() - first);
      duckdb::DataChunk part;
      part.InitializeEmpty(execution.types());
      part.Slice(rows, duckdb::SelectionVector(first, count), count);
      writer.Append(part);
      if (writer.Measure() > kLargestResultBytes) return std::nullopt;
    }
  }
  return writer.Finish();
}

std::unique_ptr<Cursor> Replay(std::unique_ptr<Workspace> workspace, std::shared_ptr<const KeptResult> result) {
  static metrics::Counter reused("results_reused_total", "Queries that were given another execution's result");
  reused.Add();
  Savings::Note(Saving::kKeptResult);
  NoteTaken("kept_results");
  SettingsWatch::Note(result->followed);
  StatementState& state = workspace->state();
  state.tables_read.insert_range(result->reads.TablesAt(state.context.snapshot->version()));
  if (state.context.count_reused) state.context.count_reused(result->scanned);
  return MakeCursor(std::move(workspace), result->names, result->types,
                    [result, reader = BatchReader(*result->rows)] mutable -> Chunk {
                      Chunk chunk = duckdb::make_uniq<duckdb::DataChunk>();
                      chunk->Initialize(duckdb::Allocator::DefaultAllocator(), result->types, kRowsPerCopy);
                      return reader.Next(*chunk) ? std::move(chunk) : nullptr;
                    });
}

}  // namespace

class Reuse::ReusingExchange : public InspectingExchange {
 public:
  ReusingExchange(PartialCache& partials, Workspace& workspace)
      : partials_(partials),
        connection_(workspace.connection()),
        workers_(workspace.state().context.exchange),
        count_reused_(workspace.state().context.count_reused) {}

  std::unique_ptr<BatchStream> Start(Fragment fragment) override {
    Count(fragment);
    return workers_->Start(std::move(fragment));
  }

  std::unique_ptr<BatchStream> StartInspected(Fragment fragment, duckdb::LogicalOperator& root) override {
    std::optional<FragmentKeys> keys = embedded::IntoDuckDb([&] { return KeysOf(connection_, fragment, root); });
    if (!keys) return Start(std::move(fragment));
    Count(fragment);
    uint64_t files = 0;
    auto stream = StartWithPartials(partials_, connection_, *workers_, std::move(fragment), std::move(*keys), files);
    if (files > 0 && count_reused_)
      count_reused_({.files_total = files, .files_counted = files, .files_reused = files});
    return stream;
  }

  std::shared_ptr<Shuffle> StartShuffle(Fragment fragment) override {
    Count(fragment);
    return workers_->StartShuffle(std::move(fragment));
  }

  void Restart() override {
    scanned_ = {};
    workers_->Restart();
  }

  // What a query saves that is given this one's result.
  const ScanCounters& scanned() const { return scanned_; }

 private:
  void Count(const Fragment& fragment) {
    scanned_.files_pruned += fragment.files_pruned;
    scanned_.files_reused = scanned_.files_counted += fragment.files.size();
    scanned_.files_total = scanned_.files_pruned + scanned_.files_counted;
  }

  PartialCache& partials_;
  duckdb::ClientContext& connection_;
  const std::shared_ptr<Exchange> workers_;
  const std::function<void(const ScanCounters&)> count_reused_;
  ScanCounters scanned_;
};

Reuse::Reuse(size_t capacity_bytes)
    : results_(capacity_bytes / kQuarters), partials_(capacity_bytes - capacity_bytes / kQuarters) {}

bool Reuse::IsAllowed(const StatementContext& context) {
  const auto setting = context.settings.find(kReuseSetting);
  return setting != context.settings.end() && setting->second == "on" && context.exchange && !context.change &&
         ShortCuts::Of(context.settings).Allows("kept_results");
}

Reuse::Watchers Reuse::Watch(Workspace& workspace) {
  StatementContext& context = workspace.state().context;
  Watchers watchers{std::make_shared<RecordingSnapshot>(context.snapshot, context.as_of.has_value(),
                                                        workspace.state().stability.shows_bounds),
                    std::make_shared<ReusingExchange>(partials_, workspace)};
  context.snapshot = watchers.snapshot;
  context.exchange = watchers.exchange;
  return watchers;
}

std::unique_ptr<Cursor> Reuse::Answer(const ReuseKey& key, std::unique_ptr<Workspace> workspace, const Planner& plan) {
  const StatementState& state = workspace->state();
  const auto today = [&] { return workspace->Run([&] { return workspace->Today(); }); };
  const ContentFinder content_of = [&](const auto& table, const TableColumns& columns) {
    return workspace->Run([&] { return ContentOf(workspace->connection(), table, columns); });
  };
  // The key has the setting that turns derived files off, so without them no result comes from one.
  const std::shared_ptr<DerivedUse> derived = state.context.derived;
  const DerivedRights no_limits;
  auto [kept, lead] = results_.Find(key.digest(), *state.context.snapshot, derived ? derived->rights() : no_limits,
                                    today, content_of, *state.context.cancel);
  if (kept) return Replay(std::move(workspace), std::move(kept));

  SettingsWatch settings;
  const Watchers watchers = Watch(*workspace);
  if (!lead) watchers.snapshot->StopRecording();
  const std::optional<TableReads>& reads = watchers.snapshot->reads();
  const auto can_keep = [&] { return key.CoversAllInputs() && reads && reads->has_tables(); };
  std::unique_ptr<Execution> execution = workspace->Run([&] { return plan(*workspace); });
  if (can_keep()) {
    lead->Announce(*reads);
  } else {
    lead.reset();
  }
  std::deque<Chunk> read;
  workspace->Run([&] {
    execution->Start();
    if (!lead) return;
    std::optional<std::string> rows = ReadIfSmall(*execution, read);
    if (!can_keep()) return;
    lead->Keep(std::make_shared<KeptResult>(
        state.context.snapshot->version(), *reads, state.stability.reads_today ? std::optional(today()) : std::nullopt,
        execution->names(), execution->types(), std::move(rows), watchers.exchange->scanned(),
        derived ? derived->looked_up() : LookedUpColumns(), settings.followed));
  });
  const Execution& described = *execution;
  return MakeCursor(std::move(workspace), described.names(), described.types(),
                    [execution = std::move(execution), read = std::move(read)] mutable -> Chunk {
                      if (read.empty()) return execution->Next();
                      Chunk chunk = std::move(read.front());
                      read.pop_front();
                      return chunk;
                    });
}

}  // namespace varve::sql
