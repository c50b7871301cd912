#pragma once

#include <duckdb/common/types/vector.hpp>

#include <optional>
#include <string_view>

// A JSON value inside a struct, map or list that is itself written as JSON. It stands there as it is spelled. Its null
// would pass for NULL, and white space around it for layout, so such a value stands between marks. Those are white
// space too, so other readers see the same JSON.
namespace varve::pgtypes {

bool HasEmbeddedJson(const duckdb::LogicalType& type);

// As the cast to JSON, but for the spelling of those values.
duckdb::Vector WithEmbeddedJsonAsSpelled(duckdb::ClientContext& context, duckdb::Vector& values, duckdb::idx_t count);

// `place` is all between the punctuation before and after such a value. Empty for NULL.
std::optional<std::string_view> EmbeddedJsonAt(std::string_view place);

}  // namespace varve::pgtypes
