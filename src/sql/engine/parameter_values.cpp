#include "sql/engine/parameter_values.h"

#include <cmath>
#include <ranges>

#include "base/cause.h"
#include "base/fallback.h"
#include "embedded/instance.h"
#include "embedded/jsonb.h"
#include "pgtypes/changed_result.h"
#include "pgtypes/dimensions.h"
#include "pgtypes/nested_text.h"
#include "pgtypes/open_number.h"
#include "pgtypes/parameter.h"
#include "pgtypes/types.h"
#include "sql/dialect/numbers/array_places.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/place_finder.h"
#include "sql/dialect/numbers/unheld_numerics.h"
#include "sql/parameters/kind_of_text.h"
#include "sql/parse/trees.h"

namespace varve::sql {
namespace {

using duckdb::LogicalType;
using duckdb::Value;

// A function that takes a date, such as generate_series, may take a time as well.
bool HasTimeOfDay(const pgtypes::Parameter& parameter) { return parameter.bytes && parameter.bytes->contains(':'); }

// Whoever sends an untyped value in binary, even a NULL, goes by a description, perhaps one from another connection.
bool MayKnowDescription(const pgtypes::Parameter& parameter) {
  return parameter.described != 0 ||
         (parameter.format == pgtypes::Format::kBinary && pgtypes::oid::IsOpen(parameter.type));
}

// Empty for what is read like a literal.
std::optional<embedded::TextLength> TextTypeOf(pgtypes::TypeOid declared) {
  const pgtypes::TypeOid type = pgtypes::ElementOid(declared).value_or(declared);
  if (type != pgtypes::oid::kBpchar && type != pgtypes::oid::kVarchar) return std::nullopt;
  return embedded::TextLength{embedded::TextLength::kAny, type == pgtypes::oid::kBpchar};
}

class Reader {
 public:
  Reader(SignatureCache& signatures, Workspace& workspace, const ParsedQuery& query,
         std::span<const pgtypes::Parameter> parameters)
      : signatures_(signatures), workspace_(workspace), query_(query), parameters_(parameters) {
    for (const pgtypes::Parameter& parameter : parameters) declared_.push_back(pgtypes::DeclaredTypeOf(parameter));
  }

  ReadValues Read() {
    std::optional<Signature> signature = Infer(declared_);
    if (!query_.version_parameters.empty()) {
      ParameterValues versions;
      for (const size_t i : query_.version_parameters) versions.emplace(std::to_string(i + 1), ValueOf(i, signature));
      versions_ = std::move(versions);
      signature = Infer(declared_);
    } else if (signature && !query_.asks_catalogs) {
      RequireDescribedTypes(*signature);
    }
    ParameterValues values = versions_;
    dialect::TextParameters texts;
    bool types_matter = false;
    for (size_t i = 0; i < query_.parameter_count; ++i) {
      const std::string number = std::to_string(i + 1);
      if (!query_.version_parameters.contains(i)) values.emplace(number, ValueOf(i, signature));
      const Value value = values.at(number).GetValue();
      const bool is_numeric = declared_[i] == pgtypes::oid::kNumeric ||
                              (signature && signature->parameters[i].oid() == pgtypes::oid::kNumeric);
      if (is_numeric && value.type() == LogicalType::DOUBLE && !value.IsNull() &&
          !std::isfinite(value.GetValue<double>()))
        values.emplace(dialect::NameOfUnheld(number), Value::BOOLEAN(true));
      if (auto places = UnevenPlaces(parameters_[i], value))
        values.emplace(dialect::NameOfPlaces(number), *std::move(places));
      if (pgtypes::ElementOid(declared_[i]) == pgtypes::kTextOid && dialect::EndsWithSpace(value)) {
        texts.emplace(number, embedded::TextLength());  // Or its elements would be taken for literals.
        types_matter |= !signature || signature->may_have_char;
      } else if (const auto type = TextTypeOf(declared_[i])) {
        texts.emplace(number, *type);
        types_matter |= type->is_padded || dialect::EndsWithSpace(value) ||
                        (signature && signature->chosen_beside_char.contains(i));
      }
    }
    // Otherwise a varchar is like a literal.
    if (!types_matter || query_.dialect != Dialect::kPostgres) texts.clear();
    if (signature && query_.dialect == Dialect::kPostgres) TypeRepeatedTexts(*signature, values, texts);
    // A client that was told nothing gets whole results from whole values, as in PostgreSQL.
    if (signature && std::ranges::none_of(parameters_, MayKnowDescription) &&
        std::ranges::any_of(signature->parameters, &Signature::Parameter::takes_fraction)) {
      signature.reset();
    }
    return {std::move(signature), std::move(values), std::move(texts)};
  }

