#pragma once

#include <duckdb/planner/parameter_typing.hpp>

#include <optional>
#include <string>
#include <vector>

#include "sql/parameters/signature.h"

namespace varve::sql {

// What is known of one parameter while its statement is bound.
struct Slot : Signature::Parameter {
  std::optional<duckdb::Value> value;
  bool is_text = false;  // Each use reads it like a string literal.
  bool is_list = false;  // It is in x = ANY($n), and is bound as one of its elements.
  bool is_in_arithmetic = false;
  // Some use has nothing but parameters, and so no reason to make it text.
  bool meets_only_parameters = false;
  size_t uses = 0;
  bool was_typed_late = false;  // Something around it had been bound with another type by then.
};

// While it lives, DuckDB's binder on this thread gives each parameter the type of its first use that has one, and binds
// a sample of that type in its place. Until then the parameter is the string literal Placeholder(index).
class FirstUseTyping : public duckdb::ParameterTyping {
 public:
  FirstUseTyping(duckdb::ClientContext& connection, std::vector<Slot>& slots)
      : connection_(connection), slots_(slots) {}

  static std::string Placeholder(size_t index);

 private:
  using Bound = duckdb::unique_ptr<duckdb::Expression>;
  class Call;

  Bound Bind(const std::string& number) override;
  void BeforeCast(Bound& operand, const duckdb::LogicalType& target) override;
  void BeforeCall(duckdb::Binder& binder, duckdb::ScalarFunctionCatalogEntry& function,
                  duckdb::vector<Bound>& arguments) override;
  void Settle(Bound& placeholder, const duckdb::Value& sample, bool takes_fraction);
  Bound SampleFor(const Slot& slot) const;

  duckdb::ClientContext& connection_;
  std::vector<Slot>& slots_;
  bool has_fractions_ = false;
};

}  // namespace varve::sql
