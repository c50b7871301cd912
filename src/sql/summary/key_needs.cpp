#include "sql/summary/key_needs.h"

#include <duckdb/planner/expression/list.hpp>

#include <algorithm>
#include <array>
#include <ranges>

#include "base/text.h"
#include "catalog/find_column.h"
#include "catalog/stored_places.h"
#include "embedded/column_type.h"
#include "embedded/text_length.h"
#include "sql/kernels/pipeline.h"
#include "sql/logical/expression_parts.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/sign_grain.h"
#include "sql/summary/time_grain.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using duckdb::Expression;
using duckdb::ExpressionType;

// That which has one value, other than NULL, in all rows that pass.
const Expression& PinnedBy(const Star::Condition& condition) {
  const Expression& test = *condition.test;
  if (IsCallOf(test, std::array{"varve_open_equality"}))
    return *test.Cast<duckdb::BoundFunctionExpression>().children[0];
  const ExpressionType type = test.GetExpressionType();
  if (type == ExpressionType::COMPARE_EQUAL) {
    const auto& equality = test.Cast<duckdb::BoundComparisonExpression>();
    if (equality.right->IsFoldable()) return *equality.left;
    if (equality.left->IsFoldable()) return *equality.right;
  }
  if (test.GetExpressionClass() != duckdb::ExpressionClass::BOUND_OPERATOR) return test;
  const Expressions& operands = test.Cast<duckdb::BoundOperatorExpression>().children;
  const bool has_one_choice = type == ExpressionType::COMPARE_IN && operands.size() == 2 && operands[1]->IsFoldable();
  const bool pins = has_one_choice || type == ExpressionType::OPERATOR_NOT;
  return pins ? *operands[0] : test;
}

// The queries that build a summary must name its keys. The name of a bpchar gives it without its padding.
bool HasName(duckdb::LogicalGet& scan, duckdb::ColumnBinding column) {
  const catalog::pb::Column* listed = ListedColumn(scan, column);
  return listed != nullptr && !catalog::IsPlacesColumn(listed->id()) &&
         embedded::TextLength::Of(*listed) != embedded::TextLength(embedded::TextLength::kAny, true);
}

// Otherwise a query that reads this column needs a class for each of the side's rows.
bool CanLookUp(const Star::Side& side, const Expression& column) {
  return HasName(*side.table, BindingOf(column).value()) && kernels::EqualsByBytes(column.return_type);
}

std::string NameOf(const Star::Side& side, duckdb::ColumnBinding column) {
  return Lowercase(ListedColumn(*side.table, column)->name());
}

void NameTableAndKey(const Star::Side& side, const std::string& key, auto& message) {
  const catalog::TableName& name = AsTableScan(*side.table)->table->definition().name;
  message.set_schema(Lowercase(name.schema));
  message.set_table(Lowercase(name.name));
  message.set_key(key);
}

pb::SummaryNeeds::Join& AddJoin(const Star::Side& side, const std::string& key, pb::SummaryNeeds& needs) {
  pb::SummaryNeeds::Join& join = *needs.add_joins();
  NameTableAndKey(side, key, join);
  join.set_slot(AsTableScan(*side.table)->slot);
  return join;
}

}  // namespace

KeyNeeds::KeyNeeds(duckdb::ClientContext& connection, const Star& star) : connection_(connection), star_(star) {
  for (const Star::Condition& condition : star.conditions()) {
    NoteResolved(*condition.test);
    if (!condition.always_holds) continue;
    if (auto key = KeyNamedBy(PinnedBy(condition))) pinned_.Add(*std::move(key));
    const auto sign = AsSignUse(connection, *condition.test);
    if (auto key = sign && sign->passes_one_class ? KeyOf(*condition.test) : std::nullopt) pinned_.Add(*std::move(key));
  }
  for (const Star::Side& side : star.sides()) {
    if (!side.from || !side.is_optional) NoteMatch(side);
  }
}

// Whether a fact has a partner there depends on the side's whole branch, and on the branches on the way to it.
void KeyNeeds::NoteMatch(const Star::Side& side) {
  if (!noted_branches_.insert(side.branch).second) return;
  for (const Star::Side& member : star_.sides()) {
    if (member.branch != side.branch || !member.from) continue;
    read_.Add(KeyThrough(member, {}));
    if (const Star::Side* earlier = star_.SideOf(*member.from)) NoteMatch(*earlier);
  }
}

void KeyNeeds::NoteRead(const Expression& expression) {
  is_possible_ &= !expression.IsVolatile();
  NoteResolved(*star_.Resolved(expression));
}

