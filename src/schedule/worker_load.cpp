#include "schedule/worker_load.h"

namespace varve::schedule {

bool HeldCopies::Begin(placement::Key key, Instant now) {
  Expire(now);
  if (arriving_ != 0 || copies_.contains(key)) return false;
  ++edition_;
  if (copies_.size() >= kMostCopies) {
    ++declined_;
    return false;
  }
  arriving_ = key;
  return true;
}

void HeldCopies::End(uint64_t bytes, Instant now) {
  const placement::Key key = std::exchange(arriving_, 0);
  if (bytes == 0) ++declined_;
  if (bytes > 0) copies_[key] = {bytes, now};
  ++edition_;
}

void HeldCopies::AddWarmed(placement::Key key, uint64_t bytes, Instant now) {
  Expire(now);
  if (copies_.size() >= kMostCopies || bytes > room()) return;
  if (copies_.insert_or_assign(key, Copy{bytes, now}).second) ++edition_;
}

void HeldCopies::NoteUse(placement::Key key, Instant now) {
  if (const auto copy = copies_.find(key); copy != copies_.end()) copy->second.used = now;
}

void HeldCopies::Expire(Instant now) {
  edition_ += std::erase_if(copies_, [&](const auto& copy) { return now - copy.second.used > kCopyLifetime; });
}

uint64_t HeldCopies::room() const {
  uint64_t room = budget_bytes_;
  for (const auto& [key, copy] : copies_) room -= std::min(room, copy.bytes);
  return room;
}

pb::Copies HeldCopies::Describe() const {
  pb::Copies described;
  for (const auto& [key, copy] : copies_) described.add_keys(key);
  described.set_arriving(arriving_);
  described.set_declined(declined_);
  return described;
}

}  // namespace varve::schedule