 private:
  std::optional<Signature> Infer(std::span<const pgtypes::TypeOid> declared) const {
    try {
      return versions_.empty() ? signatures_.Infer(workspace_, query_, declared)
                               : InferSignature(workspace_.connection(), query_, declared, versions_);
    } catch (const Error& error) {
      // With values in their places, the binder will report any other mistake.
      if (error.code() == kInconsistentParameter && std::ranges::equal(declared, declared_)) throw;
      return std::nullopt;
    }
  }

  // As a literal, a text with several uses would be a char beside a char, and text elsewhere.
  void TypeRepeatedTexts(const Signature& signature, ParameterValues& values, dialect::TextParameters& texts) const {
    const auto bind = [&](const duckdb::SQLStatement& tree) {
      return BindQuery(workspace_.connection(), tree, values);
    };
    for (size_t i = 0; i < query_.parameter_count; ++i) {
      if (signature.parameters[i].written_uses < 2 || !pgtypes::oid::IsOpen(declared_[i])) continue;
      const std::string number = std::to_string(i + 1);
      const bool is_array = signature.parameters[i].type == LogicalType::LIST(LogicalType::VARCHAR);
      if (signature.parameters[i].type && !is_array) continue;
      if (is_array && values.at(number).GetValue().IsNull()) continue;
      const bool ends_with_space = dialect::EndsWithSpace(values.at(number).GetValue());
      if (!ends_with_space && !signature.may_have_char) continue;
      if (ends_with_space && signature.parameters[i].has_doubtful_kind) {
        throw Error(sqlstate::kIndeterminateType,
                    "it is unclear whether the trailing spaces in ${0} count; write ${0}::text[] or ${0}::bpchar[]",
                    number);
      }
      try {
        const auto kind =
            is_array ? signature.parameters[i].kind_of_elements : KindOfText(*TreeOf(query_), number, bind);
        if (!kind || (!kind->is_padded && !ends_with_space && !signature.chosen_beside_char.contains(i))) continue;
        texts.emplace(number, *kind);
        if (values.at(number).GetValue().IsNull())
          values.at(number) = duckdb::BoundParameterData(Value(LogicalType::VARCHAR));
      } catch (...) {
        // So it is if the mark is in a key of GROUP BY, or names a zone or a unit. Any other mistake comes again.
        if (!IsRefusal(embedded::CurrentDuckDbError())) throw;
      }
    }
  }

  // After a column has changed its type, a client that still sends the old one may have cut the value to fit.
  void RequireDescribedTypes(const Signature& signature) const {
    for (const auto& [sent, wanted] : std::views::zip(parameters_, signature.parameters)) {
      const bool is_encoded = sent.described != 0 && sent.bytes && sent.format == pgtypes::Format::kBinary;
      if (is_encoded && sent.described != pgtypes::kTextOid && pgtypes::BaseTypeOf(sent.described) != wanted.oid())
        throw pgtypes::ChangedResult();
    }
  }

  // The type that it would get if it had none.
  LogicalType UseOf(size_t index) {
    if (!uses_) {
      std::vector<pgtypes::TypeOid> declared = declared_;
      std::ranges::replace_if(declared, MayYieldToUse, pgtypes::oid::kOpen);
      uses_ = Infer(declared).value_or(Signature()).parameters;
    }
    const bool is_one = index < uses_->size() && !(*uses_)[index].is_stored_in_two_types;
    return (is_one ? (*uses_)[index].type : std::nullopt).value_or(LogicalType::VARCHAR);
  }

  static bool IsJson(pgtypes::TypeOid type) { return type == pgtypes::oid::kJson || type == pgtypes::oid::kJsonb; }
  static bool MayYieldToUse(pgtypes::TypeOid type) { return IsJson(type) || type == pgtypes::oid::kNumeric; }

  Value ValueOf(size_t index, const std::optional<Signature>& signature) try {
    const pgtypes::Parameter& parameter = parameters_[index];
    auto [type, takes_fraction, uses, compared_uses, is_stored_in_two_types, kind_of_elements, has_doubtful_kind] =
        signature ? signature->parameters[index] : Signature::Parameter();
    if (takes_fraction) return AsWritten(parameter, type.value());
    if (pgtypes::TypeOfOid(parameter.type)) return DeclaredValue(index);
    // Even if the statement does not bind with it: as a literal it might, and drop its offset.
    if (const auto cast = query_.cast_parameters.find(index); cast != query_.cast_parameters.end()) {
      type = cast->second;
    } else if (is_stored_in_two_types || (uses == 1 && type == LogicalType::DATE && HasTimeOfDay(parameter))) {
      type.reset();
    }
    if (!type) return pgtypes::ParameterValue(parameter, workspace_.connection());
    return pgtypes::ParameterValue(parameter, *type, workspace_.connection());
  } catch (...) {
    const Error error = embedded::CurrentDuckDbError();
    if (!error.code().starts_with("22")) throw;
    throw error.Because(Cause::kBadParameter);
  }

