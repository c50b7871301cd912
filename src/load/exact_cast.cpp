#include "load/exact_cast.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <vector>

#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "load/plain_text.h"
#include "load/respell.h"
#include "load/session.h"
#include "load/text_loss.h"
#include "load/vector_leaves.h"

namespace varve::load {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::Vector;

constexpr const char* kFunctionName = "varve_cast_exactly";
constexpr const char* kEmptyAsNullName = "varve_empty_as_null";

bool TryCast(duckdb::ClientContext& context, Vector& from, Vector& to, duckdb::idx_t count) {
  std::string error;
  try {
    duckdb::VectorOperations::TryCast(context, from, to, count, &error);
    return error.empty();
  } catch (const duckdb::OutOfMemoryException&) {
    throw;
  } catch (const duckdb::Exception&) {
    return false;  // Some casts throw even when they are only tried.
  }
}

std::string NotValid(const LogicalType& type, const std::string& date_format) {
  std::string hint;
  if (!date_format.empty()) {
    hint = " in the format " + date_format;
  } else if (type.IsNumeric()) {
    hint = " (mind its range, and write numbers as 1234.5)";
  } else if (type.id() == LogicalTypeId::BLOB) {
    hint = " (write \\x and then only hex digits)";
  } else if (type.IsTemporal()) {
    hint = fmt::format(" ({}; write times as HH:MM:SS)", kDateAdvice);
  }
  return fmt::format("is not a valid {}{}", type.ToString(), hint);
}

bool IsText(const LogicalType& type) { return type.id() == LogicalTypeId::VARCHAR; }

std::string_view FindTextLoss(Vector& texts, duckdb::idx_t count, const LogicalType& type) {
  const TextLoss judge = TextLossFor(type);
  std::string_view loss;
  if (judge == nullptr) return loss;
  texts.Flatten(count);
  ForEachValue<duckdb::string_t>(texts, count, [&](const duckdb::string_t& text) {
    if (loss.empty()) loss = judge({text.GetData(), text.GetSize()}, type);
  });
  return loss;
}

// Splits each text as the nested type does, and judges the pieces.
std::string_view FindNestedTextLoss(duckdb::ClientContext& context, Vector& texts, duckdb::idx_t count,
                                    const LogicalType& type) {
  std::vector<LogicalType> leaf_types;
  duckdb::TypeVisitor::Contains(type, [&](const LogicalType& part) {
    if (!part.IsNested()) leaf_types.push_back(part);
    return false;
  });
  Vector pieces(WithTextLeaves(type));
  duckdb::VectorOperations::Cast(context, texts, pieces, count);
  std::string_view loss;
  size_t next_leaf = 0;
  ForEachLeaf(pieces, count, [&](Vector& leaf, duckdb::idx_t leaf_count) {
    if (loss.empty()) loss = FindTextLoss(leaf, leaf_count, leaf_types.at(next_leaf++));
  });
  return loss;
}

bool CastsBack(duckdb::ClientContext& context, Vector& from, Vector& to, duckdb::idx_t count) {
  Vector back(from.GetType());
  if (!TryCast(context, to, back, count)) return false;
  duckdb::SelectionVector same(count);
  return duckdb::VectorOperations::NotDistinctFrom(from, back, nullptr, count, &same, nullptr) == count;
}

// Some writers do not mark their strings as such. A cast would turn their bytes into escapes.
std::optional<std::string> CastBytesAsText(duckdb::ClientContext& context, Vector& from, Vector& to,
                                           duckdb::idx_t count) {
  from.Flatten(count);
  bool valid = true;
  ForEachValue<duckdb::string_t>(from, count, [&](const duckdb::string_t& bytes) {
    valid = valid && duckdb::Value::StringIsValid(bytes.GetData(), bytes.GetSize());
  });
  if (!valid) return "is not UTF-8 text";
  Vector texts(LogicalType::VARCHAR, nullptr);
  texts.Reinterpret(from);
  return TryCastExactly(context, texts, to, count);
}

std::optional<std::string> Unfit(const LogicalType& type, std::string_view loss) {
  return loss.empty() ? std::nullopt : std::optional(fmt::format("does not fit {}: {}", type.ToString(), loss));
}

std::optional<std::string> JudgeTexts(duckdb::ClientContext& context, Vector& texts, duckdb::idx_t count,
                                      const LogicalType& type) {
  return Unfit(type,
               type.IsNested() ? FindNestedTextLoss(context, texts, count, type) : FindTextLoss(texts, count, type));
}

std::optional<std::string> CastText(duckdb::ClientContext& context, Vector& from, Vector& to, duckdb::idx_t count,
                                    const std::string& date_format) {
  if (count == 0) return std::nullopt;  // A vector without room has no buffer.
  from.Flatten(count);
  if (date_format.empty() && CastPlainTexts(from, to, count)) return std::nullopt;
  const LogicalType type = to.GetType();
  Vector texts(LogicalType::VARCHAR, count);
  if (!Respell(context, from, count, type, date_format, texts) || !TryCast(context, texts, to, count)) {
    return NotValid(type, date_format);
  }
  return JudgeTexts(context, texts, count, type);
}

// As nullif(text, ''), which would copy every text.
void EmptyAsNull(duckdb::DataChunk& arguments, duckdb::ExpressionState&, Vector& result) {
  const duckdb::idx_t count = arguments.size();
  result.Reference(arguments.data[0]);
  result.Flatten(count);
  const auto* texts = duckdb::FlatVector::GetData<duckdb::string_t>(result);
  duckdb::ValidityMask validity;
  validity.Copy(duckdb::FlatVector::Validity(result), count);
  for (duckdb::idx_t row = 0; row < count; ++row) {
    if (texts[row].Empty()) validity.SetInvalid(row);
  }
  duckdb::FlatVector::SetValidity(result, validity);
}

}  // namespace

