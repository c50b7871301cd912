#include "coordinator/upkeep/soundings.h"

#include <ranges>

#include "base/fallback.h"
#include "sql/engine/summary_pieces.h"
#include "sql/engine/summary_target.h"

namespace varve::coordinator {
namespace {

// With a 27th of a piece, estimates were 0.8 to 1.4 times the truth, and with an 80th up to 2.4 times.
constexpr double kRowsOfPieceForEachDrawn = 24;
constexpr double kMostDrawnValues = 12e6;
constexpr double kMostDrawnRows = 1e6;
constexpr Duration kLongestUse = 24h;
constexpr size_t kMostSoundedTables = 6;
// No ClassMap::Entry::found is negative.
constexpr int64_t kNotFound = -1;

sql::SummaryKey WithoutLookUps(const sql::SummaryKey& key) {
  return key.look_ups().empty() ? key : WholeKey(key.column_id());
}

// What fails for its SQL or its data could not be built either.
void Ask(const BuildTools& tools, const std::function<void(const sql::SummaryTarget&)>& ask) {
  try {
    sql::SharedAnswers answers;
    sql::ClassMaps unused(0);
    ask({tools.services.engine, tools.Context(), *tools.table, answers, unused});
  } catch (const Error& error) {
    if (IsFault(error)) throw;
    NoteFallback("sounding a table", error, Expected::kFaultsAndRefusals);
  }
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
    const std::string name = key.SerializeAsString();
    if (!keys_.contains(name)) keys_.emplace(name, LookUp(key, tools));
    found.push_back(keys_.at(name));
  }
  return found;
}

void Sounding::Draw(const std::map<std::string, sql::SummaryKey>& keys, const BuildTools& tools) {
  // Queries mostly ask for late times, but the last piece may be a small remainder.
  const std::vector<std::string> pieces = sql::PiecesOfBuild(*tools.table, {});
  const std::string& piece = pieces[(pieces.size() - 1) * 3 / 4];
  const double rows_of_piece = static_cast<double>(tools.table->row_count() + 1) / static_cast<double>(pieces.size());
  const double chance = std::min({1 / kRowsOfPieceForEachDrawn, kMostDrawnRows / rows_of_piece,
                                  kMostDrawnValues / static_cast<double>(keys.size()) / rows_of_piece});
  Sounding fresh;
  for (const std::string& name : keys | std::views::keys) fresh.keys_[name] = std::nullopt;
  Ask(tools, [&](const sql::SummaryTarget& target) {
    const sql::Integers values =
        sql::DrawClasses(target, keys | std::views::values | std::ranges::to<std::vector>(), piece, chance);
    fresh.sample_ = RowSample(values.size() / keys.size(), chance);
    for (const auto& [place, name] : std::views::enumerate(keys | std::views::keys)) {
      fresh.keys_[name] = fresh.sample_.Add(values | std::views::drop(place) | std::views::stride(keys.size()) |
                                            std::ranges::to<std::vector>());
    }
  });
  fresh.rows_of_table_ = tools.table->row_count();
  // A failure may have passed by the next choice.
  fresh.drawn_ = fresh.sample_.rows() > 0 ? Now() : Now() - kLongestUse;
  *this = std::move(fresh);
}

std::optional<RowSample::Key> Sounding::LookUp(const sql::SummaryKey& key, const BuildTools& tools) {
  const std::optional<RowSample::Key> members = keys_.at(WholeKey(key.column_id()).SerializeAsString());
  std::shared_ptr<const sql::ClassMap> classes;
  if (members) Ask(tools, [&](const sql::SummaryTarget& target) { classes = target.ClassesNow(key, key.look_ups(0)); });
  if (!classes || !classes->IsUnique()) return std::nullopt;
  std::vector<int64_t> codes;
  for (const int64_t member : sample_.CodesOf(*members)) {
    const auto entry = std::ranges::lower_bound(classes->entries, member, {}, &sql::ClassMap::Entry::member);
    codes.push_back(entry != classes->entries.end() && entry->member == member ? entry->found : kNotFound);
  }
  return sample_.AddCoarser(*members, codes);
}

Sounding& Soundings::Of(catalog::TableId table) {
  tables_[table].first = Now();
  if (tables_.size() > kMostSoundedTables)
    tables_.erase(std::ranges::min_element(tables_, {}, [](const auto& entry) { return entry.second.first; }));
  return tables_[table].second;
}

}  // namespace varve::coordinator
