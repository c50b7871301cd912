#include "coordinator/compaction/merges.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/cancel_scope.h"
#include "base/in_parallel.h"
#include "base/metrics.h"
#include "catalog/files/masked_file.h"
#include "coordinator/compaction/period_plan.h"
#include "coordinator/transaction/transaction.h"
#include "coordinator/write/rewrites.h"
#include "load/write/mask_writer.h"

namespace varve::coordinator {
namespace {

constexpr size_t kMostWaiters = 1 << 16;
constexpr size_t kMostCommitsAtOnce = 16;

// The pieces get equal shares of the live rows, so a sort that a fault has interrupted goes on with what is left.
std::vector<std::optional<Piece>> CutIntoPieces(const MergeTask& task, load::Loader& loader) {
  if (task.pieces == 1) return {std::nullopt};
  const catalog::pb::DataFile& file = task.files[0].file;
  const std::vector<uint32_t> dead = file.has_mask() ? loader.NewMaskWriter()->Read(file) : std::vector<uint32_t>();
  size_t passed = 0;
  const auto position_of = [&](uint64_t live_row) {
    while (passed < dead.size() && dead[passed] <= live_row + passed) ++passed;
    return static_cast<uint32_t>(live_row + passed);
  };
  std::vector<std::optional<Piece>> pieces;
  for (size_t piece = 0; piece < task.pieces; ++piece) {
    const uint32_t begin = position_of(file.row_count() * piece / task.pieces);
    pieces.emplace_back(Piece{begin, position_of((file.row_count() * (piece + 1) / task.pieces) - 1) + 1});
  }
  return pieces;
}

}  // namespace

// A job becomes one version. Its upload is its own, so that the files of a lost race are swept at once.
struct Merges::Job {
  sql::Fragment FragmentOfSlice(size_t slice) const {
    exec::pb::WritePlan plan = task.plan;
    *plan.mutable_namer() = ticket->namer();
    for (const catalog::LiveFile& live : task.files) {
      exec::pb::RewriteInput& input = *plan.add_inputs();
      *input.mutable_file() = live.file;
      input.set_begin_row(piece ? piece->begin : 0);
      input.set_end_row(piece ? piece->end : catalog::StoredRows(live.file));
    }
    if (slice > 0) plan.mutable_slice()->set_from(task.cuts[slice - 1]);
    if (slice < task.cuts.size()) plan.mutable_slice()->set_below(task.cuts[slice]);
    sql::Fragment fragment = FragmentOf(plan, task.cuts.size() + 1);
    // Or all the pieces would go to the one worker that owns their file.
    if (piece) DisownFile(fragment);
    return fragment;
  }