void KeyNeeds::NoteGroupOfEverySet(const Expression& group) {
  if (auto key = KeyNamedBy(*star_.Inlined(group)); key && key->look_ups().empty()) {
    pinned_.Add(*std::move(key));
    return;
  }
  const ExpressionPtr resolved = star_.Resolved(group);
  const auto column = BindingOf(WithoutWidening(*resolved));
  const Star::Side* side = column ? star_.SideOf(*column) : nullptr;
  auto key = side != nullptr && JoinsOnlyByKeys() ? KeyNamedBy(*resolved) : std::nullopt;
  // The proof would fail for a column with NULLs, so no summary should be chosen in the hope of it.
  if (key &&
      Unwatched(AsTableScan(*side->table)->table)->Summarize(ListedColumn(*side->table, *column)->id()).null_count() ==
          0)
    grouped_.Add(*std::move(key));
}

bool KeyNeeds::JoinsOnlyByKeys() const {
  // A row policy may hide a side's rows without reading any column, and so without being among the conditions.
  const auto hides_rows = [](const Star::Side& side) {
    return side.table && AsTableScan(*side.table)->scan.has_row_rule();
  };
  const auto pads = [](const Star::Condition& test) { return !test.always_holds && test.end_of_sides > 0; };
  return std::ranges::none_of(star_.sides(), hides_rows) && std::ranges::none_of(star_.conditions(), pads) &&
         std::ranges::adjacent_find(star_.sides(), {}, &Star::Side::branch) == star_.sides().end();
}

void KeyNeeds::NoteResolved(const Expression& resolved) {
  if (const ExpressionType type = resolved.GetExpressionType();
      type == ExpressionType::OPERATOR_IS_NULL || type == ExpressionType::OPERATOR_IS_NOT_NULL) {
    // A key is NULL just where the fact has no partner.
    if (const Star::Side* side = star_.SideWithKey(*resolved.Cast<duckdb::BoundOperatorExpression>().children[0]))
      return NoteMatch(*side);
  }
  const auto column = BindingOf(resolved);
  const Star::Side* side = column ? star_.SideOf(*column) : nullptr;
  if (side != nullptr) NoteMatch(*side);
  if (auto key = KeyOf(resolved)) {
    read_.Add(*std::move(key));
  } else if (column) {
    // Any other side depends on the facts only through conditions, which are noted.
    is_possible_ &= column->table_index != star_.facts().table_index && (side == nullptr || !side->from);
  } else {
    duckdb::ExpressionIterator::EnumerateChildren(resolved, [&](const Expression& part) { NoteResolved(part); });
  }
}

std::optional<SummaryKey> KeyNeeds::KeyOf(const Expression& resolved) const {
  const Bindings used = ColumnsUsedBy(resolved);
  if (used.size() != 1) return std::nullopt;
  const bool is_bare = BindingOf(resolved).has_value();
  if (used[0].table_index != star_.facts().table_index) {
    const Star::Side* side = star_.SideOf(used[0]);
    if (!is_bare || side == nullptr || !side->from || !ListedColumn(*side->table, used[0])) return std::nullopt;
    SummaryLookUp found;
    found.add_columns(NameOf(*side, CanLookUp(*side, resolved) ? used[0] : side->key));
    return KeyThrough(*side, std::move(found));
  }
  if (!HasName(star_.facts(), used[0]) || (is_bare && !kernels::EqualsByBytes(resolved.return_type)))
    return std::nullopt;
  SummaryKey key;
  key.set_column_id(ListedColumn(star_.facts(), used[0])->id());
  key.set_is_whole(is_bare);
  if (const auto use = AsTimeUse(connection_, resolved)) key.set_grain(use->grain);
  if (const auto use = AsSignUse(connection_, resolved)) key.set_grain(use->grain);
  return is_bare || key.grain() != 0 ? std::optional(std::move(key)) : std::nullopt;
}

std::optional<SummaryKey> KeyNeeds::KeyNamedBy(const Expression& resolved) const {
  if (const auto use = AsTimeUse(connection_, resolved)) return use->names_class ? KeyOf(resolved) : std::nullopt;
  const Expression& value = WithoutWidening(resolved);
  const auto column = BindingOf(value);
  if (!column) return std::nullopt;
  const Star::Side* side = star_.SideOf(*column);
  return side == nullptr || CanLookUp(*side, value) ? KeyOf(value) : std::nullopt;
}

