#include "coordinator/upkeep/soundings.h"

#include <ranges>

#include "base/fallback.h"
#include "base/in_parallel.h"
#include "base/memory/budget.h"
#include "coordinator/upkeep/visit.h"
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
// Each further key leaves room for fewer rows.
constexpr size_t kMostLikelyKeys = 32;
constexpr size_t kMostLookUpsAtOnce = 4;
constexpr Duration kLongestUse = 1h;
constexpr Duration kLongestIdleness = 10min;
constexpr size_t kMostSoundedTables = 6;
// No CodeOfClass is negative.
constexpr int64_t kNotFound = -1;

// A sample only estimates, so it may take two classes for one, or two values.
int64_t CodeOfClass(const sql::ClassMap::Entry& entry) { return static_cast<int64_t>(entry.found[0] >> 1); }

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
                                                             std::span<const sql::SummaryKey> likely,
                                                             const BuildTools& tools) {
  std::map<std::string, sql::SummaryKey> plain;
  const auto add = [&](const sql::SummaryKey& key) { plain[key.SerializeAsString()] = key; };
  std::ranges::for_each(keys, add, WithoutLookUps);
  const uint64_t rows = tools.table->row_count();
  const bool is_old = Now() > drawn_ + kLongestUse || rows > 2 * rows_of_table_ || 2 * rows < rows_of_table_;
  const auto is_drawn = [&](const auto& entry) { return keys_.contains(entry.first); };
  if (!plain.empty() && (is_old || !std::ranges::all_of(plain, is_drawn))) {
    const auto has_room = [&](const auto&) { return plain.size() < kMostLikelyKeys; };
    std::ranges::for_each(likely | std::views::take_while(has_room), add, WithoutLookUps);
    Draw(plain, tools);
  }
  // A look-up that fails is tried again by the next choice, since its table may have been mended or come back.
  const auto is_missing = [&](const sql::SummaryKey& key) { return !keys_.contains(key.SerializeAsString()); };
  const std::vector<sql::SummaryKey> missing(std::from_range, keys | std::views::filter(is_missing));
  std::vector<std::optional<Found>> answers(missing.size());
  // Each mostly waits for its turn among the queries that make the choice urgent.
  const Visit visit{tools.services, tools.store, tools.snapshot, tools.table, *tools.cancel};
  InParallel(missing.size(), kMostLookUpsAtOnce, [&](size_t number, size_t) {
    visit.WithTools(Pace::kHurried, [&](const BuildTools& own) { answers[number] = LookUp(missing[number], own); });
  });
  for (const auto& [key, own] : std::views::zip(missing, answers)) {
    if (own) keys_[key.SerializeAsString()] = AddLookUp(MembersOf(key), *own);
  }
  std::vector<std::optional<RowSample::Key>> found;
  for (const sql::SummaryKey& key : keys)
    found.push_back(is_missing(key) ? std::nullopt : std::optional(keys_.at(key.SerializeAsString())));
  return found;
}

void Sounding::Draw(const std::map<std::string, sql::SummaryKey>& keys, const BuildTools& tools) {
  Sounding fresh;
  fresh.rows_of_table_ = tools.table->row_count();
  fresh.drawn_ = Now();
  fresh.bytes_for_each_guessed_ = bytes_for_each_guessed_;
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

RowSample::Key Sounding::MembersOf(const sql::SummaryKey& key) const {
  return keys_.at(WholeKey(key.column_id()).SerializeAsString());
}

RowSample::Key Sounding::AddLookUp(RowSample::Key members, const Found& found) {
  const RowSample::Key key = sample_.AddCoarser(members, found.codes);
  sample_.Limit(key, static_cast<double>(found.classes + 1));
  // Values that it does not find are taken to be as common in the table as in the sample.
  const auto hits = std::ssize(found.codes) - std::ranges::count(found.codes, kNotFound);
  if (hits > 0)
    sample_.Limit(members, static_cast<double>(found.members * found.codes.size()) / static_cast<double>(hits));
  return key;
}

std::optional<Sounding::Found> Sounding::LookUp(const sql::SummaryKey& key, const BuildTools& tools) const {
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
  for (const int64_t member : sample_.CodesOf(MembersOf(key))) {
    const auto entry =
        std::ranges::lower_bound(classes->entries, sql::ClassMap::Member{member}, {}, &sql::ClassMap::Entry::member);
    codes.push_back(entry != classes->entries.end() && entry->member.code == member ? CodeOfClass(*entry) : kNotFound);
  }
  std::vector<int64_t> all(std::from_range, classes->entries | std::views::transform(CodeOfClass));
  std::ranges::sort(all);
  return Found{std::move(codes), all.size(), all.size() - std::ranges::unique(all).size()};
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
