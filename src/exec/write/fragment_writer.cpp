#include "exec/write/fragment_writer.h"

#include <future>
#include <set>

#include "base/cancel_scope.h"
#include "base/thread_priority.h"
#include "catalog/files/masked_file.h"
#include "embedded/instance.h"
#include "exec/write/copied_rows.h"
#include "exec/write/period_rewrite.h"
#include "exec/write/rewritten_rows.h"
#include "exec/write/spliced_row_groups.h"
#include "exec/write/store_input.h"
#include "sql/copies/copy_columns.h"

namespace varve::exec {
namespace {

// Of rows as they travel. Less goes to the coordinator, or a selective query would leave a tiny file for each thread.
constexpr size_t kFewestBytesForFile = 2 << 20;
constexpr size_t kMostGatheredBytes = 128 << 20;
// Fewer are mostly recent loads, which their owners have.
constexpr uint64_t kFewestRowsFromStore = 4'000'000;

using NewFiles = std::vector<catalog::pb::NewFile>;

std::string ListFiles(const NewFiles& files, pb::Written written = {}) {
  written.mutable_files()->Assign(files.begin(), files.end());
  return written.SerializeAsString();
}

std::string HandBack(std::string rows) {
  pb::Written written;
  written.set_rows(std::move(rows));
  return written.SerializeAsString();
}

std::optional<uint64_t> MostRowsOf(const pb::WritePlan& plan) {
  if (plan.inputs().empty()) return std::nullopt;
  uint64_t rows = 0;
  for (const pb::RewriteInput& input : plan.inputs()) rows += input.end_row() - input.begin_row();
  return rows;
}

// An owner would have to fetch most of a large rewrite's inputs itself, one chunk at a time, and pass them on. The
// store gives whole row groups, and spares the workers two of three transfers.
void ReadLargeInputsFromStore(const pb::WritePlan& plan, cache::ReadContext& reads) {
  if (!reads.ask_peer || plan.has_shape() || MostRowsOf(plan) < kFewestRowsFromStore) return;
  std::set<catalog::FileId> inputs;
  for (const pb::RewriteInput& input : plan.inputs()) inputs.insert(catalog::DataId(input.file()));
  reads.ask_peer = [inputs = std::move(inputs), ask = std::move(reads.ask_peer)](const cache::ChunkId& chunk) {
    return inputs.contains(chunk.file) ? std::nullopt : ask(chunk);
  };
}

// Remembers that its source has ended.
class RemainingUnits : public columns::UnitSource {
 public:
  explicit RemainingUnits(columns::UnitSource& source) : source_(source) {}

  std::optional<columns::Unit> Next() override {
    std::optional<columns::Unit> unit = ended_ ? std::nullopt : source_.Next();
    ended_ = !unit;
    return unit;
  }
  bool ended() const { return ended_; }

 private:
  columns::UnitSource& source_;
  bool ended_ = false;
};

class SortedPieces : public sql::Overflow {
 public:
  SortedPieces(const pb::WritePlan& plan, const load::RowSink& sink) : plan_(plan), sink_(sink) {}

  void Add(std::string piece) override { sink_.add(RowsOfBatch(plan_, piece)); }
  void Clear() override { sink_.start_again(); }

 private:
  const pb::WritePlan& plan_;
  const load::RowSink& sink_;
};

}  // namespace

load::RowSource RowsOfBatch(const pb::WritePlan& plan, std::string_view batch) {
  const auto chunk = std::make_shared<duckdb::DataChunk>();
  chunk->Initialize(duckdb::Allocator::DefaultAllocator(), TypesOf(plan));
  return [chunk, reader = sql::BatchReader(batch)]() mutable {
    chunk->Reset();
    return reader.Next(*chunk) ? chunk.get() : nullptr;
  };
}

class FragmentWriter::OneTask : public OpenFragment {
 public:
  OneTask(FragmentWriter& writer, pb::WritePlan plan, std::shared_ptr<cache::ReadContext> reads)
      : writer_(writer), plan_(std::move(plan)), reads_(std::move(reads)) {}

