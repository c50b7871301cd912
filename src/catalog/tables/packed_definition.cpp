#include "catalog/tables/packed_definition.h"

#include <absl/container/flat_hash_map.h>

#include "base/error.h"
#include "catalog/tables/definition.h"

namespace varve::catalog {
namespace {

template <typename Item>
using Shared = std::vector<std::shared_ptr<const Item>>;
using Places = google::protobuf::RepeatedField<uint32_t>;

ColumnId IdOf(const pb::Column& column) { return column.id(); }
ColumnId IdOf(const pb::Comment& comment) { return comment.column_id(); }
bool AreSame(const pb::Column& one, const pb::Column& other) { return SameColumn(one, other); }
bool AreSame(const pb::Comment& one, const pb::Comment& other) { return one.text() == other.text(); }

// Takes those out of `items` that `before` has too.
template <typename Item>
void KeepChanged(auto& items, const Shared<Item>& before, Places& places) {
  absl::flat_hash_map<ColumnId, uint32_t> place_of(before.size());
  for (uint32_t place = 0; const auto& item : before) place_of[IdOf(*item)] = ++place;
  const auto is_shared = [&](const Item& item) {
    const uint32_t place = place_of[IdOf(item)];
    places.Add(place != 0 && AreSame(*before[place - 1], item) ? place : 0);
    return *places.rbegin() != 0;
  };
  std::vector<Item> changed;
  for (Item& item : items) {
    if (!is_shared(item)) changed.push_back(std::move(item));
  }
  items = {changed.begin(), changed.end()};
}

template <typename Item>
Shared<Item> Merge(auto changed, const Shared<Item>& before, const Places& places) {
  Shared<Item> all;
  all.reserve(places.size());
  auto next = changed.begin();
  for (const uint32_t place : places) {
    VARVE_CHECK(place == 0 ? next != changed.end() : place <= before.size());
    all.push_back(place == 0 ? std::make_shared<const Item>(std::move(*next++)) : before[place - 1]);
  }
  return all;
}

const Shared<pb::Column> kNoColumns;
const Shared<pb::Comment> kNoComments;

}  // namespace

PackedDefinition::Difference PackedDefinition::Compare(TableDefinition whole, const PackedDefinition* before) {
  pb::SavedTable::Sharing sharing;
  KeepChanged(whole.columns, before ? before->columns_ : kNoColumns, *sharing.mutable_columns());
  KeepChanged(*whole.options.mutable_comments(), before ? before->comments_ : kNoComments, *sharing.mutable_comments());
  return {std::move(whole), std::move(sharing)};
}

PackedDefinition::PackedDefinition(Difference difference, const PackedDefinition* before)
    : rest_(std::move(difference.definition)),
      columns_(Merge(std::exchange(rest_.columns, {}), before ? before->columns_ : kNoColumns,
                     difference.sharing.columns())),
      comments_(
          Merge(rest_.options.comments(), before ? before->comments_ : kNoComments, difference.sharing.comments())) {
  rest_.options.clear_comments();
  rest_.options = pb::TableOptions(rest_.options);  // A cleared field keeps its elements' memory, and a copy does not.
}

TableDefinition PackedDefinition::Unpack() const {
  TableDefinition whole = rest_;
  whole.columns.reserve(columns_.size());
  for (const auto& column : columns_) whole.columns.push_back(*column);
  for (const auto& comment : comments_) *whole.options.add_comments() = *comment;
  return whole;
}

std::shared_ptr<const TableDefinition> PackedDefinition::Whole() const {
  auto whole = whole_.load().lock();
  if (!whole) whole_ = whole = std::make_shared<const TableDefinition>(Unpack());
  return whole;
}

}  // namespace varve::catalog
