#include "coordinator/dispatch/deletion_news.h"

#include <algorithm>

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
  if (files_.size() < kMostFiles) files_.insert(files_.end(), files.begin(), files.end());
}

void DeletionNews::Send(const placement::Roster& roster) {
  std::unique_lock lock(mutex_);
  std::vector<catalog::FileId> files = std::exchange(files_, {});
  lock.unlock();
  const auto goes_first = [&](const Member& other) {
    return other.role() == Member::COORDINATOR && other.name() < coordinator_;
  };
  if (files.empty() || std::ranges::any_of(roster.members, goes_first)) return;

  std::ranges::sort(files);
  worker::pb::DeletedFiles news;
  for (catalog::FileId last = 0; const catalog::FileId file : files) news.add_steps(file - std::exchange(last, file));
  const std::string request = news.SerializeAsString();
  for (const Member& member : roster.members) {
    if (member.role() != Member::WORKER) continue;
    caller_.Call(net::Address::Parse(member.address()), worker::kDeletedFilesService, request, kPatience);
  }
}

}  // namespace varve::coordinator
