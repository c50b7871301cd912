#include "sql/dialect/text_output.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <absl/strings/str_replace.h>

#include "embedded/instance.h"
#include "pgtypes/array_text.h"
#include "pgtypes/row_encoder.h"

namespace varve::sql::dialect {
namespace {

using duckdb::FlatVector;
using duckdb::LogicalType;
using duckdb::string_t;
using duckdb::Vector;
using Id = duckdb::LogicalTypeId;

bool IsSequence(const LogicalType& type) { return type.id() == Id::LIST || type.id() == Id::ARRAY; }

bool IsOnlyInDuckDb(const LogicalType& type) {
  return type.id() == Id::MAP || type.id() == Id::UNION || type.id() == Id::TIMESTAMP_NS || type.id() == Id::TIME_NS ||
         (type.id() == Id::STRUCT && !duckdb::StructType::IsUnnamed(type));
}

void AppendField(std::string& out, const std::string& text) {
  if (!text.empty() && text.find_first_of("\"\\(), \t\n\r\v\f") == std::string::npos) {
    out += text;
  } else {
    out += '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}, {"\\", "\\\\"}}) + '"';
  }
}

// `values` must be flat.
Vector TextsOfRows(Vector& values, size_t count, const std::function<std::string(size_t row)>& text_of) {
  Vector texts(LogicalType::VARCHAR, count);
  for (size_t row = 0; row < count; ++row) {
    if (FlatVector::IsNull(values, row)) {
      FlatVector::SetNull(texts, row, true);
    } else {
      FlatVector::GetData<string_t>(texts)[row] = duckdb::StringVector::AddString(texts, text_of(row));
    }
  }
  return texts;
}

Vector TextsOf(duckdb::ClientContext& connection, Vector& values, size_t count);

Vector TextsOfRecords(duckdb::ClientContext& connection, Vector& records, size_t count) {
  std::vector<Vector> fields;
  for (const auto& field : duckdb::StructVector::GetEntries(records))
    fields.push_back(TextsOf(connection, *field, count));
  return TextsOfRows(records, count, [&](size_t row) {
    std::string out;
    for (Vector& field : fields) {
      out += out.empty() ? '(' : ',';
      if (!FlatVector::IsNull(field, row)) AppendField(out, FlatVector::GetData<string_t>(field)[row].GetString());
    }
    return out + ')';
  });
}

Vector TextsOfLists(duckdb::ClientContext& connection, Vector& lists, size_t count) {
  Vector& elements = duckdb::ListVector::GetEntry(lists);
  Vector texts = TextsOf(connection, elements, duckdb::ListVector::GetListSize(lists));
  return TextsOfRows(lists, count, [&](size_t row) {
    const auto list = FlatVector::GetData<duckdb::list_entry_t>(lists)[row];
    std::string out = "{";
    for (size_t i = list.offset; i < list.offset + list.length; ++i) {
      if (i > list.offset) out += ',';
      const size_t start = out.size();
      const bool is_null = FlatVector::IsNull(texts, i);
      out += is_null ? "NULL" : FlatVector::GetData<string_t>(texts)[i].GetString();
      if (!is_null && !IsSequence(elements.GetType())) pgtypes::QuoteArrayElement(out, start);
    }
    return out + '}';
  });
}

Vector TextsOf(duckdb::ClientContext& connection, Vector& values, size_t count) {
  values.Flatten(count);
  if (values.GetType().id() == Id::STRUCT) return TextsOfRecords(connection, values, count);
  if (values.GetType().id() == Id::LIST) return TextsOfLists(connection, values, count);
  return pgtypes::EncodeAsTexts(connection, values, count);
}

// The binder makes a whole row of columns that have no place in the text. Nor has the call that pads a char(n) there.
bool IsImpliedColumn(const Bound& part) {
  if (part->GetQueryLocation().IsValid()) return false;
  const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(part.get());
  return call ? !call->children.empty() && IsImpliedColumn(call->children[0])
              : part->GetExpressionClass() == duckdb::ExpressionClass::BOUND_COLUMN_REF;
}

}  // namespace

const Arguments* ColumnsOfWholeRow(const duckdb::Expression& value) {
  // One more column tells an outer join's padding.
  if (const auto* choice = dynamic_cast<const duckdb::BoundCaseExpression*>(&value)) {
    const duckdb::BoundCaseCheck& first = choice->case_checks[0];
    return IsImpliedColumn(first.when_expr) ? ColumnsOfWholeRow(*first.then_expr) : nullptr;
  }
  const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&value);
  const bool is_row =
      call && call->function.name == "struct_pack" && std::ranges::all_of(call->children, IsImpliedColumn);
  return is_row ? &call->children : nullptr;
}

bool HasOwnOutput(const duckdb::Expression& value) {
  const LogicalType& type = value.return_type;
  if (type.IsNested()) return ColumnsOfWholeRow(value) || !duckdb::TypeVisitor::Contains(type, IsOnlyInDuckDb);
  return std::ranges::contains(
      std::array{Id::BOOLEAN, Id::DECIMAL, Id::FLOAT, Id::DOUBLE, Id::BLOB, Id::INTERVAL, Id::DATE, Id::TIME_TZ,
                 Id::TIMESTAMP, Id::TIMESTAMP_SEC, Id::TIMESTAMP_MS, Id::TIMESTAMP_TZ},
      type.id());
}

Bound BindOutput(duckdb::ClientContext& connection, Bound value) {
  if (!HasOwnOutput(*value)) return BindCast(connection, std::move(value), LogicalType::VARCHAR);
  const LogicalType with_lists = duckdb::ArrayType::ConvertToList(value->return_type);
  return BindCall(connection, kOutput, BindCast(connection, std::move(value), with_lists));
}

duckdb::ScalarFunction OutputFunction() {
  const auto run = [](duckdb::DataChunk& input, duckdb::ExpressionState& state, Vector& result) {
    const bool is_constant = input.AllConstant();
    embedded::FromDuckDb(
        [&] { result.Reference(TextsOf(state.GetContext(), input.data[0], is_constant ? 1 : input.size())); });
    if (is_constant) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
  };
  return {kOutput, {LogicalType::ANY}, LogicalType::VARCHAR, run};
}

}  // namespace varve::sql::dialect
