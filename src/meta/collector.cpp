#include "meta/collector.h"

#include <ranges>

#include "base/sabotage.h"

namespace varve::meta {
namespace {

constexpr Duration kSweepPagePause = 1s;

}  // namespace

void Collector::Tick(Instant now) {
  now_ = now;
  if (!deleter_.running() && !queue_.Contains(command_id_)) {
    std::vector<catalog::FileId> files = catalog_.Condemned(options_.page_keys);
    if (!files.empty()) deleter_.Start(DeleteCondemned(std::move(files)));
  }
  if (!sweeper_.running() && now >= next_sweep_) sweeper_.Start(SweepPage());
}

Task Collector::DeleteCondemned(std::vector<catalog::FileId> files) {
  co_await calls_.Delete(files | std::views::transform(catalog::DataKey) | std::ranges::to<std::vector>());
  pb::Submission forget;
  forget.set_id(++command_id_);
  forget.mutable_command()->mutable_forget()->mutable_ids()->Assign(files.begin(), files.end());
  queue_.Add(now_, forget);
}

Task Collector::SweepPage() {
  std::vector<std::string> keys = co_await calls_.List(catalog::kDataPrefix, sweep_cursor_, options_.page_keys);
  const bool last_page = keys.size() < options_.page_keys;
  sweep_cursor_ = last_page ? "" : keys.back();
  std::erase_if(keys, [this](const std::string& key) {
    const std::optional<catalog::FileId> file = catalog::ParseDataKey(key);
    return !file || !catalog_.MaySweep(*file);
  });
  if (!keys.empty()) co_await calls_.Delete(std::move(keys));
  next_sweep_ = now_ + (last_page ? options_.sweep_interval : std::min(options_.sweep_interval, kSweepPagePause));
  if (last_page && Sabotaged("sweep-again")) next_sweep_ = Instant::max();
}

}  // namespace varve::meta
