#include "sql/copies/key_classes.h"

#include <duckdb/common/types/data_chunk.hpp>

#include <algorithm>
#include <ranges>

#include "base/bounded_map.h"
#include "base/error.h"
#include "base/fallback.h"
#include "base/require.h"
#include "embedded/integers.h"
#include "sql/derived/derived_use.h"

namespace varve::sql {
namespace {

constexpr size_t kMostKeptBytes = 256 << 20;

// Calls visit(row, key) for the rows that are not NULL.
void ForEachKey(duckdb::Vector& keys, size_t count, const auto& visit) {
  duckdb::UnifiedVectorFormat format;
  keys.ToUnifiedFormat(count, format);
  embedded::WithIntegerType(keys.GetType(), [&]<typename T>(T) {
    const auto* values = reinterpret_cast<const T*>(format.data);
    for (size_t row = 0; row < count; ++row) {
      const duckdb::idx_t place = format.sel->get_index(row);
      if (format.validity.RowIsValid(place)) visit(row, static_cast<int64_t>(values[place]));
    }
  });
}

uint64_t Distance(int64_t from, int64_t to) { return static_cast<uint64_t>(to) - static_cast<uint64_t>(from); }

}  // namespace

KeyClasses::KeyClasses(const pb::KeyClasses& stored) : classes_(stored.classes().begin(), stored.classes().end()) {
  VARVE_REQUIRE(stored.key_steps_size() == stored.classes_size());
  keys_.reserve(classes_.size());
  uint64_t key = 0;
  for (const uint64_t step : stored.key_steps()) keys_.push_back(static_cast<int64_t>(key += step));
  if (!classes_.empty()) class_count_ = std::ranges::max(classes_) + 1;
}

// Kept by content, since most parts of a copy have the same.
std::shared_ptr<const KeyClasses> KeyClasses::Read(const catalog::pb::DataFile& attachment, DerivedHost& host) try {
  static auto& kept = *new BoundedMap<uint64_t, KeyClasses>(kMostKeptBytes);
  if (auto found = kept.Find(attachment.footer_checksum())) return found;
  // It may take 100 MB, so it is made on the reader's account, which can be refused.
  pb::KeyClasses stored;
  VARVE_REQUIRE(stored.ParseFromString(host.ReadAttachment(attachment)));
  auto mapping = std::make_shared<const KeyClasses>(stored);
  kept.Insert(attachment.footer_checksum(), mapping, mapping->bytes());
  return mapping;
} catch (const Error& error) {
  NoteFallback("reading a sorted copy's order", error, Expected::kFaults);
  host.DropDamaged(error);
  return nullptr;
}

pb::KeyClasses KeyClasses::Collect(Cursor& rows) {
  pb::KeyClasses stored;
  int64_t last = 0;
  while (duckdb::DataChunk* chunk = rows.NextChunk()) {
    ForEachKey(chunk->data[0], chunk->size(),
               [&](size_t, int64_t key) { stored.add_key_steps(Distance(std::exchange(last, key), key)); });
    ForEachKey(chunk->data[1], chunk->size(),
               [&](size_t, int64_t number) { stored.add_classes(static_cast<int32_t>(number)); });
  }
  return stored;
}

size_t KeyClasses::FirstFrom(int64_t key) const {
  if (keys_.empty() || key <= keys_.front()) return 0;
  if (key > keys_.back()) return keys_.size();
  // Most dimensions number their rows evenly, so a guess is near, and its neighbours share its cache lines.
  const auto guess = static_cast<size_t>(static_cast<unsigned __int128>(Distance(keys_.front(), key)) *
                                         (keys_.size() - 1) / Distance(keys_.front(), keys_.back()));
  size_t low = guess;
  size_t high = guess;
  for (size_t step = 1; keys_[low] >= key; step *= 4) high = std::exchange(low, low - std::min(low, step));
  for (size_t step = 1; keys_[high] < key; step *= 4)
    low = std::exchange(high, std::min(high + step, keys_.size() - 1));
  return std::lower_bound(&keys_[low], &keys_[high], key) - keys_.data();
}

void KeyClasses::Classify(duckdb::Vector& keys, size_t count, duckdb::Vector& classes) const {
  auto* out = duckdb::FlatVector::GetData<int64_t>(classes);
  duckdb::ValidityMask& validity = duckdb::FlatVector::Validity(classes);
  validity.SetAllInvalid(count);
  ForEachKey(keys, count, [&](size_t row, int64_t key) {
    const size_t place = FirstFrom(key);
    if (place == keys_.size() || keys_[place] != key) return;
    out[row] = classes_[place];
    validity.SetValidUnsafe(row);
  });
}

std::optional<KeyClasses::Touched> KeyClasses::TouchedBy(std::span<const std::pair<int64_t, int64_t>> ranges) const {
  Touched touched;
  std::vector<bool> is_touched(class_count_);
  for (const auto& [low, high] : ranges) {
    uint64_t known = 0;
    for (size_t place = FirstFrom(low); place < keys_.size() && keys_[place] <= high; ++place, ++known) {
      if (is_touched[classes_[place]]) continue;
      is_touched[classes_[place]] = true;
      touched.classes.push_back(classes_[place]);
      if (touched.classes.size() > class_count_ / 2 + 1) return std::nullopt;
    }
    touched.has_classless |= known <= Distance(low, high);
  }
  std::ranges::sort(touched.classes);
  return touched;
}

KeyClasses::Drift KeyClasses::DriftFrom(const KeyClasses& frozen) const {
  std::vector<std::pair<int32_t, int32_t>> classes_of_keys;  // Then and now.
  classes_of_keys.reserve(keys_.size());
  for (const auto [key, now] : std::views::zip(keys_, classes_)) {
    const size_t place = frozen.FirstFrom(key);
    if (place == frozen.keys_.size() || frozen.keys_[place] != key) continue;
    classes_of_keys.emplace_back(frozen.classes_[place], now);
  }
  std::ranges::sort(classes_of_keys);
  const size_t known = classes_of_keys.size();
  // Classes may have been renumbered, so each is matched with the one that has most of its keys.
  std::vector<uint32_t> largest_then(frozen.class_count_);
  std::vector<uint32_t> largest_now(class_count_);
  for (const auto alike : std::views::chunk_by(classes_of_keys, std::equal_to())) {
    const auto classes = alike.front();
    const auto keys = static_cast<uint32_t>(alike.size());
    largest_then[classes.first] = std::max(largest_then[classes.first], keys);
    largest_now[classes.second] = std::max(largest_now[classes.second], keys);
  }
  const auto sum = [](const auto& counts) { return std::ranges::fold_left(counts, size_t{0}, std::plus()); };
  const auto share = [&](size_t keys) {
    return static_cast<double>(keys) / static_cast<double>(std::max<size_t>(keys_.size(), 1));
  };
  return {.moved = share(known - std::min(sum(largest_then), sum(largest_now))), .added = share(keys_.size() - known)};
}

}  // namespace varve::sql