std::optional<std::string> TryCastExactly(duckdb::ClientContext& context, Vector& from, Vector& to, duckdb::idx_t count,
                                          const std::string& date_format) {
  const LogicalType type = to.GetType();
  if (from.GetType() == type) {
    to.Reference(from);
    return std::nullopt;
  }
  if (from.GetType() == LogicalType::BLOB && IsText(type)) return CastBytesAsText(context, from, to, count);
  if (from.GetType() == LogicalType::VARCHAR) return CastText(context, from, to, count, date_format);
  if (!TryCast(context, from, to, count)) return NotValid(type, "");
  if (from.GetType().IsJSONType()) return JudgeTexts(context, from, count, type);
  const bool same = from.GetType() == LogicalType::SQLNULL || CastsBack(context, from, to, count);
  return Unfit(type, same ? "" : "it would change");
}

void RegisterExactCast(duckdb::DatabaseInstance& database) {
  duckdb::ExtensionLoader loader(database, "varve");
  loader.RegisterFunction(
      duckdb::ScalarFunction(kEmptyAsNullName, {LogicalType::VARCHAR}, LogicalType::VARCHAR, EmptyAsNull));
  const auto run = [](duckdb::DataChunk& arguments, duckdb::ExpressionState& state, Vector& result) {
    const std::string date_format = arguments.GetValue(2, 0).ToString();
    if (const auto problem =
            TryCastExactly(state.GetContext(), arguments.data[0], result, arguments.size(), date_format)) {
      embedded::ThrowThroughDuckDb(Error(sqlstate::kInvalidText, "a value {}", *problem));
    }
  };
  const auto bind = [](duckdb::ClientContext& context, duckdb::ScalarFunction& function,
                       duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments) {
    function.return_type =
        embedded::ParseType(duckdb::ExpressionExecutor::EvaluateScalar(context, *arguments[1]).ToString());
    return duckdb::unique_ptr<duckdb::FunctionData>();
  };
  duckdb::ScalarFunction function(kFunctionName, {LogicalType::ANY, LogicalType::VARCHAR, LogicalType::VARCHAR},
                                  LogicalType::ANY, run, bind);
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  loader.RegisterFunction(function);
}

std::string EmptyAsNullSql(const std::string& text) { return fmt::format("{}({})", kEmptyAsNullName, text); }

std::string ExactCastSql(const std::string& expression, const std::string& type, const std::string& date_format) {
  return fmt::format("{}({}, {}, {})", kFunctionName, expression, Literal(type), Literal(date_format));
}

}  // namespace varve::load
