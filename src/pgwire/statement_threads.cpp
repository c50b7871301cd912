#include "pgwire/statement_threads.h"

#include <ranges>

namespace varve::pgwire {
namespace {

// Enough for thousands a second that each wait for workers, and few enough that a flood takes few threads.
constexpr size_t kYoungStatementsPerCpu = 8;
// A thread that has been called may wait long for a core, so several are on their way. More would only wake in vain.
constexpr size_t kMostCalls = 16;

}  // namespace

StatementThreads::StatementThreads(size_t max_threads)
    : pool_(max_threads, 10s, kYoungStatementsPerCpu * UsableCpus()) {}

WaitingRoom::Id StatementThreads::Queue(std::shared_ptr<Client> client, const Claim& claim,
                                        Duration waited_before) noexcept {
  const memory::WorkingFor never_refused(memory::kNobody);
  const std::lock_guard lock(mutex_);
  const Instant since = Now() - waited_before;
  const WaitingRoom::Id id = room_.Add(claim, since);
  waiters_.emplace(id, Waiter{std::move(client), since});
  CallThread();
  return id;
}

std::optional<Duration> StatementThreads::Withdraw(WaitingRoom::Id id) noexcept {
  const memory::WorkingFor never_refused(memory::kNobody);
  const std::lock_guard lock(mutex_);
  if (!room_.Withdraw(id)) return std::nullopt;
  return Now() - waiters_.extract(id).mapped().since;
}

bool StatementThreads::Shed() {
  std::unique_lock lock(mutex_);
  const Instant now = Now();
  const std::vector<WaitingRoom::Refusal> refusals = room_.Shed(now);
  std::vector<Waiter> refused;
  refused.reserve(refusals.size());
  for (const WaitingRoom::Refusal& refusal : refusals) refused.push_back(waiters_.extract(refusal.id).mapped());
  CallThread();
  lock.unlock();
  for (const auto& [waiter, refusal] : std::views::zip(refused, refusals)) {
    waiter.client->Refuse(refusal.reason, now - waiter.since);
  }
  return !refused.empty();
}

void StatementThreads::CallThread() {
  is_any_waiting_ = room_.waiting() > 0;
  if (calls_ >= std::min(room_.waiting(), kMostCalls) || !room_.HasNext()) return;
  ++calls_;
  pool_.Submit([this] { ServeNext(); });
}

void StatementThreads::ServeNext() {
  std::unique_lock lock(mutex_);
  --calls_;
  const Instant now = Now();
  std::optional<WaitingRoom::Start> start = room_.TakeNext(now);
  if (!start) return;
  Waiter waiter = std::move(waiters_.extract(start->id).mapped());
  CallThread();
  lock.unlock();
  std::exchange(waiter.client, nullptr)->Serve(now - waiter.since, std::move(start->pass));
  lock.lock();
  room_.Leave(start->id);
  CallThread();
}

}  // namespace varve::pgwire
