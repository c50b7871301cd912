#pragma once

#include <string>
#include <utility>

#include "base/hash.h"
#include "catalog/files/bounds.h"
#include "catalog/predicate.h"

// Catalog entries for the 250 MB files of a sales table with 20 columns. No object stands behind them.
namespace varve::bench {

inline constexpr catalog::ColumnId kColumns = 20;
inline constexpr catalog::ColumnId kOrderId = 1;
inline constexpr catalog::ColumnId kDate = 2;
inline constexpr catalog::ColumnId kStore = 3;
inline constexpr uint64_t kRowsPerFile = 5'000'000;
inline constexpr uint64_t kFilesPerDay = 2'000;
inline constexpr uint64_t kFirstDay = 16'000;

inline std::string IntegerKey(uint64_t value) { return std::string(catalog::Bounds::OfNumber(value).min.view()); }

inline catalog::Predicate Between(catalog::ColumnId column, uint64_t low, uint64_t high) {
  using Bound = catalog::Predicate::Bound;
  return {catalog::Predicate::Kind::kRange, {}, column, Bound{IntegerKey(low)}, Bound{IntegerKey(high)}};
}

// Three columns follow the load order. In a file of millions of rows, the others nearly span their whole range: six
// small codes, six large keys, three doubles, and two names.
inline std::pair<std::string, std::string> SyntheticBounds(catalog::ColumnId column, uint64_t number) {
  uint64_t random = number * kColumns + column;
  const auto below = [&](uint64_t limit) { return (random = MixBits(random)) % limit; };
  const auto text = [&](std::string key, size_t letters) {
    for (; letters > 0; --letters) key += static_cast<char>('a' + below(26));
    return key;
  };
  const uint64_t day = kFirstDay + number / kFilesPerDay;
  const uint64_t store = number % kFilesPerDay * 5;
  if (column == kOrderId) return {IntegerKey(number * kRowsPerFile), IntegerKey((number + 1) * kRowsPerFile - 1)};
  if (column == kDate) return {IntegerKey(day), IntegerKey(day)};
  if (column == kStore) return {IntegerKey(store), IntegerKey(store + 4)};
  if (column <= 9) return {IntegerKey(1), IntegerKey(10 * column)};
  if (column <= 15) return {IntegerKey(below(400)), IntegerKey(100'000'000 - below(400))};
  if (column <= 18) return {text("\xbf", 7), text("\xc0", 7)};
  return {text("Aa", 4 + below(12)), text("Zy", 4 + below(12))};
}

// `number` is its place in the load order.
inline catalog::pb::NewFile SyntheticFile(catalog::FileId id, uint64_t number) {
  catalog::pb::NewFile file;
  file.mutable_file()->set_id(id);
  file.mutable_file()->set_row_count(kRowsPerFile);
  file.mutable_file()->set_bytes(240'000'000 + MixBits(number) % 20'000'000);
  file.mutable_file()->set_row_groups(41);
  file.mutable_file()->set_footer_bytes(90'000 + MixBits(number) % 1'000);
  for (catalog::ColumnId column = 1; column <= kColumns; ++column) {
    auto [min, max] = SyntheticBounds(column, number);
    catalog::pb::ColumnStats& stats = *file.add_stats();
    stats.set_column_id(column);
    stats.set_min(std::move(min));
    stats.set_max(std::move(max));
    stats.set_null_count(0);
  }
  return file;
}

}  // namespace varve::bench
