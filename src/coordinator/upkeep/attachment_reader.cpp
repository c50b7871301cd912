#include "coordinator/upkeep/attachment_reader.h"

#include <algorithm>
#include <ranges>

#include "base/cancel_scope.h"
#include "base/error.h"
#include "load/write/attachments.h"

namespace varve::coordinator {
namespace {

constexpr Duration kPatience = 3s;
constexpr Duration kCancelCheckPeriod = 50ms;
constexpr Duration kUnclaimedLifetime = 10min;
constexpr size_t kMostFetches = 64;

bool HasEnded(const std::shared_future<std::string>& bytes, Duration within = 0s) {
  return bytes.wait_for(within) == std::future_status::ready;
}

Error NotYet() { return {sqlstate::kUnavailable, "the store has not given a sorted copy's order yet"}; }

}  // namespace

AttachmentReader::~AttachmentReader() { stopping_->Cancel(Error(sqlstate::kShutdown, "shutting down")); }

std::string AttachmentReader::Read(const catalog::pb::DataFile& attachment) {
  const Fetch fetch = Begin(attachment);
  while (!HasEnded(fetch.bytes)) {
    if (Now() >= fetch.due) throw NotYet();
    CancelScope::ThrowIfCanceled();
    HasEnded(fetch.bytes, kCancelCheckPeriod);
  }
  {
    const std::lock_guard lock(mutex_);
    fetches_.erase(attachment.id());
  }
  return fetch.bytes.get();
}

AttachmentReader::Fetch AttachmentReader::Begin(const catalog::pb::DataFile& attachment) {
  const std::lock_guard lock(mutex_);
  if (const auto found = fetches_.find(attachment.id()); found != fetches_.end()) return found->second;
  const Instant now = Now();
  std::erase_if(fetches_, [&](const auto& entry) {
    return (now - entry.second.due > kUnclaimedLifetime || fetches_.size() >= kMostFetches) &&
           HasEnded(entry.second.bytes);
  });
  if (fetches_.size() >= kMostFetches) throw NotYet();
  const bool is_store_late = std::ranges::any_of(
      fetches_ | std::views::values, [&](const Fetch& other) { return now >= other.due && !HasEnded(other.bytes); });
  std::packaged_task<std::string()> task([this, attachment] {
    const CancelScope scope(stopping_);
    return load::GetAttachment(store_, attachment);
  });
  const Fetch fetch{task.get_future(), is_store_late ? now : now + kPatience};
  threads_.Submit(std::move(task));
  return fetches_[attachment.id()] = fetch;
}

}  // namespace varve::coordinator
