#include "sql/engine/row_buffer.h"

#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/parser/expression/constant_expression.hpp>
#include <duckdb/parser/statement/insert_statement.hpp>

#include <ranges>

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
