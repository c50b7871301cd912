#include "catalog/files/bounds.h"

#include <algorithm>
#include <bit>
#include <optional>

namespace varve::catalog {
namespace {

Key KeyAtMost(std::string_view text) {
  Key key;
  key.size = text.copy(key.bytes.data(), kMaxKeyBytes);
  return key;
}

// A prefix sorts before its string, so a cut upper bound is raised in its last byte that can be.
std::optional<Key> KeyAtLeast(std::string_view text) {
  if (text.size() <= kMaxKeyBytes) return KeyAtMost(text);
  const size_t last = text.find_last_not_of('\xff', kMaxKeyBytes - 1);
  if (last == std::string_view::npos) return std::nullopt;
  Key key = KeyAtMost(text.substr(0, last + 1));
  key.bytes[last] = static_cast<char>(static_cast<unsigned char>(key.bytes[last]) + 1);
  return key;
}

// Most keys have a few bytes, which takes less than a call of memcmp.
int Compare(const Key& key, std::string_view other) {
  for (size_t i = 0, end = std::min<size_t>(key.size, other.size()); i < end; ++i) {
    if (key.bytes[i] != other[i])
      return static_cast<unsigned char>(key.bytes[i]) - static_cast<unsigned char>(other[i]);
  }
  return static_cast<int>(key.size > other.size()) - static_cast<int>(key.size < other.size());
}

bool Above(const Key& key, const Predicate::Bound& lower) {
  return Compare(key, lower.key) >= (lower.inclusive ? 0 : 1);
}

bool Below(const Key& key, const Predicate::Bound& upper) {
  return Compare(key, upper.key) <= (upper.inclusive ? 0 : -1);
}

}  // namespace

Bounds Bounds::OfNumber(uint64_t number) {
  constexpr int kZeroTag = 0x80;  // An integer's order key is this plus its length, then its bytes, highest first.
  const int bytes = (std::bit_width(number) + 7) / 8;
  Key key;
  key.bytes[key.size++] = static_cast<char>(kZeroTag + bytes);
  for (int i = bytes; i-- > 0;) key.bytes[key.size++] = static_cast<char>(number >> (8 * i));
  return {.min = key, .max = key, .facts = kHasMin | kHasMax | kNoNulls};
}

Bounds Bounds::From(const pb::ColumnStats& stats, uint64_t row_count) {
  if (row_count == 0) return OfNoRows();
  if (stats.has_null_count() && stats.null_count() == row_count) return {.facts = kOnlyNulls};
  Bounds bounds;
  if (stats.has_null_count() && stats.null_count() == 0) bounds.facts |= kNoNulls;
  if (stats.has_min()) {
    bounds.min = KeyAtMost(stats.min());
    bounds.facts |= kHasMin;
  }
  if (const auto max = stats.has_max() ? KeyAtLeast(stats.max()) : std::nullopt) {
    bounds.max = *max;
    bounds.facts |= kHasMax;
  }
  return bounds;
}

pb::ColumnStats Bounds::ToStats(ColumnId column) const {
  pb::ColumnStats stats;
  stats.set_column_id(column);
  stats.set_inexact(true);
  if (Has(kHasMin)) stats.set_min(min.view());
  if (Has(kHasMax)) stats.set_max(max.view());
  if (Has(kNoNulls)) stats.set_null_count(0);
  return stats;
}

void Bounds::Include(const Bounds& other) {
  const uint8_t null_facts = facts & other.facts & (kNoNulls | kOnlyNulls);
  if (Has(kOnlyNulls)) {
    *this = other;
  } else if (!other.Has(kOnlyNulls)) {
    facts &= other.facts;
    if (other.min.view() < min.view()) min = other.min;
    if (other.max.view() > max.view()) max = other.max;
  }
  facts = (facts & (kHasMin | kHasMax)) | null_facts;
}

bool Bounds::Precedes(const Bounds& other) const {
  return Has(kHasMax) && other.Has(kHasMin) && max.view() < other.min.view();
}

Match Bounds::Judge(const Predicate& condition) const {
  size_t near = 0;
  return Judge(condition, near);
}

Match Bounds::Judge(const Predicate& condition, size_t& near) const {
  if (condition.kind == Predicate::Kind::kIsNull) {
    if (Has(kNoNulls)) return Match::kNone;
    return Has(kOnlyNulls) ? Match::kAll : Match::kSome;
  }
  if (Has(kOnlyNulls)) return Match::kNone;
  if (condition.kind == Predicate::Kind::kOr) {
    const std::vector<Predicate>& ranges = condition.children;
    const auto ends_before = [&](const Predicate& range) {
      return Has(kHasMin) && range.upper && !Below(min, *range.upper);
    };
    if ((near > 0 && !ends_before(ranges[near - 1])) || (near < ranges.size() && ends_before(ranges[near]))) {
      near = std::ranges::partition_point(ranges, ends_before) - ranges.begin();
    }
    return near == ranges.size() ? Match::kNone : Judge(ranges[near]);
  }
  bool all = Has(kNoNulls);
  if (condition.kind == Predicate::Kind::kRange) {
    if (const auto& lower = condition.lower) {
      if (Has(kHasMax) && !Above(max, *lower)) return Match::kNone;
      all = all && Has(kHasMin) && Above(min, *lower);
    }
    if (const auto& upper = condition.upper) {
      if (Has(kHasMin) && !Below(min, *upper)) return Match::kNone;
      all = all && Has(kHasMax) && Below(max, *upper);
    }
  }
  return all ? Match::kAll : Match::kSome;
}

}  // namespace varve::catalog