  std::shared_ptr<catalog::Snapshot> snapshot;  // The transaction takes it once the first slice starts.
  catalog::TableDefinition table;
  MergeTask task;
  std::optional<Piece> piece;
  std::vector<exec::pb::Written> written;  // There is one for each slice.
  size_t unfinished = 0;
  Instant began = Now();
  std::exception_ptr error;
  std::optional<Transaction> transaction;
  std::optional<FileNames::Ticket> ticket;
};

Merges::Merges(MergeCommitter committer, sql::Exchange& exchange)
    : committer_(std::move(committer)), exchange_(exchange), waiters_(kMostWaiters) {}

Merges::~Merges() = default;

void Merges::SetLimits(size_t rewrites_at_once, size_t workers) {
  most_running_ = rewrites_at_once;
  most_sorting_ = kSortsPerWorker * std::max<size_t>(workers, 1);
}

bool Merges::HasRoom(bool sorts_anew) const {
  return running_ < most_running_ && (!sorts_anew || sorting_ < most_sorting_);
}

bool Merges::HasRoomFor(const MergeTask& task) const { return HasRoom(task.sorts_anew); }

bool Merges::IsMerging(catalog::TableId table) const {
  return std::ranges::any_of(jobs_ | std::views::values, [&](const auto& job) { return job->table.id == table; });
}

std::set<catalog::FileId> Merges::BusyFiles() const {
  std::set<catalog::FileId> busy;
  for (const auto& job : jobs_ | std::views::values) {
    for (const catalog::LiveFile& live : job->task.files) busy.insert(catalog::DataId(live.file));
  }
  return busy;
}

void Merges::Add(const std::shared_ptr<catalog::Snapshot>& snapshot, const catalog::TableDefinition& table,
                 const MergeTask& task) {
  const size_t slices = task.cuts.size() + 1;
  for (const std::optional<Piece> piece : CutIntoPieces(task, committer_.services.loader)) {
    jobs_.emplace(++last_number_,
                  std::make_unique<Job>(snapshot, table, task, piece, std::vector<exec::pb::Written>(slices), slices));
    for (size_t place = 0; place < slices; ++place) queue_.push_back({last_number_, place});
  }
  StartQueued();
}

void Merges::DropQueued() {
  std::erase_if(queue_, [&](const Slice& slice) { return !jobs_.at(slice.job)->transaction; });
  std::erase_if(jobs_, [](const auto& numbered) { return !numbered.second->transaction; });
}

void Merges::StartQueued() {
  for (auto slice = queue_.begin(); slice != queue_.end() && running_ < most_running_;) {
    if (HasRoom(jobs_.at(slice->job)->task.sorts_anew)) {
      Start(*slice);
      slice = queue_.erase(slice);
    } else {
      ++slice;
    }
  }
}

// Each slice that starts gets exactly one reply, even if it fails here.
void Merges::Start(Slice slice) {
  Job& job = *jobs_.at(slice.job);
  ++running_;
  sorting_ += job.task.sorts_anew ? 1 : 0;
  try {
    if (job.error) std::rethrow_exception(job.error);
    if (!job.transaction) {
      job.transaction.emplace(committer_.services.meta, std::move(job.snapshot));
      job.ticket.emplace(committer_.services.file_names, job.transaction->upload());
    }
    waiters_.Submit([this, slice, batches = exchange_.Start(job.FragmentOfSlice(slice.place)),
                     owner = memory::CurrentOwner(), cancel = CancelScope::Current()]() mutable {
      Reply reply{slice};
      try {
        const memory::WorkingFor scope(owner);
        const CancelScope statement(cancel);
        reply.written = AwaitWritten(*batches);
      } catch (...) {
        reply.error = std::current_exception();
      }
      batches.reset();
      Deliver(std::move(reply));
    });
  } catch (...) {
    Deliver({.slice = slice, .error = std::current_exception()});
  }
}

void Merges::Deliver(Reply reply) {
  const memory::WorkingFor never_refused(memory::kNobody);
  const std::lock_guard lock(mutex_);
  replies_.push_back(std::move(reply));
  has_replies_.notify_one();
}

std::vector<Merges::Ended> Merges::Await(Duration longest) {
  StartQueued();
  std::unique_lock lock(mutex_);
  has_replies_.wait_for(lock, committer_.cancel.token(), longest, [&] { return !replies_.empty(); });
  committer_.cancel.ThrowIfCanceled();
  std::vector<Reply> replies = std::exchange(replies_, {});
  lock.unlock();

  std::vector<std::unique_ptr<Job>> whole;
  for (Reply& reply : replies) {
    Job& job = *jobs_.at(reply.slice.job);
    --running_;
    sorting_ -= job.task.sorts_anew ? 1 : 0;
    job.written[reply.slice.place] = std::move(reply.written);
    if (!job.error) job.error = reply.error;
    if (--job.unfinished == 0) whole.push_back(std::move(jobs_.extract(reply.slice.job).mapped()));
  }
  // The workers should not stand idle during the commits.
  StartQueued();
  // Commits that are sent together share a write to the store. But the pieces of one file would only conflict.
  const auto pieces = std::ranges::stable_partition(whole, [](const auto& job) { return !job->piece; });
  const size_t others = whole.size() - pieces.size();
  std::vector<Ended> ended(others);
  InParallel(others, kMostCommitsAtOnce, [&](size_t job, size_t) { ended[job] = End(*whole[job]); });
  for (const auto& job : pieces) ended.push_back(End(*job));
  return ended;
}

Merges::Ended Merges::End(Job& job) const {
  Ended ended{.table = job.table.id, .name = job.table.name, .sorted_anew = job.task.sorts_anew, .error = job.error};
  if (job.error) return ended;
  MergedFiles merged{.inputs = std::move(job.task.files), .piece = job.piece};
  for (exec::pb::Written& slice : job.written) {
    merged.outputs.append_range(slice.files());
    merged.origins.push_back({{std::from_range, slice.origin_parts()}, std::move(*slice.mutable_end_of_origins())});
  }
  for (const catalog::pb::NewFile& file : merged.outputs) ended.outputs.push_back(file.file().id());
  static metrics::Counter wide("wide_merges_total", "Merges of a period that several workers shared by its keys");
  if (!job.task.cuts.empty()) {
    wide.Add();
    spdlog::info("merged {} files of {} in {} slices", merged.inputs.size(), catalog::DisplayName(job.table.name),
                 job.written.size());
  }
  try {
    ended.version = committer_.Commit(*job.transaction, job.table, merged);
    if (std::ranges::any_of(merged.inputs, IsLarge)) {
      const auto rows = merged.outputs | std::views::transform([](const auto& out) { return out.file().row_count(); });
      spdlog::info("a merge of {} files of {} with {} rows has {} after {} ms", merged.inputs.size(),
                   catalog::DisplayName(job.table.name), std::ranges::fold_left(rows, uint64_t{0}, std::plus()),
                   ended.version ? "committed" : "lost a race", (Now() - job.began) / 1ms);
    }
  } catch (...) {
    ended.error = std::current_exception();
  }
  return ended;
}

}  // namespace varve::coordinator
