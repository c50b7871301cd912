#include "meta/collector.h"

#include <ranges>

#include "catalog/files/late_checksums.h"

namespace varve::meta {
namespace {

constexpr Duration kSweepPagePause = 1s;
constexpr size_t kPagesDeletedAtOnce = 4;

}  // namespace

void Collector::Tick(Instant now) {
  now_ = now;
  if (catalog_.has_more_garbage() && !queue_.Contains(collect_id_)) {
    catalog::pb::Command command;
    command.mutable_collect();
    collect_id_ = Log(command);
  }
  if (!deleter_.running() && !queue_.Contains(forget_id_)) {
    std::vector<catalog::FileId> files = catalog_.Condemned(kPagesDeletedAtOnce * options_.page_keys);
    if (!files.empty()) deleter_.Start(DeleteCondemned(std::move(files)));
  }
  if (!sweeper_.running() && now >= next_sweep_) sweeper_.Start(SweepPage());
}

uint64_t Collector::Log(const catalog::pb::Command& command) {
  pb::Submission submission;
  submission.set_id(++last_id_);
  submission.set_command(command.SerializeAsString());
  queue_.Add(now_, submission);
  return last_id_;
}

Task Collector::DeleteCondemned(std::vector<catalog::FileId> files) {
  std::vector<StoreCalls::Pending<size_t>> deletions;
  for (const auto page : files | std::views::chunk(options_.page_keys)) {
    deletions.push_back(calls_.Delete(page | std::views::transform(catalog::DataKey) | std::ranges::to<std::vector>()));
  }
  for (auto& deletion : deletions) co_await deletion;
  catalog::pb::Command command;
  command.mutable_forget()->mutable_ids()->Assign(files.begin(), files.end());
  forget_id_ = Log(command);
}

Task Collector::SweepPage() {
  std::vector<std::string> keys = co_await calls_.List(catalog::kDataPrefix, sweep_cursor_, options_.page_keys);
  const bool last_page = keys.size() < options_.page_keys;
  sweep_cursor_ = last_page ? "" : keys.back();
  std::erase_if(keys, [this](const std::string& key) {
    const std::optional<catalog::FileId> file = catalog::FileOfKey(key);
    return !file || !catalog_.MaySweep(*file);
  });
  if (!keys.empty()) co_await calls_.Delete(std::move(keys));
  next_sweep_ = now_ + (last_page ? options_.sweep_interval : std::min(options_.sweep_interval, kSweepPagePause));
}

}  // namespace varve::meta
