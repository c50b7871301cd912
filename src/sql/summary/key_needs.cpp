#include "sql/summary/key_needs.h"

#include <duckdb/planner/expression/list.hpp>

#include <algorithm>
#include <array>

#include "base/text.h"
#include "sql/kernels/pipeline.h"
#include "sql/logical/expression_parts.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/time_grain.h"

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

std::string NameOf(const Star::Side& side, duckdb::ColumnBinding column) {
  return Lowercase(ListedColumn(*side.table, column)->name());
}

void NameTableAndKey(const Star::Side& side, auto& message) {
  const catalog::TableName& name = AsTableScan(*side.table)->table->definition().name;
  message.set_schema(Lowercase(name.schema));
  message.set_table(Lowercase(name.name));
  message.set_key(NameOf(side, side.key));
}

}  // namespace

KeyNeeds::KeyNeeds(duckdb::ClientContext& connection, const Star& star) : connection_(connection), star_(star) {
  for (const Star::Condition& condition : star.conditions()) {
    NoteResolved(*condition.test);
    if (!condition.always_holds) continue;
    if (auto key = KeyNamedBy(PinnedBy(condition))) pinned_.Add(*std::move(key));
  }
  for (const Star::Side& side : star.sides()) {
    if (side.from && !side.is_optional) read_.Add(KeyThrough(side, {}));
  }
}

void KeyNeeds::NoteRead(const Expression& expression) {
  is_possible_ &= !expression.IsVolatile();
  NoteResolved(*star_.Resolved(expression));
}

// A NULL that is looked up may come from several classes: one for each table that can lack the row.
void KeyNeeds::NoteGroupOfEverySet(const Expression& group) {
  auto key = KeyNamedBy(*star_.Inlined(group));
  if (key && key->look_ups().empty()) pinned_.Add(*std::move(key));
}

void KeyNeeds::NoteResolved(const Expression& resolved) {
  if (auto key = KeyOf(resolved)) {
    read_.Add(*std::move(key));
  } else if (const auto column = BindingOf(resolved)) {
    // Any other side depends on the facts only through conditions, which are noted.
    const Star::Side* side = star_.SideOf(*column);
    is_possible_ &= column->table_index != star_.facts().table_index && (side == nullptr || !side->from);
  } else {
    duckdb::ExpressionIterator::EnumerateChildren(resolved, [&](const Expression& part) { NoteResolved(part); });
  }
}

std::optional<SummaryKey> KeyNeeds::KeyOf(const Expression& resolved) const {
  const Bindings used = ColumnsUsedBy(resolved);
  if (used.size() != 1) return std::nullopt;
  const bool is_bare = BindingOf(resolved).has_value();
  if (is_bare && !kernels::EqualsByBytes(resolved.return_type)) return std::nullopt;
  if (used[0].table_index != star_.facts().table_index) {
    const Star::Side* side = star_.SideOf(used[0]);
    if (!is_bare || side == nullptr || !side->from || !ListedColumn(*side->table, used[0])) return std::nullopt;
    SummaryLookUp found;
    found.add_columns(NameOf(*side, used[0]));
    return KeyThrough(*side, std::move(found));
  }
  const catalog::pb::Column* column = ListedColumn(star_.facts(), used[0]);
  if (column == nullptr) return std::nullopt;
  SummaryKey key;
  key.set_column_id(column->id());
  key.set_is_whole(is_bare);
  if (const auto use = AsTimeUse(connection_, resolved)) key.set_grain(use->grain);
  return is_bare || key.grain() != 0 ? std::optional(std::move(key)) : std::nullopt;
}

std::optional<SummaryKey> KeyNeeds::KeyNamedBy(const Expression& resolved) const {
  const auto use = AsTimeUse(connection_, resolved);
  return BindingOf(WithoutWidening(resolved)) || (use && use->names_class) ? KeyOf(WithoutWidening(resolved))
                                                                           : std::nullopt;
}

SummaryKey KeyNeeds::KeyThrough(const Star::Side& side, SummaryLookUp found) const {
  NameTableAndKey(side, found);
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

std::optional<pb::SummaryNeeds> KeyNeeds::With(const std::vector<Measure>& measures) const {
  if (!is_possible_) return std::nullopt;
  pb::SummaryNeeds needs;
  pb::Summary& summary = *needs.mutable_summary();
  *summary.mutable_keys() = read_;
  summary.mutable_measures()->Assign(measures.begin(), measures.end());
  Normalize(summary);
  Normalize(*needs.mutable_pinned() = pinned_);

  // A join that repeated a cell would add its distinct count again.
  const bool adds_counts = std::ranges::contains(summary.measures(), Measure::DISTINCT_COUNT, &Measure::kind);
  for (const Star::Side& side : star_.sides()) {
    if (!side.from && side.may_repeat && adds_counts) return std::nullopt;
    if (!side.from) continue;
    pb::SummaryNeeds::Join& join = *needs.add_joins();
    NameTableAndKey(side, join);
    join.set_slot(AsTableScan(*side.table)->slot);
    // An outer join of which nothing is read needs no key, as long as it repeats no fact.
    join.set_must_be_unique(side.may_repeat && (adds_counts || !Refines(summary.keys(), KeyThrough(side, {}))));
  }
  return needs;
}

}  // namespace varve::sql
