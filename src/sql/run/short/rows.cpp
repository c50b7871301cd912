#include "sql/run/short/rows.h"

#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>
#include <bit>
#include <ranges>

#include "sql/logical/plain_types.h"

namespace varve::sql::short_run {
namespace {

using duckdb::DataChunk;
using duckdb::idx_t;

constexpr idx_t kFirstCapacity = 64;

bool IsColumn(const duckdb::Expression& expression) {
  return expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_REF;
}

}  // namespace

Evaluator::Evaluator(duckdb::ClientContext& connection, Keys expressions) : expressions_(std::move(expressions)) {
  Types all;
  Types computed;
  for (const duckdb::Expression* expression : expressions_) {
    all.push_back(expression->return_type);
    if (IsColumn(*expression)) continue;
    computed.push_back(expression->return_type);
    (executor_ ? *executor_ : executor_.emplace(connection)).AddExpression(*expression);
  }
  out_.InitializeEmpty(all);
  if (executor_) computed_.Initialize(connection, computed);
}

DataChunk& Evaluator::Run(DataChunk& input) {
  if (executor_) {
    computed_.Reset();
    executor_->Execute(input, computed_);
  }
  for (size_t next = 0; auto [column, expression] : std::views::zip(out_.data, expressions_)) {
    column.Reference(IsColumn(*expression) ? input.data[expression->Cast<duckdb::BoundReferenceExpression>().index]
                                           : computed_.data[next++]);
  }
  out_.SetCardinality(input);
  return out_;
}

bool AreKeyable(const Keys& expressions) {
  return std::ranges::all_of(expressions, ComparesPlainly, &duckdb::Expression::return_type);
}

KeyMaker::KeyMaker(duckdb::ClientContext& connection, const Keys& expressions, Modifiers modifiers)
    : evaluator_(connection, expressions), modifiers_(std::move(modifiers)) {
  modifiers_.resize(expressions.size(), {duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST});
}

std::span<const duckdb::string_t> SortKeys::Add(DataChunk& values, const Modifiers& modifiers) {
  if (modifiers.empty()) {
    resize(size() + values.size(), duckdb::string_t(""));
  } else {
    duckdb::Vector& keys = owners_.emplace_back(duckdb::LogicalType::BLOB, values.size());
    duckdb::CreateSortKeyHelpers::CreateSortKey(values, modifiers, keys);
    keys.Flatten(values.size());
    append_range(std::span(duckdb::FlatVector::GetData<duckdb::string_t>(keys), values.size()));
  }
  return std::span(*this).last(values.size());
}

// The keys of sums begin with many equal bytes. The eight after those decide nearly every comparison.
void SortKeys::Sort(std::span<duckdb::sel_t> rows) const {
  if (rows.empty()) return;
  const auto key_of = [this](duckdb::sel_t row) {
    return std::string_view((*this)[row].GetData(), (*this)[row].GetSize());
  };
  std::string_view common = key_of(rows[0]);
  size_t longest = 0;
  for (const std::string_view key : rows | std::views::transform(key_of)) {
    if (!key.starts_with(common)) common = {common.begin(), std::ranges::mismatch(common, key).in1};
    longest = std::max(longest, key.size());
  }
  if (longest == common.size()) return;

  using Entry = std::pair<uint64_t, duckdb::sel_t>;
  std::vector<Entry> entries;
  entries.reserve(rows.size());
  for (const duckdb::sel_t row : rows) {
    uint64_t lead = 0;
    key_of(row).copy(reinterpret_cast<char*>(&lead), sizeof lead, common.size());
    entries.emplace_back(std::byteswap(lead), row);
  }
  std::ranges::stable_sort(entries, [&](const Entry& a, const Entry& b) {
    return a.first != b.first ? a.first < b.first : key_of(a.second) < key_of(b.second);
  });
  std::ranges::copy(entries | std::views::values, rows.begin());
}

Keys OrderKeysOf(const Orders& orders) {
  return {std::from_range, std::views::transform(orders, [](auto& order) { return order.expression.get(); })};
}

Modifiers ModifiersOf(const Orders& orders) {
  Modifiers modifiers;
  for (const duckdb::BoundOrderByNode& order : orders) modifiers.emplace_back(order.type, order.null_order);
  return modifiers;
}

DataChunk& Pick(DataChunk& input, const Positions& map, const duckdb::SelectionVector& rows, idx_t count,
                DataChunk& out) {
  for (size_t i = 0; i < out.ColumnCount(); ++i) out.data[i].Slice(input.data[map.empty() ? i : map[i]], rows, count);
  out.SetCardinality(count);
  return out;
}

HeldRows::HeldRows(duckdb::ClientContext& connection, const Types& types) {
  all.Initialize(duckdb::BufferAllocator::Get(connection), types, kFirstCapacity);
}

DataChunk* HeldRows::Next() {
  if (next_ == order.size()) return nullptr;
  if (next_ == 0) out_.InitializeEmpty(all.GetTypes());
  const idx_t count = std::min<idx_t>(order.size() - next_, STANDARD_VECTOR_SIZE);
  return &Pick(all, {}, duckdb::SelectionVector(&order[std::exchange(next_, next_ + count)]), count, out_);
}

}  // namespace varve::sql::short_run
