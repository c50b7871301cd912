#include <algorithm>
#include <ranges>

#include "sql/run/short/rows.h"

namespace varve::sql::short_run {
namespace {

using duckdb::DataChunk;
using duckdb::idx_t;
using duckdb::SelectionVector;
using duckdb::string_t;
using duckdb::Vector;

class Sorted : public HeldRows {
 public:
  Sorted(duckdb::ClientContext& connection, const Types& types, const Orders& orders, const Positions& map, Rows& input,
         idx_t offset = 0, std::optional<idx_t> end = std::nullopt)
      : HeldRows(connection, types), modifiers_(ModifiersOf(orders)) {
    Evaluator evaluator(connection, OrderKeysOf(orders));
    while (DataChunk* chunk = input.Next()) Add(*chunk, evaluator.Run(*chunk), map, end);

    const auto precedes = [&](duckdb::sel_t a, duckdb::sel_t b) { return keys_[a] < keys_[b]; };
    order.assign_range(std::views::iota(0UZ, keys_.size()));
    if (end && *end < order.size()) {
      std::ranges::nth_element(order, order.begin() + static_cast<ptrdiff_t>(*end), precedes);
      order.resize(*end);
    }
    keys_.Sort(order);
    order.erase(order.begin(), order.begin() + static_cast<ptrdiff_t>(std::min<size_t>(offset, order.size())));
  }

 private:
  void Add(DataChunk& rows, DataChunk& keys, const Positions& map, std::optional<idx_t> end) {
    SelectionVector chosen(0, rows.size());
    const idx_t count = end ? ChooseLeading(keys, *end, chosen) : rows.size();
    if (count == 0) return;
    DataChunk chosen_keys;
    chosen_keys.InitializeEmpty(keys.GetTypes());
    keys_.Add(Pick(keys, {}, chosen, count, chosen_keys), modifiers_);
    DataChunk added;
    added.InitializeEmpty(all.GetTypes());
    Append(Pick(rows, map, chosen, count, added));
  }

  // Drops the rows whose first key is past that of `wanted` others.
  idx_t ChooseLeading(DataChunk& keys, idx_t wanted, SelectionVector& chosen) {
    const idx_t rows = keys.size();
    if (!last_wanted_ && rows / 4 <= wanted) return rows;
    Vector encoded(duckdb::LogicalType::BLOB, rows);
    duckdb::CreateSortKeyHelpers::CreateSortKey(keys.data[0], rows, modifiers_[0], encoded);
    encoded.Flatten(rows);
    const std::span firsts(duckdb::FlatVector::GetData<string_t>(encoded), rows);
    const auto is_wanted = [&](const string_t& key) { return !last_wanted_ || !(string_t(*last_wanted_) < key); };
    std::vector<string_t> leading(std::from_range, std::views::filter(firsts, is_wanted));
    if (wanted < leading.size()) {
      std::ranges::nth_element(leading, leading.begin() + static_cast<ptrdiff_t>(wanted), std::less());
      last_wanted_ = leading[wanted].GetString();
    }
    idx_t count = 0;
    for (idx_t row = 0; row < rows; ++row) {
      if (is_wanted(firsts[row])) chosen.set_index(count++, row);
    }
    return count;
  }

  const Modifiers modifiers_;
  std::optional<std::string> last_wanted_;
  SortKeys keys_;
};

}  // namespace

RowsPtr Sort(duckdb::ClientContext& connection, const duckdb::LogicalOperator& op, Rows& input) {
  if (const auto* order = dynamic_cast<const duckdb::LogicalOrder*>(&op)) {
    return std::make_unique<Sorted>(connection, op.types, order->orders, order->projection_map, input);
  }
  const auto& top = op.Cast<duckdb::LogicalTopN>();
  return std::make_unique<Sorted>(connection, op.types, top.orders, Positions(), input, top.offset,
                                  top.offset + top.limit);
}

}  // namespace varve::sql::short_run
