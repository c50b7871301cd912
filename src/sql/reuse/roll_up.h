#pragma once

#include <span>
#include <string>
#include <string_view>

#include "sql/reuse/fragment_keys.h"

namespace varve::sql {

// Merges batches of a partial aggregate into one that holds each group once.
std::string RollUp(duckdb::ClientContext& connection, const FragmentForm& fragment,
                   std::span<const std::string_view> batches);

}  // namespace varve::sql