  std::string Run(columns::UnitSource& units) override {
    if (!units.Next()) return {};
    return plan_.is_hurried() ? writer_.AtPriorityOfQueries([&] { return Write(); }) : Write();
  }

  void Prefetch(const columns::Unit&) override {}

 private:
  std::string Write() {
    if (plan_.only_updated_rows()) return embedded::IntoDuckDb([&] { return GiveUpdatedRows(); });
    const std::shared_ptr<void> loan = writer_.options_.borrow_memory();
    if (plan_.has_copy()) return embedded::IntoDuckDb([&] { return Copy(); });
    if (plan_.has_period_cuts()) return embedded::IntoDuckDb([&] { return SortPeriods(); });
    return embedded::IntoDuckDb([&] { return plan_.has_store_input() ? Load() : ListFiles(Rewrite()); });
  }

  std::string Load() {
    load::Loader& loader = writer_.loader();
    const auto bucket = writer_.options_.open_bucket(plan_.store_input().bucket());
    return LoadFromStore(plan_.store_input(), *bucket, writer_.options_.loader.scratch_dir, loader,
                         writer_.TargetOf(plan_), reads_->cancel)
        .SerializeAsString();
  }

  std::string SortPeriods() {
    load::WriteTarget target = writer_.TargetOf(plan_);
    // The whole period may have too many rows for a sort by columns.
    if (plan_.has_slice()) target.most_rows = MostRowsOfSlice(writer_.scanner_, plan_, reads_);
    return RewritePeriods(writer_.database_, writer_.scanner_, plan_, reads_, writer_.loader(), target)
        .SerializeAsString();
  }

  std::string GiveUpdatedRows() {
    RewrittenRows rows(writer_.database_, writer_.scanner_, plan_, reads_);
    sql::BatchWriter few(duckdb::Allocator::DefaultAllocator(), TypesOf(plan_));
    while (few.Measure() < kFewestBytesForFile) {
      duckdb::DataChunk* chunk = rows.Next();
      if (chunk == nullptr) return HandBack(few.Finish());
      few.Append(*chunk);
    }
    const std::shared_ptr<void> loan = writer_.options_.borrow_memory();
    const std::string batch = few.Finish();
    const load::RowSource first = RowsOfBatch(plan_, batch);
    const auto next = [&] {
      duckdb::DataChunk* chunk = first();
      return chunk != nullptr ? chunk : rows.Next();
    };
    return ListFiles(writer_.loader().WriteRows(next, writer_.TargetOf(plan_), reads_->cancel));
  }

  std::string Copy() {
    CopiedRows rows(writer_.database_, writer_.scanner_, plan_, reads_);
    load::WriteTarget target = writer_.TargetOf(plan_);
    const auto tells_origin = [](catalog::ColumnId key) {
      return key == sql::kSourceColumn || key == sql::kPositionColumn;
    };
    target.keys_in_order = std::ranges::distance(plan_.options().cluster_by() | std::views::reverse |
                                                 std::views::take_while(tells_origin));
    const NewFiles files = writer_.loader().WriteRows([&] { return rows.Next(); }, target, reads_->cancel);
    pb::Written written;
    *written.mutable_copy_facts() = IndexCopy(writer_.database_, writer_.scanner_, plan_, files, reads_);
    return ListFiles(files, std::move(written));
  }

  NewFiles Rewrite() {
    const load::WriteTarget target = writer_.TargetOf(plan_);
    if (const auto groups = SplicedRowGroups::For(writer_.database_, writer_.scanner_, plan_, reads_)) {
      return writer_.loader().Splice([&] { return groups->Next(); }, target, reads_->cancel);
    }
    RewrittenRows rows(writer_.database_, writer_.scanner_, plan_, reads_);
    return writer_.loader().WriteRows([&] { return rows.Next(); }, target, reads_->cancel);
  }

