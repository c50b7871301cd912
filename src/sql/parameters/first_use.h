#pragma once

#include <duckdb/planner/parameter_peers.hpp>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sql/parameters/signature.h"

namespace varve::sql {

// What is known of one parameter while its statement is bound.
struct Slot : Signature::Parameter {
  struct Use {
    size_t place = 0;
    std::optional<duckdb::LogicalType> type;  // Empty for text.
    bool takes_fraction = false;
  };

  // No use then gives the parameter its type. Each is noted, in the order of binding.
  bool is_typed_apart = false;
  std::vector<Use> typed_uses;
  std::optional<duckdb::Value> value;
  bool is_text = false;  // Each use reads it like a string literal.
  bool is_declared = false;
  size_t uses = 0;               // That have been bound.
  std::set<size_t> stored_uses;  // Those in a write with nothing around them, counted like typed_at.
  bool is_in_arithmetic = false;
  bool is_chosen = false;  // Among values of a common type, as in coalesce or UNION.
  // Some use has nothing but parameters, and so no reason to make it text.
  bool meets_only_parameters = false;
  size_t typed_at = 0;          // Which use of the statement's parameters gave it its type, from 1.
  bool was_typed_late = false;  // Something around it had been bound with another type by then.
};

// While it lives, DuckDB's binder on this thread gives each parameter the type of its first use that has one, and binds
// a sample of that type in its place. Until then the parameter is the string literal Placeholder(index).
// A later use that does not agree with that type gets 42P08.
class FirstUseTyping : public duckdb::ParameterPeers {
 public:
  FirstUseTyping(duckdb::ClientContext& connection, std::vector<Slot>& slots)
      : connection_(connection), slots_(slots) {}

  // After a parameter's number, it makes that use stand for one element of the parameter.
  static constexpr std::string_view kElement = "[]";

  static std::string Placeholder(size_t index);

  // With `as_whole`, a parameter that takes a fraction is bound as its integer type.
  BoundQuery BindStatement(const duckdb::SQLStatement& statement, bool as_whole);

 private:
  using Bound = duckdb::unique_ptr<duckdb::Expression>;
  class Call;

  Bound Bind(const std::string& number) override;
  void BeforeCast(Bound& operand, const duckdb::LogicalType& target) override;
  void BeforeCall(duckdb::Binder& binder, duckdb::ScalarFunctionCatalogEntry& function,
                  duckdb::vector<Bound>& arguments) override;
  void BeforeMeeting(const Peers& peers) override;
  void Settle(Bound& placeholder, const duckdb::Value& sample, bool takes_fraction);
  Bound SampleFor(size_t index, bool is_element) const;

  duckdb::ClientContext& connection_;
  std::vector<Slot>& slots_;
  bool has_fractions_ = false;
  bool as_whole_ = false;
  std::optional<duckdb::LogicalType> probe_read_as_;  // What a function has cast the last probe to.
};

}  // namespace varve::sql
