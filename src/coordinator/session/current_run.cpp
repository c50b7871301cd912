#include "coordinator/session/current_run.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/cancel_scope.h"
#include "base/log.h"
#include "coordinator/system/statement_metrics.h"
#include "pgtypes/rewritable_rows.h"

namespace varve::coordinator {
namespace {

class TrackedRows : public pgtypes::Rows, public pgtypes::Rewritable {
 public:
  TrackedRows(std::unique_ptr<pgtypes::Rows> rows, std::shared_ptr<QueryRun> run, CurrentRun& current,
              TimeBudget budget, std::function<Duration()> timeout)
      : rows_(std::move(rows)),
        run_(std::move(run)),
        current_(current),
        budget_(budget),
        timeout_(std::move(timeout)) {}
  ~TrackedRows() override { run_->End(); }

  const std::vector<pgtypes::ResultColumn>& columns() const override { return rows_->columns(); }

  size_t Encode(size_t limit, std::span<const pgtypes::Format> formats, std::string& out) override {
    size_t count = 0;
    WorkFor(run_, current_, budget_, [&] { count = rows_->Encode(limit, formats, out); });
    if (count == 0) run_->End();
    return count;
  }
  void BeginPart() override { budget_ = {timeout_()}; }
  bool RewriteWith(const pgtypes::Rewriter& rewriter) override { return TryRewriteWith(*rows_, rewriter); }

 private:
  const std::unique_ptr<pgtypes::Rows> rows_;
  const std::shared_ptr<QueryRun> run_;
  CurrentRun& current_;
  TimeBudget budget_;
  const std::function<Duration()> timeout_;
};

}  // namespace

void CurrentRun::Set(std::shared_ptr<QueryRun> run) {
  const std::lock_guard lock(mutex_);
  run_ = std::move(run);
}

void CurrentRun::Cancel(Error reason) {
  const std::lock_guard lock(mutex_);
  if (run_) run_->cancel()->Cancel(std::move(reason));
}

void WorkFor(const std::shared_ptr<QueryRun>& run, CurrentRun& current, TimeBudget& budget,
             const std::function<void()>& work) {
  current.Set(run);
  const CancelScope statement(run->cancel());
  const LoggedQuery logged(run->id());
  const bool limited = budget.left > 0s;
  const Instant deadline = Now() + budget.left;
  if (!budget.is_exempt) run->BeginWork(limited ? std::optional(deadline) : std::nullopt);
  const absl::Cleanup end_work = [&] {
    if (!budget.is_exempt) run->EndWork();
  };
  try {
    if (budget.left < 0s) throw schedule::StatementTimedOut();
    run->cancel()->ThrowIfCanceled();
    run->Paced(work);
  } catch (...) {
    const Error error = current.Explain(CurrentError());
    run->End(error.code());
    if (IsSystemFault(error.code())) spdlog::warn("a statement failed with {}: {}", error.code(), error.what());
    throw Error(error);
  }
  if (limited) budget.left = std::max<Duration>(deadline - Now(), 1us);
}

std::unique_ptr<pgtypes::Rows> TrackRows(std::unique_ptr<pgtypes::Rows> rows, std::shared_ptr<QueryRun> run,
                                         CurrentRun& current, TimeBudget budget, std::function<Duration()> timeout) {
  return std::make_unique<TrackedRows>(std::move(rows), std::move(run), current, budget, std::move(timeout));
}

}  // namespace varve::coordinator
