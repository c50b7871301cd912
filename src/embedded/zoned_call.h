#pragma once

#include <duckdb/function/scalar_function.hpp>
#include <duckdb/planner/expression.hpp>

#include <string>

namespace varve::embedded {

std::string TimeZoneOf(duckdb::ClientContext& connection);

// Gives the connection another time zone while it lives. No query may be running on it.
class ZoneScope {
 public:
  ZoneScope(duckdb::ClientContext& connection, const std::string& zone);
  ZoneScope(const ZoneScope&) = delete;
  ZoneScope& operator=(const ZoneScope&) = delete;
  ~ZoneScope();

 private:
  duckdb::ClientContext& connection_;
  const std::string own_;
};

// A function or cast takes the zone of whichever connection deserialises it. The result keeps `zone`, in which `call`
// must have been bound. Nothing prunes by it.
duckdb::unique_ptr<duckdb::Expression> ZonedCall(duckdb::unique_ptr<duckdb::Expression> call, const std::string& zone);

// What ZonedCall was given, with references for its arguments. Null for any other expression.
const duckdb::Expression* CallInZone(const duckdb::Expression& expression);

// Must be registered wherever such a call is deserialised.
duckdb::ScalarFunction ZonedCallFunction();

}  // namespace varve::embedded