  FragmentWriter& writer_;
  const pb::WritePlan plan_;
  const std::shared_ptr<cache::ReadContext> reads_;
};

class FragmentWriter::Insertion : public OpenFragment {
 public:
  Insertion(FragmentWriter& writer, pb::WritePlan plan, std::shared_ptr<OpenFragment> rows,
            std::shared_ptr<cache::ReadContext> reads)
      : writer_(writer), plan_(std::move(plan)), rows_(std::move(rows)), reads_(std::move(reads)) {}

  std::string Run(columns::UnitSource& source) override {
    if (plan_.by_ranges()) return ListFiles(embedded::IntoDuckDb([&] { return WriteRange(source); }));
    RemainingUnits units(source);
    std::string batch = rows_->Run(units);
    while (!units.ended() && batch.size() < kMostGatheredBytes) batch += rows_->Run(units);
    if (batch.size() >= kFewestBytesForFile) return ListFiles(embedded::IntoDuckDb([&] { return Write(batch); }));
    return HandBack(std::move(batch));
  }

  void Prefetch(const columns::Unit& unit) override { rows_->Prefetch(unit); }

 private:
  // A range may be far larger than the memory.
  NewFiles WriteRange(columns::UnitSource& units) {
    const load::Turns::Turn room = writer_.loader().AwaitRoomForSort(reads_->cancel);
    const std::shared_ptr<void> loan = writer_.options_.borrow_memory();
    const auto make = [&](const load::RowSink& sink) {
      SortedPieces pieces(plan_, sink);
      pieces.Add(rows_->RunInPieces(units, &pieces));
    };
    return writer_.loader().WriteSorted(make, writer_.TargetOf(plan_), reads_->cancel);
  }

  NewFiles Write(std::string_view batch) {
    const std::shared_ptr<void> loan = writer_.options_.borrow_memory();
    return writer_.loader().WriteRows(RowsOfBatch(plan_, batch), writer_.TargetOf(plan_), reads_->cancel);
  }

  FragmentWriter& writer_;
  const pb::WritePlan plan_;
  const std::shared_ptr<OpenFragment> rows_;
  const std::shared_ptr<cache::ReadContext> reads_;
};

std::shared_ptr<OpenFragment> FragmentWriter::Open(pb::WritePlan plan, std::shared_ptr<OpenFragment> rows,
                                                   std::shared_ptr<cache::ReadContext> reads) {
  if (rows) return std::make_shared<Insertion>(*this, std::move(plan), std::move(rows), std::move(reads));
  ReadLargeInputsFromStore(plan, *reads);
  return std::make_shared<OneTask>(*this, std::move(plan), std::move(reads));
}

std::string FragmentWriter::AtPriorityOfQueries(const std::function<std::string()>& work) {
  const auto as_caller = [&work, owner = memory::CurrentOwner(), cancel = CancelScope::Current()] {
    const memory::WorkingFor scope(owner);
    const CancelScope statement(cancel);
    return work();
  };
  std::packaged_task start([&] { return std::async(std::launch::async, as_caller); });
  auto started = start.get_future();
  starter_.Submit(std::move(start));
  return started.get().get();
}

load::Loader& FragmentWriter::loader() {
  std::call_once(loader_made_, [&] { loader_.emplace(options_.loader, options_.store); });
  return *loader_;
}

load::WriteTarget FragmentWriter::TargetOf(const pb::WritePlan& plan) const {
  return {.table = {.columns = {plan.columns().begin(), plan.columns().end()}, .options = plan.options()},
          .new_file_id = [this, namer = plan.namer()] { return options_.new_file_id(namer); },
          .warms_first = !plan.inputs().empty() && !plan.has_shape(),
          .is_interim = plan.is_interim(),
          .is_hurried = plan.is_hurried() && !RunsBehindQueries(),
          .most_rows = MostRowsOf(plan)};
}

}  // namespace varve::exec