SummaryKey KeyNeeds::KeyThrough(const Star::Side& side, SummaryLookUp found) const {
  NameTableAndKey(side, NameOf(side, side.key), found);
  const duckdb::ColumnBinding from = side.from.value();
  if (const Star::Side* earlier = star_.SideOf(from)) {
    found.set_from(NameOf(*earlier, from));
    SummaryLookUp outer;
    *outer.add_further() = std::move(found);
    return KeyThrough(*earlier, std::move(outer));
  }
  SummaryKey key;
  key.set_column_id(ListedColumn(star_.facts(), from)->id());
  *key.add_look_ups() = std::move(found);
  return key;
}

bool KeyNeeds::AddUniqueJoins(pb::SummaryNeeds& needs) const {
  std::set<duckdb::idx_t> single = {star_.facts().table_index};  // Tables of which a fact has at most one row.
  for (const Star::Side& side : star_.sides()) {
    if (side.from) single.insert(side.table->table_index);
  }
  const auto has_one_value = [&](const Expression& value) {
    return std::ranges::all_of(ColumnsUsedBy(value), [&](auto column) { return single.contains(column.table_index); });
  };
  const auto prove = [&](const Star::Side& side) {
    std::set<std::string> fixed;
    const auto fix = [&](const Expression& value) {
      const auto column = BindingOf(WithoutWidening(value));
      if (column && star_.SideOf(*column) == &side && CanLookUp(side, WithoutWidening(value)))
        fixed.insert(NameOf(side, *column));
    };
    for (const Star::Condition& condition : star_.conditions()) {
      if (!condition.Chooses(&side - star_.sides().data())) continue;
      fix(PinnedBy(condition));
      if (condition.test->GetExpressionType() != ExpressionType::COMPARE_EQUAL) continue;
      const auto& equality = condition.test->Cast<duckdb::BoundComparisonExpression>();
      if (has_one_value(*equality.left)) fix(*equality.right);
      if (has_one_value(*equality.right)) fix(*equality.left);
    }
    if (fixed.empty()) return false;
    pb::SummaryNeeds::Join& join = AddJoin(side, fixed.extract(fixed.begin()).value(), needs);
    join.mutable_other_keys()->Assign(fixed.begin(), fixed.end());
    join.set_must_be_unique(true);
    single.insert(side.table->table_index);
    return true;
  };
  std::vector<const Star::Side*> open;
  for (const Star::Side& side : star_.sides()) {
    if (!side.from && side.may_repeat) open.push_back(&side);
  }
  while (std::erase_if(open, [&](const Star::Side* side) { return prove(*side); }) > 0) {
  }
  return open.empty();
}

// A query may read a class of a counted column, such as a customer's segment or whether there is a customer. Counts
// would then need each value as a key, but sets do not. Dates are few, and best kept whole.
bool KeyNeeds::NeedsSets(catalog::ColumnId counted) const {
  auto keys = read_ | std::views::filter([&](const SummaryKey& key) { return key.column_id() == counted; });
  if (keys.empty() || std::ranges::any_of(keys, &SummaryKey::is_whole)) return false;
  const auto& column = catalog::ColumnWithId(AsTableScan(star_.facts())->table->definition().columns, counted);
  return CanCountBySets(column) && embedded::ParseType(column.type()).IsIntegral();
}

std::optional<pb::SummaryNeeds> KeyNeeds::With(const std::vector<Measure>& measures) const {
  if (!is_possible_) return std::nullopt;
  pb::SummaryNeeds needs;
  pb::Summary& summary = *needs.mutable_summary();
  *summary.mutable_keys() = read_;
  summary.mutable_measures()->Assign(measures.begin(), measures.end());
  for (Measure& measure : *summary.mutable_measures()) {
    if (measure.kind() == Measure::DISTINCT_COUNT && NeedsSets(measure.column_ids(0))) measure = AsSet(measure);
  }
  Normalize(summary);
  Normalize(*needs.mutable_pinned() = pinned_);

  // A join that repeated a cell would add its distinct count again.
  const bool adds_counts = std::ranges::contains(summary.measures(), Measure::DISTINCT_COUNT, &Measure::kind);
  if (adds_counts) Normalize(*needs.mutable_grouped() = grouped_);
  if (adds_counts && !AddUniqueJoins(needs)) return std::nullopt;
  for (const Star::Side& side : star_.sides()) {
    if (!side.from) continue;
    pb::SummaryNeeds::Join& join = AddJoin(side, NameOf(side, side.key), needs);
    // An outer join of which nothing is read needs no key, as long as it repeats no fact.
    join.set_must_be_unique(side.may_repeat && (adds_counts || !Refines(summary.keys(), KeyThrough(side, {}))));
  }
  return needs;
}

}  // namespace varve::sql