  std::optional<Value> UnevenPlaces(const pgtypes::Parameter& parameter, const Value& array) const {
    if (query_.dialect != Dialect::kPostgres || array.IsNull() || !dialect::IsArrayOfNumerics(array.type()))
      return std::nullopt;
    return dialect::UnevenPlaces(TextsOfNumbers(parameter, duckdb::ArrayType::ConvertToList(array.type())),
                                 array.type());
  }

  // NULL for binary JSON.
  Value TextsOfNumbers(const pgtypes::Parameter& array, const LogicalType& type) const {
    duckdb::ClientContext& connection = workspace_.connection();
    if (array.format == pgtypes::Format::kText)
      return pgtypes::ParameterValue(array, pgtypes::WithTextLeaves(type), connection);
    if (IsJson(array.type) || pgtypes::DimensionsOf(type) > 1) return Value();
    duckdb::vector<Value> texts;
    for (auto& bytes : pgtypes::SplitBinaryArray(array.bytes.value(), pgtypes::oid::kNumeric, 1).elements) {
      texts.push_back(pgtypes::ParameterValue({pgtypes::oid::kNumeric, array.format, std::move(bytes)},
                                              LogicalType::VARCHAR, connection));
    }
    return Value::LIST(LogicalType::VARCHAR, std::move(texts));
  }

  // A whole number has PostgreSQL's type, and so divides as it does there. Any other keeps its digits.
  Value AsWritten(pgtypes::Parameter parameter, const LogicalType& whole) const {
    if (!parameter.bytes) return Value(whole);
    if (!pgtypes::TypeOfOid(parameter.type)) parameter.type = pgtypes::oid::kNumeric;
    Value number = pgtypes::ParameterValue(parameter, workspace_.connection());
    const LogicalType& type = number.type();
    if (type.id() == duckdb::LogicalTypeId::DECIMAL && duckdb::DecimalType::GetScale(type) == 0 &&
        !number.DefaultTryCastAs(whole) && !number.DefaultTryCastAs(LogicalType::BIGINT)) {
      return number.DefaultCastAs(LogicalType::HUGEINT);
    }
    return number;
  }

  Value DeclaredValue(size_t index) {
    const pgtypes::Parameter& parameter = parameters_[index];
    duckdb::ClientContext& connection = workspace_.connection();
    // Structs and the like travel as JSON. Left so, they would be compared as text.
    if (IsJson(parameter.type) && parameter.bytes && (UseOf(index).IsNested() || embedded::IsJsonb(UseOf(index)))) {
      return pgtypes::ParameterValue(parameter, UseOf(index), connection);
    }
    try {
      Value value = pgtypes::ParameterValue(parameter, connection);
      const LogicalType meant = DeclaredType(parameter.type, query_.dialect).value();
      return meant == pgtypes::TypeOfOid(parameter.type) ? value : value.CastAs(connection, meant);
    } catch (const Error& error) {
      // A float needs no more digits than it has.
      const bool is_long_number = parameter.type == pgtypes::oid::kNumeric && error.code() == sqlstate::kOutOfRange;
      if (!is_long_number || !UseOf(index).IsFloating()) throw;
      return pgtypes::ParameterValue(parameter, UseOf(index), connection);
    }
  }

  SignatureCache& signatures_;
  Workspace& workspace_;
  const ParsedQuery& query_;
  const std::span<const pgtypes::Parameter> parameters_;
  std::vector<pgtypes::TypeOid> declared_;
  ParameterValues versions_;
  std::optional<std::vector<Signature::Parameter>> uses_;
};

}  // namespace

ReadValues ReadParameters(SignatureCache& signatures, Workspace& workspace, const ParsedQuery& query,
                          std::span<const pgtypes::Parameter> parameters) {
  return query.parameter_count == 0 ? ReadValues() : Reader(signatures, workspace, query, parameters).Read();
}

std::vector<pgtypes::TypeOid> DescribeParameters(const Signature& signature,
                                                 std::span<const pgtypes::TypeOid> declared) {
  std::vector<pgtypes::TypeOid> types;
  for (const Signature::Parameter& parameter : signature.parameters) {
    if (types.size() < declared.size() && pgtypes::TypeOfOid(declared[types.size()])) {
      types.push_back(declared[types.size()]);
    } else {
      // A comparison cannot tell a whole number from a numeric, so there drivers are spared a type to look up.
      const bool is_open = parameter.takes_fraction && parameter.compared_uses < parameter.written_uses;
      types.push_back(is_open ? pgtypes::kOpenNumber : parameter.oid());
    }
  }
  return types;
}

}  // namespace varve::sql
