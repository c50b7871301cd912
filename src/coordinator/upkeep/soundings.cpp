#include "coordinator/upkeep/soundings.h"

#include <ranges>

#include "base/fallback.h"
#include "base/memory/budget.h"
#include "sql/engine/summary_pieces.h"
#include "sql/engine/summary_target.h"

namespace varve::coordinator {
namespace {

// With a 27th of a piece, estimates were 0.8 to 1.4 times the truth, and with an 80th up to 2.4 times.
constexpr double kRowsOfPieceForEachDrawn = 24;
// A value takes up to 24 bytes while they are drawn, which should be at most a third of the free memory.
constexpr double kRoomForEachValue = 72;
constexpr double kFewestDrawnValues = 2e6;
constexpr double kMostDrawnValues = 12e6;
constexpr double kMostDrawnRows = 1e6;
constexpr double kLeastFilling = 0.2;
constexpr Duration kLongestUse = 1h;
constexpr Duration kLongestIdleness = 10min;
constexpr size_t kMostSoundedTables = 6;
// No ClassMap::Entry::found is negative.
constexpr int64_t kNotFound = -1;

sql::SummaryKey WithoutLookUps(const sql::SummaryKey& key) {
  return key.look_ups().empty() ? key : WholeKey(key.column_id());
}

auto Ask(const BuildTools& tools, const auto& ask) {
  sql::SharedAnswers answers;
  sql::ClassMaps unused(0);
  return ask(sql::SummaryTarget(tools.services.engine, tools.Context(), *tools.table, answers, unused));
}

}  // namespace

sql::SummaryKey WholeKey(catalog::ColumnId column) {
  sql::SummaryKey key;
  key.set_column_id(column);
  key.set_is_whole(true);
  return key;
}

std::vector<std::optional<RowSample::Key>> Sounding::Prepare(std::span<const sql::SummaryKey> keys,
                                                             const BuildTools& tools) {
  std::map<std::string, sql::SummaryKey> plain;
  for (const sql::SummaryKey& key : keys | std::views::transform(WithoutLookUps)) plain[key.SerializeAsString()] = key;
  const uint64_t rows = tools.table->row_count();
  const bool is_old = Now() > drawn_ + kLongestUse || rows > 2 * rows_of_table_ || 2 * rows < rows_of_table_;
  const auto is_drawn = [&](const auto& entry) { return keys_.contains(entry.first); };
  if (!plain.empty() && (is_old || !std::ranges::all_of(plain, is_drawn))) Draw(plain, tools);
  std::vector<std::optional<RowSample::Key>> found;
  for (const sql::SummaryKey& key : keys) {
    // A look-up that fails is tried again by the next choice, since its table may have been mended or come back.
    const std::string name = key.SerializeAsString();
    const auto known = keys_.contains(name) ? keys_.at(name) : LookUp(key, tools);
    if (found.emplace_back(known)) keys_[name] = *known;
  }
  return found;
}

void Sounding::Draw(const std::map<std::string, sql::SummaryKey>& keys, const BuildTools& tools) {
  Sounding fresh;
  fresh.rows_of_table_ = tools.table->row_count();
  fresh.drawn_ = Now();
  sql::Integers values;
  const double most_values =
      std::clamp(static_cast<double>(memory::SpareBytes()) / kRoomForEachValue, kFewestDrawnValues, kMostDrawnValues);
  const auto draw = [&](const std::string& condition, size_t pieces) {
    const double rows = static_cast<double>(fresh.rows_of_table_ + 1) / static_cast<double>(pieces);
    const double chance = std::min(
        {1 / kRowsOfPieceForEachDrawn, kMostDrawnRows / rows, most_values / static_cast<double>(keys.size()) / rows});
    values = Ask(tools, [&](const sql::SummaryTarget& target) {
      return sql::DrawClasses(target, keys | std::views::values | std::ranges::to<std::vector>(), condition, chance);
    });
    fresh.sample_ = RowSample(values.size() / keys.size(), chance);
    return fresh.sample_.rows_of_lot() / rows;
  };
  // Queries mostly ask for late times, but the last piece may be a small remainder. Odd times can leave any nearly
  // empty.
  const std::vector<std::string> pieces = sql::PiecesOfBuild(*tools.table, {});
  if (draw(pieces[(pieces.size() - 1) * 3 / 4], pieces.size()) < kLeastFilling) draw("true", 1);
  for (const auto& [place, name] : std::views::enumerate(keys | std::views::keys)) {
    fresh.keys_[name] = fresh.sample_.Add(values | std::views::drop(place) | std::views::stride(keys.size()) |
                                          std::ranges::to<std::vector>());
  }
  *this = std::move(fresh);
}

std::optional<RowSample::Key> Sounding::LookUp(const sql::SummaryKey& key, const BuildTools& tools) {
  const RowSample::Key members = keys_.at(WholeKey(key.column_id()).SerializeAsString());
  std::shared_ptr<const sql::ClassMap> classes;
  try {
    classes = Ask(tools, [&](const sql::SummaryTarget& target) { return target.ClassesNow(key, key.look_ups(0)); });
  } catch (const Error& error) {
    // What fails for its SQL or its data could not be built either.
    if (IsFault(error)) throw;
    NoteFallback("sounding a look-up", error, Expected::kFaultsAndRefusals);
  }
  if (!classes || !classes->IsUnique()) return std::nullopt;
  std::vector<int64_t> codes;
  for (const int64_t member : sample_.CodesOf(members)) {
    const auto entry = std::ranges::lower_bound(classes->entries, member, {}, &sql::ClassMap::Entry::member);
    codes.push_back(entry != classes->entries.end() && entry->member == member ? entry->found : kNotFound);
  }
  return sample_.AddCoarser(members, codes);
}

void Soundings::ForgetIdle() {
  std::erase_if(tables_, [](const auto& entry) { return Now() > entry.second.first + kLongestIdleness; });
}

Sounding& Soundings::Of(catalog::TableId table) {
  tables_[table].first = Now();
  if (tables_.size() > kMostSoundedTables)
    tables_.erase(std::ranges::min_element(tables_, {}, [](const auto& entry) { return entry.second.first; }));
  return tables_[table].second;
}

}  // namespace varve::coordinator
