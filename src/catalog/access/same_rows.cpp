#include "catalog/access/same_rows.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <ranges>
#include <string>
#include <vector>

#include "base/text.h"
#include "catalog/access/policies.h"
#include "catalog/tables/view_ties.h"
#include "catalog/view_sources.pb.h"

namespace varve::catalog {
namespace {

// What the words of a condition stand for today.
struct Meaning {
  bool operator==(const Meaning&) const = default;

  std::vector<std::pair<std::string, ColumnId>> own_columns;
  std::vector<ViewTies::Key> sources;
  std::vector<std::vector<std::pair<std::string, std::string>>> columns_of_sources;
  std::string time_zone;
};

bool MayName(const std::string& text, const std::string& name) {
  const auto is_in_word = [&](size_t at) {
    return at < text.size() && (absl::ascii_isalpha(text[at]) || text[at] == '_');
  };
  for (size_t at = text.find(name); at != std::string::npos; at = text.find(name, at + 1)) {
    if ((at == 0 || !is_in_word(at - 1)) && !is_in_word(at + name.size())) return true;
  }
  return name.contains('"');
}

// Whatever `needs` does not rule out is taken to matter.
Meaning MeaningOf(const pb::RowRule& rule, const pb::Policy::Condition& condition, const pb::ViewSources& found,
                  const pb::ViewSources::Needs& needs, const std::string& database_zone) {
  const std::string text = Lowercase(condition.text());
  Meaning meaning;
  for (const auto& [word, place] : std::views::zip(condition.column_names(), condition.columns()))
    meaning.own_columns.emplace_back(Lowercase(word), rule.columns(static_cast<int>(place)).id());
  if (needs.only_named_columns()) std::ranges::sort(meaning.own_columns);
  for (const auto& [source, tie] : std::views::zip(found.sources(), condition.sources())) {
    meaning.sources.push_back(ViewTies::KeyFor(tie));
    auto& columns = meaning.columns_of_sources.emplace_back();
    for (int i = 0; i < source.columns_size(); ++i) {
      const std::string word = Lowercase(source.columns(i).name());
      if (!needs.only_named_columns() || MayName(text, word))
        columns.emplace_back(word, i < tie.columns_size() ? Lowercase(tie.columns(i)) : word);
    }
    if (needs.only_named_columns()) std::ranges::sort(columns);
  }
  if (!needs.no_time_zone()) meaning.time_zone = found.has_time_zone() ? found.time_zone() : database_zone;
  return meaning;
}

bool MeanTheSame(const pb::RowRule& a, const pb::Policy::Condition& x, const pb::RowRule& b,
                 const pb::Policy::Condition& y, const std::string& database_zone) {
  if (x.text() != y.text() || x.is_postgres() != y.is_postgres()) return false;
  pb::ViewSources of_x;
  pb::ViewSources of_y;
  if (!of_x.ParseFromString(x.found()) || !of_y.ParseFromString(y.found())) return false;
  // Release 0.3.0 noted neither roles nor needs.
  const bool both_noted = of_x.has_needs() && of_y.has_needs();
  if (both_noted && !std::ranges::equal(of_x.roles(), of_y.roles(), AreSame)) return false;
  pb::ViewSources::Needs needs = of_x.has_needs() ? of_x.needs() : of_y.needs();
  if (both_noted && !AreSame(of_x.needs(), of_y.needs())) needs.Clear();
  return MeaningOf(a, x, of_x, needs, database_zone) == MeaningOf(b, y, of_y, needs, database_zone);
}

bool DecidesReads(const pb::Policy& policy) {
  return policy.has_old_rows() && (policy.command() == pb::Policy::ALL || policy.command() == pb::Policy::SELECT);
}

bool HasEachConditionOf(const pb::RowRule& a, const pb::RowRule& b, const std::string& database_zone) {
  return std::ranges::all_of(b.policies() | std::views::filter(DecidesReads), [&](const pb::Policy& wanted) {
    return std::ranges::any_of(a.policies() | std::views::filter(DecidesReads), [&](const pb::Policy& own) {
      return own.is_restrictive() == wanted.is_restrictive() &&
             MeanTheSame(a, own.old_rows(), b, wanted.old_rows(), database_zone);
    });
  });
}

}  // namespace

bool OpenSameRows(const pb::RowRule& a, const pb::RowRule& b, const std::string& database_zone) {
  return a.refusal() == b.refusal() && HasEachConditionOf(a, b, database_zone) &&
         HasEachConditionOf(b, a, database_zone);
}

}  // namespace varve::catalog
