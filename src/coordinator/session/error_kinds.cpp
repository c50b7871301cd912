#include "coordinator/session/error_kinds.h"

#include <algorithm>

namespace varve::coordinator {
namespace {

bool IsAnyOf(const Error& error, std::initializer_list<std::string_view> prefixes) {
  return std::ranges::any_of(prefixes, [&](std::string_view prefix) { return error.code().starts_with(prefix); });
}

}  // namespace

bool LostARace(const Error& error) {
  using namespace sqlstate;
  return IsAnyOf(error, {kWriteConflict, kDuplicateTable, kUndefinedTable, kDuplicateSchema});
}

bool MissesItsTables(const Error& error) {
  return IsAnyOf(error, {"42", sqlstate::kUndefinedSchema, sqlstate::kVersionExpired}) &&
         error.code() != sqlstate::kNotAllowed;
}

bool FollowsFromTables(const Error& error) {
  using namespace sqlstate;
  return IsAnyOf(error, {"21", "22", "23", kUndefinedTable, kDuplicateTable, kUndefinedColumn, kDuplicateColumn,
                         kUndefinedSchema, kDuplicateSchema, kDependentObjects, kWrongObjectType, kUndefinedFunction});
}

bool IsFault(const Error& error) { return IsAnyOf(error, {"08", "40", "53", "57", "58", "XX"}); }

}  // namespace varve::coordinator
