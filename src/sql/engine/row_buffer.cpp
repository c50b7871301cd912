#include "sql/engine/row_buffer.h"

#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/parser/expression/constant_expression.hpp>
#include <duckdb/parser/expression/function_expression.hpp>
#include <duckdb/parser/statement/insert_statement.hpp>
#include <duckdb/parser/statement/merge_into_statement.hpp>
#include <duckdb/parser/tableref/basetableref.hpp>

#include <ranges>
#include <set>

#include "base/text.h"
#include "catalog/stored_places.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "sql/dialect/walk.h"
#include "sql/syntax/parsed_query.h"
#include "sql/syntax/syntax_tree.h"
#include "sql/wire/batch.h"

namespace varve::sql {
namespace {

// A whole chunk of long arrays would take tens of megabytes, however few its rows.
duckdb::idx_t RoomFor(uint64_t rows) { return std::clamp<uint64_t>(rows, 1, STANDARD_VECTOR_SIZE); }

bool IsMergeWithoutInsert(const duckdb::SQLStatement& statement) {
  const auto* merge = dynamic_cast<const duckdb::MergeIntoStatement*>(&statement);
  const auto inserts = [](const auto& action) { return action->action_type == duckdb::MergeActionType::MERGE_INSERT; };
  return merge != nullptr && std::ranges::none_of(merge->actions | std::views::values | std::views::join, inserts);
}

// Of a MERGE, an INSERT or a SELECT.
const duckdb::CommonTableExpressionMap& OutermostWith(const duckdb::SQLStatement& statement) {
  if (const auto* merge = dynamic_cast<const duckdb::MergeIntoStatement*>(&statement)) return merge->cte_map;
  const auto* insert = dynamic_cast<const duckdb::InsertStatement*>(&statement);
  if (insert == nullptr) return statement.Cast<duckdb::SelectStatement>().node->cte_map;
  const bool is_in_query = insert->cte_map.map.empty() && insert->select_statement;
  return is_in_query ? insert->select_statement->node->cte_map : insert->cte_map;
}

// At any depth.
duckdb::case_insensitive_set_t WithNames(duckdb::SQLStatement& statement) {
  duckdb::case_insensitive_set_t names;
  const auto add = [&](const duckdb::CommonTableExpressionMap& queries) {
    for (const auto& named : queries.map) names.insert(named.first);
  };
  add(OutermostWith(statement));
  dialect::Walk{.query = [&](duckdb::QueryNode& node) { add(node.cte_map); }}.Over(statement);
  return names;
}

bool NamesTable(duckdb::SQLStatement& statement, const std::function<bool(const std::string&)>& means_with_query) {
  static constexpr std::array kReaders = {"histogram",   "histogram_values", "query",
                                          "query_table", "table_changes",    "varve_changed_files"};
  bool found = false;
  const auto in_call = [&](dialect::Syntax& expression) {
    const auto* call = dynamic_cast<const duckdb::FunctionExpression*>(expression.get());
    found |= call && std::ranges::contains(kReaders, Lowercase(call->function_name));
  };
  const auto in_table = [&](dialect::Table& table) {
    const auto* named = dynamic_cast<const duckdb::BaseTableRef*>(table.get());
    found |= named && (named->at_clause || !named->schema_name.empty() || !means_with_query(named->table_name));
    found |= table->type == duckdb::TableReferenceType::SHOW_REF;
  };
  dialect::Walk{.table = in_table, .table_call = in_call}.Over(statement);
  return found;
}

// Joins the statements' chunks, which mostly have one row each.
class Reader {
 public:
  Reader(std::string_view batch, uint64_t rows, const catalog::TableDefinition& table) : batch_(batch) {
    duckdb::vector<duckdb::LogicalType> types;
    for (const catalog::pb::Column& column : table.columns) types.push_back(embedded::ParseType(column.type()));
    ahead_.Initialize(duckdb::Allocator::DefaultAllocator(), types, RoomFor(rows));
    joined_.Initialize(duckdb::Allocator::DefaultAllocator(), types, RoomFor(rows));
  }

