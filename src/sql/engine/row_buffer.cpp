#include "sql/engine/row_buffer.h"

#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/parser/expression/constant_expression.hpp>
#include <duckdb/parser/expression/function_expression.hpp>
#include <duckdb/parser/statement/insert_statement.hpp>
#include <duckdb/parser/statement/merge_into_statement.hpp>
#include <duckdb/parser/tableref/basetableref.hpp>

#include <ranges>

#include "base/text.h"
#include "catalog/stored_places.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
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

bool NamesTable(duckdb::SQLStatement& statement, const duckdb::case_insensitive_set_t& with_names) {
  static constexpr std::array kReaders = {"query", "query_table", "table_changes", "varve_changed_files"};
  bool found = false;
  const auto in_call = [&](SyntaxVisitor::Expression& expression) {
    const auto* call = dynamic_cast<const duckdb::FunctionExpression*>(expression.get());
    found |= call && std::ranges::contains(kReaders, Lowercase(call->function_name));
  };
  const auto in_table = [&](duckdb::TableRef& table) {
    const auto* named = dynamic_cast<const duckdb::BaseTableRef*>(&table);
    found |= named && !(named->schema_name.empty() && with_names.contains(named->table_name));
  };
  SyntaxVisitor{.before_children = in_call, .table = in_table}.Visit(statement);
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

bool MayReadTables(const Query& query) {
  duckdb::SQLStatement& statement = *query.parsed->statement;
  if (IsMergeWithoutInsert(statement)) return false;
  // Inside a WITH query, its own name and those of later ones may still mean tables.
  duckdb::case_insensitive_set_t with_names;
  for (const auto& [name, with] : OutermostWith(statement).map) {
    if (NamesTable(*with->query, with_names)) return true;
    with_names.insert(name);
  }
  return NamesTable(statement, with_names);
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
