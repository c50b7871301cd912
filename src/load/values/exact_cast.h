#pragma once

#include <duckdb.hpp>

#include <optional>
#include <span>
#include <string>

#include "load/values/value_form.h"

namespace varve::load {

// Casts `count` values of `from` into `to` if none of them changes on the way. Otherwise says why one of them would,
// as the end of a sentence about it. Texts are read as Respell does.
std::optional<std::string> TryCastExactly(duckdb::ClientContext& context, duckdb::Vector& from, duckdb::Vector& to,
                                          duckdb::idx_t count, const ValueForm& form = {});

// Parquet stores times of day and decimals in integers that hold more than their types do, and its reader does not
// look.
bool HasValueBeyondType(duckdb::Vector& values, duckdb::idx_t count);
// This tells whether a file can give values of this type that a column of the same type must not get.
bool NeedsCheck(const duckdb::LogicalType& type);

// As nullif(text, ''), which would copy every text.
void EmptyAsNull(duckdb::Vector& texts, duckdb::idx_t count, duckdb::Vector& result);

// A value in a message: quoted, and cut if it is long.
std::string Shown(const std::string& text);

// Makes the SQL of the next four work.
void RegisterExactCast(duckdb::DatabaseInstance& database);
std::string EmptyAsNullSql(const std::string& text);
// Of the number in a text.
std::string PlacesSql(const std::string& text);
// It fails with 22P02 and does not say for which value.
std::string ExactCastSql(const std::string& expression, const std::string& type, const ValueForm& form);
// The one of `values` that belongs to the row's file, in a scan of as many files.
std::string OfFileSql(std::span<const duckdb::Value> values);
// Whether a BIGINT is one of `sorted`. IN would try each, or lose the rows' order in a join.
std::string IsAmongSql(const std::string& number, std::span<const uint64_t> sorted);

}  // namespace varve::load
