#include "coordinator/system/numbered_object.h"

#include <algorithm>
#include <vector>

#include "base/cancel_scope.h"
#include "meta/format.h"

namespace varve::coordinator {
namespace {

// Gives the last of an unbroken row of numbers that begins with `last`, in a logarithmic number of probes.
uint64_t LastInRow(uint64_t last, const auto& is_in_row) {
  uint64_t stride = 1;
  for (; is_in_row(last + stride); stride *= 2) last += stride;
  while ((stride /= 2) > 0) {
    if (is_in_row(last + stride)) last += stride;
  }
  return last;
}

}  // namespace

std::string NumberedObject::KeyOf(uint64_t number) const { return meta::NumberedKey(prefix_, number); }

std::string NumberedObject::MarkerOf(uint64_t block) const { return meta::NumberedKey(prefix_ + "dropped/", block); }

uint64_t NumberedObject::FirstKeptBlockFrom(uint64_t block) const {
  return IsDropped(block) ? LastInRow(block, [&](uint64_t later) { return IsDropped(later); }) + 1 : block;
}

uint64_t NumberedObject::HighestListed() const {
  const std::vector<store::ObjectInfo> listed = store_->List(prefix_ + "0", "", SIZE_MAX);
  return listed.empty() ? 0 : meta::KeyNumber(prefix_, listed.back().key);
}

NumberedObject::Content NumberedObject::Read() const {
  for (uint64_t number = last_seen_;;) {
    CancelScope::ThrowIfCanceled();
    Content found{number, store_->Get(KeyOf(number)).value_or("")};
    LastInRow(number, [&](uint64_t later) {
      std::optional<std::string> bytes = store_->Get(KeyOf(later));
      if (!bytes) return false;
      found = {later, *std::move(bytes)};
      return true;
    });
    const uint64_t block = found.number / kBlock;
    if (const uint64_t kept = FirstKeptBlockFrom(block); kept != block) {
      number = kept * kBlock;
    } else if (found.bytes.empty() && found.number != number) {
      number = found.number;  // It may have got a successor since that was probed.
    } else if (const uint64_t listed = found.bytes.empty() ? HighestListed() : 0; listed > found.number) {
      number = listed;  // The store has lost an object of the row.
    } else {
      last_seen_ = found.number;
      return found;
    }
  }
}

bool NumberedObject::WriteAfter(uint64_t number, const std::string& bytes) const {
  const uint64_t next = number + 1;
  if (store_->Create(KeyOf(next), bytes) != store::CreateOutcome::kCreated || IsDropped(next / kBlock)) return false;
  last_seen_ = next;
  if (number > 0) store_->Put(KeyOf(number), "");
  return true;
}

void NumberedObject::DropBefore(uint64_t number) const {
  const uint64_t kept = number / kBlock;
  if (kept == 0) return;
  for (uint64_t block = FirstKeptBlockFrom(0); block < kept; ++block) store_->Put(MarkerOf(block), "");
  std::vector<std::string> dropped;
  for (store::ObjectInfo& object : store_->List(prefix_ + "0", "", SIZE_MAX)) {
    if (object.key < KeyOf(kept * kBlock)) dropped.push_back(std::move(object.key));
  }
  if (!dropped.empty()) store_->Delete(dropped);
}

}  // namespace varve::coordinator
