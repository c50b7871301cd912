#include "placement/directory.h"

#include <algorithm>

namespace varve::placement {
namespace {

constexpr Duration kMinGatheringTime = 5ms;
constexpr Duration kGatheringTimePerWatcher = 500us;

}  // namespace

void Directory::OnReport(LinkId from, const pb::DirectoryReport& report) {
  if (report.watch() && !watchers_.contains(from)) new_watchers_.insert(from);
  if (report.has_self()) {
    speakers_[from] = {.listing = report.self()};
    members_changed_ = true;
  } else if (const auto speaker = speakers_.find(from); speaker != speakers_.end()) {
    members_changed_ |= std::exchange(speaker->second.silent_ticks, 0) > kSilentMemberTicks;
  }
}

void Directory::OnClose(LinkId link) {
  members_changed_ |= speakers_.erase(link) > 0;
  watchers_.erase(link);
  new_watchers_.erase(link);
}

void Directory::SetWarehouses(pb::DirectoryUpdate::Warehouses warehouses) {
  warehouses_ = std::move(warehouses);
  warehouses_changed_ = update_due_ = true;
}

void Directory::Tick() {
  for (auto& [link, speaker] : speakers_) members_changed_ |= speaker.silent_ticks++ == kSilentMemberTicks;
  update_due_ = true;
}

Duration Directory::GatheringTime() const {
  return std::max(kMinGatheringTime, kGatheringTimePerWatcher * std::ssize(watchers_));
}

std::vector<Directory::Delivery> Directory::TakeNews() {
  if (!has_news()) return {};
  std::vector<Delivery> deliveries;

  pb::DirectoryUpdate changes = std::exchange(members_changed_, false) ? PublishMembers() : pb::DirectoryUpdate();
  if (std::exchange(warehouses_changed_, false)) *changes.mutable_warehouses() = *warehouses_;
  if (std::exchange(update_due_, false) || changes.ByteSizeLong() > 0) {
    deliveries.push_back({.to = {watchers_.begin(), watchers_.end()}, .update = std::move(changes)});
  }

  if (!new_watchers_.empty()) {
    pb::DirectoryUpdate everything;
    for (const auto& [name, listing] : published_) *everything.add_listed() = listing;
    *everything.mutable_warehouses() = *warehouses_;
    deliveries.push_back({.to = {new_watchers_.begin(), new_watchers_.end()}, .update = std::move(everything)});
    watchers_.merge(new_watchers_);
  }
  return deliveries;
}

pb::DirectoryUpdate Directory::PublishMembers() {
  std::map<std::string_view, const pb::Listing*> current;
  for (const auto& [link, speaker] : speakers_) {
    if (speaker.silent_ticks > kSilentMemberTicks) continue;
    const pb::Listing*& best = current[speaker.listing.member().name()];
    if (best == nullptr || Supersedes(speaker.listing, *best)) best = &speaker.listing;
  }

  pb::DirectoryUpdate changes;
  for (const auto& [name, listing] : published_) {
    if (!current.contains(name)) changes.add_dropped(name);
  }
  for (const std::string& name : changes.dropped()) published_.erase(name);
  for (const auto& [name, listing] : current) {
    const auto [known, is_new] = published_.try_emplace(std::string(name));
    if (is_new || Supersedes(*listing, known->second) || Supersedes(known->second, *listing)) {
      known->second = *listing;
      *changes.add_listed() = *listing;
    }
  }
  return changes;
}

}  // namespace varve::placement
