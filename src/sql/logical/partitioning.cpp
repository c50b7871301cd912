#include "sql/logical/partitioning.h"

#include <algorithm>

namespace varve::sql {
namespace {

bool Includes(const auto& aliases, const duckdb::Expression& expression) {
  return std::ranges::any_of(aliases, [&](const auto& alias) { return alias->Equals(expression); });
}

}  // namespace

Partitioning::Partitioning(const Keys& keys) {
  for (const duckdb::Expression* key : keys) keys_.emplace_back().emplace_back(key->Copy().release());
}

std::optional<std::vector<size_t>> Partitioning::FindIn(const Keys& candidates) const {
  if (keys_.empty()) return std::nullopt;
  std::vector<size_t> indexes;
  for (const Aliases& aliases : keys_) {
    const auto found = std::ranges::find_if(candidates, [&](const auto* key) { return Includes(aliases, *key); });
    if (found == candidates.end()) return std::nullopt;
    indexes.push_back(found - candidates.begin());
  }
  return indexes;
}

bool Partitioning::IsBy(const Keys& keys) const {
  return std::ranges::equal(keys_, keys,
                            [](const Aliases& aliases, const auto* key) { return Includes(aliases, *key); });
}

Partitioning Partitioning::Renamed(const Keys& expressions, duckdb::idx_t table_index) const {
  Partitioning renamed;
  for (const Aliases& aliases : keys_) {
    Aliases& columns = renamed.keys_.emplace_back();
    for (size_t i = 0; i < expressions.size(); ++i) {
      if (expressions[i] == nullptr || !Includes(aliases, *expressions[i])) continue;
      columns.push_back(std::make_shared<duckdb::BoundColumnRefExpression>(expressions[i]->return_type,
                                                                           duckdb::ColumnBinding(table_index, i)));
    }
    if (columns.empty()) return {};
  }
  return renamed;
}

void Partitioning::AddAliases(const Partitioning& other) {
  for (size_t i = 0; i < keys_.size(); ++i) keys_[i].append_range(other.keys_.at(i));
}

Keys KeysOf(const Expressions& expressions) {
  Keys keys;
  for (const ExpressionPtr& expression : expressions) keys.push_back(expression.get());
  return keys;
}

Keys Pick(const Keys& keys, const std::vector<size_t>& indexes) {
  Keys picked;
  for (const size_t index : indexes) picked.push_back(keys[index]);
  return picked;
}

}  // namespace varve::sql
