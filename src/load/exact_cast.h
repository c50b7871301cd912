#pragma once

#include <duckdb.hpp>

#include <optional>
#include <string>

namespace varve::load {

// Casts `count` values of `from` into `to` if none of them changes on the way. Otherwise says why one of them would,
// as the end of a sentence about it. Texts are read as Respell does.
std::optional<std::string> TryCastExactly(duckdb::ClientContext& context, duckdb::Vector& from, duckdb::Vector& to,
                                          duckdb::idx_t count, const std::string& date_format = "");

// Makes the SQL of the next two work.
void RegisterExactCast(duckdb::DatabaseInstance& database);
std::string EmptyAsNullSql(const std::string& text);
// It fails with 22P02 and does not say for which value.
std::string ExactCastSql(const std::string& expression, const std::string& type, const std::string& date_format);

}  // namespace varve::load
