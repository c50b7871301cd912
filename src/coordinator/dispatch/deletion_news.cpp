#include "coordinator/dispatch/deletion_news.h"

#include <algorithm>

#include "base/error.h"
#include "base/take_reply.h"
#include "worker/protocol/handover.pb.h"
#include "worker/protocol/services.h"

namespace varve::coordinator {
namespace {

using placement::pb::Member;

// Of one period. Most IDs take a byte.
constexpr size_t kMostFiles = 100'000;
constexpr Duration kPatience = 5s;

}  // namespace

void DeletionNews::Add(std::span<const catalog::FileId> files) {
  const std::lock_guard lock(mutex_);
  files_added_ += files.size();
  if (files_.size() < kMostFiles) files_.insert(files_.end(), files.begin(), files.end());
}

void DeletionNews::Send(const placement::Roster& roster) {
  std::unique_lock lock(mutex_);
  std::vector<catalog::FileId> files = std::exchange(files_, {});
  const uint64_t total = files_added_;
  lock.unlock();
  const auto goes_first = [&](const Member& other) {
    return other.role() == Member::COORDINATOR && other.name() < coordinator_;
  };
  if (std::ranges::any_of(roster.members, goes_first)) return;

  std::ranges::sort(files);
  std::map<std::string, Worker> earlier = std::exchange(workers_, {});
  for (const Member& member : roster.members) {
    if (member.role() != Member::WORKER) continue;
    // What an earlier coordinator still had to tell it ended with that one.
    const bool is_older = std::cmp_less(member.incarnation(), started_.time_since_epoch().count());
    Worker& known = earlier.try_emplace(member.address(), Worker{.has_gap = is_older}).first->second;
    Worker& worker = workers_[member.address()] = std::move(known);
    SendTo(member.address(), worker, files, total);
  }
}

void DeletionNews::SendTo(const std::string& address, Worker& worker, std::span<const catalog::FileId> newest,
                          uint64_t total) {
  bool has_gap = std::exchange(worker.has_gap, false) || worker.files_sent + newest.size() < total;
  for (auto& calls = worker.calls; !calls.empty() && calls.front().wait_for(0s) == std::future_status::ready;
       calls.pop_front()) {
    try {
      TakeReply(std::move(calls.front()));
    } catch (const Error&) {
      has_gap = true;
    }
  }
  if (newest.empty() && !has_gap) return;
  worker::pb::DeletedFiles news;
  for (catalog::FileId last = 0; const catalog::FileId file : newest) news.add_steps(file - std::exchange(last, file));
  news.set_may_have_missed_some(has_gap);
  worker.calls.push_back(
      caller_.Call(net::Address::Parse(address), worker::kDeletedFilesService, news.SerializeAsString(), kPatience));
  worker.files_sent = total;
}

}  // namespace varve::coordinator