  duckdb::DataChunk* Next() {
    joined_.Reset();
    while ((ahead_.size() > 0 || batch_.Next(ahead_)) && joined_.size() + ahead_.size() <= STANDARD_VECTOR_SIZE) {
      joined_.Append(ahead_);
      ahead_.Reset();
    }
    return joined_.size() > 0 ? &joined_ : nullptr;
  }

 private:
  BatchReader batch_;
  duckdb::DataChunk ahead_;
  duckdb::DataChunk joined_;
};

}  // namespace

bool InsertsOnlyValues(const Statement& statement) {
  const auto* insert = std::get_if<Insert>(&statement.body);
  return insert && InsertsOnlyValues(*insert);
}

bool MayReadTables(const Query& query, const std::function<bool(const std::string&)>& is_table_name) {
  duckdb::SQLStatement& statement = *query.parsed->statement;
  if (IsMergeWithoutInsert(statement)) return false;
  // A name that no table has cannot mean one, whatever its scope.
  duckdb::case_insensitive_set_t free_names = WithNames(statement);
  std::erase_if(free_names, is_table_name);
  // Any other is sure to hide its table only in the same letter case, and after the outermost WITH has defined it.
  std::set<std::string> defined;
  const auto means_with = [&](const std::string& name) { return free_names.contains(name) || defined.contains(name); };
  for (const auto& [name, with] : OutermostWith(statement).map) {
    if (NamesTable(*with->query, means_with)) return true;
    defined.insert(name);
  }
  return NamesTable(statement, means_with);
}

bool AsksForNoRows(const Query& query) {
  const auto* select = dynamic_cast<const duckdb::SelectStatement*>(query.parsed->statement.get());
  return select != nullptr && std::ranges::any_of(select->node->modifiers, [](const auto& modifier) {
           const auto* limit = dynamic_cast<const duckdb::LimitModifier*>(modifier.get());
           const auto* count = limit ? dynamic_cast<const duckdb::ConstantExpression*>(limit->limit.get()) : nullptr;
           return count != nullptr && count->value.ToString() == "0";
         });
}

bool InsertsOnlyValues(const Insert& insert) {
  auto& parsed = insert.rows.parsed->statement->Cast<duckdb::InsertStatement>();
  if (!parsed.GetValuesList() || !parsed.cte_map.map.empty()) return false;
  bool has_subquery = false;
  SyntaxVisitor{.before_children = [&](auto& expression) {
    has_subquery |= expression->GetExpressionClass() == duckdb::ExpressionClass::SUBQUERY;
  }}.Visit(parsed);
  return !has_subquery;
}

uint64_t RowBuffer::Append(Cursor& rows) {
  uint64_t count = 0;
  while (duckdb::DataChunk* chunk = rows.NextChunk()) {
    embedded::IntoDuckDb([&] {
      for (size_t i = 0; i < table_.columns.size(); ++i) {
        breaks_constraint_ |=
            table_.columns[i].not_null() && duckdb::VectorOperations::HasNull(chunk->data[i], chunk->size());
      }
      BatchWriter writer(duckdb::Allocator::DefaultAllocator(), chunk->GetTypes(), nullptr, RoomFor(chunk->size()));
      writer.Append(*chunk);
      batch_ += writer.Finish();
    });
    count += chunk->size();
    rows_ += chunk->size();
  }
  return count;
}

void RowBuffer::Append(const RowBuffer& later) {
  batch_ += later.batch_;
  rows_ += later.rows_;
  breaks_constraint_ |= later.breaks_constraint_;
}

std::function<duckdb::DataChunk*()> RowBuffer::Read() const {
  return [reader = embedded::IntoDuckDb([&] {
            return std::make_shared<Reader>(batch_, rows_, catalog::AsStored(table_));
          })] { return reader->Next(); };
}

}  // namespace varve::sql
