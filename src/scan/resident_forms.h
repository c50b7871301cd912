#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <ranges>
#include <span>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "cache/chunk.h"

namespace varve::scan {

// Says which uses of an entry the cache must be told of: the first few, which make it hot, and then one a second.
class UseSampler {
 public:
  bool IsDue(Instant now) const { return counted_ < kAlwaysCounted || now - counted_at_ >= kPeriod; }
  void Count(Instant now) {
    counted_ = std::min(counted_ + 1, kAlwaysCounted);
    counted_at_ = now;
  }

 private:
  static constexpr int kAlwaysCounted = 4;
  static constexpr Duration kPeriod = 1s;

  int counted_ = 0;
  Instant counted_at_;
};

// A short cut from a file's footer to the forms that the cache holds in memory, since looking them up by name costs
// more than scanning a few zones. It keeps none of them alive. Thread-safe.
class ResidentForms {
 public:
  struct Key {
    uint32_t row_group = 0;
    size_t leaf = 0;
    uint64_t type_hash = 0;
    uint64_t order = 0;
    bool operator==(const Key&) const = default;
  };

  struct Found : cache::Chunk {
    bool use_is_due = false;  // It must be asked of the cache anyway, so that its use counts.
  };

  static constexpr size_t kBytesPerChunk = 96;

  explicit ResidentForms(size_t row_groups) : by_row_group_(row_groups), checked_(row_groups), searches_(row_groups) {}

  std::optional<Found> Find(const Key& key, Instant now) {
    const std::lock_guard lock(mutex_);
    const std::vector<Form>& forms = by_row_group_[key.row_group];
    const auto form = std::ranges::find(forms, key, &Form::key);
    if (form == forms.end()) return std::nullopt;
    __builtin_prefetch(form->bytes.data());
    std::shared_ptr<const void> owner = form->owner.lock();
    return owner ? std::optional(Found{{form->bytes, std::move(owner)}, form->uses.IsDue(now)}) : std::nullopt;
  }

  // Whether each of those leaves is constant or had a form in that order, of whatever type, when it was last read, and
  // still has. The answer stands until the cache's count of `losses` changes.
  bool HasAll(uint32_t row_group, uint64_t order, std::span<const size_t> leaves, uint64_t losses,
              std::predicate<size_t> auto is_constant) {
    const std::lock_guard lock(mutex_);
    Checked& checked = checked_[row_group];
    if (checked.order != order || checked.losses != losses) checked = {order, losses};
    return std::ranges::all_of(leaves, [&](size_t leaf) {
      const uint64_t bit = leaf < 64 ? uint64_t{1} << leaf : 0;
      const auto is_it = [&](const Form& form) {
        return form.key.leaf == leaf && form.key.order == order && !form.owner.expired();
      };
      if ((checked.leaves & bit) == 0 && !is_constant(leaf) && std::ranges::none_of(by_row_group_[row_group], is_it))
        return false;
      checked.leaves |= bit;
      return true;
    });
  }

  // Has the processor fetch what Find will look at.
  void Prefetch(uint32_t row_group) {
    const std::lock_guard lock(mutex_);
    for (const Form& form : by_row_group_[row_group]) __builtin_prefetch(&form);
  }

  // After the cache has counted a use of it.
  void Remember(const Key& key, const cache::Chunk& chunk, Instant now) {
    const std::lock_guard lock(mutex_);
    std::vector<Form>& forms = by_row_group_[key.row_group];
    auto form = std::ranges::find_if(forms, [&](const Form& known) {
      return known.key.leaf == key.leaf && (known.key.order == 0) == (key.order == 0);
    });
    if (form == forms.end()) form = forms.emplace(form);
    if (form->owner.lock() != chunk.owner) *form = {key, chunk.bytes, chunk.owner};
    form->uses.Count(now);
  }

  // Gives how many there have been, until that wraps around.
  uint8_t CountSearch(uint32_t row_group) {
    const std::lock_guard lock(mutex_);
    return ++searches_[row_group];
  }

  bool CountFooterUse(Instant now) {
    const std::lock_guard lock(mutex_);
    if (!footer_uses_.IsDue(now)) return false;
    footer_uses_.Count(now);
    return true;
  }

 private:
  struct Form {
    Key key;
    std::string_view bytes;
    std::weak_ptr<const void> owner;
    UseSampler uses;
  };

  struct Checked {
    uint64_t order = 0;
    uint64_t losses = 0;
    uint64_t leaves = 0;  // A bit for each of the first that needs no read.
  };

  std::mutex mutex_;
  std::vector<std::vector<Form>> by_row_group_;
  std::vector<Checked> checked_;
  std::vector<uint8_t> searches_;
  UseSampler footer_uses_;
};

}  // namespace varve::scan
